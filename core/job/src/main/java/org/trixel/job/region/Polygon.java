package org.trixel.job.region;

import com.google.common.primitives.Ints;
import java.util.List;
import java.util.stream.IntStream;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;

/**
 * An outer ring less its holes, in microdegrees, with edges that are straight in latitude and longitude. A position on
 * an edge belongs to the side east of it, or north of it if the edge is level.
 */
final class Polygon {
    private static final LatitudeIndex NO_HOLES = new LatitudeIndex(new int[0], new int[0]);
    private static final int SAMPLES_OF_AN_EDGE = 16;

    private final int region;
    /** Four numbers an edge: latitude and longitude of its southern end, then of its northern end. None is level. */
    private final int[] edges;

    private final LatitudeIndex byLatitude;
    private final int south;
    private final int north;
    private final int west;
    private final int east;

    private final boolean hasDoubtfulTurn;
    private final List<Polygon> holes;
    private final LatitudeIndex holesByLatitude;

    /** Each ring is latitudes and longitudes in turn, and closes by itself. What an odd number of them enclose is inside. */
    Polygon(int region, List<int[]> rings) {
        this.region = region;
        long numbers = rings.stream().mapToLong(ring -> ring.length).sum();
        MemoryAccount.current().add(MemoryUse.REGIONS, edgeBytes(2 * numbers));
        // The builder of the edges, and the lists of their ends.
        MemoryAccount.current().raiseTo(MemoryUse.PARSING, edgeBytes(4 * numbers));
        YieldPoint.offer();
        this.edges = slopingEdges(rings);
        int[] souths = every(0, 4);
        int[] norths = every(2, 4);
        int[] longitudes = every(1, 2);
        boolean isFlat = edges.length == 0;
        this.byLatitude = new LatitudeIndex(souths, norths);
        this.south = isFlat ? 0 : Ints.min(souths);
        this.north = isFlat ? 0 : Ints.max(norths);
        this.west = isFlat ? 0 : Ints.min(longitudes);
        this.east = isFlat ? 0 : Ints.max(longitudes);
        this.hasDoubtfulTurn = rings.stream().anyMatch(WholeTurns::areInDoubt);
        this.holes = List.of();
        this.holesByLatitude = NO_HOLES;
    }

    private Polygon(Polygon outline, List<Polygon> holes) {
        region = outline.region;
        edges = outline.edges;
        byLatitude = outline.byLatitude;
        south = outline.south;
        north = outline.north;
        west = outline.west;
        east = outline.east;
        hasDoubtfulTurn = outline.hasDoubtfulTurn || holes.stream().anyMatch(Polygon::hasDoubtfulTurn);
        this.holes = holes;
        holesByLatitude = new LatitudeIndex(
                holes.stream().mapToInt(Polygon::south).toArray(),
                holes.stream().mapToInt(Polygon::north).toArray());
    }

    /** See {@link WholeTurns}. */
    boolean hasDoubtfulTurn() {
        return hasDoubtfulTurn;
    }

    /** They may overlap each other, and reach out of it. */
    Polygon less(List<Polygon> holes) {
        return new Polygon(this, holes);
    }

    /** Goes by some points along each of the ring's edges. */
    boolean holdsPartOf(int[] ring) {
        for (int from = 0; from < ring.length; from += 2) {
            YieldPoint.offer();
            int to = (from + 2) % ring.length;
            for (int sample = 0; sample < SAMPLES_OF_AN_EDGE; sample++) {
                int latitude = (int) (ring[from] + ((long) ring[to] - ring[from]) * sample / SAMPLES_OF_AN_EDGE);
                int longitude =
                        (int) (ring[from + 1] + ((long) ring[to + 1] - ring[from + 1]) * sample / SAMPLES_OF_AN_EDGE);
                if (contains(latitude, latitude, longitude)) {
                    return true;
                }
            }
        }
        return false;
    }

    long bytesHeld() {
        return edgeBytes(edges.length)
                + byLatitude.bytesHeld()
                + (holes.isEmpty()
                        ? 0
                        : holesByLatitude.bytesHeld()
                                + holes.stream().mapToLong(Polygon::bytesHeld).sum());
    }

    private static long edgeBytes(long numbers) {
        return 64 + Integer.BYTES * numbers;
    }

    int region() {
        return region;
    }

    int south() {
        return south;
    }

    int north() {
        return north;
    }

    int west() {
        return west;
    }

    int east() {
        return east;
    }

    /** @param strip the southern edge of the strip, a microdegree high, to which the position is counted */
    boolean contains(int strip, int latitude, int longitude) {
        if (longitude < west || longitude >= east) {
            return false;
        }
        boolean inside = false;
        for (int edge : byLatitude.candidatesAt(strip)) {
            inside ^= passesEastOf(4 * edge, strip, latitude, longitude);
        }
        if (inside && !holes.isEmpty()) {
            for (int hole : holesByLatitude.candidatesAt(strip)) {
                inside = inside && !holes.get(hole).contains(strip, latitude, longitude);
            }
        }
        return inside;
    }

    /**
     * As {@link #contains} for a row of up to 64 positions, by scan conversion: each edge that crosses the row turns over
     * the bits of all the positions west of it.
     *
     * @param longitudes ascending from index {@code from} up to {@code to}; each is taken with the turn added
     */
    long columnsInside(int strip, int latitude, int[] longitudes, int from, int to, int turn) {
        long inside = 0;
        for (int edge : byLatitude.candidatesAt(strip)) {
            int at = 4 * edge;
            if (strip >= edges[at] && strip < edges[at + 2]) {
                long rise = (long) latitude - edges[at];
                long crossing =
                        edges[at + 1] + Math.ceilDiv(rise * (edges[at + 3] - edges[at + 1]), edges[at + 2] - edges[at]);
                int end = firstNotBelow(longitudes, from, to, crossing - turn);
                inside ^= end == from ? 0 : -1L >>> from - end << from;
            }
        }
        if (inside != 0 && !holes.isEmpty()) {
            for (int hole : holesByLatitude.candidatesAt(strip)) {
                inside &= ~holes.get(hole).columnsInside(strip, latitude, longitudes, from, to, turn);
            }
        }
        return inside;
    }

    private static int firstNotBelow(int[] longitudes, int from, int to, long limit) {
        if (limit <= longitudes[from] || limit > longitudes[to - 1]) {
            return limit <= longitudes[from] ? from : to;
        }
        for (int left = to - from; left > 1; left -= left / 2) {
            from += (int) (longitudes[from + left / 2] - limit >> 63) & left / 2;
        }
        return from + 1;
    }

    /** An edge has its southern end but not its northern, and does not pass east of a position that lies on it. */
    private boolean passesEastOf(int at, int strip, int latitude, long longitude) {
        int fromLatitude = edges[at];
        int fromLongitude = edges[at + 1];
        int toLatitude = edges[at + 2];
        int toLongitude = edges[at + 3];
        return strip >= fromLatitude
                && strip < toLatitude
                && (longitude - fromLongitude) * (toLatitude - fromLatitude)
                        < ((long) latitude - fromLatitude) * (toLongitude - fromLongitude);
    }

    private int[] every(int first, int stride) {
        int[] numbers = new int[edges.length / stride];
        for (int i = 0; i < numbers.length; i++) {
            numbers[i] = edges[first + i * stride];
        }
        return numbers;
    }

    private static int[] slopingEdges(List<int[]> rings) {
        IntStream.Builder edges = IntStream.builder();
        for (int[] ring : rings) {
            for (int from = 0; from < ring.length; from += 2) {
                int to = (from + 2) % ring.length;
                if (ring[from] != ring[to]) {
                    int southern = ring[from] < ring[to] ? from : to;
                    int northern = from + to - southern;
                    edges.add(ring[southern])
                            .add(ring[southern + 1])
                            .add(ring[northern])
                            .add(ring[northern + 1]);
                }
            }
        }
        return edges.build().toArray();
    }
}
