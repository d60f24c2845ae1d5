package org.trixel.compute.match.swath;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.match.search.CellGroup;
import org.trixel.job.join.TimeEligibility;
import org.trixel.mesh.Box;
import org.trixel.mesh.Microdegrees;
import org.trixel.mesh.TrixelCover;
import org.trixel.mesh.Vector3;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.Patch;
import org.trixel.piece.PointPatch;

/**
 * Partitions a partner swath's patches, as a k-d tree does, into <i>shards</i> that lie close together in time and
 * space. A shard is the grain at which cells are read and indexed: large enough that overlapping granules share an
 * index, and small enough that a small job builds little and a large one need not hold every index at once.
 */
final class SwathShards {
    private static final int MAX_CELLS = 1 << 16;

    /** Halving a pile of patches would only make every search visit both halves. */
    private static final int MAX_PILED_CELLS = 1 << 19;

    private static final int FEW_CELLS = 256;

    /** A shard of more patches than this is quicker to search than to rule out. */
    private static final int MAX_PATCHES_TESTED = 256;

    private final TimeEligibility.Within within;
    private final long reachMillimetres;
    private final int minCells;
    private final List<Part> all;

    /** A shard, or else two halves. */
    private record Part(TimeRange times, @Nullable CellGroup shard, List<Part> halves) {}

    private record Placed(Patch patch, double[] coordinates) {
        static final int TIME = 3;

        static Placed of(Patch patch) {
            Box box = patch.extent();
            Vector3 centre = Vector3.near((box.south() + box.north()) / 2, box.west() + box.width() / 2);
            return new Placed(patch, new double[] {
                centre.x(), centre.y(), centre.z(), (double) patch.times().start()
            });
        }

        /** The shorter side of its extent. */
        double radians() {
            Box box = patch.extent();
            double width = box.width() * Math.hypot(coordinates[0], coordinates[1]);
            return Math.min(box.north() - box.south(), width) * Microdegrees.RADIANS;
        }
    }

    /** For an index that tells times apart. */
    SwathShards(List<Patch> patches, TimeEligibility.Within within, long reachMillimetres) {
        this(patches, within, reachMillimetres, MAX_CELLS);
    }

    private SwathShards(List<Patch> patches, TimeEligibility.Within within, long reachMillimetres, int minCells) {
        this.within = within;
        this.reachMillimetres = reachMillimetres;
        this.minCells = minCells;
        all = patches.isEmpty()
                ? List.of()
                : List.of(split(patches.stream().map(Placed::of).toList()));
    }

    /**
     * For an index by place alone. Passes that no search wants together are kept apart: the smaller the tile, the more
     * of them would share a shard, and each search would wade through the cells of all.
     */
    static SwathShards byPass(List<Patch> patches, TimeEligibility.Within within, long reachMillimetres) {
        return new SwathShards(patches, within, reachMillimetres, FEW_CELLS);
    }

    long windowMillis() {
        return within.latest(0) - within.earliest(0);
    }

    /** The shards that may hold a partner of a driving patch's cell at one of some times. Reads no cell. */
    List<CellGroup> near(Patch driver, long[] times) {
        if (times.length == 0) {
            return List.of();
        }
        TimeRange eligible = eligible(times);
        Predicate<Patch> isNear = isNear(driver, eligible);
        List<CellGroup> near = new ArrayList<>();
        collect(all, eligible, near);
        near.removeIf(cells -> cells.patches().size() <= MAX_PATCHES_TESTED
                && cells.patches().stream().noneMatch(isNear));
        return near;
    }

    private static void collect(List<Part> parts, TimeRange times, List<CellGroup> found) {
        for (Part part : parts) {
            if (part.times.overlaps(times)) {
                if (part.shard != null) {
                    found.add(part.shard);
                }
                collect(part.halves, times, found);
            }
        }
    }

    /** The patches that may hold a partner at some times, unless there are too many to test. Reads no cell. */
    Optional<List<PointPatch>> patchesNear(Patch driver, TimeRange eligible) {
        Predicate<Patch> isNear = isNear(driver, eligible);
        List<PointPatch> near = new ArrayList<>();
        List<CellGroup> during = new ArrayList<>();
        collect(all, eligible, during);
        int tested = 0;
        for (CellGroup shard : during) {
            tested += shard.patches().size();
            if (tested > MAX_PATCHES_TESTED + driver.cellCount()) {
                return Optional.empty();
            }
            for (Patch patch : shard.patches()) {
                if (isNear.test(patch)) {
                    near.add((PointPatch) patch);
                }
            }
        }
        return Optional.of(near);
    }

    /** Holds every time that is eligible for one of some driving times. */
    TimeRange eligible(long[] times) {
        return new TimeRange(within.earliest(Longs.min(times)), within.latest(Longs.max(times)) + 1);
    }

    private Predicate<Patch> isNear(Patch driver, TimeRange eligible) {
        Box reached = TrixelCover.around(driver.extent(), reachMillimetres);
        return patch -> patch.times().overlaps(eligible) && patch.extent().overlaps(reached);
    }

    private Part split(List<Placed> placed) {
        long cells = placed.stream().mapToLong(each -> each.patch.cellCount()).sum();
        if (cells <= minCells || (fitsOneShard(placed, cells) && !spansWindows(placed))) {
            List<Patch> patches = placed.stream().map(Placed::patch).toList();
            TimeRange times =
                    patches.stream().map(Patch::times).reduce(TimeRange::span).orElseThrow();
            return new Part(times, CellGroup.ofSwath(patches), List.of());
        }
        int axis = axisToSplit(placed);
        List<Placed> sorted = placed.stream()
                .sorted(Comparator.comparingDouble(each -> each.coordinates[axis]))
                .toList();
        Part first = split(sorted.subList(0, sorted.size() / 2));
        Part second = split(sorted.subList(sorted.size() / 2, sorted.size()));
        return new Part(first.times.span(second.times), null, List.of(first, second));
    }

    private static boolean fitsOneShard(List<Placed> placed, long cells) {
        return cells <= MAX_CELLS || (cells <= MAX_PILED_CELLS && coverTheSameGround(placed));
    }

    /** Whether the patches' centres are closer together than the patches are large. */
    private static boolean coverTheSameGround(List<Placed> placed) {
        double size = placed.stream().mapToDouble(Placed::radians).average().orElseThrow();
        return IntStream.range(0, 3).allMatch(axis -> spread(placed, axis) <= size);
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
