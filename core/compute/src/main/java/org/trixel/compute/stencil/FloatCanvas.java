package org.trixel.compute.stencil;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.cell.PartnerGrid;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.compute.task.RecentValues;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Layer;
import org.trixel.piece.codec.BlockBuffer;

/**
 * One step's partners of a {@link BoxStencil}, for one layer of plain float32. Unlike a {@link Canvas}, it has NaN for a cell that is
 * missing or lies outside the grid, and it takes the neighbouring patches' cells from their {@link PatchRim}s. Not thread-safe.
 */
final class FloatCanvas {
    /** Before the layout's index 0, and after its end, since a block's row may start or end beyond them. */
    static final int MARGIN = GridPatch.COLUMNS;
    /** A bit stands for each row. */
    static final int MAX_ROWS = Long.SIZE;

    private static final long RIM_BYTES = 3 << 20;

    float[] values = {};
    /** Whether any may be NaN. */
    boolean mayHaveGaps;
    /** For each strip of driving columns, the rows of the canvas in which a partner may be other than +0. */
    final long[] marked = new long[StripSource.STRIPS];
    /** Scratch space for a frame's floats. */
    final float[] numbers = new float[GridPatch.MAX_CELLS + GridPatch.COLUMNS];

    private final int layer;
    private final RecentValues<Integer, Optional<PatchRim>> rims =
            RecentValues.ofBytes(RIM_BYTES, rim -> rim.map(PatchRim::bytesHeld).orElse(64L));
    private final List<FloatShare> shares = new ArrayList<>();
    private final List<BlockBuffer> buffers = new ArrayList<>();
    private final long[] scratch = new long[GridPatch.ROWS];
    private int buffersInUse;
    private long rimBytesCharged;

    private @Nullable BoxStencil stencil;
    /** The shares serve the partner's steps from one up to the other. */
    private int from;

    private int to;
    private boolean areAllFloats;
    /** A bit for each of those steps. */
    private int suitableSteps;

    private int stepsWithGaps;
    private int loaded;

    FloatCanvas(int layer) {
        this.layer = layer;
    }

    /** To be called before the partners change. */
    void leaveTile() {
        rims.clear();
        shares.clear();
        stencil = null;
    }

    /** Returns false unless the step's values are plain float32, and no sum of a box of them can round in a double. */
    boolean tryToLoad(BoxStencil next, PartnerGrid partner, int step) {
        if (next != stencil || step < from || step >= to) {
            plan(next, partner, step);
        }
        if ((suitableSteps & 1 << step - from) == 0) {
            return false;
        }
        if (step != loaded) {
            loaded = step;
            mayHaveGaps = (stepsWithGaps & 1 << step - from) != 0;
            Arrays.fill(marked, 0);
            for (FloatShare share : shares) {
                share.write(step - share.firstStep, this);
            }
        }
        return true;
    }

    private void examineSteps(int terms) {
        double[] largest = new double[to - from];
        double[] quanta = new double[to - from];
        Arrays.fill(quanta, Double.POSITIVE_INFINITY);
        for (FloatShare share : shares) {
            int first = from - share.firstStep;
            stepsWithGaps |= share.rim.stepsWithMissing >>> first;
            for (int step = 0; step < largest.length; step++) {
                largest[step] = Math.max(largest[step], share.rim.largest[first + step]);
                quanta[step] = Math.min(quanta[step], share.rim.quanta[first + step]);
            }
        }
        for (int step = 0; step < largest.length; step++) {
            suitableSteps |=
                    terms == 1 || largest[step] * terms <= quanta[step] * StencilSums.MAX_QUANTA ? 1 << step : 0;
        }
    }

    private void plan(BoxStencil next, PartnerGrid partner, int step) {
        stencil = next;
        from = step;
        to = step + Integer.SIZE;
        loaded = PartnerGrid.NO_STEP;
        suitableSteps = 0;
        stepsWithGaps = 0;
        areAllFloats = true;
        shares.clear();
        buffersInUse = 0;
        for (CanvasLayout.Source source : next.sources()) {
            int end = partner.divide(source.block(), step, source.cells(), (number, patch, firstStep, cells) -> {
                Optional<PatchRim> rim = areAllFloats ? rims.get(number, _ -> rimOf(patch, next)) : Optional.empty();
                areAllFloats = rim.isPresent();
                if (areAllFloats) {
                    long[] inRim = rim.get().cells.bitmap();
                    RowBitmaps.subtract(cells, inRim, inRim, scratch, 0);
                    shares.add(
                            RowBitmaps.isEmpty(scratch)
                                    ? new FloatShare.OfRim(next, source, cells, rim.get(), firstStep)
                                    : new FloatShare.OfFrames(
                                            next, source, cells, rim.get(), firstStep, open(patch, buffersInUse++)));
                }
            });
            to = Math.min(to, end);
        }
        int size = next.layout().size() + 2 * MARGIN;
        if (values.length < size) {
            MemoryAccount.current().add(MemoryUse.FORMULAS, (long) Float.BYTES * (size + numbers.length));
            values = new float[size];
        }
        Arrays.fill(values, 0);
        next.forEachOutsideGrid((first, end) -> {
            Arrays.fill(values, MARGIN + first, MARGIN + end, Float.NaN);
            stepsWithGaps = -1;
        });
        if (areAllFloats) {
            examineSteps(next.maxTerms());
        }
    }

    private Optional<PatchRim> rimOf(GridPatch patch, BoxStencil box) {
        Optional<PatchRim> rim = PatchRim.of(patch, open(patch, buffersInUse), box.rimOf(patch.rowMasks()), numbers);
        long more = Math.min(
                RIM_BYTES - rimBytesCharged, rim.map(PatchRim::bytesHeld).orElse(0L));
        rimBytesCharged += more;
        MemoryAccount.current().add(MemoryUse.FORMULAS, more);
        return rim;
    }

    private Layer open(GridPatch patch, int buffer) {
        if (buffer == buffers.size()) {
            buffers.add(new BlockBuffer());
        }
        int before = buffers.get(buffer).capacity();
        Layer opened = patch.layer(layer, buffers.get(buffer));
        MemoryAccount.current().add(MemoryUse.FORMULAS, buffers.get(buffer).capacity() - before);
        return opened;
    }
}
