package org.trixel.compute.wire;

import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Writes untagged protobuf primitives to memory. States have millions of small fields, too many for messages. */
public final class WireWriter {
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private final CodedOutputStream out = CodedOutputStream.newInstance(bytes);

    /** One byte for every seven bits, taken as unsigned. */
    public void writeUnsigned(long value) {
        try {
            out.writeUInt64NoTag(value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void writeSigned(long value) {
        writeUnsigned(CodedOutputStream.encodeZigZag64(value));
    }

    /** Short mantissas take few bytes: zero takes one, a float32 six, and the longest ten. */
    public void writeDouble(double value) {
        writeUnsigned(Long.reverseBytes(Double.doubleToRawLongBits(value)));
    }

    public int size() {
        return out.getTotalBytesWritten();
    }

    public byte[] toBytes() {
        try {
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }
}
