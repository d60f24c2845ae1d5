package org.trixel.compute.point;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.cell.PartnerGrid;
import org.trixel.compute.eval.LayerCondition;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.compute.task.TileInput;
import org.trixel.job.Job;
import org.trixel.job.join.Join;
import org.trixel.model.tile.Tile;
import org.trixel.piece.Patch;
import org.trixel.piece.PointBuffer;
import org.trixel.piece.PointPatch;

/**
 * One join's links for the current patch of a {@link PointScanner}. It follows them to filter the driving cells by a
 * condition on their partners, and to gather the partners' values. Its arrays are reused for one patch after another.
 */
final class PatchPartners {
    private final Join join;
    private final int[] links = new int[Patch.MAX_CELLS];

    private final int[] scratch = new int[Long.SIZE];

    /** The outcomes of a condition for all the pages, one after another. */
    private int[] outcomes = {};

    private final double[] @Nullable [] values = new double[PartnerLinker.MAX_PAGES][];

    @SuppressWarnings("NullAway.Init") // Set by enter().
    private Tile tile;

    private @Nullable PartnerLinker linker;

    @SuppressWarnings("NullAway.Init") // Set by link().
    private PartnerLinker.Linked linked;

    private int count;
    private int step;

    PatchPartners(Join join) {
        this.join = join;
    }

    void enter(Job job, TileInput input) {
        tile = input.tile();
        linker = PartnerLinker.of(job, join, input);
    }

    /** So that a scan between two tiles holds none of their memory. */
    void leaveTile() {
        linker = null;
        Arrays.fill(values, null);
    }

    Join join() {
        return join;
    }

    PartnerLinker linker() {
        return requireNonNull(linker);
    }

    /** Returns false if the patch must be scanned in another way. */
    boolean link(PointPatch driver, PointBuffer points) {
        count = driver.cellCount();
        PartnerLinker.Linked found = linker().link(driver, points, links);
        if (found == null) {
            return false;
        }
        linked = found;
        // Links are looked up a word of cells at a time.
        Arrays.fill(links, count, count + (-count & Long.SIZE - 1), 0);
        return true;
    }

    void moveTo(int partnerStep) {
        step = partnerStep;
    }

    int unmatchedAmong(long[] cells) {
        if (step == PartnerLinker.NO_STEP) {
            return RowBitmaps.count(cells);
        }
        int unmatched = 0;
        for (int cell = 0; linked.mayLackPartners() && cell < count; cell++) {
            unmatched += (int) (cells[cell / Long.SIZE] >>> cell) & links[cell] - PartnerPage.CELLS >>> 31;
        }
        return unmatched;
    }

    /** Clears the cells whose partners do not pass. */
    void narrow(LayerCondition test, long[] cells) {
        if (step == PartnerLinker.NO_STEP) {
            if (!test.holdsForMissing()) {
                Arrays.fill(cells, 0);
            }
            return;
        }
        if (outcomes.length < linked.pages() * PartnerPage.OUTCOME_WORDS) {
            outcomes = new int[2 * linked.pages() * PartnerPage.OUTCOME_WORDS];
        }
        Arrays.fill(outcomes, 0, PartnerPage.OUTCOME_WORDS, test.holdsForMissing() ? -1 : PartnerPage.PRESENT);
        for (int page = 1; page < linked.pages(); page++) {
            int[] own = linker().page(page, step).outcomes(test);
            System.arraycopy(own, 0, outcomes, page * PartnerPage.OUTCOME_WORDS, PartnerPage.OUTCOME_WORDS);
        }
        if (!PointLoops.best().lookUp(links, outcomes, cells, scratch)) {
            throw PartnerGrid.haloIsIncomplete(tile, join);
        }
    }

    /** Writes the value of the partner of {@code cells[i]}, or NaN, at {@code found[i]}. */
    void gather(int layer, int[] cells, int cellCount, double[] found) {
        if (step == PartnerLinker.NO_STEP) {
            Arrays.fill(found, 0, cellCount, Double.NaN);
            return;
        }
        Arrays.fill(values, 0, linked.pages(), null);
        for (int i = 0; i < cellCount; i++) {
            int link = links[cells[i]];
            int page = link / PartnerPage.CELLS;
            if (page > 0 && values[page] == null) {
                values[page] = linker().page(page, step).values(layer);
            }
            found[i] = page == 0 ? Double.NaN : values[page][link % PartnerPage.CELLS];
            if (found[i] == PartnerPage.ABSENT) {
                throw PartnerGrid.haloIsIncomplete(tile, join);
            }
        }
    }
}
