package org.trixel.piece.cut;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.Patch;
import org.trixel.piece.PatchSteps;

/**
 * Lists, by time bucket, where the encoded steps of one {@link SourceBand} lie in the {@link Spool}. It then joins them
 * into patches that are as long in time as possible.
 */
final class StagedBand {
    /** A step's objects, beyond an int for each group. */
    private static final int STEP_BYTES = 96;

    /** A {@link StagedPatches}, and the lists that it is in. */
    private static final int PLANNED_BYTES = 48;

    private record Step(PatchSteps.Entry entry, SpooledRecords frames) {
        long time() {
            return entry.unit() instanceof IngestUnit.Step step ? step.time() : 0;
        }
    }

    private static final Comparator<TimeRange> EARLIEST_FIRST = Comparator.comparingLong(TimeRange::start);

    private final Spool spool;
    private final List<PatchGroup> groups;
    private final @Nullable SpooledRecords positions;
    private final NavigableMap<TimeRange, List<Step>> steps = new TreeMap<>(EARLIEST_FIRST);
    private long heapBytes;

    /** @param groups at least one */
    static StagedBand of(Spool spool, List<PatchSelection> selections, List<PatchGroup> groups) {
        return new StagedBand(
                spool,
                groups,
                groups.getFirst().hasPoints()
                        ? new SpooledRecords(
                                spool,
                                groups.size(),
                                group -> Arrays.stream(groups.get(group).selections())
                                        .mapToObj(index -> ((PatchSelection.OfPoints) selections.get(index))
                                                .points()
                                                .block())
                                        .toList())
                        : null);
    }

    private StagedBand(Spool spool, List<PatchGroup> groups, @Nullable SpooledRecords positions) {
        this.spool = spool;
        this.groups = groups;
        this.positions = positions;
        this.heapBytes =
                STEP_BYTES + groups.stream().mapToLong(PatchGroup::heapBytes).sum();
    }

    /** Roughly the memory that it takes, and will take once its patches are planned. */
    long heapBytes() {
        return heapBytes;
    }

    Set<TimeRange> buckets() {
        return steps.keySet();
    }

    void add(PatchSteps.Entry entry, BandFrames frames, Set<TimeRange> buckets) {
        Step step = new Step(
                entry,
                new SpooledRecords(
                        spool,
                        groups.size(),
                        group -> frames.of(groups.get(group).selections())));
        heapBytes += STEP_BYTES + (long) groups.size() * Integer.BYTES;
        buckets.forEach(bucket -> add(step, bucket));
    }

    private void add(Step step, TimeRange bucket) {
        List<Step> known = steps.computeIfAbsent(bucket, _ -> new ArrayList<>());
        // The steps before and after a bucket make a run of their own.
        int runs = known.isEmpty() ? 2 : known.size() % Patch.MAX_STEPS == 0 ? 1 : 0;
        heapBytes += 2 * Long.BYTES + (long) runs * groups.size() * PLANNED_BYTES;
        known.add(step);
    }

    /** What {@link #moveTo} would add to another spool. */
    long bytesFrom(TimeRange bucket) {
        Stream<SpooledRecords> frames = steps.tailMap(bucket).values().stream()
                .flatMap(List::stream)
                .map(Step::frames)
                .distinct();
        return steps.tailMap(bucket).isEmpty()
                ? 0
                : Stream.concat(frames, Stream.ofNullable(positions))
                        .mapToLong(SpooledRecords::size)
                        .sum();
    }

    /** Gives up its steps for a bucket and all later ones, and returns a band that has them, if there are any. */
    Optional<StagedBand> moveTo(Spool other, TimeRange firstBucket) {
        Map<TimeRange, List<Step>> moving = steps.tailMap(firstBucket);
        if (moving.isEmpty()) {
            return Optional.empty();
        }
        StagedBand rest = new StagedBand(other, groups, positions == null ? null : positions.copyTo(other));
        IdentityHashMap<Step, Step> copies = new IdentityHashMap<>();
        moving.forEach((bucket, all) -> all.forEach(step -> rest.add(
                copies.computeIfAbsent(
                        step, _ -> new Step(step.entry(), step.frames().copyTo(other))),
                bucket)));
        rest.heapBytes += copies.size() * (STEP_BYTES + (long) groups.size() * Integer.BYTES);
        moving.clear();
        return Optional.of(rest);
    }

    /** Gives the patches of one of its buckets. */
    void plan(TimeRange bucket, CutBudget budget, Consumer<StagedPatches> sink) {
        List<Step> all = steps.getOrDefault(bucket, List.of());
        for (boolean isHome : new boolean[] {true, false}) {
            List<Step> sorted = all.stream()
                    .filter(step -> isHome == isHome(step, bucket))
                    .sorted(Comparator.comparingLong(Step::time))
                    .toList();
            for (List<Step> run : Lists.partition(sorted, runLength(sorted, budget.layers()))) {
                PatchSteps units = new PatchSteps(run.stream().map(Step::entry).toList());
                List<SpooledRecords> frames = run.stream().map(Step::frames).toList();
                for (int index = 0; index < groups.size(); index++) {
                    PatchGroup group = groups.get(index);
                    sink.accept(new StagedPatches(
                            group,
                            index,
                            isHome && group.isInside(),
                            units,
                            frames,
                            positions,
                            budget.style(),
                            OptionalInt.empty()));
                }
            }
        }
    }

    /** Whether the bucket holds the step's time, or only has it in its halo. A granule's groups say so themselves. */
    private static boolean isHome(Step step, TimeRange bucket) {
        return step.entry().unit() instanceof IngestUnit.Granule || bucket.contains(step.time());
    }

    /** The runs are as few as the limits on a patch allow, and of about equal length. */
    private static int runLength(List<Step> all, int layers) {
        if (all.isEmpty()) {
            return 1;
        }
        int largest =
                all.stream().mapToInt(step -> step.frames().largest()).max().orElseThrow();
        int maxSteps = Math.clamp(CutBudget.MAX_PATCH_BYTES / (largest + layers), 1, Patch.MAX_STEPS);
        return Math.ceilDiv(all.size(), Math.ceilDiv(all.size(), maxSteps));
    }
}
