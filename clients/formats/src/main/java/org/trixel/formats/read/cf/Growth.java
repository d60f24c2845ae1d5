package org.trixel.formats.read.cf;

import java.util.BitSet;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trixel.model.cells.LayerValues;

/**
 * Follows some cells from step to step, and tells whether they grow as running totals do: no cell falls, except at single
 * steps where the totals may begin again.
 */
final class Growth {
    static final int MAX_STEPS = 64;

    /** The fewest that can give every kind of {@link Evidence}. */
    static final int TELLING_STEPS = 4;

    /** The less a variable says of being an amount, the more its values must show. */
    enum Evidence {
        RISES,
        UNEVEN_RISES,
        /** Of two neighbours, now one and now the other rises more, as where showers pass. A trend does not do that. */
        SHIFTING_PATTERN
    }

    /** Totals may lie below zero, as ECMWF's evaporation does. */
    private final List<Direction> directions = List.of(new Direction(1), new Direction(-1));

    private final boolean mayBeCounts;
    private @Nullable LayerValues latest;
    private int steps;

    /** @param mayBeCounts false if the file is known to store floats */
    Growth(boolean mayBeCounts) {
        this.mayBeCounts = mayBeCounts;
    }

    void add(LayerValues step) {
        if (latest != null) {
            double noise = noiseOf(step);
            for (Direction direction : directions) {
                direction.add(latest, step, noise);
            }
        }
        latest = step;
        steps++;
    }

    boolean needsMore() {
        return steps < MAX_STEPS && directions.stream().anyMatch(direction -> !direction.hasFallenTwice);
    }

    boolean shows(Evidence needed) {
        return directions.stream().anyMatch(direction -> direction.shows(needed));
    }

    /** Totals that were packed step by step, as in GRIB, fall a little where nothing was added. */
    private double noiseOf(LayerValues values) {
        double largest = 0;
        for (int cell = 0; cell < values.length(); cell++) {
            double value = values.value(cell);
            largest = Double.isFinite(value) ? Math.max(largest, Math.abs(value)) : largest;
        }
        double scale = values.packing().scale();
        boolean isCounts = mayBeCounts && scale != 1;
        return Math.max(1e-4 * largest, isCounts ? 1.5 * Math.abs(scale) : 0);
    }

    private static final class Direction {
        private final int sign;
        private final DoubleSummaryStatistics growth = new DoubleSummaryStatistics();
        private final BitSet hasLed = new BitSet();
        private final BitSet hasLagged = new BitSet();
        private int rises;
        private int restarts;
        private boolean hasJustFallen;
        private boolean hasFallenTwice;
        private boolean hasThatSign;

        Direction(int sign) {
            this.sign = sign;
        }

        void add(LayerValues before, LayerValues after, double noise) {
            double[] each = new double[after.length()];
            var changes = new DoubleSummaryStatistics();
            hasThatSign = false;
            for (int cell = 0; cell < each.length; cell++) {
                each[cell] = sign * (after.value(cell) - before.value(cell));
                hasThatSign |= sign * after.value(cell) > 0;
                if (Double.isFinite(each[cell])) {
                    changes.accept(each[cell]);
                }
            }
            boolean falls = changes.getMin() < -noise;
            hasFallenTwice |= falls && hasJustFallen;
            hasJustFallen = falls;
            if (falls) {
                restarts++;
                return;
            }
            rises += changes.getMax() > 0 ? 1 : 0;
            growth.combine(changes);
            for (int cell = 1; cell < each.length; cell++) {
                double lead = each[cell] - each[cell - 1];
                if (Math.abs(lead) > noise) {
                    (lead > 0 ? hasLed : hasLagged).set(cell);
                }
            }
        }

        boolean shows(Evidence needed) {
            boolean isUneven = rises >= 3 && growth.getMin() < growth.getMax() / 4;
            return hasThatSign
                    && !hasFallenTwice
                    && rises >= restarts
                    && switch (needed) {
                        case RISES -> rises >= 2;
                        case UNEVEN_RISES -> isUneven;
                        case SHIFTING_PATTERN -> isUneven && hasLed.intersects(hasLagged);
                    };
        }
    }
}
