package org.trixel.piece.codec.value;

import java.util.Arrays;
import java.util.function.Supplier;
import org.trixel.piece.codec.bitmap.BitStreams;
import org.trixel.piece.codec.bitmap.CellMask;

/**
 * Adds some of a frame's values to sums by column, straight from their packed codes. It first lists the <i>octets</i>,
 * the bytes of a bitmap, that have a wanted non-zero cell, and then decodes those alone. So its cost follows the cells
 * that a filter keeps. It can test the values against a range on the way.
 *
 * <p>A dense field has the same non-zero cells at step after step. Its values are summed by rank, where the codes of every
 * octet lie alike, and those sums are {@linkplain #fold folded} into the columns later.
 *
 * <p>This class holds the operands, and {@link OctetLoops} the loops. Not thread-safe.
 */
public final class OctetAdder {
    static final int OCTETS = CellMask.MAX_CELLS / Byte.SIZE;

    /** So many whole numbers of 24 bits fit an int. */
    private static final int MAX_WHOLE_FRAMES = 127;

    private static final long LEADING_ONE = 1L << Double.PRECISION - 1;

    final double least;
    final double limit;
    /** All ones if zero lies in the range. */
    final long keepsZeros;

    final double[] highs;
    final double[] lows;
    final long[] counted;
    int countedAt;

    /** The non-zero cells that were selected. */
    final long[] wanted = new long[BitStreams.WORDS];
    /** The numbers of the listed octets, and room for a vector more. */
    final byte[] octets = new byte[OCTETS + Long.SIZE];
    /** Every octet of the bitmap that was listed. */
    final byte[] lanes = new byte[OCTETS + Integer.BYTES];

    final int[] firstRanks = new int[BitStreams.WORDS];
    int count;

    final double[] highsByRank = new double[CellMask.MAX_CELLS + Byte.SIZE];
    final double[] lowsByRank = new double[CellMask.MAX_CELLS + Byte.SIZE];
    /** Frames whose values are evenly spaced are summed as whole numbers of a {@link #unit}, twice as many to a vector. */
    final int[] wholesByRank = new int[CellMask.MAX_CELLS];

    /** Packed values of one sign and exponent are summed as their mantissas, and only those sums are split. */
    final long[] mantissasByRank = new long[CellMask.MAX_CELLS];

    int rankedCount;

    private final Supplier<OctetLoops> bestLoops;
    private double unit;
    private int wholeFrames;

    /** The bits of the sign and the exponent that the mantissas have. */
    private long mantissaBinade;

    private double mantissaSplitter;
    private int mantissaFrames;
    /** The cells that those ranks are among. */
    private final long[] ranked = new long[BitStreams.WORDS];

    private final long[] wantedRanks = new long[BitStreams.WORDS + 1];
    private boolean hasHighsByRank;
    private boolean hasLowsByRank;

    /**
     * Takes only values from {@code least} up to, but not including, {@code limit}.
     *
     * @param counted gets a bitmap of the cells that are taken, zeros included
     */
    public OctetAdder(double least, double limit, double[] highs, double[] lows, long[] counted) {
        this(least, limit, highs, lows, counted, OctetLoops.KERNELS::best);
    }

    OctetAdder(
            double least, double limit, double[] highs, double[] lows, long[] counted, Supplier<OctetLoops> bestLoops) {
        this.bestLoops = bestLoops;
        this.least = least;
        this.limit = limit;
        this.highs = highs;
        this.lows = lows;
        this.counted = counted;
        keepsZeros = least <= 0 && 0 < limit ? -1 : 0;
    }

    /**
     * Chooses the cells of the bitmap at {@code kept[from]}, and begins the bitmap at {@code counted[to]}. Returns whether
     * any is non-zero. If so, and if there is a range, that bitmap is right only after {@link #add}.
     */
    public boolean select(FrameReader frame, long[] kept, int from, int to) {
        countedAt = to;
        return bestLoops.get().select(this, frame.missing(), frame.nonZero(), kept, from);
    }

    /**
     * Adds the chosen value at bit {@code b} of word {@code w} to {@code highs[starts[w] + b]}. Unless the splitter is 0,
     * only a multiple of the splitter's last place goes there, and less than one such to {@code lows}. No addition may round, and the
     * splitter must be over 2^8 times any value.
     *
     * @param bounds the frame's
     * @param mayDefer whether enough steps will come before the next {@link #fold} to pay for it
     */
    public void add(FrameReader frame, double[] bounds, int[] starts, double splitter, boolean mayDefer) {
        OctetLoops loops = bestLoops.get();
        boolean mustTest = bounds[0] < least || bounds[1] >= limit;
        for (int word = 0; keepsZeros == 0 && !mustTest && word < BitStreams.WORDS; word++) {
            counted[countedAt + word] = wanted[word];
        }
        if (mayDefer && !mustTest && hasRankedCells(frame, starts) && !frame.mixesFloatSigns()) {
            addByRank(loops, frame, bounds, splitter);
            return;
        }
        count = loops.list(wanted, lanes, octets, Byte.SIZE);
        long[] nonZero = frame.nonZero();
        for (int word = 0, rank = 0; word < BitStreams.WORDS; word++) {
            firstRanks[word] = rank;
            rank += Long.bitCount(nonZero[word]);
        }
        loops.add(this, frame, starts, splitter, mustTest);
    }

    private void addByRank(OctetLoops loops, FrameReader frame, double[] bounds, double splitter) {
        long[] ranks = wanted;
        rankedCount = frame.nonZeroCount();
        if (rankedCount < CellMask.MAX_CELLS) {
            ranks = wantedRanks;
            Arrays.fill(ranks, 0);
            BitStreams.extract(wanted, ranked, ranks);
        }
        long binade = Double.doubleToRawLongBits(bounds[0]) & -LEADING_ONE;
        if (splitter != 0
                && frame.coding() == ValueCoding.INTEGER
                && binade == (Double.doubleToRawLongBits(bounds[1]) & -LEADING_ONE)) {
            addMantissas(loops, frame, ranks, binade, splitter);
            return;
        }
        double quantum = frame.evenQuantum();
        if (quantum == 0 || splitter != 0) {
            count = loops.list(ranks, lanes, octets, Byte.SIZE);
            loops.addByRank(this, frame, splitter);
            hasHighsByRank = true;
            hasLowsByRank |= splitter != 0;
            return;
        }
        if (quantum != unit || wholeFrames == MAX_WHOLE_FRAMES) {
            widenWholes();
            unit = quantum;
        }
        count = loops.list(ranks, lanes, octets, loops.wholeLanes());
        loops.addWholes(
                this, frame.codes(), frame.coding() == ValueCoding.FLOAT32 ? 1 : 0, (int) (frame.first() / quantum));
        wholeFrames++;
    }

    private void addMantissas(OctetLoops loops, FrameReader frame, long[] ranks, long binade, double splitter) {
        if (binade != mantissaBinade || splitter != mantissaSplitter || mantissaFrames == MAX_WHOLE_FRAMES) {
            splitMantissas();
            mantissaBinade = binade;
            mantissaSplitter = splitter;
        }
        count = loops.list(ranks, lanes, octets, Byte.SIZE);
        loops.addMantissas(this, frame.codes(), frame.packingOrNone(), LEADING_ONE - binade);
        mantissaFrames++;
    }

    private void splitMantissas() {
        if (mantissaFrames > 0) {
            double power = Double.longBitsToDouble(mantissaBinade);
            int lowDigits = Math.getExponent(mantissaSplitter) - Math.getExponent(power);
            bestLoops.get().split(this, power / LEADING_ONE, Math.min(lowDigits, Double.PRECISION - 1));
            hasHighsByRank = true;
            hasLowsByRank = true;
            mantissaFrames = 0;
        }
    }

    private void widenWholes() {
        if (wholeFrames > 0) {
            bestLoops.get().widen(wholesByRank, unit, highsByRank);
            hasHighsByRank = true;
            wholeFrames = 0;
        }
    }

    /** A dense frame's cells become the ranked ones. They are trusted to last if they are all, or were the same before. */
    private boolean hasRankedCells(FrameReader frame, int[] starts) {
        if (!frame.hasOnlyNonZeros() && frame.nonZeroCount() < CellMask.MAX_CELLS / 4) {
            return false;
        }
        if (Arrays.equals(frame.nonZero(), ranked)) {
            return true;
        }
        fold(starts);
        System.arraycopy(frame.nonZero(), 0, ranked, 0, ranked.length);
        return frame.hasOnlyNonZeros();
    }

    /** Completes the sums. It must be called before they are read, and before the starts change. */
    public void fold(int[] starts) {
        widenWholes();
        splitMantissas();
        if (hasHighsByRank) {
            bestLoops.get().fold(highsByRank, ranked, starts, highs);
        }
        if (hasLowsByRank) {
            bestLoops.get().fold(lowsByRank, ranked, starts, lows);
        }
        hasHighsByRank = false;
        hasLowsByRank = false;
    }
}
