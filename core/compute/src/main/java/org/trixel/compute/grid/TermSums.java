package org.trixel.compute.grid;

import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.codec.value.FrameReader;
import org.trixel.piece.codec.value.OctetAdder;
import org.trixel.piece.codec.value.SparseAdder;

/**
 * The {@link ColumnSums} of one stored layer, for {@link ColumnTotals}. Each frame says what power of two divides its
 * values and how large they can be, which shows whether the sums have room for it. Values with many digits, such as those
 * with a scale and an offset, are split into a high and a low part, which have sums of their own.
 */
final class TermSums {
    /** A value is split unless a column could take it at this many steps. */
    private static final int STEPS_TO_FIT = 8;
    /** A split value's high part is a multiple of this many units in the last place of the frame's bound. */
    private static final double HIGH_QUANTUM = 0x1p18;
    /** Adding this many quanta rounds a value to a whole number of them. */
    private static final double SPLITTER = 0x1.8p52;
    /** Keeps all of that well within the range of doubles. */
    private static final double MAX_VALUE = 0x1p900;

    final LinearSum.Term term;
    final ColumnSums highs = new ColumnSums();
    final ColumnSums lows = new ColumnSums();
    final OctetAdder adder;
    final SparseAdder sparseAdder;
    /** Of the non-zero values of the frame that was last examined. */
    final double[] bounds = new double[2];
    /** Divides each of those. */
    double quantum;

    private boolean isSplit;
    private double highQuantum;
    private double highReach;
    private double lowReach;

    TermSums(LinearSum.Term term, ThresholdRange range, long[] counted) {
        MemoryAccount.current().add(MemoryUse.FORMULAS, 7L * GridCollector.SCRATCH_BYTES / 4);
        this.term = term;
        adder = new OctetAdder(range.least(), range.limit(), highs.sums, lows.sums, counted);
        sparseAdder = new SparseAdder(range.least(), range.limit(), highs.sums, lows.sums, counted);
    }

    /** Returns whether empty sums could take a frame, in bands of so many rows. */
    boolean examine(FrameReader frame, int rows) {
        quantum = frame.quantum(bounds);
        return examine(rows, STEPS_TO_FIT);
    }

    /** Likewise, for the so many steps that the sparse adder has selected. */
    boolean examineRun(int steps, CellClasses classes) {
        quantum = sparseAdder.quantum(bounds);
        return examine(classes.tallestBand() * steps, classes.widestClass());
    }

    /** @param times values are split unless a column could take its terms so many times */
    private boolean examine(int terms, int times) {
        double largest = -bounds[0] > bounds[1] ? -bounds[0] : bounds[1];
        isSplit = !ColumnSums.areExact(quantum, largest * (terms * times));
        highQuantum = isSplit ? Math.ulp(largest) * HIGH_QUANTUM : quantum;
        highReach = (largest + highQuantum) * terms;
        lowReach = isSplit ? highQuantum * terms : 0;
        return largest < MAX_VALUE && quantum > 0 && ColumnSums.areExact(quantum, lowReach);
    }

    /** For the frame that was last examined. */
    boolean hasRoom() {
        return highs.hasRoomFor(highQuantum, highReach) && (!isSplit || lows.hasRoomFor(quantum, lowReach));
    }

    /** Adds the cells that the adder has selected in that frame. */
    void add(FrameReader frame, CellClasses classes, boolean mayDefer) {
        adder.add(frame, bounds, classes.firstPlaces(), reserve(), mayDefer);
    }

    /** Adds the run that was last examined. */
    void addRun() {
        sparseAdder.add(bounds, reserve());
    }

    /** Returns the splitter. */
    private double reserve() {
        highs.reserve(highQuantum, highReach);
        if (isSplit) {
            lows.reserve(quantum, lowReach);
        }
        return isSplit ? SPLITTER * highQuantum : 0;
    }
}
