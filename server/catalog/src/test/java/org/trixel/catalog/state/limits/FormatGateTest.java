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
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Entry;
import org.trixel.catalog.v1.LogProto;
import org.trixel.catalog.v1.MemberRecord;
import org.trixel.protocol.v1.ClientProto;
import org.trixel.protocol.v1.FormatProto;

class FormatGateTest {
    /** The lists never change. Command.Finalize is in them since it is the way out of their formats. */
    @ParameterizedTest
    @ValueSource(ints = {6, 7, 8, 9, 10})
    void whateverWasAddedToTheLogHasAMark(int format) throws IOException {
        Map<String, Set<Integer>> unmarked = new TreeMap<>();
        gather(Entry.getDescriptor(), format, unmarked);
        gather(Command.getDescriptor(), format, unmarked);

        assertThat(unmarked.entrySet().stream().map(Object::toString))
                .as("the numbers without the mark of a later format, such as [(trixel.v1.since_format) = 11]")
                .containsExactlyInAnyOrderElementsOf(
                        Resources.readLines(Resources.getResource("log-format-" + format + ".txt"), UTF_8));
    }

    /** Or a node of the last release would pass it over, and do something else than was asked. The list never changes. */
    @Test
    void whateverWasAddedToAClientsRequestHasAMark() throws IOException {
        Map<String, Set<Integer>> unmarked = new TreeMap<>();
        ClientProto.getDescriptor()
                .findServiceByName("Clients")
                .getMethods()
                .forEach(call -> gather(call.getInputType(), 10, unmarked));
        List<String> released = Resources.readLines(Resources.getResource("requests-format-10.txt"), UTF_8);
        // An earlier node refuses a whole call that it does not know.
        unmarked.keySet().removeIf(type -> released.stream().noneMatch(line -> line.startsWith(type + "=")));

        assertThat(unmarked.entrySet().stream().map(Object::toString))
                .as("the numbers without a mark, such as [(since_format) = 11, (dispensable) = true]")
                .containsExactlyInAnyOrderElementsOf(released);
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

    private static void gather(Descriptor type, int format, Map<String, Set<Integer>> unmarked) {
        Set<Integer> numbers = new TreeSet<>();
        if (unmarked.putIfAbsent(type.getFullName(), numbers) != null) {
            return;
        }
        for (FieldDescriptor field : type.getFields()) {
            if (field.getOptions().getExtension(FormatProto.sinceFormat) > format) {
                continue;
            }
            numbers.add(field.getNumber());
            if (field.getType() == FieldDescriptor.Type.MESSAGE) {
                gather(field.getMessageType(), format, unmarked);
            } else if (field.getType() == FieldDescriptor.Type.ENUM) {
                field.getEnumType().getValues().stream()
                        .filter(value -> value.getOptions().getExtension(FormatProto.valueSinceFormat) <= format)
                        .forEach(value -> unmarked.computeIfAbsent(
                                        value.getType().getFullName(), _ -> new TreeSet<>())
                                .add(value.getNumber()));
            }
        }
    }
}
