package org.trixel.catalog.state.limits;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Entry;
import org.trixel.catalog.v1.LogProto;
import org.trixel.catalog.v1.MemberRecord;
import org.trixel.protocol.v1.FormatProto;

class FormatGateTest {
    /** The list is of format 6, and never changes. Command.Finalize is in it since it is the way out of that format. */
    @Test
    void whateverWasAddedToTheLogHasAMark() throws IOException {
        Map<String, Set<Integer>> unmarked = new TreeMap<>();
        gather(Entry.getDescriptor(), unmarked);
        gather(Command.getDescriptor(), unmarked);

        assertThat(unmarked.entrySet().stream().map(Object::toString))
                .as("the numbers without a mark, such as [(trixel.v1.since_format) = 7]")
                .containsExactlyInAnyOrderElementsOf(
                        Resources.readLines(Resources.getResource("log-format-6.txt"), UTF_8));
    }

    @Test
    void aMarkedFieldIsFoundAndCutAtAnyDepth() throws Exception {
        FileDescriptorProto.Builder file = LogProto.getDescriptor().toProto().toBuilder();
        FieldDescriptorProto.Builder site = file.getMessageTypeBuilder(
                        MemberRecord.getDescriptor().getIndex())
                .getFieldBuilder(1);
        site.getOptionsBuilder().setExtension(FormatProto.sinceFormat, 9);
        Descriptor marked = FileDescriptor.buildFrom(
                        file.build(), LogProto.getDescriptor().getDependencies().toArray(FileDescriptor[]::new))
                .findMessageTypeByName("Command");
        Command.Builder command = Command.newBuilder();
        MemberRecord.Builder member =
                command.getUpdateMembersBuilder().addMembersBuilder().setName("a1");
        DynamicMessage without =
                DynamicMessage.parseFrom(marked, command.build().toByteString());
        member.setSite("a");
        DynamicMessage with = DynamicMessage.parseFrom(marked, command.build().toByteString());

        assertThat(FormatGate.needsOf(without).format()).isZero();
        assertThat(FormatGate.needsOf(with)).isEqualTo(new FormatGate.Needs(9, "site", Optional.empty()));
        assertThat(FormatGate.cutTo(8, with)).isEqualTo(without);
        assertThat(FormatGate.cutTo(9, with)).isEqualTo(with);
    }

    private static void gather(Descriptor type, Map<String, Set<Integer>> unmarked) {
        Set<Integer> numbers = new TreeSet<>();
        if (unmarked.putIfAbsent(type.getFullName(), numbers) != null) {
            return;
        }
        for (FieldDescriptor field : type.getFields()) {
            if (field.getOptions().hasExtension(FormatProto.sinceFormat)) {
                continue;
            }
            numbers.add(field.getNumber());
            if (field.getType() == FieldDescriptor.Type.MESSAGE) {
                gather(field.getMessageType(), unmarked);
            } else if (field.getType() == FieldDescriptor.Type.ENUM) {
                field.getEnumType().getValues().stream()
                        .filter(value -> !value.getOptions().hasExtension(FormatProto.valueSinceFormat))
                        .forEach(value -> unmarked.computeIfAbsent(
                                        value.getType().getFullName(), _ -> new TreeSet<>())
                                .add(value.getNumber()));
            }
        }
    }
}
