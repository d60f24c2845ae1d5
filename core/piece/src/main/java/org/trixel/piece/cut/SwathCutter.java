package org.trixel.piece.cut;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.CellSource;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.PatchSteps;

/**
 * The {@link UnitCutter} for the granules of a swath. Each cell has a time of its own, so cells are assigned to time
 * buckets one by one. A patch holds only one granule.
 */
record SwathCutter(PointTrixelMapper map, Tiling tiling, CutBudget budget, StagingArea staging) implements UnitCutter {

    private record Placement(TimeRange bucket, boolean isOwned, PatchSelection selection) {}

    @Override
    public long add(CellSource source, int firstUnit) {
        checkArgument(source.units().size() == 1, "%s must be one granule", source.name());
        PatchSteps.Entry granule =
                new PatchSteps.Entry(firstUnit, source.units().getFirst());
        return budget.bandSizeOf(source).sumOverWindows(source, 0, part -> add(source, part, granule));
    }

    private long add(CellSource source, BandPart part, PatchSteps.Entry granule) {
        Optional<List<Placement>> placements = place(source, part);
        if (placements.isPresent()) {
            return add(source, part, granule, placements.get());
        }
        return part.halvesOfPoints().stream()
                .mapToLong(half -> add(source, half, granule))
                .sum();
    }

    private Optional<List<Placement>> place(CellSource source, BandPart part) {
        CellPositions positions = part.positionsIn(source);
        long firstIndex = part.firstIndexIn(source);
        return BandAllowance.within(
                budget, charge -> map.map(positions, share -> place(share, positions, firstIndex, charge)));
    }

    private long add(CellSource source, BandPart part, PatchSteps.Entry granule, List<Placement> placements) {
        if (placements.isEmpty()) {
            return 0;
        }
        List<PatchSelection> selections =
                placements.stream().map(Placement::selection).toList();
        Map<TimeRange, List<Integer>> byBucket = new LinkedHashMap<>();
        long cells = 0;
        for (int index = 0; index < placements.size(); index++) {
            Placement placement = placements.get(index);
            byBucket.computeIfAbsent(placement.bucket(), _ -> new ArrayList<>()).add(index);
            cells += placement.isOwned() ? placement.selection().shape().cellCount() : 0;
        }
        staging.advanceTo(byBucket.keySet());
        BandFrames frames = budget.cutterLimits().compute(() -> new BandFrames(source, 0, part, selections));
        byBucket.forEach((bucket, indexes) -> {
            List<PatchGroup> groups = PatchGroup.covering(
                    selections,
                    indexes.stream().mapToInt(Integer::intValue),
                    index -> placements.get(index).isOwned(),
                    budget.layers());
            staging.add(new Object(), selections, groups, granule, frames, Set.of(bucket));
        });
        return cells;
    }

    private List<Placement> place(
            PointTrixelMapper.Share share,
            CellPositions positions,
            long firstIndex,
            UnaryOperator<PatchSelection> charge) {
        long[] times = positions.times();
        List<Placement> placements = new ArrayList<>();
        for (TimeRange bucket : bucketsReached(share.cells(), times)) {
            IntPredicate isOwned = cell -> share.isInside() && bucket.contains(times[cell]);
            int[] owned = filter(share.cells(), isOwned);
            int[] halo = filter(
                    share.cells(), cell -> !isOwned.test(cell) && map.rule().reaches(bucket, times[cell]));
            if (owned.length > 0) {
                placements.add(new Placement(bucket, true, charge.apply(share.select(owned, positions, firstIndex))));
            }
            if (halo.length > 0) {
                placements.add(new Placement(bucket, false, charge.apply(share.select(halo, positions, firstIndex))));
            }
        }
        return placements;
    }

    /** Goes by the cells rather than by their span, which one stray time can stretch over centuries. */
    private Set<TimeRange> bucketsReached(int[] cells, long[] times) {
        Set<TimeRange> buckets = new LinkedHashSet<>();
        long reach = map.rule().halo().millis();
        TimeRange known = new TimeRange(0, 0);
        for (int cell : cells) {
            if (!known.contains(times[cell] - reach) || !known.contains(times[cell] + reach)) {
                List<TimeRange> reached = map.rule().bucketsOf(times[cell], tiling);
                buckets.addAll(reached);
                known = reached.getFirst().span(reached.getLast());
            }
        }
        return buckets;
    }

    private static int[] filter(int[] cells, IntPredicate keep) {
        int[] kept = new int[cells.length];
        int count = 0;
        for (int cell : cells) {
            if (keep.test(cell)) {
                kept[count++] = cell;
            }
        }
        return count == cells.length ? cells : Arrays.copyOf(kept, count);
    }
}
