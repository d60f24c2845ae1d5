package org.trixel.compute.match.search;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trixel.job.join.Eligibility;
import org.trixel.mesh.Box;
import org.trixel.mesh.Cover;
import org.trixel.mesh.Distance;
import org.trixel.model.time.TimeRange;
import org.trixel.storage.piece.Layer;
import org.trixel.storage.piece.Patch;
import org.trixel.storage.piece.PointBuffer;
import org.trixel.storage.piece.PointPatch;
import org.trixel.storage.simd.Kernels;

/**
 * The nearest cell by brute force, for as many queries at a time as a vector has lanes. Cells that follow each other in
 * a swath lie on a line, so only a few partners are near that line, and no index is needed to find them. Chords in
 * float32 decide wherever they differ by more than their error; the rest is settled exactly.
 *
 * <p>It needs the Vector API. {@link VicinitySearch} is its twin, and takes the patches that this declines.
 */
public final class SweepSearch {
    static final int MOST_PARTNERS = 1 << 12;
    static final int DOUBTFUL = -3;
    static final int NO_KEY = Float.floatToRawIntBits(Float.POSITIVE_INFINITY);

    /** More than the factor by which a chord errs for its own roundings, and for the bits that its key has lost. */
    static final float SLACK = 1 + 0x1.2p-11f;

    /** How far a search goes, in units of the partners' spacing. */
    private static final double FARTHEST = 2.5;

    /** Beyond these, an index does better. */
    private static final int MOST_LISTED = 400;

    private static final int FEWEST_QUERIES_A_DOUBT = 8;

    private static final Kernels<Optional<SweepLoops>> LOOPS = new Kernels<>(
            Optional.empty(), () -> Optional.of(new SweepLoops()), loops -> rehearsal(loops.orElseThrow()));

    private final Eligibility.Within within;
    private final long millimetres;
    private final SweepPoints queries = new SweepPoints(Patch.MAX_CELLS);
    private final SweepPartners partners = new SweepPartners();
    private final float[] scratch = new float[MOST_PARTNERS];
    private final int[] listed = new int[MOST_PARTNERS];
    private final int[] found = new int[Patch.MAX_CELLS];
    private final int[] seconds = new int[Patch.MAX_CELLS];

    /** Chords that differ by more than this and the {@link #SLACK} belong to different whole millimetres. */
    private float doubt;

    /** The chord up to which it searches. */
    private float limit;

    /** The outcome for a query that has no partner within the limit. */
    private int beyond;

    private int window;

    /** It declines every patch until its loops are compiled. */
    public SweepSearch(Eligibility.Within within, long millimetres) {
        this.within = within;
        this.millimetres = millimetres;
    }

    /** As {@link VicinitySearch#search} for all of a patch's cells, but null if it declines. The array is reused. */
    public int @Nullable [] search(PointPatch driver, PointBuffer points, List<PointPatch> near, TimeRange eligible) {
        SweepLoops loops = LOOPS.best().orElse(null);
        if (loops == null
                || eligible.end() - eligible.start() > Integer.MAX_VALUE
                || !prepare(driver, points, near, eligible, loops)) {
            return null;
        }
        int doubts = 0;
        for (int from = 0; from < queries.count; from += SweepLoops.LANES) {
            int count = loops.listAround(queries, from, partners.points, limit * SLACK * SLACK + 2 * doubt, listed);
            loops.compare(queries, from, partners.points, listed, count, window, found, seconds);
            long doubtful = loops.decide(found, seconds, from, doubt, limit, beyond);
            doubts += Long.bitCount(doubtful);
            if (count > MOST_LISTED || doubts > 2 * SweepLoops.LANES + queries.count / FEWEST_QUERIES_A_DOUBT) {
                return null;
            }
            for (; doubtful != 0; doubtful &= doubtful - 1) {
                int query = from + Long.numberOfTrailingZeros(doubtful);
                found[query] = query < queries.count
                        ? settle(points, query, driver.times().start() + queries.times[query], count)
                        : beyond;
            }
        }
        loops.toOrigins(found, queries.count, partners.origins(), listed);
        return found;
    }

    private boolean prepare(
            PointPatch driver, PointBuffer points, List<PointPatch> near, TimeRange eligible, SweepLoops loops) {
        double farthest = FARTHEST * VicinitySearch.spacingOf(near) * VicinitySearch.MILLIMETRES;
        long reach = (long) Math.min((double) millimetres, farthest);
        Box box = Cover.around(driver.extent(), reach + 2);
        if (!partners.collect(near, box, eligible, points.count(), loops)) {
            return false;
        }
        SweepPoints.Frame frame = SweepPoints.Frame.of(points.latitudes(), points.longitudes(), points.count());
        doubt = (float) (4 * frame.errorWithin(box) + 2 * Points.CHORD_DOUBT);
        limit = (float) Distance.chord((double) reach);
        beyond = reach == millimetres ? VicinitySearch.NONE : VicinitySearch.OPEN;
        window = (int) (within.latest(0) - within.earliest(0));
        partners.project(frame, loops, scratch);
        queries.count = points.count();
        queries.project(points.latitudes(), points.longitudes(), frame, loops, scratch);
        queries.finish(queries.along[queries.count - 1], loops);
        System.arraycopy(points.delays(), 0, queries.times, 0, queries.count);
        return true;
    }

    /** Takes exact distances for the listed partners that may be the nearest. */
    private int settle(PointBuffer points, int query, long time, int count) {
        double nearest = Double.POSITIVE_INFINITY;
        for (int i = 0; i < count; i++) {
            nearest = Math.min(nearest, chordIfEligible(query, listed[i]));
        }
        double farthest = nearest * SLACK + doubt;
        if (beyond == VicinitySearch.OPEN && farthest >= limit) {
            return VicinitySearch.OPEN;
        }
        int latitude = points.latitudes()[query];
        int longitude = points.longitudes()[query];
        int best = VicinitySearch.NONE;
        for (int i = 0; i < count; i++) {
            if (chordIfEligible(query, listed[i]) <= farthest
                    && (best < 0
                            || partners.candidate(listed[i])
                                    .beats(partners.candidate(best), latitude, longitude, time))) {
                best = listed[i];
            }
        }
        return farthest < limit || partners.candidate(best).millimetresFrom(latitude, longitude) <= millimetres
                ? best
                : VicinitySearch.NONE;
    }

    private double chordIfEligible(int query, int partner) {
        return Integer.compareUnsigned(partners.points.times[partner] - queries.times[query], window) <= 0
                ? queries.chord(query, partners.points, partner)
                : Double.POSITIVE_INFINITY;
    }

    private static Runnable rehearsal(SweepLoops loops) {
        int count = 2 * Long.SIZE;
        int[] coordinates = IntStream.range(0, count).map(i -> 90_000 * i).toArray();
        SweepPoints.Frame frame = SweepPoints.Frame.of(coordinates, coordinates, count);
        SweepPoints points = new SweepPoints(count);
        points.count = count;
        float[] scratch = new float[count];
        int[][] lists = new int[4][count];
        long[] inside = new long[Layer.WORDS];
        return () -> {
            for (int run = 0; run < 4; run++) {
                if (run == 0) {
                    loops.select(coordinates, coordinates, count, Box.WORLD, inside);
                    points.project(coordinates, coordinates, frame, loops, scratch);
                    loops.bound(points);
                    loops.toOrigins(lists[3], count, lists[3], lists[0]);
                }
                int near = loops.listAround(points, 0, points, run % 2 == 0 ? 0.01f : -1, lists[0]);
                loops.compare(points, 0, points, lists[0], near, 0, lists[1], lists[2]);
                loops.decide(lists[1], lists[2], 0, 0, 1, 0);
            }
        };
    }
}
