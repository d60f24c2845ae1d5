package org.trixel.compute.wire;

import org.trixel.storage.codec.ByteWriter;

/** Writes untagged numbers to memory. States have millions of small fields, too many for messages. */
public final class WireWriter {
    private final ByteWriter out = new ByteWriter(1024);

    /** One byte for every seven bits, taken as unsigned. */
    public void writeUnsigned(long value) {
        out.writeVarint(value);
    }

    public void writeSigned(long value) {
        out.writeSigned(value);
    }

    /** Short mantissas take few bytes: zero takes one, a float32 six, and the longest ten. */
    public void writeDouble(double value) {
        writeUnsigned(Long.reverseBytes(Double.doubleToRawLongBits(value)));
    }

    public int size() {
        return out.size();
    }

    public byte[] toBytes() {
        return out.toByteArray();
    }
}
