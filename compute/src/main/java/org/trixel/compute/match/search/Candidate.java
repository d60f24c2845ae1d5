package org.trixel.compute.match.search;

import java.util.Arrays;
import java.util.Comparator;
import org.trixel.mesh.Distance;

/** A possible partner, with all that breaks a tie in distance and in time difference. The least wins. */
record Candidate(long time, int latitude, int longitude, String granule, long indexInFile)
        implements Comparable<Candidate> {
    private static final Comparator<Candidate> ORDER = Comparator.comparingLong(Candidate::time)
            .thenComparingInt(Candidate::latitude)
            .thenComparingInt(Candidate::longitude)
            .thenComparing(Candidate::granule, Candidate::compareCodePoints)
            .thenComparingLong(Candidate::indexInFile);

    long millimetresFrom(int otherLatitude, int otherLongitude) {
        return Distance.millimetres(otherLatitude, otherLongitude, latitude, longitude);
    }

    @Override
    public int compareTo(Candidate other) {
        return ORDER.compare(this, other);
    }

    /** As Python and UTF-8 order names; Java's own order differs beyond the basic plane. */
    private static int compareCodePoints(String name, String other) {
        return name.equals(other)
                ? 0
                : Arrays.compare(name.codePoints().toArray(), other.codePoints().toArray());
    }
}
