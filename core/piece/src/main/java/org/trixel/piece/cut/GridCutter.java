package org.trixel.piece.cut;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.GridPatch;
import org.trixel.piece.PatchSteps;

/**
 * The {@link UnitCutter} for rectilinear and curvilinear grids. It transposes the input: files give whole maps one step
 * at a time, while a patch holds a small area at many steps. It encodes each step as it is read, which shrinks it
 * severalfold. It then holds as many steps as the budget allows in {@link StagedBand}s, across files, before it joins
 * them into patches.
 */
final class GridCutter implements UnitCutter {
    /** Says which trixels get the cells of a band. */
    interface Selector {
        List<PatchSelection> select(CellSource source, BandPart part, UnaryOperator<PatchSelection> charge);
    }

    private final Selector selector;
    private final int bandRows;
    private final Function<IngestUnit.Step, Set<TimeRange>> bucketsOf;
    private final CutBudget budget;
    private final BatchBuilder batches;

    private final Map<BandPart, List<PatchSelection>> cachedSelections = new HashMap<>();
    private final Map<BandPart, StagedBand> staged = new LinkedHashMap<>();
    private final Set<BandPart> halved = new HashSet<>();
    private long cachedBytes;
    private long stagedBytes;

    GridCutter(
            Selector selector,
            int bandRows,
            Function<IngestUnit.Step, Set<TimeRange>> bucketsOf,
            CutBudget budget,
            BatchBuilder batches) {
        this.selector = selector;
        this.bandRows = bandRows;
        this.bucketsOf = bucketsOf;
        this.budget = budget;
        this.batches = batches;
    }

    @Override
    public long add(CellSource source, int firstUnit) {
        List<IngestUnit> units = source.units();
        List<Integer> inOrderOfTime = IntStream.range(0, units.size())
                .boxed()
                .sorted(Comparator.comparingLong(unit -> ((IngestUnit.Step) units.get(unit)).time()))
                .toList();
        long cells = 0;
        for (int unit : inOrderOfTime) {
            PatchSteps.Entry entry = new PatchSteps.Entry(firstUnit + unit, units.get(unit));
            for (SourceBand band : SourceBand.covering(source.rows(), bandRows)) {
                source.fetch(unit, band.firstRow(), band.rowCount());
                cells += stage(source, unit, entry, BandPart.whole(band, source.columns()));
            }
        }
        return cells;
    }

    @Override
    public void finish() {
        staged.values().forEach(band -> band.drainTo(batches, budget));
        staged.clear();
        stagedBytes = 0;
    }

    private long stage(CellSource source, int unit, PatchSteps.Entry entry, BandPart part) {
        Optional<List<PatchSelection>> selections =
                halved.contains(part) ? Optional.empty() : selectionsOf(source, part);
        if (selections.isPresent()) {
            return stage(source, unit, entry, part, selections.get());
        }
        halved.add(part);
        return part.halves(GridPatch.COLUMNS).stream()
                .mapToLong(half -> stage(source, unit, entry, half))
                .sum();
    }

    private long stage(
            CellSource source, int unit, PatchSteps.Entry entry, BandPart part, List<PatchSelection> selections) {
        Set<TimeRange> buckets = bucketsOf.apply((IngestUnit.Step) entry.unit());
        BandFrames frames = budget.cutterLimits().compute(() -> new BandFrames(source, unit, part.band(), selections));
        long bytes = frames.heapBytes() * buckets.size();
        if (stagedBytes + bytes > budget.stageBytes()) {
            finish();
            batches.flushIfHalfFull();
        }
        if (!staged.containsKey(part)) {
            staged.put(part, new StagedBand(selections));
            stagedBytes += cachedSelections.containsKey(part) ? 0 : heapBytesOf(selections);
        }
        staged.get(part).add(entry, frames, buckets);
        stagedBytes += bytes;
        return staged.get(part).cells();
    }

    /** Steps visit the bands in a cycle, so evicting old maps for new ones would never give a hit. */
    private Optional<List<PatchSelection>> selectionsOf(CellSource source, BandPart part) {
        List<PatchSelection> known =
                staged.containsKey(part) ? staged.get(part).selections() : cachedSelections.get(part);
        if (known != null) {
            return Optional.of(known);
        }
        Optional<List<PatchSelection>> made =
                BandAllowance.within(budget, charge -> selector.select(source, part, charge));
        made.ifPresent(selections -> {
            long bytes = heapBytesOf(selections);
            if (cachedBytes + bytes <= budget.batchBytes()) {
                cachedSelections.put(part, selections);
                cachedBytes += bytes;
            }
        });
        return made;
    }

    private static long heapBytesOf(List<PatchSelection> selections) {
        return selections.stream().mapToLong(PatchSelection::heapBytes).sum();
    }
}
