package org.trixel.compute.match.search;

import java.util.Arrays;
import java.util.List;
import org.trixel.compute.task.RecentValues;
import org.trixel.mesh.Box;
import org.trixel.mesh.Distance;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.Layer;
import org.trixel.piece.Patch;
import org.trixel.piece.PointBuffer;
import org.trixel.piece.PointPatch;

/**
 * The candidates of a {@link BruteForceSearch}: the cells of the partner swath that lie in a box around one driving
 * patch, numbered from 0. Its arrays are reused for one patch after another.
 */
final class BruteForcePartners {
    final BruteForcePoints points = new BruteForcePoints(BruteForceSearch.MAX_PARTNERS);

    private final int[] latitudes = new int[BruteForceSearch.MAX_PARTNERS];
    private final int[] longitudes = new int[BruteForceSearch.MAX_PARTNERS];

    /** For each, its patch times {@link Patch#MAX_CELLS} plus its cell there. */
    private final int[] origins = new int[BruteForceSearch.MAX_PARTNERS];

    private final long[] inside = new long[Layer.WORDS];
    private final PointBuffer buffer = new PointBuffer();
    private final RecentValues<PointPatch, Decoded> decoded = new RecentValues<>(
            2 << 20, (patch, _) -> 1024 + 16L * patch.cellCount(), decoded -> 1024 + 16L * decoded.times().length);
    private List<PointPatch> patches = List.of();

    /** Positions are padded to whole words of cells. */
    private record Decoded(int[] latitudes, int[] longitudes, long[] times) {}

    /** Returns false if there are too many for so many queries. Times count from the first that is eligible. */
    boolean collect(List<PointPatch> near, Box box, TimeRange eligible, int queries, BruteForceLoops loops) {
        patches = near;
        points.count = 0;
        long examined = 0;
        for (int number = 0; number < near.size(); number++) {
            PointPatch patch = near.get(number);
            if (patch.extent().overlaps(box)) {
                examined += patch.cellCount();
                if (examined > 32_768 + 64L * queries || !collect(number, patch, box, eligible, loops)) {
                    return false;
                }
            }
        }
        return true;
    }

    private boolean collect(int number, PointPatch patch, Box box, TimeRange eligible, BruteForceLoops loops) {
        Decoded cells = decoded.get(patch, this::decode);
        loops.select(cells.latitudes, cells.longitudes, patch.cellCount(), box, inside);
        int count = points.count;
        for (int first = 0; first < patch.cellCount(); first += Long.SIZE) {
            long bits = inside[first / Long.SIZE] & -1L >>> Math.max(0, first + Long.SIZE - patch.cellCount());
            if (count + Long.bitCount(bits) > BruteForceSearch.MAX_PARTNERS) {
                return false;
            }
            for (; bits != 0; bits &= bits - 1) {
                int cell = first + Long.numberOfTrailingZeros(bits);
                latitudes[count] = cells.latitudes[cell];
                longitudes[count] = cells.longitudes[cell];
                points.times[count] = (int) (cells.times[cell] - eligible.start());
                origins[count] = number * Patch.MAX_CELLS + cell;
                count += eligible.contains(cells.times[cell]) ? 1 : 0;
            }
        }
        points.count = count;
        return true;
    }

    private Decoded decode(PointPatch patch) {
        patch.locate(buffer);
        int length = patch.cellCount() + (-patch.cellCount() & Long.SIZE - 1);
        return new Decoded(
                Arrays.copyOf(buffer.latitudes(), length),
                Arrays.copyOf(buffer.longitudes(), length),
                Arrays.copyOf(buffer.times(), patch.cellCount()));
    }

    void project(BruteForcePoints.Frame frame, BruteForceLoops loops, float[] scratch) {
        points.project(latitudes, longitudes, frame, loops, scratch);
        points.finish(Float.NaN, loops);
    }

    int[] origins() {
        return origins;
    }

    long millimetresFrom(int partner, int latitude, int longitude) {
        return Distance.millimetres(latitude, longitude, latitudes[partner], longitudes[partner]);
    }

    NearestCandidate candidate(int partner) {
        PointPatch patch = patches.get(origins[partner] / Patch.MAX_CELLS);
        int cell = origins[partner] % Patch.MAX_CELLS;
        return NearestCandidate.of(patch, cell, patch.time(0, cell));
    }
}
