package org.trixel.storage.piece;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import org.jspecify.annotations.Nullable;
import org.trixel.mesh.Box;
import org.trixel.model.cells.Positions;
import org.trixel.model.time.TimeRange;

/** Reads its positions when they are first asked for. */
final class StoredPointPatch extends StoredPatch implements PointPatch {
    private final PointShape shape;
    private @Nullable Points points;
    private @Nullable HashCode digest;

    StoredPointPatch(PieceBytes bytes, PatchEntry entry, VisibleSteps steps) {
        super(bytes, entry, steps);
        this.shape = (PointShape) entry.shape();
    }

    @Override
    public int latitude(int cell) {
        return points().positions().latitudes()[cell];
    }

    @Override
    public int longitude(int cell) {
        return points().positions().longitudes()[cell];
    }

    @Override
    public long indexInFile(int cell) {
        return points().indexInFile(cell);
    }

    @Override
    public Positions positions() {
        return points().positions();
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
        return shape.hasTimes() ? points().positions().times()[cell] : steps.stepTimes()[step];
    }

    @Override
    public HashCode digest() {
        if (digest == null) {
            digest = Hashing.sha256().hashBytes(entry.readBlock(bytes, 0));
        }
        return digest;
    }

    Points points() {
        if (points == null) {
            points = Points.decode(shape, entry.readBlock(bytes, 0));
        }
        return points;
    }
}
