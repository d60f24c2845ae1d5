package org.trixel.job.expression;

import java.util.Optional;
import java.util.stream.Stream;
import org.trixel.model.time.Calendar;

/**
 * A cell's own position or time, as {@code alias.lat} names it. A join reads one like a variable, under the number of a
 * layer that no dataset has.
 */
public enum CellCoordinate {
    LATITUDE("lat"),
    LONGITUDE("lon"),
    TIME("time");

    private static final CellCoordinate[] ALL = values();

    private final String label;

    CellCoordinate(String label) {
        this.label = label;
    }

    static Optional<CellCoordinate> named(String name) {
        return Stream.of(ALL).filter(each -> each.label.equals(name)).findFirst();
    }

    public int layer() {
        return Integer.MIN_VALUE + ordinal();
    }

    /** Whether one of a join's layers stands for a coordinate. */
    public static boolean isLayer(int layer) {
        return layer < 0;
    }

    public static CellCoordinate ofLayer(int layer) {
        return ALL[layer - Integer.MIN_VALUE];
    }

    /** For a cell with this centre, in microdegrees, and this stamp. */
    public double of(int latitude, int longitude, long time) {
        return switch (this) {
            case LATITUDE -> latitude / 1e6;
            case LONGITUDE -> longitude / 1e6;
            case TIME -> (double) time / Calendar.DAY_MILLIS;
        };
    }
}
