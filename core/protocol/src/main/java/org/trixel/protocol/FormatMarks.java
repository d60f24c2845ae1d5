package org.trixel.protocol;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.trixel.protocol.v1.DatasetProto;
import org.trixel.protocol.v1.FormatProto;

/** Reads the marks of {@code format.proto}, to tell which format a request cannot do without. Python's client does likewise. */
public final class FormatMarks {
    private FormatMarks() {}

    /** The first format that has a field; 0 if all have. */
    public static int since(FieldDescriptor field) {
        return field.getOptions().getExtension(FormatProto.sinceFormat);
    }

    public static boolean isDispensable(FieldDescriptor field) {
        return field.getOptions().getExtension(FormatProto.dispensable);
    }

    /** Of the marked fields that a request needs, at any depth, the one of the latest format. */
    public static Optional<FieldDescriptor> latestNeededBy(Message request) {
        return neededBy(request).filter(field -> since(field) > 0).max(Comparator.comparingInt(FormatMarks::since));
    }

    private static Stream<FieldDescriptor> neededBy(Message message) {
        Message brief = message instanceof DatasetProto dataset ? DatasetWire.withoutRepeatedLabels(dataset) : message;
        return brief.getAllFields().entrySet().stream()
                .filter(set -> !isDispensable(set.getKey()) && !isOff(set.getKey(), set.getValue()))
                .flatMap(set -> Stream.concat(Stream.of(set.getKey()), neededWithin(set.getKey(), set.getValue())));
    }

    /** A flag that is false, or a choice's first value, asks for what was done before the field existed. */
    private static boolean isOff(FieldDescriptor field, Object value) {
        return (field.getJavaType() == FieldDescriptor.JavaType.BOOLEAN
                        || field.getJavaType() == FieldDescriptor.JavaType.ENUM)
                && value.equals(field.getDefaultValue());
    }

    private static Stream<FieldDescriptor> neededWithin(FieldDescriptor field, Object value) {
        if (field.getJavaType() != FieldDescriptor.JavaType.MESSAGE) {
            return Stream.empty();
        }
        Stream<?> messages = value instanceof List<?> elements ? elements.stream() : Stream.of(value);
        return messages.flatMap(each -> neededBy((Message) each));
    }
}
