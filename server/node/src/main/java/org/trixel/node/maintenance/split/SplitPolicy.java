package org.trixel.node.maintenance.split;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The cost model by which the {@link AutomaticSplitter} chooses how to split a hot tile: in space, in time or both, and
 * into how many children. It takes the cheapest {@link SplitForecast}, counting added halo bytes, patches cut to
 * slivers, the number of children, and children that stay too large. A pure function.
 *
 * <p>It knows nothing of poles or halos. Near a pole one child in space keeps most cells, and a wide halo makes
 * children grow, so the forecasts themselves favour time there.
 */
final class SplitPolicy {
    /** A split must shrink the tile to this. So splitting ends, and cells at one place and time are left alone. */
    private static final double MAX_CHILD = 0.75;

    private static final double MAX_GROWTH = 0.5;

    // Costs are in shares of the tile's bytes, as growth is.
    private static final double COST_PER_CHILD = 0.002;
    /** Slivers of patches take more bytes and more time a cell: see journal/decisions/hot-tiles.md. */
    private static final double COST_PER_SLICE = 0.2;
    /** A child that is still too large will be copied again, and is a job's slowest part until then. */
    private static final double COST_PER_DOUBLING = 0.3;
    /** Parts in time do not spread a job about one moment, and lengthen a series' list of tiles. */
    private static final double COST_OF_TIME = 0.03;

    private SplitPolicy() {}

    /** Returns the cheapest forecast, or empty if no shape is worth its copies. */
    static Optional<SplitForecast> best(List<SplitForecast> forecasts, long childBytes) {
        return forecasts.stream()
                .filter(forecast -> forecast.bytes() > 0
                        && forecast.largest() <= MAX_CHILD * forecast.bytes()
                        && forecast.growth() <= MAX_GROWTH)
                .min(Comparator.comparingDouble(forecast -> cost(forecast, childBytes)));
    }

    private static double cost(SplitForecast forecast, long childBytes) {
        double doublings = Math.log(Math.max(1, (double) forecast.largest() / childBytes)) / Math.log(2);
        return forecast.growth()
                + COST_PER_CHILD * forecast.children().size()
                + COST_PER_SLICE * (forecast.slices() - 1)
                + COST_PER_DOUBLING * doublings
                + (forecast.shape().parts() > 1 ? COST_OF_TIME : 0);
    }
}
