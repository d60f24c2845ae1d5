package org.trixel.piece.cut;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.EncodedPatch;
import org.trixel.piece.Patch;
import org.trixel.piece.PatchSteps;

/**
 * Buffers the encoded steps of one {@link SourceBand} of a grid, by time bucket, until the {@link GridCutter}'s budget
 * is full. It then joins them into patches that are as long in time as possible.
 */
final class StagedBand {
    private record Step(PatchSteps.Entry entry, BandFrames frames, int largestFrames) {
        long time() {
            return ((IngestUnit.Step) entry.unit()).time();
        }
    }

    /** A bucket or the timeless period, and whether it holds the steps' times or only has them in its halo. */
    private record Destination(TimeRange bucket, boolean isHome) {}

    private static final Comparator<Destination> ORDER =
            Comparator.<Destination>comparingLong(to -> to.bucket().start()).thenComparing(Destination::isHome);

    private final List<PatchSelection> selections;
    private final long cells;
    private final NavigableMap<Destination, List<Step>> steps = new TreeMap<>(ORDER);

    StagedBand(List<PatchSelection> selections) {
        this.selections = selections;
        this.cells = selections.stream()
                .filter(PatchSelection::isInside)
                .mapToLong(selection -> selection.shape().cellCount())
                .sum();
    }

    /** The cells of one step, without the halos' copies. */
    long cells() {
        return cells;
    }

    List<PatchSelection> selections() {
        return selections;
    }

    void add(PatchSteps.Entry entry, BandFrames frames, Set<TimeRange> buckets) {
        int largest =
                IntStream.range(0, selections.size()).map(frames::size).max().orElse(0);
        Step step = new Step(entry, frames, largest);
        for (TimeRange bucket : buckets) {
            steps.computeIfAbsent(new Destination(bucket, bucket.contains(step.time())), _ -> new ArrayList<>())
                    .add(step);
        }
    }

    /** Turns all steps into patches, and lets go of them as it does. */
    void drainTo(BatchBuilder batches, CutBudget budget) {
        while (!steps.isEmpty()) {
            Map.Entry<Destination, List<Step>> next = steps.pollFirstEntry();
            List<Step> all = next.getValue();
            all.sort(Comparator.comparingLong(Step::time));
            for (List<Step> run : Lists.partition(all, runLength(all, budget.layers()))) {
                List<EncodedPatch> patches = budget.cutterLimits().compute(() -> toPatches(next.getKey(), run));
                for (int index = 0; index < patches.size(); index++) {
                    batches.add(
                            new Tile(
                                    selections.get(index).trixel(),
                                    next.getKey().bucket()),
                            patches.get(index));
                }
            }
        }
    }

    /** The runs are as few as the limits on a patch allow, and of about equal length. */
    private static int runLength(List<Step> all, int layers) {
        int largest = all.stream().mapToInt(Step::largestFrames).max().orElseThrow();
        int maxSteps =
                Math.clamp(CutBudget.MAX_PATCH_BYTES / (largest + layers * Integer.BYTES + 1), 1, Patch.MAX_STEPS);
        return Math.ceilDiv(all.size(), Math.ceilDiv(all.size(), maxSteps));
    }

    private List<EncodedPatch> toPatches(Destination to, List<Step> run) {
        PatchSteps units = new PatchSteps(run.stream().map(Step::entry).toList());
        List<BandFrames> frames = run.stream().map(Step::frames).toList();
        return ParallelLoop.range(selections.size(), (long) selections.size() * Patch.MAX_CELLS)
                .mapToObj(index -> {
                    PatchSelection selection = selections.get(index);
                    return selection.toPatch(
                            to.isHome() && selection.isInside(),
                            units,
                            BandFrames.toBlocks(frames, index, selection.shape().cells()));
                })
                .toList();
    }
}
