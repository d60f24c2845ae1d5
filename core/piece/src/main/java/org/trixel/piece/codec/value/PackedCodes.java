package org.trixel.piece.codec.value;

import java.util.Arrays;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.ChecksummedBlock;
import org.trixel.piece.codec.Corruption;
import org.trixel.piece.codec.LittleEndian;
import org.trixel.piece.codec.bitmap.BitPlanes;
import org.trixel.piece.codec.bitmap.BitStreams;

/**
 * Frame-of-reference bit packing: whole numbers (<i>codes</i>) are stored as {@code base + (offset << shift)}, each
 * offset in {@code width} bits. Neighbouring cells share their high bits, and data that was once rounded shares its low
 * bits; both are stored only once. Any code can be read with one load.
 *
 * @param largest the frame's <i>top</i>: no offset is larger. Its highest eight bits are stored, which lets scans skip
 *     many frames.
 */
public record PackedCodes(byte[] bytes, int start, long base, int shift, int width, long largest) {
    static final PackedCodes NONE = new PackedCodes(new byte[Long.BYTES], 0, 0, 0, 0, 0);

    static final int MAX_MATCHED_WIDTH = 4;
    private static final int MAX_PAIRED_WIDTH = 29;

    /** By width, the lowest bit of each offset that {@link #match} takes from a word. */
    private static final long[] LOWEST_BITS = {0, -1, 0x5555555555555555L, 0x249249249249L, 0x1111111111111111L};

    /** An offset that may start at any bit of a byte fits in one loaded word only up to this width. */
    private static final int MAX_UNALIGNED_WIDTH = 56;

    public static void write(long[] codes, int count, ByteWriter out) {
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
        width = width > MAX_UNALIGNED_WIDTH ? Long.SIZE : width;
        writeHeader(width, shift, (most - least) >>> shift, least, out);
        if (width > 0) {
            writeOffsets(codes, count, least, shift, width, out);
        }
    }

    /** Writes these codes again, with each offset in as many whole bytes as it needs. */
    void writeInWholeBytes(int count, ByteWriter out) {
        int length = Math.ceilDiv(width, Byte.SIZE);
        writeHeader(length * Byte.SIZE, shift, largest, base, out);
        for (int i = 0; i < count; i++) {
            out.writeLowBytes(get(i) - base >>> shift, length);
        }
    }

    static void writeHeader(int width, int shift, long largest, long base, ByteWriter out) {
        out.writeByte(width);
        out.writeByte(shift);
        out.writeByte((int) (largest >>> Math.max(0, width - Byte.SIZE)));
        out.writeSigned(base);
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

    /** Likewise, for codes that fit an int once {@code bias} has been taken from them. It overwrites them. */
    static void write(int[] codes, int count, long bias, long[] scratch, ByteWriter out) {
        int first = codes[0];
        int least = first;
        int most = first;
        int differing = 0;
        for (int i = 0; i < count; i++) {
            least = Math.min(least, codes[i]);
            most = Math.max(most, codes[i]);
            differing |= codes[i] ^ first;
        }
        int shift = Integer.numberOfTrailingZeros(differing) % Integer.SIZE;
        int width = Integer.SIZE - Integer.numberOfLeadingZeros((most - least) >>> shift);
        writeHeader(width, shift, Integer.toUnsignedLong(most - least) >>> shift, least + bias, out);
        if (width > 0) {
            for (int i = 0; i < count; i++) {
                codes[i] = (codes[i] - least) >>> shift;
            }
            out.writeWords(pack(codes, count, width, scratch), Math.ceilDiv(count * width, Byte.SIZE));
        }
    }

    /** Joins neighbours for as long as they fit an int, so that the slower loop over words has few turns. */
    private static long[] pack(int[] offsets, int count, int width, long[] words) {
        for (; width <= Short.SIZE; width *= 2) {
            count = joinPairs(offsets, count, width);
        }
        long word = 0;
        int used = 0;
        int full = 0;
        for (int i = 0; i < count; i += 2) {
            long high = i + 1 < count ? Integer.toUnsignedLong(offsets[i + 1]) : 0;
            long pair = Integer.toUnsignedLong(offsets[i]) | high << width;
            word |= pair << used;
            int next = used + 2 * width;
            if (next >= Long.SIZE) {
                words[full++] = word;
                word = pair >>> 1 >>> ~used;
            }
            used = next & Long.SIZE - 1;
        }
        words[full] = word;
        return words;
    }

    private static int joinPairs(int[] offsets, int count, int width) {
        int pairs = count / 2;
        for (int pair = 0; pair < pairs; pair++) {
            offsets[pair] = offsets[2 * pair] | offsets[2 * pair + 1] << width;
        }
        if (count % 2 == 1) {
            offsets[pairs++] = offsets[count - 1];
        }
        return pairs;
    }

    /** The reader must be that of a {@link ChecksummedBlock}. */
    public static PackedCodes read(ByteReader in, int count) {
        int width = in.readByte();
        int shift = in.readByte();
        Corruption.check(
                (width <= MAX_UNALIGNED_WIDTH || width == Long.SIZE) && shift < Long.SIZE, "codes have a bad width");
        long largest = (in.readByte() + 1L << Math.max(0, width - Byte.SIZE)) - 1 & maskOf(width);
        long base = in.readSigned();
        int start = in.skip(Math.ceilDiv(count * width, Byte.SIZE));
        return new PackedCodes(in.array(), start, base, shift, width, largest);
    }

    public long get(int index) {
        int bit = index * width;
        return base + (((LittleEndian.longAt(bytes, start + (bit >>> 3)) >>> (bit & 7)) & mask()) << shift);
    }

    /** Whether any two offsets from an even index fit in one loaded word, and each, shifted, in 31 bits. */
    boolean comeInPairs() {
        return width <= MAX_PAIRED_WIDTH && width + shift < Integer.SIZE;
    }

    /** Deposits offsets {@code 2 * pair} and the next, which may be undefined, at the bits of {@code lanes}. */
    long pair(int pair, long lanes) {
        int bit = 2 * width * pair;
        return Long.expand(LittleEndian.longAt(bytes, start + (bit >>> 3)) >>> (bit & 7), lanes);
    }

    /** All the bits of an offset. */
    long mask() {
        return maskOf(width);
    }

    private static long maskOf(int width) {
        return (1L << width) - 1 | -(width >> 6);
    }

    long codeOf(long offset) {
        return base + (offset << shift);
    }

    /**
     * Writes a stream of {@link BitStreams} that says which codes have an offset in a set, a whole word of them at a
     * time. Only for widths from 1 to {@link #MAX_MATCHED_WIDTH}.
     */
    void match(int offsets, int count, long[] stream) {
        int perWord = width > 2 ? 16 : Long.SIZE / width;
        long lowest = LOWEST_BITS[width];
        long rest = lowest * (mask() >> 1);
        long highest = lowest << width - 1;
        for (int first = 0, at = start; first < count; first += perWord, at += perWord * width / Byte.SIZE) {
            long word = LittleEndian.longAt(bytes, at);
            long found = 0;
            for (int left = offsets; left != 0; left &= left - 1) {
                long difference = word ^ lowest * Integer.numberOfTrailingZeros(left);
                found |= ~((difference & rest) + rest | difference);
            }
            long earlier = stream[first >> 6] & (1L << first) - 1;
            stream[first >> 6] = earlier | Long.compress(found, highest) << first;
        }
    }

    /** Whether every code up to the top is from 0 to 15. */
    boolean areClasses() {
        return width + shift <= BitPlanes.MAX_PLANES && base >= 0 && base < BitPlanes.CLASSES - (largest << shift);
    }

    /** Writes a stream of one bit of the Gray codes of such codes. */
    void findPlane(int bit, int count, long[] stream) {
        int offsets = 0;
        for (int offset = 0; offset <= largest; offset++) {
            offsets |= (BitPlanes.grayCode((int) codeOf(offset)) >> bit & 1) << offset;
        }
        if (areAllEqual()) {
            Arrays.fill(stream, -offsets);
        } else {
            match(offsets, count, stream);
        }
    }

    boolean areAllEqual() {
        return width == 0;
    }

    /** Whether every code up to the top is small enough to be a float32. */
    boolean fitFloat32() {
        long limit = 1L << Float.PRECISION;
        return width <= Float.PRECISION
                && width + shift <= Integer.SIZE
                && base >= -limit
                && base <= limit - (largest << shift);
    }
}
