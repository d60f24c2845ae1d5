package org.trixel.compute.match.search;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.trixel.job.join.TimeEligibility;
import org.trixel.mesh.Box;
import org.trixel.mesh.Distance;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.Layer;
import org.trixel.piece.Patch;
import org.trixel.piece.PointBuffer;
import org.trixel.piece.PointPatch;
import org.trixel.piece.simd.VectorKernels;

/**
 * A SIMD brute-force search for the partners of a swath's cells in another swath. It takes as many driving cells
 * (<i>queries</i>) at a time as a vector has lanes. Cells that follow each other in a swath lie on a line, so only a
 * few partners are near that line, and no index is needed to list them. Chords in float32 decide wherever they differ
 * by more than their error, and exact distances settle the rest.
 *
 * <p>It needs the Vector API, and declines every patch until its loops are compiled. Its arrays are reused for one
 * patch after another, so it serves one thread.
 */
abstract class BruteForceSearch {
    static final int MAX_PARTNERS = 1 << 12;

    /**
     * More than the factor by which two chords err for their own roundings, and for the bits that their keys have lost.
     */
    static final float SLACK = 1 + 0x1.2p-11f;

    /** For one vector of queries. Beyond this, an index does better. */
    static final int MAX_LISTED = 400;

    private static final int MIN_QUERIES_A_DOUBT = 8;

    private static final VectorKernels<Optional<BruteForceLoops>> LOOPS = new VectorKernels<>(
            Optional.empty(), () -> Optional.of(new BruteForceLoops()), loops -> warmUp(loops.orElseThrow()));

    final long millimetres;
    final BruteForcePoints queries = new BruteForcePoints(Patch.MAX_CELLS);
    final BruteForcePartners partners = new BruteForcePartners();
    final int[] listed = new int[MAX_PARTNERS];
    private final TimeEligibility.Within within;
    private final float[] scratch = new float[MAX_PARTNERS];

    @SuppressWarnings("NullAway.Init") // Set by prepare().
    BruteForceLoops loops;

    /** Chords that differ by more than this and the {@link #SLACK} belong to different whole millimetres. */
    float doubt;

    /** The chord up to which it searches. */
    float limit;

    /** A partner is eligible if its time is the query's, or up to this much more. */
    int window;

    BruteForceSearch(TimeEligibility.Within within, long millimetres) {
        this.within = within;
        this.millimetres = millimetres;
    }

    /** The join's distance, or so many times the partners' spacing if that is less. */
    final long reachWithin(double spacings, List<PointPatch> near) {
        return (long)
                Math.min((double) millimetres, spacings * VicinitySearch.spacingOf(near) * VicinitySearch.MILLIMETRES);
    }

    /** Returns false if it declines the patch. */
    final boolean prepare(
            PointPatch driver, PointBuffer points, List<PointPatch> near, TimeRange eligible, long reach) {
        BruteForceLoops compiled = LOOPS.best().orElse(null);
        if (compiled == null) {
            return false;
        }
        loops = compiled;
        Box box = TrixelCover.around(driver.extent(), reach + 2);
        if (eligible.end() - eligible.start() > Integer.MAX_VALUE
                || !partners.collect(near, box, eligible, points.count(), loops)) {
            return false;
        }
        BruteForcePoints.Frame frame =
                BruteForcePoints.Frame.of(points.latitudes(), points.longitudes(), points.count());
        doubt = (float) (4 * frame.errorWithin(box) + 2 * IndexedPoints.CHORD_DOUBT);
        limit = (float) Distance.chord((double) reach);
        window = (int) (within.latest(0) - within.earliest(0));
        partners.project(frame, loops, scratch);
        queries.count = points.count();
        queries.project(points.latitudes(), points.longitudes(), frame, loops, scratch);
        queries.finish(queries.along[queries.count - 1], loops);
        System.arraycopy(points.delays(), 0, queries.times, 0, queries.count);
        return true;
    }

    /** Lists all that may be within the limit of a vector of queries, and returns how many. */
    final int listAround(int from) {
        return loops.listAround(queries, from, partners.points, limit * SLACK * SLACK + 2 * doubt, listed);
    }

    /** Exact distances are slow, so a patch that is full of ties is declined. */
    final boolean areTooMany(int doubts) {
        return doubts > 2 * BruteForceLoops.LANES + queries.count / MIN_QUERIES_A_DOUBT;
    }

    private static Runnable warmUp(BruteForceLoops loops) {
        int count = 2 * Long.SIZE;
        int[] coordinates = IntStream.range(0, count).map(i -> 90_000 * i).toArray();
        BruteForcePoints.Frame frame = BruteForcePoints.Frame.of(coordinates, coordinates, count);
        BruteForcePoints points = new BruteForcePoints(count);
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
                loops.findWithin(points, 0, points, lists[0], near, 0, 0, 1, lists[1]);
                loops.decide(lists[1], lists[2], 0, 0, 1, 0);
            }
        };
    }
}
