package org.trixel.protocol;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.InputStream;

/**
 * Estimates the heap that a message takes when parsed, beyond its own bytes, without parsing it. Two bytes on the wire
 * make an empty message of sixty, so a limit on size alone bounds little.
 *
 * <p>The catalog refuses log entries by this estimate, so every node must come to the same one.
 */
public final class ParsedSize {
    private static final int OBJECT_BYTES = 64;
    /** Each is kept, with a list for every wire type. */
    private static final int UNKNOWN_FIELD_BYTES = 256;

    private static final int MAX_DEPTH = 32;

    private ParsedSize() {}

    /** @throws IOException if it is no protobuf message */
    public static long of(Descriptor type, InputStream message) throws IOException {
        return ofFields(type, CodedInputStream.newInstance(message), 0);
    }

    private static long ofFields(Descriptor type, CodedInputStream input, int depth) throws IOException {
        long bytes = 0;
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
            int wireType = WireFormat.getTagWireType(tag);
            if (wireType == WireFormat.WIRETYPE_START_GROUP
                    || wireType == WireFormat.WIRETYPE_END_GROUP
                    || depth > MAX_DEPTH) {
                throw new InvalidProtocolBufferException("It has a group, or is nested too deeply.");
            }
            if (field != null && wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
                bytes += ofDelimited(field, input, depth);
            } else {
                input.skipField(tag);
                boolean isKnown = field != null && field.getLiteType().getWireType() == wireType;
                bytes += isKnown ? Long.BYTES : UNKNOWN_FIELD_BYTES;
            }
        }
        return bytes;
    }

    private static long ofDelimited(FieldDescriptor field, CodedInputStream input, int depth) throws IOException {
        int outer = input.pushLimit(input.readRawVarint32());
        long bytes = OBJECT_BYTES;
        if (field.getType() == FieldDescriptor.Type.MESSAGE) {
            bytes += ofFields(field.getMessageType(), input, depth + 1);
        } else if (field.isPackable() && field.getLiteType().getWireType() == WireFormat.WIRETYPE_VARINT) {
            for (; !input.isAtEnd(); input.readRawVarint64()) {
                bytes += Long.BYTES;
            }
        } else {
            input.skipRawBytes(input.getBytesUntilLimit());
        }
        input.popLimit(outer);
        return bytes;
    }
}
