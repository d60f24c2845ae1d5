package org.trixel.compute.reuse;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import com.google.common.math.LongMath;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.ChunkScan;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.task.TileInput;
import org.trixel.job.Job;
import org.trixel.job.join.Join;
import org.trixel.job.join.TimeEligibility;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.Patch;
import org.trixel.piece.StepSelection;
import org.trixel.piece.codec.BlockBounds;

/** Serves one day of one tile from a {@link DaySummary}, or scans it so as to leave one. Not thread-safe. */
final class DayReuse {
    /** A summary is used if its correction reads at most this share of what a scan would. */
    private static final double MAX_CORRECTION = 0.5;

    /** Likewise, for making one without the job's thresholds. The job pays for that on top of its scan. */
    private static final double MAX_FIRST_CORRECTION = 0.25;

    /** @param cells those of the summary's that are the chunk's */
    private record Source(DayRecipe recipe, DaySummary summary, DaySummary.Combination parts, long cells) {
        /** The same share as of all the summary's cells. */
        long unmatched(int join) {
            long all = summary.unmatched()[join];
            long divisor = LongMath.gcd(all, summary.cells());
            return all == 0 ? 0 : cells / (summary.cells() / divisor) * (all / divisor);
        }

        boolean needsCorrection() {
            return cells > 0 && !parts.added().isEmpty() && recipe.thresholds().mayReject(summary.bounds());
        }
    }

    /** Whether every place in the tile is the chunk's. */
    final boolean isInside;

    private final ChunkReuse chunk;
    private final Job job;
    private final ChunkReuse.Day day;
    private final List<HashCode> keys;
    private final Map<HashCode, byte[]> found;
    private Outliers outliers = Outliers.NONE;
    private @Nullable Source source;
    private List<Patch> driving = List.of();

    /** @param keys as {@link JobReuse#dayDigests} */
    DayReuse(ChunkReuse chunk, ChunkReuse.Day day, boolean isInside, List<HashCode> keys, Map<HashCode, byte[]> found) {
        this.isInside = isInside;
        this.chunk = chunk;
        this.job = chunk.reuse.job;
        this.day = day;
        this.keys = keys;
        this.found = found;
        for (int recipe = chunk.reuse.dayRecipes.size() - 1; recipe >= 0 && source == null; recipe--) {
            byte[] bytes = found.get(keys.get(recipe));
            source = bytes == null ? null : sourceOf(chunk.reuse.dayRecipes.get(recipe), DaySummary.parse(bytes));
        }
        byte[] listed = keys.size() > chunk.reuse.dayRecipes.size() ? found.get(keys.getLast()) : null;
        if (listed != null && needsCells()) {
            outliers = Outliers.parse(listed);
        }
    }

    private @Nullable Source sourceOf(DayRecipe recipe, DaySummary summary) {
        long cells = isInside ? summary.cells() : chunk.boxes.get().cellsOf(summary.census());
        for (int join = 0; join < job.joins().size() && cells != summary.cells(); join++) {
            long unmatched = summary.unmatched()[join];
            if (unmatched != 0 && unmatched != summary.cells() && !chunk.reuse.failsOnlyWholeSteps(join)) {
                // The summary does not say in which boxes those cells are.
                return null;
            }
        }
        if (!recipe.thresholds().mayPass(summary.bounds())) {
            return new Source(recipe, summary, new DaySummary.Combination(List.of(), List.of()), cells);
        }
        return summary.combine(recipe.passingClasses(), recipe.maySubtract())
                .map(parts -> new Source(recipe, summary, parts, cells))
                .orElse(null);
    }

    boolean isServed() {
        return source != null;
    }

    boolean needsCells() {
        return source == null
                || (source.needsCorrection()
                        && !source.recipe.thresholds().kept().contains(outliers.unlisted()));
    }

    /** Whether a scan of the rejected cells is likely to find few enough to list. Zeros seldom are few. */
    private boolean mayListOutliers(DayRecipe recipe) {
        ValueThresholds.Range kept = recipe.thresholds().kept();
        return isInside
                && recipe.outliers().isPresent()
                && !outliers.tooStrict().contains(kept)
                && (kept.contains(0)
                        || !DaySummary.boundsOf(driving, recipe.measured().orElseThrow())
                                .mayHaveZero());
    }

    /** A correction that spares later jobs theirs may read as much as a scan would. */
    private boolean isWorthCorrecting(DayRecipe recipe, double share) {
        return recipe.isCheapToCorrect(driving, mayListOutliers(recipe) ? 1 : share);
    }

    /** Those that a correction reads do not count. */
    long cellsServed() {
        if (source == null) {
            return 0;
        }
        return Math.max(0, source.cells - DayRecipe.cellsOf(source.recipe.doubtful(driving)));
    }

    TimeRange times() {
        return day.times();
    }

    boolean holds(IngestUnit.Step step) {
        return day.times().contains(job.grouping().stamps().timeOf(step, step.time()));
    }

    /** Takes the tile's patches, and returns those that it will read. It gives up a summary that would save little. */
    List<Patch> choosePatches(List<Patch> ofTile) {
        if (!needsCells()) {
            return List.of();
        }
        driving = StepSelection.of(ofTile, job.driver().schema(), this::holds);
        if (source != null && isWorthCorrecting(source.recipe, MAX_CORRECTION)) {
            return source.recipe.doubtful(driving);
        }
        source = null;
        return driving;
    }

    /** Whether a summary would be far smaller than its cells. */
    boolean fillsItsBoxes(LaneScans scans) {
        long boxes = BoxCensus.sum(censusOf(scans), (_, _) -> 1);
        return boxes > 0 && DayRecipe.cellsOf(driving) >= chunk.reuse.policy.minCellsPerBox * boxes;
    }

    private byte[] censusOf(LaneScans scans) {
        return scans.census.of(driving, (RectilinearGrid) job.driver().schema().geometry());
    }

    /** Scans the day into a new summary, and returns its size. The tile must lie wholly in the chunk. */
    int summarise(TileInput tile, LaneScans scans, Map<HashCode, byte[]> made) {
        long cells = DayRecipe.cellsOf(driving);
        byte[] census = censusOf(scans);
        TileInput input = inputOf(driving, tile);
        // The last recipe leaves nothing open, and so suits any cells.
        for (int number = 0; ; number++) {
            DayRecipe recipe = chunk.reuse.dayRecipes.get(number);
            HashCode key = keys.get(number);
            Optional<DaySummary> earlier = Optional.ofNullable(found.get(key)).map(DaySummary::parse);
            Optional<BitSet> classes = isWorthCorrecting(recipe, MAX_FIRST_CORRECTION)
                    ? earlier.map(DaySummary::classes).or(() -> classesOf(recipe, input))
                    : Optional.empty();
            if (classes.isPresent()) {
                ChunkScan scan = scans.byBox(job, recipe);
                scan.add(input);
                long[] unmatched = new long[job.joins().size()];
                Arrays.setAll(unmatched, scan.state().cellCounts()::unmatched);
                BlockBounds bounds = recipe.measured()
                        .map(value -> DaySummary.boundsOf(driving, value))
                        .orElse(BlockBounds.UNKNOWN);
                List<DaySummary.Part> parts = earlier.map(DaySummary::parts).orElse(List.of());
                DaySummary summary = new DaySummary(cells, unmatched, census, bounds, classes.get(), parts)
                        .with(recipe.passingClasses(), scan.drain().bytes());
                byte[] bytes = summary.toBytes();
                made.put(key, bytes);
                source = requireNonNull(sourceOf(recipe, summary));
                return bytes.length;
            }
        }
    }

    private Optional<BitSet> classesOf(DayRecipe recipe, TileInput input) {
        return recipe.classes()
                .map(open -> open.classesIn(
                        input.partnersOf(job.joins().get(open.value().join()))))
                .orElse(Optional.of(new BitSet()));
    }

    /** The day must be {@link #isServed served}. */
    void addTo(LaneScans scans, TileInput tile, Map<HashCode, byte[]> made) {
        Source from = requireNonNull(source);
        ScanState total = scans.total().state();
        total.cellCounts().addScanned(from.cells);
        for (int join = 0; join < job.joins().size(); join++) {
            total.cellCounts().addUnmatched(join, from.unmatched(join));
        }
        ScanState.KeyTranslation groups = chunk.boxes.get().into(day.period());
        from.parts.added().forEach(part -> total.addGroups(part.partial(), groups));
        from.parts.subtracted().forEach(part -> total.subtractGroups(part.partial(), groups));
        if (!from.needsCorrection()) {
            return;
        }
        ValueThresholds.Range kept = from.recipe.thresholds().kept();
        if (!needsCells()) {
            outliers.subtractFrom(total, kept, groups);
            return;
        }
        List<Patch> doubtful = from.recipe.doubtful(driving);
        if (mayListOutliers(from.recipe)) {
            ChunkScan rejected = scans.rejectedByBox(job, from.recipe);
            rejected.add(inputOf(doubtful, tile));
            made.put(
                    keys.getLast(),
                    scans.listing
                            .improve(outliers, kept, from.cells, rejected.state())
                            .toBytes());
            total.subtractGroups(rejected.drain().bytes(), groups);
        } else if (!doubtful.isEmpty()) {
            ChunkScan rejected = scans.rejected(job, from.recipe);
            rejected.add(inputOf(doubtful, tile));
            total.subtractGroups(rejected.drain().bytes(), ScanState.KeyTranslation.shiftedBy(0));
        }
    }

    /** Without other days' partners, which a scanner would index for nothing. */
    private TileInput inputOf(List<Patch> patches, TileInput tile) {
        Map<String, List<Patch>> partners = new HashMap<>(tile.partners());
        for (Join join : job.joins()) {
            if (join.eligibility() instanceof TimeEligibility.Within within) {
                TimeRange reached =
                        job.grouping().stamps().stampsOf(day.times()).widenedBy(within.reachMillis());
                partners.put(
                        join.alias(),
                        tile.partnersOf(join).stream()
                                .filter(patch -> patch.times().overlaps(reached))
                                .toList());
            }
        }
        return new TileInput(tile.tile(), patches, partners, tile.summaries());
    }
}
