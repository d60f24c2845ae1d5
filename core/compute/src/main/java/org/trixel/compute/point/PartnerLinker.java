package org.trixel.compute.point;

import org.jspecify.annotations.Nullable;
import org.trixel.compute.task.TileInput;
import org.trixel.job.Job;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.PointBuffer;
import org.trixel.piece.PointPatch;

/**
 * A spatial join on the fast path of {@link PointScanner}, for matches that give each driving cell at most one partner.
 * It is prepared for one tile, and finds the partners of a whole patch as <i>links</i>. A link is the number of a
 * {@link PartnerPage} times {@link PartnerPage#CELLS}, plus the partner's offset in that page. Page 0 stands for no
 * partner.
 */
interface PartnerLinker {
    int MAX_PAGES = 128;
    int NO_STEP = -1;
    int VARIOUS_STEPS = -2;

    /** @param mayLackPartners false only if no link is to page 0 */
    record Linked(int pages, boolean mayLackPartners) {}

    static PartnerLinker of(Job job, Join join, TileInput tile) {
        return switch (join.match()) {
            case Match.Cell _ -> new CellLinker(job, join, tile);
            case Match.Nearest(long millimetres) -> new NearestLinker(job, join, millimetres, tile);
            case Match.Radius _, Match.InTrixel _, Match.Window _, Match.Offset _ ->
                throw new IllegalArgumentException("Join '" + join + "' cannot be linked");
        };
    }

    static boolean canLink(Job job, Join join) {
        return switch (join.match()) {
            case Match.Cell _ -> !join.isIndexToIndex();
            case Match.Nearest _ ->
                job.driver().schema().geometry() instanceof Geometry.Swath
                        && join.dataset().schema().geometry() instanceof Geometry.Swath;
            case Match.Radius _, Match.InTrixel _, Match.Window _, Match.Offset _ -> false;
        };
    }

    /** Writes a link for each cell. Null if the partners are too scattered for {@link #MAX_PAGES}. */
    @Nullable
    Linked link(PointPatch driver, PointBuffer points, int[] links);

    /** The partner's step that a driving time is matched with, or {@link #NO_STEP}. */
    int stepAt(long time);

    /** The partner's step for all these times, or {@link #VARIOUS_STEPS} unless it is easily seen that there is one. */
    int stepOfAll(TimeRange times);

    /** One of the pages that the last patch was linked to, which are numbered from 1. */
    PartnerPage page(int number, int step);
}
