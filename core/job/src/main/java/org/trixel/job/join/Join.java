package org.trixel.job.join;

import com.google.common.base.Suppliers;
import java.util.function.Supplier;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.work.YieldPoint;

/**
 * One spatio-temporal join of a job. For each driving cell it finds <i>partners</i> in a dataset, by position
 * ({@link Match}) and by time ({@link TimeEligibility}). Formulas name the partners' variables by the join's alias.
 * Immutable.
 */
public final class Join {
    private final String alias;
    private final Dataset dataset;
    private final Match match;
    private final TimeEligibility eligibility;
    private final int[] layers;
    private final Supplier<Halo> reach = Suppliers.memoize(this::findReach);

    public Join(String alias, Dataset dataset, Match match, TimeEligibility eligibility, int[] layers) {
        this.alias = alias;
        this.dataset = dataset;
        this.match = match;
        this.eligibility = eligibility;
        this.layers = layers.clone();
    }

    public String alias() {
        return alias;
    }

    public Dataset dataset() {
        return dataset;
    }

    public Match match() {
        return match;
    }

    /** Whether it matches by {@code cell} between two curvilinear grids, which have the very same positions. */
    public boolean isIndexToIndex() {
        return match instanceof Match.Cell && dataset.schema().geometry() instanceof Geometry.CurvilinearGrid;
    }

    public TimeEligibility eligibility() {
        return eligibility;
    }

    /**
     * The layers of the dataset that the job uses, ascending. There may be none: the join still counts as unmatched.
     * Negative ones stand for the partners' own coordinates.
     */
    public int[] layers() {
        return layers.clone();
    }

    /** How far it looks. For a window or an offset, the first call walks the grid. */
    public Halo reach() {
        YieldPoint.offer();
        return reach.get();
    }

    private Halo findReach() {
        long millimetres = switch (match) {
            case Match.Cell _, Match.InTrixel _ -> 0;
            case Match.Nearest nearest -> nearest.millimetres();
            case Match.Radius radius -> radius.millimetres();
            case Match.Window window -> extents().windowReachMillimetres(window.rows(), window.columns());
            case Match.Offset offset -> extents().offsetReachMillimetres(offset.rows(), offset.columns());
        };
        return new Halo(millimetres, eligibility.reachMillis());
    }

    private GridExtents extents() {
        return GridExtents.of((RectilinearGrid) dataset.schema().geometry());
    }

    @Override
    public String toString() {
        return alias;
    }
}
