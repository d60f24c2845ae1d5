package org.trixel.piece.cut;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.PatchSteps;

/**
 * The {@link UnitCutter} for rectilinear and curvilinear grids. It encodes each band of each step as it is read, which
 * shrinks it severalfold. A band has the same selections at every step, so it keeps those.
 */
final class GridCutter implements UnitCutter {
    /** Says which trixels get the cells of a band. */
    interface Selector {
        List<PatchSelection> select(CellSource source, BandPart part, UnaryOperator<PatchSelection> charge);

        /** Equal for selectors that give the same selections whatever the source; empty if they depend on it. */
        default Optional<Object> identity() {
            return Optional.empty();
        }
    }

    private record Step(int unit, PatchSteps.Entry entry, Set<TimeRange> buckets) {}

    private final Selector selector;
    private final Function<IngestUnit.Step, Set<TimeRange>> bucketsOf;
    private final CutBudget budget;
    private final StagingArea staging;

    private final Map<BandPart, BandLayout> cachedLayouts = new HashMap<>();
    private final Set<BandPart> halved = new HashSet<>();
    private long cachedBytes;

    GridCutter(
            Selector selector,
            Function<IngestUnit.Step, Set<TimeRange>> bucketsOf,
            CutBudget budget,
            StagingArea staging) {
        this.selector = selector;
        this.bucketsOf = bucketsOf;
        this.budget = budget;
        this.staging = staging;
    }

    @Override
    public long add(CellSource source, int firstUnit) {
        List<IngestUnit> units = source.units();
        List<Integer> inOrderOfTime = IntStream.range(0, units.size())
                .boxed()
                .sorted(Comparator.comparingLong(unit -> ((IngestUnit.Step) units.get(unit)).time()))
                .toList();
        BandSize size = budget.bandSizeOf(source);
        long cells = 0;
        for (int unit : inOrderOfTime) {
            PatchSteps.Entry entry = new PatchSteps.Entry(firstUnit + unit, units.get(unit));
            Set<TimeRange> buckets = bucketsOf.apply((IngestUnit.Step) entry.unit());
            staging.advanceTo(buckets);
            cells += size.sumOverWindows(source, unit, part -> stage(source, new Step(unit, entry, buckets), part));
        }
        return cells;
    }

    private long stage(CellSource source, Step step, BandPart part) {
        Optional<BandLayout> found = halved.contains(part) ? Optional.empty() : layoutOf(source, part);
        if (found.isEmpty()) {
            halved.add(part);
            if (part.band().rowCount() == 1
                    && source.schema().geometry() instanceof RectilinearGrid grid
                    && grid.hasGivenExtents()) {
                // One cell of a saved result may reach every trixel, so these take turns.
                List<List<PatchSelection>> runs = BandAllowance.runsOf(
                        budget, budget.cutterLimits().compute(() -> selector.select(source, part, each -> each)));
                return IntStream.range(0, runs.size())
                        .mapToLong(run -> stage(source, step, part, BandLayout.of(runs.get(run), budget.layers()), run))
                        .sum();
            }
            List<BandPart> halves =
                    source.schema().geometry() instanceof RectilinearGrid ? part.halvesOfGrid() : part.halvesOfPoints();
            return halves.stream().mapToLong(half -> stage(source, step, half)).sum();
        }
        return stage(source, step, part, found.get(), 0);
    }

    private long stage(CellSource source, Step step, BandPart part, BandLayout layout, int run) {
        BandFrames frames =
                budget.cutterLimits().compute(() -> new BandFrames(source, step.unit, part, layout.selections()));
        // A streamed step may have other positions than its grid, which shows only at the step's end.
        Object band = List.of(part, run, layout.selections().size());
        staging.add(band, layout.selections(), layout.groups(), step.entry, frames, step.buckets);
        return layout.cells();
    }

    /** Steps visit the bands in a cycle, so evicting old maps for new ones would never give a hit. */
    private Optional<BandLayout> layoutOf(CellSource source, BandPart part) {
        BandLayout known = cachedLayouts.get(part);
        if (known != null) {
            return Optional.of(known);
        }
        Optional<BandLayout> made = BandAllowance.within(budget, charge -> layoutOf(source, part, charge));
        made.ifPresent(layout -> {
            if (cachedBytes + layout.heapBytes() <= budget.batchBytes()) {
                cachedLayouts.put(part, layout);
                cachedBytes += layout.heapBytes();
            }
        });
        return made;
    }

    private BandLayout layoutOf(CellSource source, BandPart part, UnaryOperator<PatchSelection> charge) {
        Optional<Object> key = selector.identity().map(grid -> List.of(grid, part, budget.layers()));
        BandLayout layout = key.map(BandLayout.SHARED::getIfPresent).orElse(null);
        if (layout != null) {
            for (PatchSelection selection : layout.selections()) {
                var _ = charge.apply(selection);
            }
            return layout;
        }
        BandLayout made = BandLayout.of(selector.select(source, part, charge), budget.layers());
        key.ifPresent(known -> BandLayout.SHARED.put(known, made));
        return made;
    }
}
