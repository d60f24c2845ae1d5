package org.trixel.piece.codec.value;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trixel.model.cells.Packing;
import org.trixel.piece.codec.BlockBuffer;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.Corruption;
import org.trixel.piece.codec.bitmap.BitPlanes;
import org.trixel.piece.codec.bitmap.BitStreams;
import org.trixel.piece.codec.bitmap.BitmapCodec;
import org.trixel.piece.codec.bitmap.CellMask;
import org.trixel.piece.codec.bitmap.FrameBitmaps;
import org.trixel.piece.codec.bitmap.PlainPlanes;
import org.trixel.piece.codec.bitmap.WantedRows;

/**
 * A cursor over the frames of one block, as {@link FrameEncoder} wrote them. Scans read all values through it, by way
 * of a {@code Layer}. Moving to a frame decodes only its bitmaps; values are decoded when they are asked for, and many
 * filters and sums work on the packed codes directly. Not thread-safe.
 */
public final class FrameReader {
    private static final double LARGE_POWER_OF_TWO = 0x1p500;

    private final ByteReader in;
    private final int[] starts;
    private final CellMask cells;
    private final FrameBitmaps bitmaps;

    private int current = -1;
    private int flags;
    /** Where the frame goes on after its bitmaps. */
    private int valuesStart;
    /** Null, with the two after it, until the frame's values are first asked for. */
    private @Nullable PackedCodes codes;

    private int nonZeros;
    private @Nullable Packing packing;

    /** Verifies the block's checksum. */
    public FrameReader(byte[] block, int frameCount, CellMask cells) {
        this(new BlockBuffer(block), frameCount, cells);
    }

    public FrameReader(BlockBuffer block, int frameCount, CellMask cells) {
        in = DifferencedBlock.open(block, frameCount, cells);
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
        this.cells = cells;
        this.bitmaps = new FrameBitmaps(cells);
    }

    /** Moves to a frame. The other methods speak of that frame. */
    public FrameReader at(int frame) {
        if (frame != current) {
            current = -1;
            flags = in.moveTo(starts[frame], starts[frame + 1]).readByte();
            bitmaps.read(in, flags);
            valuesStart = in.skip(0);
            codes = null;
            current = frame;
        }
        return this;
    }

    /** The bitmap of missing cells, laid out as the {@link CellMask} is. Valid until the cursor moves. */
    public long[] missing() {
        return bitmaps.missing();
    }

    /** As {@link #missing}. */
    public long[] nonZero() {
        return bitmaps.nonZero();
    }

    /** The frame as it is stored. */
    byte[] toBytes() {
        return Arrays.copyOfRange(in.array(), starts[current], starts[current + 1]);
    }

    boolean hasPlanes() {
        return bitmaps.planes() != null;
    }

    /** Of a frame that has planes. */
    int maxClass() {
        return requireNonNull(bitmaps.planes()).maxClass();
    }

    /** How many of those bytes come before the header of its {@link #codes}. It must not have planes. */
    int lengthBeforeCodes() {
        return valuesStart - starts[current] + (packing() == null ? 0 : 2 * Double.BYTES);
    }

    ValueCoding coding() {
        return bitmaps.planes() != null
                ? ValueCoding.INTEGER
                : ValueCoding.numbered((flags & ~FrameEncoder.PACKED_FLAG) >> FrameEncoder.CODING_SHIFT);
    }

    PackedCodes codes() {
        return codes == null ? readValues() : codes;
    }

    public @Nullable Packing packing() {
        codes();
        return packing;
    }

    /** {@link Packing#NONE} itself if it has none. */
    public Packing packingOrNone() {
        return Objects.requireNonNullElse(packing(), Packing.NONE);
    }

    public boolean givesFloats() {
        return coding().givesFloats(codes());
    }

    /** A power of two that divides every value, if those are plain {@link #floats}; otherwise 0. */
    public double floatQuantum() {
        return packing() == null && givesFloats() ? coding().quantum(codes()) : 0;
    }

    /** A power of two that divides every value, or 0 if none is known. It also writes the values' {@link #bound}s. */
    public double quantum(double[] bounds) {
        bound(bounds);
        ValueCoding coding = coding();
        double quantum = coding == ValueCoding.FLOAT64 ? 0 : coding.quantum(codes());
        if (packing instanceof Packing(double scale, double offset)) {
            // Rounding a multiple of a power of two gives another.
            quantum = Math.min(quantum * lowestBit(scale), lowestBit(offset));
            return quantum >= Double.MIN_NORMAL ? quantum : 0;
        }
        return quantum;
    }

    /**
     * If the values are whole numbers of one quantum, up to 2^24 in size, that step evenly with their codes: that quantum,
     * with the sign of the steps. So it is for small integers, and for floats of one sign and exponent. Otherwise 0.
     */
    double evenQuantum() {
        PackedCodes stored = codes();
        if (packing != null) {
            return 0;
        }
        if (coding() == ValueCoding.FLOAT32) {
            long greatest = stored.codeOf(stored.largest());
            boolean isEven = !mixesFloatSigns() && (stored.base() ^ greatest) >> Float.PRECISION == 0;
            return isEven ? Math.copySign(coding().quantum(stored), first()) : 0;
        }
        return coding() == ValueCoding.INTEGER && stored.fitFloat32() ? 1 : 0;
    }

    boolean mixesFloatSigns() {
        return coding() == ValueCoding.FLOAT32 && codes().shift() == 0;
    }

    /** The number of the least code. */
    double first() {
        return coding().numberOf(codes().base());
    }

    /** The largest power of two that divides a number. Any divides zero, so that gives a very large one. */
    public static double lowestBit(double number) {
        long bits = Double.doubleToRawLongBits(number) | 1L << Double.PRECISION - 1;
        return number == 0 ? LARGE_POWER_OF_TWO : Math.ulp(number) * Long.lowestOneBit(bits);
    }

    public boolean hasMissing() {
        return bitmaps.hasMissing();
    }

    public boolean hasNonZeros() {
        return bitmaps.hasNonZeros();
    }

    public boolean hasOnlyNonZeros() {
        return bitmaps.hasOnlyNonZeros();
    }

    /** Returns false, and does nothing, unless the frame is stored as {@link BitPlanes}. */
    public boolean retainClasses(int classes, long whenMissing, long[] kept) {
        BitPlanes planes = bitmaps.planes();
        if (planes != null) {
            planes.test(classes, missing(), whenMissing, kept, kept, 0);
            return true;
        }
        return false;
    }

    /** As {@link #retainClasses} of all cells, in the bitmap that starts at {@code passing[at]}. */
    boolean addClasses(int classes, long whenMissing, long[] passing, int at) {
        BitPlanes planes = bitmaps.planes();
        if (planes != null) {
            planes.test(classes, missing(), whenMissing, cells.words(), passing, at);
        }
        return planes != null;
    }

    /** As {@link PlainPlanes#test}, for any frame. The cursor does not move. */
    boolean testPlain(int frame, int classes, long whenMissing, PlainPlanes plain, int step) {
        return plain.test(in.array(), starts[frame], starts[frame + 1], cells, classes, whenMissing, step);
    }

    /** The array that holds all the frames. */
    byte[] bytes() {
        return in.array();
    }

    CellMask cells() {
        return cells;
    }

    /** Of any frame with codes. The cursor does not move. */
    int codingNumberOf(int frame) {
        return (in.array()[starts[frame]] & FrameEncoder.PACKED_FLAG - 1) >> FrameEncoder.CODING_SHIFT;
    }

    /**
     * Reads any frame's flags and its missing cells, for a caller that then {@linkplain #listRows lists its rows}. Returns whether
     * it has no codes, or codes of a coding and no packing. The cursor is then at no frame, but for {@link #missing}.
     */
    boolean beginPlain(int frame, ValueCoding coding) {
        current = -1;
        flags = in.moveTo(starts[frame], starts[frame + 1]).readByte();
        bitmaps.readMissing(in, flags);
        return flags >> FrameEncoder.CODING_SHIFT == (hasCodesToList() ? coding.ordinal() : 0);
    }

    boolean hasCodesToList() {
        return FrameBitmaps.nonZeroFormIn(flags) != BitmapCodec.EMPTY;
    }

    /** See {@link WantedRows#add}. Returns the frame's codes. */
    PackedCodes listRows(WantedRows rows, long[] kept, int first) {
        PackedCodes read = PackedCodes.read(in, rows.add(in, FrameBitmaps.nonZeroFormIn(flags), cells, kept, first));
        in.expectEnd();
        return read;
    }

    /** Of any frame. The cursor does not move. */
    boolean mayHavePlainFloats(int frame) {
        int first = in.array()[starts[frame]] & 0xFF;
        return FrameBitmaps.planesIn(first) == 0 && first >> FrameEncoder.CODING_SHIFT < ValueCoding.FLOAT64.ordinal();
    }

    /** Tells from any frame's flags alone. The cursor does not move. */
    public boolean hasOnlyWholeNumbers(int frame) {
        int first = in.array()[starts[frame]] & 0xFF;
        return (first & FrameEncoder.PACKED_FLAG) == 0
                && (FrameBitmaps.planesIn(first) > 0
                        || first >> FrameEncoder.CODING_SHIFT == ValueCoding.INTEGER.ordinal());
    }

    public boolean mayHideZeros() {
        return (flags & FrameEncoder.PACKED_FLAG) != 0
                || coding() == ValueCoding.FLOAT32
                || coding() == ValueCoding.FLOAT64;
    }

    public int nonZeros(double[] values) {
        coding().decode(codes(), nonZeros, values);
        unpack(values, 0, nonZeros);
        return nonZeros;
    }

    /** The chosen cells must all be non-zero. */
    public void pick(long[] chosen, int[] places, double[] values, int at) {
        unpack(values, at, ValueLoops.KERNELS.best().pick(this, chosen, places, values, at));
    }

    /** Clears the non-zero cells that are below a limit, or those that are not. They need a {@link #floatQuantum}. */
    public void retainFloats(double limit, boolean keepsBelow, long[] kept) {
        ValueLoops.KERNELS.best().retain(this, limit, keepsBelow, kept);
    }

    int nonZeroCount() {
        codes();
        return nonZeros;
    }

    /** Writes a number that no non-zero value lies below, and one that none lies above. They are NaN if unknown. */
    public void bound(double[] bounds) {
        coding().bound(codes(), bounds);
        unpack(bounds, 0, 2);
        double least = Math.min(bounds[0], bounds[1]);
        bounds[1] = Math.max(bounds[0], bounds[1]);
        bounds[0] = least;
    }

    /** Writes the value of each offset that the codes could have, and returns their number; 0 if there are too many. */
    public int palette(double[] values) {
        PackedCodes stored = codes();
        int count = stored.width() > PackedCodes.MAX_MATCHED_WIDTH ? 0 : (int) stored.largest() + 1;
        for (int offset = 0; offset < count; offset++) {
            values[offset] = coding().numberOf(stored.codeOf(offset));
        }
        unpack(values, 0, count);
        return count;
    }

    /**
     * Writes a stream of {@link BitStreams}: whether each non-zero value is in a set of places in a palette of several.
     */
    public void match(int chosen, long[] stream) {
        codes().match(chosen, nonZeros, stream);
    }

    private void unpack(double[] values, int from, int to) {
        if (packing instanceof Packing(double scale, double offset)) {
            for (int i = from; i < to; i++) {
                values[i] = values[i] * scale + offset;
            }
        }
    }

    /** Writes each non-zero cell's number, as it was before unpacking, and may overwrite 16 more. */
    public int floats(float[] numbers, int at) {
        checkState(givesFloats(), "These values cannot be had as floats");
        CodeUnpacker.KERNELS.best().unpack(coding(), codes(), nonZeros, numbers, at);
        return nonZeros;
    }

    /** Writes every cell's value, with NaN for missing. */
    public void decode(double[] values) {
        int left = nonZeros(values);
        int first = cells.count();
        if (left == first) {
            return;
        }
        // Spread the non-zeros from the last one down: none moves to a lower index, so none is overwritten unread.
        Arrays.fill(values, left, first, 0);
        for (int word = BitStreams.WORDS - 1; word >= 0; word--) {
            long places = cells.words()[word];
            first -= Long.bitCount(places);
            for (long bits = Long.reverse(Long.compress(nonZero()[word], places)); bits != 0; bits &= bits - 1) {
                double value = values[--left];
                values[left] = 0;
                values[first + Long.SIZE - 1 - Long.numberOfTrailingZeros(bits)] = value;
            }
        }
        for (int word = 0; hasMissing() && word < BitStreams.WORDS; word++) {
            long places = cells.words()[word];
            for (long bits = Long.compress(missing()[word], places); bits != 0; bits &= bits - 1) {
                values[first + Long.numberOfTrailingZeros(bits)] = Double.NaN;
            }
            first += Long.bitCount(places);
        }
    }

    /** Checks all of the frame. A scan checks only the bounds of what it reads. */
    public void verify() {
        bitmaps.verify();
        codes();
    }

    /**
     * As {@link #verify}, and also that the frame is true to its header, as scans assume. That is for frames from
     * outside: no checksum shows it. Returns the frame's length in bytes.
     */
    public int verifyValues() {
        bitmaps.verify();
        Corruption.check(hasNonZeros() == bitmaps.countNonZeros() > 0, "a frame has no values, but says it has");
        if (!hasPlanes()) {
            PackedCodes stored = codes();
            if (nonZeros > 0) {
                CodeCheck.run(coding(), stored, nonZeros, packing != null);
                Corruption.check(
                        packing == null || unpacksToFiniteValues(), "a value is not finite once it is unpacked");
            }
        }
        return starts[current + 1] - starts[current];
    }

    /** Unpacking keeps or reverses the order of numbers, so the bounds nearly always settle it. */
    private boolean unpacksToFiniteValues() {
        double[] bounds = new double[2];
        bound(bounds);
        if (Double.isFinite(bounds[0]) && Double.isFinite(bounds[1])) {
            return true;
        }
        double[] values = new double[nonZeros];
        nonZeros(values);
        return Arrays.stream(values).allMatch(Double::isFinite);
    }

    private PackedCodes readValues() {
        nonZeros = bitmaps.countNonZeros();
        BitPlanes planes = bitmaps.planes();
        if (planes != null) {
            packing = null;
            byte[] classes = planes.packClasses(nonZero(), nonZeros);
            codes = new PackedCodes(classes, 0, 0, 0, BitPlanes.MAX_PLANES, planes.maxClass());
            return codes;
        }
        in.moveTo(valuesStart, starts[current + 1]);
        packing = (flags & FrameEncoder.PACKED_FLAG) == 0
                ? null
                : new Packing(Double.longBitsToDouble(in.readLong()), Double.longBitsToDouble(in.readLong()));
        PackedCodes read = nonZeros == 0 ? PackedCodes.NONE : PackedCodes.read(in, nonZeros);
        in.expectEnd();
        codes = read;
        return read;
    }
}
