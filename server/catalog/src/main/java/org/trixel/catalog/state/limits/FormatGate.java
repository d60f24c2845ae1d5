package org.trixel.catalog.state.limits;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.trixel.protocol.FormatMarks;
import org.trixel.protocol.v1.FormatProto;

/**
 * The version gate for the log's messages. It reads the marks of {@code format.proto}, and so tells which format a
 * message needs, and whether this release knows all of it. It walks the bytes, since a message must not be parsed before
 * its size on the heap is known.
 */
public final class FormatGate {
    private static final int MAX_DEPTH = 32;

    /**
     * @param format the highest mark on any of its parts; 0 if none has one
     * @param latestPart the name of a part with that mark
     * @param unknownPart a part that this release does not know
     */
    public record Needs(int format, String latestPart, Optional<String> unknownPart) {
        /** @throws UnknownEntry if there is such a part */
        public void checkKnown() {
            if (unknownPart.isPresent()) {
                throw new UnknownEntry(unknownPart.get());
            }
        }
    }

    private int format;
    private String latestPart = "";
    private Optional<String> unknownPart = Optional.empty();

    private FormatGate() {}

    public static Needs needsOf(Message message) {
        try {
            return needsOf(message.getDescriptorForType(), message.toByteString());
        } catch (IOException e) {
            throw ProposalCodec.malformed(e);
        }
    }

    /** @throws IOException if it is no protobuf message, in any release */
    static Needs needsOf(Descriptor type, ByteString message) throws IOException {
        FormatGate walk = new FormatGate();
        walk.visitFields(type, message.newCodedInput(), 0);
        return new Needs(walk.format, walk.latestPart, walk.unknownPart);
    }

    /** The message without the fields of later formats, at any depth. For what a request can do without. */
    @SuppressWarnings("unchecked") // A message's builder builds its own type.
    public static <M extends Message> M cutTo(int format, M message) {
        Message.Builder kept = message.newBuilderForType();
        message.getAllFields().forEach((field, value) -> {
            if (FormatMarks.since(field) <= format) {
                kept.setField(field, cutValueTo(format, value));
            }
        });
        return (M) kept.build();
    }

    private static Object cutValueTo(int format, Object value) {
        return switch (value) {
            case Message inner -> cutTo(format, inner);
            case List<?> elements ->
                elements.stream().map(element -> cutValueTo(format, element)).toList();
            default -> value;
        };
    }

    private void visitFields(Descriptor type, CodedInputStream input, int depth) throws IOException {
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            int wireType = WireFormat.getTagWireType(tag);
            if (wireType == WireFormat.WIRETYPE_START_GROUP
                    || wireType == WireFormat.WIRETYPE_END_GROUP
                    || depth > MAX_DEPTH) {
                throw new InvalidProtocolBufferException("It has a group, or is nested too deeply.");
            }
            FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
            boolean isDelimited = wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED;
            if (field == null
                    || !(field.getLiteType().getWireType() == wireType || (isDelimited && field.isPackable()))) {
                noteUnknown("field", WireFormat.getTagFieldNumber(tag), type.getName());
                input.skipField(tag);
                continue;
            }
            noteMark(FormatMarks.since(field), field.getName());
            if (field.getType() != FieldDescriptor.Type.MESSAGE && field.getType() != FieldDescriptor.Type.ENUM) {
                input.skipField(tag);
            } else if (isDelimited) {
                visitDelimited(field, input, depth);
            } else {
                visitValue(field.getEnumType(), input.readEnum());
            }
        }
    }

    private void visitDelimited(FieldDescriptor field, CodedInputStream input, int depth) throws IOException {
        int outer = input.pushLimit(input.readRawVarint32());
        if (field.getType() == FieldDescriptor.Type.MESSAGE) {
            visitFields(field.getMessageType(), input, depth + 1);
        } else {
            while (!input.isAtEnd()) {
                visitValue(field.getEnumType(), input.readEnum());
            }
        }
        input.popLimit(outer);
    }

    private void visitValue(EnumDescriptor type, int number) {
        EnumValueDescriptor value = type.findValueByNumber(number);
        if (value == null) {
            noteUnknown("value", number, type.getName());
        } else {
            noteMark(value.getOptions().getExtension(FormatProto.valueSinceFormat), value.getName());
        }
    }

    private void noteMark(int since, String part) {
        if (since > format) {
            format = since;
            latestPart = part;
        }
    }

    private void noteUnknown(String kind, int number, String type) {
        unknownPart = unknownPart.or(() -> Optional.of("%s %d of %s".formatted(kind, number, type)));
    }
}
