package org.trixel.compute.match.swath;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.trixel.compute.match.search.CellGroup;
import org.trixel.job.join.Eligibility;
import org.trixel.mesh.Box;
import org.trixel.mesh.Cover;
import org.trixel.mesh.Vector;
import org.trixel.model.time.TimeRange;
import org.trixel.storage.piece.Patch;

/**
 * A swath's patches, in groups that lie close together in time and space. A shard is the grain at which cells are read
 * and indexed: large enough that overlapping granules share a tree, and small enough that a small job builds little and
 * a large one need not hold every tree at once.
 */
final class Shards {
    private static final int MOST_CELLS = 1 << 16;

    /**
     * Down to this size, passes that no search wants together are kept apart. In a small tile they lie on top of each
     * other, and a search would wade through the cells of all.
     */
    private static final int FEW_CELLS = 1 << 12;

    /** A shard of more patches than this is quicker to search than to rule out. */
    private static final int MOST_PATCHES_TESTED = 256;

    private final Eligibility.Within within;
    private final long reachMillimetres;
    private final List<Shard> shards = new ArrayList<>();

    private record Shard(CellGroup cells, TimeRange times) {}

    private record Placed(Patch patch, double[] coordinates) {
        static final int TIME = 3;

        static Placed of(Patch patch) {
            Box box = patch.extent();
            Vector centre = Vector.near((box.south() + box.north()) / 2, box.west() + box.width() / 2);
            return new Placed(patch, new double[] {
                centre.x(), centre.y(), centre.z(), (double) patch.times().start()
            });
        }
    }

    Shards(List<Patch> patches, Eligibility.Within within, long reachMillimetres) {
        this.within = within;
        this.reachMillimetres = reachMillimetres;
        if (!patches.isEmpty()) {
            split(patches.stream().map(Placed::of).toList());
        }
    }

    long windowMillis() {
        return within.latest(0) - within.earliest(0);
    }

    /** Those that may hold a partner of a driving patch's cell at one of some times. Reads no cell. */
    List<CellGroup> near(Patch driver, long[] times) {
        if (times.length == 0) {
            return List.of();
        }
        TimeRange eligible = new TimeRange(within.earliest(Longs.min(times)), within.latest(Longs.max(times)) + 1);
        Box reached = Cover.around(driver.extent(), reachMillimetres);
        Predicate<Patch> isNear =
                patch -> patch.times().overlaps(eligible) && patch.extent().overlaps(reached);
        return shards.stream()
                .filter(shard -> shard.times.overlaps(eligible))
                .map(Shard::cells)
                .filter(cells -> cells.patches().size() > MOST_PATCHES_TESTED
                        || cells.patches().stream().anyMatch(isNear))
                .toList();
    }

    private void split(List<Placed> placed) {
        long cells = placed.stream().mapToLong(each -> each.patch.cellCount()).sum();
        if (cells <= FEW_CELLS || (cells <= MOST_CELLS && !spansWindows(placed))) {
            List<Patch> patches = placed.stream().map(Placed::patch).toList();
            TimeRange times =
                    patches.stream().map(Patch::times).reduce(TimeRange::span).orElseThrow();
            shards.add(new Shard(CellGroup.ofSwath(patches), times));
            return;
        }
        int axis = axisToSplit(placed);
        List<Placed> sorted = placed.stream()
                .sorted(Comparator.comparingDouble(each -> each.coordinates[axis]))
                .toList();
        split(sorted.subList(0, sorted.size() / 2));
        split(sorted.subList(sorted.size() / 2, sorted.size()));
    }

    private int axisToSplit(List<Placed> placed) {
        if (spansWindows(placed)) {
            return Placed.TIME;
        }
        return Stream.of(0, 1, 2)
                .max(Comparator.comparingDouble(axis -> spread(placed, axis)))
                .orElseThrow();
    }

    private boolean spansWindows(List<Placed> placed) {
        return spread(placed, Placed.TIME) > (double) windowMillis();
    }

    private static double spread(List<Placed> placed, int axis) {
        DoubleSummaryStatistics range =
                placed.stream().mapToDouble(each -> each.coordinates[axis]).summaryStatistics();
        return range.getMax() - range.getMin();
    }
}
