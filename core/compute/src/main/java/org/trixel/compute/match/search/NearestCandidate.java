package org.trixel.compute.match.search;

import java.util.Arrays;
import java.util.Comparator;
import org.trixel.mesh.Distance;
import org.trixel.model.cells.IngestUnit;
import org.trixel.piece.Patch;
import org.trixel.piece.PointPatch;

/**
 * A possible partner under {@code nearest}, with the fields of the tie-breaking rule. Among candidates at the same
 * distance and the same time difference, the least in this order wins.
 */
record NearestCandidate(long time, int latitude, int longitude, String granule, long indexInFile)
        implements Comparable<NearestCandidate> {
    private static final Comparator<NearestCandidate> ORDER = Comparator.comparingLong(NearestCandidate::time)
            .thenComparingInt(NearestCandidate::latitude)
            .thenComparingInt(NearestCandidate::longitude)
            .thenComparing(NearestCandidate::granule, NearestCandidate::compareCodePoints)
            .thenComparingLong(NearestCandidate::indexInFile);

    static NearestCandidate of(Patch patch, int cell, long time) {
        return new NearestCandidate(
                time,
                patch.latitude(cell),
                patch.longitude(cell),
                patch.unit(0) instanceof IngestUnit.Granule(String name) ? name : "",
                patch instanceof PointPatch points ? points.indexInFile(cell) : 0);
    }

    /** Whether it is a better partner than another for a driving cell, by distance and then by every rule for ties. */
    boolean beats(NearestCandidate other, int drivingLatitude, int drivingLongitude, long drivingTime) {
        int order = Long.compare(
                millimetresFrom(drivingLatitude, drivingLongitude),
                other.millimetresFrom(drivingLatitude, drivingLongitude));
        if (order == 0) {
            order = Long.compare(Math.abs(time - drivingTime), Math.abs(other.time - drivingTime));
        }
        return (order == 0 ? compareTo(other) : order) < 0;
    }

    long millimetresFrom(int otherLatitude, int otherLongitude) {
        return Distance.millimetres(otherLatitude, otherLongitude, latitude, longitude);
    }

    @Override
    public int compareTo(NearestCandidate other) {
        return ORDER.compare(this, other);
    }

    /** As Python and UTF-8 order names; Java's own order differs beyond the basic plane. */
    private static int compareCodePoints(String name, String other) {
        return name.equals(other)
                ? 0
                : Arrays.compare(name.codePoints().toArray(), other.codePoints().toArray());
    }
}
