package org.trixel.piece;

import java.lang.ref.SoftReference;
import org.jspecify.annotations.Nullable;
import org.trixel.mesh.Box;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.time.TimeRange;

/** A {@link GridPatch} of an open {@link Piece}. Its cells' positions come from the axes of the dataset's grid. */
final class StoredGridPatch extends StoredPatch implements GridPatch {
    private final RectilinearGrid grid;
    private final GridShape shape;
    private final Box extent;

    /**
     * For each cell, its row in the rectangle times {@link #COLUMNS} plus its column there. A whole tile's may not fit.
     */
    private @Nullable SoftReference<short[]> places;

    /** @param previous of the same piece. The runs of steps of one rectangle follow each other, and share its extent. */
    @SuppressWarnings("ReferenceEquality") // They share its shape too.
    StoredGridPatch(
            PieceBytes bytes,
            PatchEntry entry,
            VisibleSteps steps,
            RectilinearGrid grid,
            @Nullable StoredGridPatch previous) {
        super(bytes, entry, steps);
        this.grid = grid;
        this.shape = (GridShape) entry.shape();
        this.extent = previous != null && previous.shape == shape
                ? previous.extent
                : shape.box().extentOn(grid);
    }

    @Override
    public int firstRow() {
        return shape.firstRow();
    }

    @Override
    public int firstColumn() {
        return shape.firstColumn();
    }

    @Override
    public long rowMask(int row) {
        return shape.rowMask(row);
    }

    @Override
    public long[] rowMasks() {
        return shape.cells().words();
    }

    @Override
    public long[] stepTimes() {
        return steps.stepTimes();
    }

    @Override
    public int latitude(int cell) {
        return grid.latitude(firstRow() + place(cell) / COLUMNS);
    }

    @Override
    public int longitude(int cell) {
        return grid.longitude(firstColumn() + place(cell) % COLUMNS);
    }

    @Override
    public Box extent() {
        return extent;
    }

    @Override
    public TimeRange times() {
        return steps.times();
    }

    @Override
    public long time(int step, int cell) {
        return steps.stepTimes()[step];
    }

    private int place(int cell) {
        if (shape.isFull()) {
            return cell;
        }
        short[] known = places == null ? null : places.get();
        if (known == null) {
            known = findPlaces();
            places = new SoftReference<>(known);
        }
        return known[cell];
    }

    private short[] findPlaces() {
        short[] found = new short[cellCount()];
        for (int row = 0, cell = 0; row < ROWS; row++) {
            for (long bits = rowMask(row); bits != 0; bits &= bits - 1) {
                found[cell++] = (short) (row * COLUMNS + Long.numberOfTrailingZeros(bits));
            }
        }
        return found;
    }
}
