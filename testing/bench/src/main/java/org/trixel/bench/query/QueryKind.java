package org.trixel.bench.query;

import java.util.Locale;

/** What a job of the benchmark is for. */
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
