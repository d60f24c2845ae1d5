package org.trixel.piece.cut;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.trixel.mesh.Box;
import org.trixel.mesh.Trixel;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.TimeRange;

/**
 * The one definition of which cells are in a tile's halo (its ghost cells), in space and in time. Ingests, tile splits
 * and halo supplements all ask here, so that they cannot disagree. It may include a few cells too many, and never too
 * few.
 */
public record HaloRule(Halo halo) {
    /**
     * A cell may be said to reach a little too far. Its box must then reach too, or its fate would depend on the box.
     */
    private static final long BOX_MARGIN_MILLIMETRES = 1000;

    boolean reaches(Trixel trixel, int latitude, int longitude) {
        return TrixelCover.mayBeWithin(trixel, latitude, longitude, halo.millimetres());
    }

    boolean reaches(Trixel trixel, RectilinearGrid grid, int row, int column) {
        int latitude = grid.latitude(row);
        int longitude = grid.longitude(column);
        GridExtents extents = GridExtents.of(grid);
        // An extent may be said to touch too much. Halo supplements look no further than the radius, so nor may an
        // ingest.
        return reaches(trixel, latitude, longitude)
                || (TrixelCover.mayTouch(trixel, extents.extent(row, column))
                        && TrixelCover.mayBeWithin(trixel, latitude, longitude, extents.maxRadiusMillimetres()));
    }

    /** False only if no cell in the box reaches the trixel. For a rectilinear grid, the box must hold the extents. */
    boolean mayReach(Trixel trixel, Box box) {
        return TrixelCover.mayBeWithin(trixel, box, halo.millimetres() + BOX_MARGIN_MILLIMETRES);
    }

    /** The trixels of a level that {@link #mayReach} a box, in order of id. */
    List<Trixel> trixelsNear(Box box, int level) {
        return TrixelCover.ofBox(box, halo.millimetres() + BOX_MARGIN_MILLIMETRES, level);
    }

    List<Trixel> trixelsNear(int latitude, int longitude, int level) {
        return TrixelCover.ofCap(latitude, longitude, halo.millimetres(), level);
    }

    boolean reaches(TimeRange period, long time) {
        return time >= period.start() - halo.millis() && time < period.end() + halo.millis();
    }

    /** The period may be a part of a bucket. Whether a step is long goes by whole buckets all the same. */
    public boolean reaches(TimeRange period, IngestUnit.Step step, Tiling tiling) {
        return reaches(period, step.time()) || (period.overlaps(step.bounds()) && !step.isLong(tiling.bucketMillis()));
    }

    /** The buckets that a step reaches, its own included, and the timeless period if it is long. */
    Set<TimeRange> bucketsOf(IngestUnit.Step step, Tiling tiling) {
        Set<TimeRange> buckets = new HashSet<>(bucketsOf(step.time(), tiling));
        if (step.isLong(tiling.bucketMillis())) {
            buckets.add(TimeRange.ALWAYS);
        } else {
            buckets.addAll(tiling.bucketsOver(step.bounds()));
        }
        return buckets;
    }

    /** The buckets that a time reaches, its own included, earliest first. */
    List<TimeRange> bucketsOf(long time, Tiling tiling) {
        return tiling.bucketsOver(new TimeRange(time, time + 1).widenedBy(halo.millis()));
    }
}
