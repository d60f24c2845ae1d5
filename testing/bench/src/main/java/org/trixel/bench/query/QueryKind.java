package org.trixel.bench.query;

import java.util.Locale;

/**
 * The kinds of job that the benchmarks report separately. The order matters: those from {@link #REGIONAL_MAP} on are
 * small jobs.
 */
public enum QueryKind {
    MAIN,
    DAILY_MAP,
    PERIOD_MAP,
    REGIONAL_MAP,
    SERIES,
    SWATH_CELL,
    SWATH_NEAREST;

    public boolean isSmall() {
        return compareTo(REGIONAL_MAP) >= 0;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
