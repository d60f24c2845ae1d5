package org.trixel.storage.codec;

/**
 * Whole numbers as {@code base + (offset << shift)}, each offset in {@code width} bits. Neighbouring cells share their
 * high bits, and data that was once rounded shares its low bits; both are stored once. Any code is one load away.
 */
record PackedCodes(byte[] bytes, int start, long base, int shift, int width) {
    static final PackedCodes NONE = new PackedCodes(new byte[Long.BYTES], 0, 0, 0, 0);

    /** An offset that may start at any bit of a byte fits in one loaded word only up to this width. */
    private static final int WIDEST_UNALIGNED = 56;

    static void write(long[] codes, int count, ByteWriter out) {
        long least = codes[0];
        long most = codes[0];
        long differing = 0;
        for (int i = 1; i < count; i++) {
            least = Math.min(least, codes[i]);
            most = Math.max(most, codes[i]);
            differing |= codes[i] ^ codes[0];
        }
        int shift = Long.numberOfTrailingZeros(differing) % Long.SIZE;
        int width = Long.SIZE - Long.numberOfLeadingZeros((most - least) >>> shift);
        width = width > WIDEST_UNALIGNED ? Long.SIZE : width;
        out.writeByte(width);
        out.writeByte(shift);
        out.writeSigned(least);
        if (width > 0) {
            writeOffsets(codes, count, least, shift, width, out);
        }
    }

    private static void writeOffsets(long[] codes, int count, long base, int shift, int width, ByteWriter out) {
        long word = 0;
        int used = 0;
        for (int i = 0; i < count; i++) {
            long offset = (codes[i] - base) >>> shift;
            word |= offset << used;
            used += width;
            if (used >= Long.SIZE) {
                out.writeLong(word);
                used -= Long.SIZE;
                word = used == 0 ? 0 : offset >>> (width - used);
            }
        }
        out.writeLowBytes(word, Math.ceilDiv(used, Byte.SIZE));
    }

    /** The reader must be that of a {@link Block}. */
    static PackedCodes read(ByteReader in, int count) {
        int width = in.readByte();
        int shift = in.readByte();
        Damage.check((width <= WIDEST_UNALIGNED || width == Long.SIZE) && shift < Long.SIZE, "codes have a bad width");
        long base = in.readSigned();
        return new PackedCodes(in.array(), in.skip(Math.ceilDiv(count * width, Byte.SIZE)), base, shift, width);
    }

    long get(int index) {
        int bit = index * width;
        long mask = width == Long.SIZE ? -1 : (1L << width) - 1;
        return base + (((Bytes.longAt(bytes, start + (bit >>> 3)) >>> (bit & 7)) & mask) << shift);
    }

    boolean areAllEqual() {
        return width == 0;
    }

    /** Whether every possible code is small enough to be a float32. */
    boolean fitFloat32() {
        int bits = 24;
        long limit = 1L << bits;
        return width + shift <= bits && base >= -limit && base <= limit - (1L << (width + shift));
    }
}
