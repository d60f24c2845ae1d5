package org.trixel.catalog.placement;

import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.federation.Feature;

/**
 * Decides which batches have their timeless tiles <i>placed</i>: kept by the holders of their slots, as any other tile is.
 * The timeless tiles of other batches lie on every node, which spares joins a call within the site, but does not scale.
 */
public final class TimelessPlacement {

    /** About 85 years of months. */
    private static final int LONG_STEPS_EXPECTED = 1024;

    private TimelessPlacement() {}

    /** Whether a federation of this format may place and split timeless tiles. */
    public static boolean isIn(int format) {
        return Feature.PLACED_TIMELESS_TILES.isIn(format);
    }

    /**
     * The catalog decides at each commit. A writer that still goes by an earlier format only makes more copies than are needed.
     */
    public static boolean appliesTo(Schema schema, int format) {
        return isIn(format)
                && switch (schema.timing()) {
                    case INSTANTS -> false;
                    case BOUNDED ->
                        cellsOf(schema.geometry())
                                > maxValuesOnEveryNode() / LONG_STEPS_EXPECTED / Math.max(1, schema.layerCount());
                    case TIMELESS -> !isSmall(schema);
                };
    }

    /** Whether it is of a timeless dataset that every node keeps, in any format. */
    public static boolean isSmall(Schema schema) {
        return schema.isTimeless()
                && cellsOf(schema.geometry()) <= maxValuesOnEveryNode() / Math.max(1, schema.layerCount());
    }

    /** A global field of 0.1 degrees fits. A method, so that the simulation can replace it. */
    public static long maxValuesOnEveryNode() {
        return 1 << 23;
    }

    private static long cellsOf(Geometry geometry) {
        return switch (geometry) {
            case RectilinearGrid grid -> (long) grid.rows() * grid.columns();
            case Geometry.CurvilinearGrid grid -> (long) grid.rows() * grid.columns();
            case Geometry.Swath _ -> 0;
        };
    }
}
