package org.trixel.compute.plain;

import java.util.List;
import java.util.function.Function;
import org.trixel.compute.cell.CellMatcher;
import org.trixel.compute.cell.IndexMatcher;
import org.trixel.compute.match.JoinMatcher;
import org.trixel.compute.match.PartnerReader;
import org.trixel.compute.match.grid.GridMatcher;
import org.trixel.compute.match.reduce.TrixelSummary;
import org.trixel.compute.match.swath.SwathNearest;
import org.trixel.compute.match.swath.SwathRadius;
import org.trixel.compute.match.swath.SwathReducer;
import org.trixel.compute.task.TileInput;
import org.trixel.job.Job;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.job.join.TimeEligibility;
import org.trixel.mesh.Box;
import org.trixel.mesh.Distance;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.Patch;

/**
 * Picks the {@link JoinMatcher} for a join of {@link PlainScanner}, by its match and the geometries on both sides. No
 * matcher reads a partner's cell before a driving cell near it is asked for.
 */
public final class JoinMatchers {
    private JoinMatchers() {}

    /** Makes a join's readers, for any tile of a scan and then for any of its patches. */
    public static Function<TileInput, Function<Patch, PartnerReader>> readersOf(Job job, Join join) {
        if (join.isIndexToIndex()) {
            return tile -> new IndexMatcher(join, tile)::readerOf;
        }
        if (join.match() instanceof Match.Cell) {
            return tile -> new CellMatcher(job, join, tile)::readerOf;
        }
        GatheredPartners gathered = new GatheredPartners(join);
        return tile -> {
            JoinMatcher matcher = of(job, join, tile);
            return patch -> gathered.readerOf(matcher.partnersOf(patch));
        };
    }

    /** For a join that searches. The matcher answers only for driving cells in the job's time and region. */
    public static JoinMatcher of(Job job, Join join, TileInput input) {
        return switch (join.match()) {
            case Match.Cell _ -> throw new IllegalArgumentException("A cell match needs no search");
            case Match.InTrixel(int level, var _) ->
                level < input.tile().trixel().level()
                                && job.stageOf(join.dataset()).isEmpty()
                        ? new TrixelSummary(join, input.summariesOf(join))
                        : bySearch(job, join, input);
            case Match.Nearest _, Match.Radius _, Match.Window _, Match.Offset _ -> bySearch(job, join, input);
        };
    }

    private static JoinMatcher bySearch(Job job, Join join, TileInput input) {
        long reach = reachMillimetres(join);
        List<Patch> partners = inReach(job, join, reach, input);
        if (!(join.dataset().schema().geometry() instanceof Geometry.Swath)) {
            return new GridMatcher(join, reach, partners);
        }
        return switch (join.match()) {
            case Match.Nearest(long millimetres) -> new SwathNearest(join, millimetres, partners);
            case Match.Radius radius ->
                job.driver().schema().geometry() instanceof Geometry.Swath
                        ? new SwathRadius(join, radius, partners)
                        : SwathReducer.ofRadius(join, radius, partners);
            case Match.InTrixel trixel -> SwathReducer.ofTrixel(join, trixel, reach, partners);
            case Match.Cell _, Match.Window _, Match.Offset _ ->
                throw new IllegalArgumentException("Join '" + join + "' needs a rectilinear grid");
        };
    }

    /** Holds every partner of the driving cells in a box. */
    public static Box reachAround(Box driving, Join join) {
        long millimetres = reachMillimetres(join);
        if (join.dataset().schema().geometry() instanceof RectilinearGrid grid) {
            millimetres = Math.max(millimetres, GridExtents.of(grid).maxRadiusMillimetres());
        }
        return TrixelCover.around(driving, millimetres);
    }

    /** A trixel's longest edge is under 1.6 times its shortest, which is a quarter turn halved at each level. */
    public static long reachMillimetres(Join join) {
        return switch (join.match()) {
            case Match.InTrixel(int level, var _) -> Distance.MAX_MILLIMETRES >> level;
            case Match.Cell _, Match.Nearest _, Match.Radius _, Match.Window _, Match.Offset _ ->
                join.reach().millimetres();
        };
    }

    /** A small job should not index a whole tile, nor a split tile all of the timeless one around it. */
    private static List<Patch> inReach(Job job, Join join, long millimetres, TileInput input) {
        Box region = TrixelCover.around(job.region(), millimetres);
        TimeRange time = join.eligibility() instanceof TimeEligibility.Within within
                ? job.time().widenedBy(within.reachMillis())
                : TimeRange.ALWAYS;
        boolean isTimeless = join.dataset().schema().isTimeless();
        return input.partnersOf(join).stream()
                .filter(patch -> patch.times().overlaps(time) && patch.extent().overlaps(region))
                .filter(patch ->
                        !isTimeless || TrixelCover.mayBeWithin(input.tile().trixel(), patch.extent(), millimetres))
                .toList();
    }
}
