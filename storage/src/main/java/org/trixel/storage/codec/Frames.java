package org.trixel.storage.codec;

import static com.google.common.base.Preconditions.checkState;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.trixel.model.cells.Packing;

/** A cursor over the frames of one block, as {@link FrameEncoder} wrote them. Not thread-safe. */
public final class Frames {
    private static final int FORM_MASK = (1 << Bitmaps.FORM_BITS) - 1;

    private final BlockBuffer block;
    private final byte[] bytes;
    private final int[] starts;
    private final int cells;
    private final long[] missing;
    private final long[] nonZero;
    private final int[] firstRanks = new int[Bits.WORDS];

    private int current = -1;
    private boolean hasMissing;
    private int nonZeros;
    private Coding coding = Coding.INTEGER;
    private PackedCodes codes = PackedCodes.NONE;
    private @Nullable Packing packing;

    /** Verifies the block's checksum. */
    public Frames(byte[] block, int frameCount, int cells) {
        this(new BlockBuffer(block), frameCount, cells);
    }

    public Frames(BlockBuffer block, int frameCount, int cells) {
        this.block = block;
        ByteReader in = Block.open(block);
        int[] lengths = new int[frameCount];
        for (int frame = 0; frame < frameCount; frame++) {
            lengths[frame] = in.readCount();
        }
        this.starts = new int[frameCount + 1];
        for (int frame = 0; frame < frameCount; frame++) {
            starts[frame] = in.skip(lengths[frame]);
        }
        in.expectEnd();
        this.starts[frameCount] = in.skip(0);
        this.bytes = in.array();
        this.cells = cells;
        this.missing = new long[Bits.WORDS];
        this.nonZero = new long[missing.length];
    }

    /** Moves to a frame, and checks its bounds. The other methods speak of that frame. */
    public Frames at(int frame) {
        if (frame != current) {
            current = -1;
            parse(new ByteReader(bytes, starts[frame], starts[frame + 1]));
            current = frame;
        }
        return this;
    }

    /** Cell {@code c} is bit {@code c % 64} of word {@code c / 64}. Valid until the cursor moves. */
    public long[] missing() {
        return missing;
    }

    /** As {@link #missing}. */
    public long[] nonZero() {
        return nonZero;
    }

    /** The frame as it is stored. */
    public byte[] toBytes() {
        return Arrays.copyOfRange(bytes, starts[current], starts[current + 1]);
    }

    Coding coding() {
        return coding;
    }

    PackedCodes codes() {
        return codes;
    }

    @Nullable
    Packing packing() {
        return packing;
    }

    /** A power of two that divides every value, or 0 unless they can be had as {@link #floats}. */
    public double floatQuantum() {
        return packing == null && coding.givesFloats(codes) && codes.comeInPairs() ? coding.quantum(codes) : 0;
    }

    public boolean hasMissing() {
        return hasMissing;
    }

    public boolean mayHideZeros() {
        return packing != null || coding == Coding.FLOAT32 || coding == Coding.FLOAT64;
    }

    public int nonZeros(double[] values) {
        coding.decode(codes, nonZeros, values);
        unpack(values, 0, nonZeros);
        return nonZeros;
    }

    /** {@code coded} is the non-zero bitmap in any layout that keeps the cells' order, and holds the chosen ones. */
    public void pick(long[] chosen, long[] coded, int[] places, double[] values, int at) {
        unpack(values, at, coding.pick(codes, chosen, coded, firstRanks, places, values, at));
    }

    public int nonZeroCount() {
        return nonZeros;
    }

    /** Writes a number that no non-zero value lies below, and one that none lies above. They are NaN if unknown. */
    public void bound(double[] bounds) {
        coding.bound(codes, bounds);
        unpack(bounds, 0, 2);
        double least = Math.min(bounds[0], bounds[1]);
        bounds[1] = Math.max(bounds[0], bounds[1]);
        bounds[0] = least;
    }

    /** Writes the value of each offset that the codes could have, and returns their number; 0 if there are too many. */
    public int palette(double[] values) {
        int count = codes.width() > PackedCodes.WIDEST_MATCHED ? 0 : 1 << codes.width();
        for (int offset = 0; offset < count; offset++) {
            values[offset] = coding.numberOf(codes.codeOf(offset));
        }
        unpack(values, 0, count);
        return count;
    }

    /** Writes a stream of {@link Bits}: whether each non-zero value is in a set of places in a palette of several. */
    public void match(int chosen, long[] stream) {
        codes.match(chosen, nonZeros, stream);
    }

    private void unpack(double[] values, int from, int to) {
        if (packing instanceof Packing(double scale, double offset)) {
            for (int i = from; i < to; i++) {
                values[i] = values[i] * scale + offset;
            }
        }
    }

    /** Writes each non-zero value, or +0 if its bit in a stream of {@link Bits} is clear. */
    public int floats(long[] kept, float[] values) {
        checkState(floatQuantum() > 0, "These values cannot be had as floats");
        block.floats().decode(coding, codes, nonZeros, kept, values);
        return nonZeros;
    }

    /** Writes every cell's value, with NaN for missing. */
    public void decode(double[] values) {
        int left = nonZeros(values);
        if (left == cells) {
            return;
        }
        // Spread the non-zeros from the last one down: none moves to a lower index, so none is overwritten unread.
        Arrays.fill(values, left, cells, 0);
        for (int word = Bitmaps.words(cells) - 1; word >= 0; word--) {
            for (long bits = Long.reverse(nonZero[word]); bits != 0; bits &= bits - 1) {
                double value = values[--left];
                values[left] = 0;
                values[word * Long.SIZE + Long.SIZE - 1 - Long.numberOfTrailingZeros(bits)] = value;
            }
        }
        for (int word = 0; word < missing.length; word++) {
            for (long bits = missing[word]; bits != 0; bits &= bits - 1) {
                values[word * Long.SIZE + Long.numberOfTrailingZeros(bits)] = Double.NaN;
            }
        }
    }

    private void parse(ByteReader in) {
        int flags = in.readByte();
        hasMissing = Bitmaps.read(in, flags & FORM_MASK, cells, missing) > 0;
        nonZeros = Bitmaps.read(in, flags >> FrameEncoder.NON_ZERO_SHIFT & FORM_MASK, cells, nonZero);
        if (hasMissing) {
            checkBitmapsAreDisjoint();
        }
        coding = Coding.numbered((flags & ~FrameEncoder.PACKED_FLAG) >> FrameEncoder.CODING_SHIFT);
        packing = (flags & FrameEncoder.PACKED_FLAG) == 0
                ? null
                : new Packing(Double.longBitsToDouble(in.readLong()), Double.longBitsToDouble(in.readLong()));
        codes = nonZeros == 0 ? PackedCodes.NONE : PackedCodes.read(in, nonZeros);
        in.expectEnd();
    }

    private void checkBitmapsAreDisjoint() {
        long both = 0;
        for (int word = Bitmaps.words(cells) - 1; word >= 0; word--) {
            both |= missing[word] & nonZero[word];
        }
        Damage.check(both == 0, "a missing cell has a value");
    }
}
