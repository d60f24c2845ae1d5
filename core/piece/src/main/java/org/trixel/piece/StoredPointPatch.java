package org.trixel.piece;

import java.lang.ref.SoftReference;
import org.jspecify.annotations.Nullable;
import org.trixel.mesh.Box;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.time.TimeRange;

/**
 * A {@link PointPatch} of an open {@link Piece}. It decodes its positions when they are asked for, and caches them by
 * soft reference, since a whole tile's may not fit in the heap.
 */
final class StoredPointPatch extends StoredPatch implements PointPatch {
    private final PointShape shape;
    private @Nullable SoftReference<CellPositions> positions;
    private @Nullable SoftReference<long[]> indexesInFile;

    StoredPointPatch(PieceBytes bytes, PatchEntry entry, VisibleSteps steps) {
        super(bytes, entry, steps);
        this.shape = (PointShape) entry.shape();
    }

    @Override
    public int latitude(int cell) {
        return positions().latitudes()[cell];
    }

    @Override
    public int longitude(int cell) {
        return positions().longitudes()[cell];
    }

    @Override
    public long indexInFile(int cell) {
        long[] indexes = indexesInFile == null ? null : indexesInFile.get();
        if (indexes == null) {
            indexes = indexesInFile(new PointBuffer(cellCount()));
            indexesInFile = new SoftReference<>(indexes);
        }
        return indexes[cell];
    }

    @Override
    public long[] indexesInFile(PointBuffer scratch) {
        scratch.open(bytes, entry);
        return scratch.indexesInFile();
    }

    @Override
    public CellPositions positions() {
        CellPositions known = positions == null ? null : positions.get();
        if (known == null) {
            known = new PointBuffer(cellCount()).load(bytes, entry).toPositions();
            positions = new SoftReference<>(known);
        }
        return known;
    }

    @Override
    public Box extent() {
        return shape.extent();
    }

    @Override
    public TimeRange times() {
        return shape.hasTimes() ? shape.times() : steps.times();
    }

    @Override
    public long time(int step, int cell) {
        return shape.hasTimes() ? positions().times()[cell] : steps.stepTimes()[step];
    }

    @Override
    public void locate(PointBuffer buffer) {
        buffer.load(bytes, entry);
    }

    @Override
    public PatchDigest digest() {
        return shape.digest();
    }

    @Override
    public void verifyDigest() {
        shape.verifyDigest(entry.readBlock(bytes, 0));
    }
}
