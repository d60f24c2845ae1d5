package org.trixel.piece.codec.value;

import static org.trixel.piece.codec.bitmap.WantedRows.PART;
import static org.trixel.piece.codec.bitmap.WantedRows.RANK;
import static org.trixel.piece.codec.bitmap.WantedRows.SUM;
import static org.trixel.piece.codec.bitmap.WantedRows.WORD;

import java.util.Arrays;
import java.util.function.Supplier;
import org.trixel.piece.codec.bitmap.BitStreams;
import org.trixel.piece.codec.bitmap.CellMask;
import org.trixel.piece.codec.bitmap.WantedRows;

/**
 * Adds the kept values of a sparse field to sums by column, a whole run of steps at a time. A sparse frame has only a few
 * vectors of wanted values, so an {@link OctetAdder} spends most of its time on setting up loops and on mispredicting their
 * ends. Here {@link #select} indexes all the frames, without a branch on their cells, and {@link #add} is one loop over them all.
 *
 * <p>This class holds the operands, and {@link SparseLoops} the loops. Not thread-safe.
 */
public final class SparseAdder {
    private static final int MAX_STEPS = Integer.SIZE;

    private static final long BEYOND_CODES = 1L << 40;

    /** No more values are unpacked once there are so many, so that they stay in the processor's first cache. */
    private static final int ENOUGH_VALUES = 2048;

    private static final int ENOUGH_ROWS = 128;
    private static final int MAX_STRIPS = (ENOUGH_ROWS + BitStreams.WORDS + 1) * Byte.SIZE;

    /** The least floats that are not below the ends of the range. */
    final float least;

    final float limit;

    /** All ones if zero lies in the range. */
    final long keepsZeros;

    final double[] highs;
    final double[] lows;
    final long[] counted;

    /** Where step 0 would have its bitmap among those. */
    int countedAt;

    final WantedRows listed = new WantedRows();

    /** Some steps' values, and for each of those steps the index that its rank 0 would have among them. */
    final float[] values = new float[ENOUGH_VALUES + CellMask.MAX_CELLS + Short.SIZE];

    final int[] firstValues = new int[MAX_STEPS];

    /** Scratch space for the vector loops. */
    final long[] strips = new long[MAX_STRIPS];

    /** By step, the parts of its {@link PackedCodes}. */
    private final int[] codeStarts = new int[MAX_STEPS];

    private final long[] bases = new long[MAX_STEPS];
    private final int[] shifts = new int[MAX_STEPS];
    private final int[] widths = new int[MAX_STEPS];

    /** By step, the end of its rows in the list. */
    private final int[] rowEnds = new int[MAX_STEPS];

    private byte[] bytes = {};
    private int stepsWithRows;
    private ValueCoding coding = ValueCoding.INTEGER;

    private final Supplier<SparseLoops> bestLoops;

    /** Of the frames that have wanted values. */
    private long leastCode;

    private long greatestCode;
    private long usedBits;

    /** As {@link OctetAdder#OctetAdder(double, double, double[], double[], long[])}. */
    public SparseAdder(double least, double limit, double[] highs, double[] lows, long[] counted) {
        this(least, limit, highs, lows, counted, SparseLoops.KERNELS::best);
    }

    SparseAdder(
            double least,
            double limit,
            double[] highs,
            double[] lows,
            long[] counted,
            Supplier<SparseLoops> bestLoops) {
        this.bestLoops = bestLoops;
        this.least = ceiling(least);
        this.limit = ceiling(limit);
        this.highs = highs;
        this.lows = lows;
        this.counted = counted;
        keepsZeros = least <= 0 && 0 < limit ? -1 : 0;
    }

    private static float ceiling(double number) {
        return (float) number < number ? Math.nextUp((float) number) : (float) number;
    }

    /** A dense field has as many non-zero cells at the last step as at the first, and is quicker to sum by rank. */
    public static boolean suits(StoredFrames stored, int from, int to) {
        FrameReader frame = stored.at(to - 1);
        int count = frame.hasPlanes() ? 0 : frame.nonZeroCount();
        boolean mayBeDense = frame.hasOnlyNonZeros() || count >= CellMask.MAX_CELLS / 4;
        return !frame.hasPlanes() && !(mayBeDense && stored.at(from).nonZeroCount() == count);
    }

    /** By its flags alone. A single step is quicker here than in an {@link OctetAdder}, even if it is dense. */
    public static boolean mayTake(StoredFrames stored, int step) {
        return stored.frames().mayHavePlainFloats(stored.frameOfStep()[step]);
    }

    /**
     * Chooses the kept cells of a range of steps, and begins a bitmap for each from {@code counted[at]} on. If there is a range
     * of values, those are right only after {@link #add}. Returns a bit for each step that it declines, whose bitmap is empty.
     *
     * @param kept a bitmap for each step, from step 0 on
     * @param starts for each row, the index of its first sum. The array must never change.
     */
    public int select(StoredFrames stored, int from, int to, long[] kept, int[] starts, int at) {
        SparseLoops loops = bestLoops.get();
        listed.clear(starts);
        countedAt = at - from * BitStreams.WORDS;
        stepsWithRows = 0;
        bytes = stored.frames().bytes();
        coding = stored.widestCoding(from, to);
        leastCode = BEYOND_CODES;
        greatestCode = -BEYOND_CODES;
        usedBits = 0;
        if (keepsZeros == 0) {
            Arrays.fill(counted, at, at + (to - from) * BitStreams.WORDS, 0);
        } else {
            System.arraycopy(kept, from * BitStreams.WORDS, counted, at, (to - from) * BitStreams.WORDS);
        }
        int declined = 0;
        for (int step = from; step < to; step++) {
            declined |= select(loops, stored, step, kept) ? 0 : 1 << step;
        }
        return declined;
    }

    private boolean select(SparseLoops loops, StoredFrames stored, int step, long[] kept) {
        int first = step * BitStreams.WORDS;
        FrameReader frame = stored.frames();
        if (frame.beginPlain(stored.frameOfStep()[step], coding)) {
            if (frame.hasMissing()) {
                loops.subtract(frame.missing(), counted, countedAt + first);
            }
            int before = listed.count();
            if (!frame.hasCodesToList() || take(frame.listRows(listed, kept, first), step, before)) {
                return true;
            }
            listed.keepFirst(before);
        }
        Arrays.fill(counted, countedAt + first, countedAt + first + BitStreams.WORDS, 0);
        return false;
    }

    /** @param before how many rows the earlier steps have */
    private boolean take(PackedCodes codes, int step, int before) {
        if (codes.width() + codes.shift() > Integer.SIZE || !coding.givesFloats(codes)) {
            return false;
        }
        int hasWanted = before - listed.count() >> 31;
        codeStarts[step] = codes.start();
        bases[step] = codes.base();
        shifts[step] = codes.shift();
        widths[step] = codes.width();
        rowEnds[step] = listed.count();
        stepsWithRows |= hasWanted & 1 << step;
        long lower = codes.base() - leastCode;
        long higher = codes.codeOf(codes.largest()) - greatestCode;
        leastCode += lower & lower >> 63 & hasWanted;
        greatestCode += higher & ~higher >> 63 & hasWanted;
        usedBits |= codes.base() | codes.mask() << codes.shift();
        return true;
    }

    /** Whether any chosen cell is non-zero. If not, there is nothing to add. */
    public boolean hasValues() {
        return listed.count() > 0;
    }

    /** As {@link FrameReader#quantum}, for the chosen non-zero values. */
    public double quantum(double[] bounds) {
        boolean isFloat = coding == ValueCoding.FLOAT32;
        // The lowest bit of a float's code is its sign.
        int shift = isFloat && (usedBits & 1) == 0 ? 1 : 0;
        long base = isFloat ? leastCode & ~1 : leastCode;
        PackedCodes all = new PackedCodes(bytes, 0, base, shift, Integer.SIZE, greatestCode - base >> shift);
        coding.bound(all, bounds);
        Arrays.sort(bounds);
        return coding.quantum(all);
    }

    /** As {@link OctetAdder#add}, for all the steps that were selected. Their block must still be in its buffer. */
    public void add(double[] bounds, double splitter) {
        boolean mustTest = keepsZeros == 0 || bounds[0] < least || bounds[1] >= limit;
        for (int steps = stepsWithRows, added = 0, unpacked = 0, count = 0; steps != 0; steps &= steps - 1) {
            int step = Integer.numberOfTrailingZeros(steps);
            count = unpack(step, unpacked, count);
            unpacked = rowEnds[step];
            if (count >= ENOUGH_VALUES || unpacked - added >= ENOUGH_ROWS || unpacked == listed.count()) {
                bestLoops.get().add(this, added, unpacked, splitter, mustTest);
                added = unpacked;
                count = 0;
            }
        }
    }

    /** Unpacks a step's values, from its first listed row to its last. Returns the index after them. */
    private int unpack(int step, int firstRow, int at) {
        long[] rows = listed.rows();
        int lastRow = rowEnds[step] - 1;
        int first = rankIn(rows[2 * PART + firstRow]) & -Byte.SIZE;
        int count = rankIn(rows[2 * PART + lastRow]) + Long.bitCount(rows[lastRow]) - first;
        int start = codeStarts[step] + first / Byte.SIZE * widths[step];
        PackedCodes codes =
                new PackedCodes(bytes, start, bases[step], shifts[step], widths[step], (1L << widths[step]) - 1);
        CodeUnpacker.KERNELS.best().unpack(coding, codes, count, values, at);
        firstValues[step] = at - first;
        return at + count;
    }

    static int rankIn(long place) {
        return (int) (place >>> RANK) & CellMask.MAX_CELLS - 1;
    }

    static int sumIn(long place) {
        return (int) (place >>> SUM) & CellMask.MAX_CELLS - 1;
    }

    static int stepIn(long place) {
        return (int) (place >>> WORD + 5);
    }
}
