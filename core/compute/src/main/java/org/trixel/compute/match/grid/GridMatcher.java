package org.trixel.compute.match.grid;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.match.JoinMatcher;
import org.trixel.compute.match.reduce.PartnerTotals;
import org.trixel.compute.match.search.EligibleTimes;
import org.trixel.compute.match.search.IndexSorting;
import org.trixel.compute.match.search.QueryPoints;
import org.trixel.compute.match.search.ScanCache;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.job.join.Reduce;
import org.trixel.mesh.Box;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.cells.IngestUnit;
import org.trixel.piece.Patch;

/**
 * The {@link JoinMatcher} for a partner that is a rectilinear or curvilinear grid, under any match but {@code cell}.
 * All steps of a grid have the same positions, so space and time are matched separately: the partners are a
 * {@link Neighbourhood}, found once for the driving positions, at each of the steps that {@link EligibleTimes} picks
 * for a driving time. {@code nearest} and {@code offset} are the case of one position and one step.
 */
public final class GridMatcher implements JoinMatcher {
    /** Bounds what a neighbourhood keeps for each of its driving cells. */
    private static final int BYTES_PER_CELL = 24;

    /** Reducing over time first costs about as much as this many steps, for each different choice of steps. */
    private static final int STEPS_FOR_TIME_FIRST = 4;

    private final Join join;
    private final long reachMillimetres;
    private final boolean mayReduceTimeFirst;
    private final boolean takesEveryStep;
    private final List<PositionStack> stacks;
    private final EligibleTimes eligibleTimes;
    private final NeighbourhoodFinder neighbourhoods;
    private final StepTotals stepTotals;
    private final ScanCache<QueryPoints, Found> byPositions =
            new ScanCache<>(16, found -> (long) BYTES_PER_CELL * found.targets.length);
    private final ScanCache<Object, StepTotals.Reached> byIdentity = new ScanCache<>(
            16, reached -> (long) BYTES_PER_CELL * reached.neighbourhood().targets().length);

    /** Cells that have the steps of one time. Those may be thousands of spans, so they are not kept for every group. */
    private record Group(long time, int[] queries) {}

    private record Found(int[] targets, StepTotals.Reached reached) {}

    /** @param reachMillimetres at least the distance to any partner */
    public GridMatcher(Join join, long reachMillimetres, List<Patch> partners) {
        this.join = join;
        this.reachMillimetres = reachMillimetres;
        mayReduceTimeFirst = switch (join.match()) {
            case Match.Radius _ -> true;
            case Match.Cell _, Match.Nearest _, Match.InTrixel _, Match.Window _, Match.Offset _ -> false;
        };
        Optional<Reduce> reduce = switch (join.match()) {
            case Match.Reducing match -> Optional.of(match.reduce());
            case Match.Cell _, Match.Nearest _, Match.Offset _ -> Optional.empty();
        };
        takesEveryStep = reduce.isPresent();
        stacks = PositionStack.of(partners);
        eligibleTimes = EligibleTimes.of(join.eligibility(), partners);
        neighbourhoods = new NeighbourhoodFinder(join);
        stepTotals = new StepTotals(reduce, join.layers(), eligibleTimes);
    }

    @Override
    public Partners partnersOf(Patch driver) {
        return new PartnersOfPatch(driver);
    }

    private Found find(QueryPoints queryPoints, Box extent) {
        Box around = TrixelCover.around(extent, reachMillimetres);
        List<PositionStack> near = stacks.stream()
                .filter(stack -> stack.patch().extent().overlaps(around))
                .toList();
        Neighbourhood neighbourhood = neighbourhoods.of(queryPoints, near);
        return new Found(
                neighbourhood.targets(),
                byIdentity.get(neighbourhood.identity(), _ -> stepTotals.reach(neighbourhood, near)));
    }

    private List<EligibleTimes.Span> stepsFor(long time) {
        return takesEveryStep ? eligibleTimes.eligible(time) : eligibleTimes.closest(time);
    }

    /** A swath's cells differ in time, but most have the same steps. */
    private List<Group> groupBySteps(long[] times) {
        int[] order = IndexSorting.sortedBy(times);
        List<Group> groups = new ArrayList<>();
        int to = 0;
        while (to < order.length) {
            int from = to++;
            List<EligibleTimes.Span> spans = stepsFor(times[order[from]]);
            while (to < order.length
                    && (times[order[to]] == times[order[to - 1]]
                            || stepsFor(times[order[to]]).equals(spans))) {
                to++;
            }
            groups.add(new Group(times[order[from]], Arrays.copyOfRange(order, from, to)));
        }
        return groups;
    }

    private final class PartnersOfPatch implements Partners {
        private final Patch driver;
        private int[] asked = {};
        private @Nullable Found found;

        PartnersOfPatch(Patch driver) {
            this.driver = driver;
        }

        @Override
        public int gather(int step, int[] cells, int count, double[][] values) {
            if (found == null || !Arrays.equals(asked, 0, asked.length, cells, 0, count)) {
                asked = Arrays.copyOf(cells, count);
                found = byPositions.get(
                        new QueryPoints(driver, cells, count), queryPoints -> find(queryPoints, driver.extent()));
            }
            if (driver.unit(step) instanceof IngestUnit.Step) {
                return finish(
                        found.targets,
                        stepTotals.over(found.reached, stepsFor(QueryPoints.timeOfStep(join, driver, step))),
                        IndexSorting.identity(count),
                        values);
            }
            List<Group> groups = groupBySteps(QueryPoints.times(driver, step, cells, count));
            int unmatched = 0;
            for (Group group : groups) {
                List<EligibleTimes.Span> spans = stepsFor(group.time);
                int steps =
                        spans.stream().mapToInt(span -> span.to() - span.from()).sum();
                List<PartnerTotals> parts = mayReduceTimeFirst && steps > STEPS_FOR_TIME_FIRST * groups.size()
                        ? List.of(stepTotals.timeFirst(found.reached, spans))
                        : stepTotals.over(found.reached, spans);
                unmatched += finish(found.targets, parts, group.queries, values);
            }
            return unmatched;
        }

        private int finish(int[] targets, List<PartnerTotals> parts, int[] queries, double[][] values) {
            boolean isMerged = parts.size() != 1;
            PartnerTotals totals = isMerged ? merge(targets, parts, queries) : parts.getFirst();
            int unmatched = 0;
            for (int i = 0; i < queries.length; i++) {
                unmatched += totals.finish(isMerged ? i : targets[queries[i]], values, queries[i]) ? 0 : 1;
            }
            return unmatched;
        }

        private PartnerTotals merge(int[] targets, List<PartnerTotals> parts, int[] queries) {
            PartnerTotals totals = stepTotals.empty(queries.length);
            for (PartnerTotals part : parts) {
                for (int i = 0; i < queries.length; i++) {
                    int target = targets[queries[i]];
                    part.addTo(totals, i, target, target + 1);
                }
            }
            return totals;
        }
    }
}
