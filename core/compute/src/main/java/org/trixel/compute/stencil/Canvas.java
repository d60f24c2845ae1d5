package org.trixel.compute.stencil;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.cell.IndexedFrame;
import org.trixel.compute.cell.PartnerGrid;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.GridPatch;
import org.trixel.piece.codec.value.FrameReader;
import org.trixel.piece.codec.value.RankedValues;

/**
 * One step's values of all the partners of a {@link Stencil}, side by side in one array, whichever patches and halos they came from.
 * It also knows how large they can be and what divides them, which shows whether their sums can round. Rows of zeros are never
 * touched. Not thread-safe.
 */
final class Canvas {
    private static final int BYTES_PER_CELL = 3 * Double.BYTES + Integer.BYTES;
    private static final int MAX_PLANS = 16;
    private static final long MAX_PLAN_BYTES = 8 << 20;
    /** With fewer cells wanted of a frame, each is decoded on its own. */
    private static final int MIN_CELLS_TO_UNPACK = 2 * GridPatch.COLUMNS;

    /** As the {@link CanvasLayout} has them. Missing cells, and elements that are no partner's, are zero. */
    double[] values = {};
    /** Of the same length, for a reducer's own use. It must leave the first all zeros. */
    double[] zeros = {};

    double[] scratch = {};
    /** By row of the canvas. */
    boolean[] hasValues = {};

    boolean[] hasMissing = {};
    /** No value is larger in size. */
    double largest;
    /** A power of two that divides every value. */
    double quantum;

    private int[] missing = {};
    private int missingCount;
    private @Nullable CanvasLayout layout;

    /** The latest first. */
    private final Deque<CanvasPlan> plans = new ArrayDeque<>();

    private final float[] floats = new float[GridPatch.MAX_CELLS + GridPatch.COLUMNS];
    private final long[] chosen = new long[GridPatch.ROWS];
    private final int[] places = new int[RowBitmaps.LIST_LENGTH];
    private final double[] picked = new double[GridPatch.MAX_CELLS];

    void load(Stencil stencil, PartnerGrid partner, int step, int layer) {
        clear();
        makeRoom(stencil.layout());
        for (CanvasPlan.Share share : planFor(stencil, partner, step, layer).shares) {
            IndexedFrame frame = share.layer().frame(step - share.firstStep());
            if ((frame.nonZero().rows() & share.rows()) != 0) {
                takeValues(share, frame, step);
            }
            if ((frame.missing().rows() & share.rows()) != 0) {
                takeMissing(share, frame);
            }
        }
    }

    /** To be called before the partners change. */
    void forgetPlans() {
        plans.clear();
    }

    private void clear() {
        for (int row = 0; layout != null && row < layout.rows(); row++) {
            int first = row;
            for (; row < layout.rows() && (hasValues[row] || hasMissing[row]); row++) {
                hasValues[row] = false;
                hasMissing[row] = false;
            }
            if (row > first) {
                Arrays.fill(values, layout.start(first), layout.start(row), 0);
            }
        }
        largest = 0;
        quantum = Double.POSITIVE_INFINITY;
        missingCount = 0;
    }

    /** Says that a reducer has written to rows that were zeros. */
    void noteSpoilt() {
        Arrays.fill(hasValues, 0, layout == null ? 0 : layout.rows(), true);
    }

    private void makeRoom(CanvasLayout next) {
        layout = next;
        if (values.length < next.size()) {
            int size = next.size() + next.size() / 8;
            MemoryAccount.current().add(MemoryUse.FORMULAS, (long) BYTES_PER_CELL * (size - values.length));
            values = new double[size];
            zeros = new double[size];
            scratch = new double[size];
            missing = new int[size];
        }
        if (hasValues.length < next.rows()) {
            hasValues = new boolean[next.rows()];
            hasMissing = new boolean[next.rows()];
        }
    }

    private CanvasPlan planFor(Stencil stencil, PartnerGrid partner, int step, int layer) {
        for (CanvasPlan plan : plans) {
            if (plan.serves(stencil, step, layer)) {
                return plan;
            }
        }
        long bytes = plans.stream().mapToLong(CanvasPlan::bytesHeld).sum();
        while (plans.size() >= MAX_PLANS || bytes > MAX_PLAN_BYTES) {
            bytes -= plans.removeLast().bytesHeld();
        }
        plans.addFirst(new CanvasPlan(stencil, partner, step, layer));
        MemoryAccount.current()
                .raiseTo(MemoryUse.SEARCH, bytes + plans.getFirst().bytesHeld());
        return plans.getFirst();
    }

    private void takeValues(CanvasPlan.Share share, IndexedFrame frame, int step) {
        int rows = 0;
        for (int left = frame.nonZero().rows() & share.rows(); left != 0; left &= left - 1) {
            int row = Integer.numberOfTrailingZeros(left);
            boolean hasAny = (frame.nonZero().bitmap()[row] & share.cells()[row]) != 0;
            hasValues[share.source().firstRow() + row] |= hasAny;
            rows |= hasAny ? left & -left : 0;
        }
        RankedValues encoded = frame.floats();
        if (rows == 0) {
            return;
        }
        if (encoded == null) {
            pick(share, frame, step - share.firstStep());
            return;
        }
        include(frame.largest(), frame.quantum());
        if (share.count() >= MIN_CELLS_TO_UNPACK) {
            encoded.floats(floats);
            StencilLoops.best()
                    .spread(
                            floats,
                            frame.nonZero(),
                            frame.packing(),
                            share.cells(),
                            rows,
                            share.source().rowStarts(),
                            values);
            return;
        }
        for (; rows != 0; rows &= rows - 1) {
            int row = Integer.numberOfTrailingZeros(rows);
            for (long left = frame.nonZero().bitmap()[row] & share.cells()[row]; left != 0; left &= left - 1) {
                int column = Long.numberOfTrailingZeros(left);
                values[share.source().rowStarts()[row] + column] =
                        encoded.get(frame.nonZero().rankOf(row, column));
            }
        }
    }

    /** For frames whose headers say too little. */
    private void pick(CanvasPlan.Share share, IndexedFrame frame, int step) {
        int count = RowBitmaps.intersect(share.cells(), frame.nonZero().bitmap(), chosen);
        share.layer().layer().pick(step, chosen, places, picked, 0);
        for (int i = 0; i < count; i++) {
            values[share.source().rowStarts()[places[i] >> 6] + (places[i] & 63)] = picked[i];
            include(Math.abs(picked[i]), FrameReader.lowestBit(picked[i]));
        }
    }

    private void include(double size, double divisor) {
        largest = size > largest ? size : largest;
        quantum = divisor < quantum ? divisor : quantum;
    }

    private void takeMissing(CanvasPlan.Share share, IndexedFrame frame) {
        for (int rows = frame.missing().rows() & share.rows(); rows != 0; rows &= rows - 1) {
            int row = Integer.numberOfTrailingZeros(rows);
            for (long left = frame.missing().bitmap()[row] & share.cells()[row]; left != 0; left &= left - 1) {
                hasMissing[share.source().firstRow() + row] = true;
                missing[missingCount++] = share.source().rowStarts()[row] + Long.numberOfTrailingZeros(left);
            }
        }
    }

    boolean hasAnyValues() {
        return quantum < Double.POSITIVE_INFINITY;
    }

    boolean hasAnyMissing() {
        return missingCount > 0;
    }

    /** Sets the elements of the missing cells. */
    void markMissing(double[] array, double mark) {
        for (int i = 0; i < missingCount; i++) {
            array[missing[i]] = mark;
        }
    }
}
