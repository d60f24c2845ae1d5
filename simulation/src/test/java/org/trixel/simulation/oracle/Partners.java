package org.trixel.simulation.oracle;

import org.trixel.model.dataset.Halo;

/** The joins that jobs use, each of which moves cells between nodes in another way, and what they mean. */
public enum Partners {
    NONE(Archive.RAIN, ""),
    CELL(Archive.CLOUD, "match: cell"),
    TIMELESS(Archive.LAND, "match: cell"),
    /** Is reduced tile by tile, where the tiles are smaller than its trixel. */
    TRIXEL(Archive.CLOUD, "match: trixel, level: 0, reduce: sum"),
    /** Needs a halo in space. */
    AROUND(Archive.RAIN, "match: window, rows: 1, columns: 1, reduce: sum"),
    /** Needs a halo in space and in time. */
    AROUND_AND_BESIDE(Archive.RAIN, "match: window, rows: 1, columns: 1, within: 12h, reduce: sum");

    private final Archive archive;
    private final String match;

    Partners(Archive archive, String match) {
        this.archive = archive;
        this.match = match;
    }

    Archive archive() {
        return archive;
    }

    String text() {
        return this == NONE ? "" : "join: {p: {dataset: %s, %s}}\n".formatted(archive.label(), match);
    }

    public Halo haloNeeded() {
        return switch (this) {
            case NONE, CELL, TIMELESS, TRIXEL -> Halo.NONE;
            case AROUND -> new Halo(Archive.WIDE_HALO_MILLIMETRES, 0);
            case AROUND_AND_BESIDE -> new Halo(Archive.WIDE_HALO_MILLIMETRES, Archive.STEP_MILLIS);
        };
    }

    boolean matches(Cell driving, Cell other) {
        int degrees = Math.max(Math.abs(driving.lat() - other.lat()), Math.abs(driving.lon() - other.lon()));
        long millis = Math.abs(driving.time() - other.time());
        return switch (this) {
            case NONE -> false;
            case CELL -> degrees == 0 && millis == 0;
            case TIMELESS -> degrees == 0;
            case TRIXEL -> driving.trixel(0) == other.trixel(0) && millis == 0;
            case AROUND -> degrees <= Archive.SPACING_DEGREES && millis == 0;
            case AROUND_AND_BESIDE -> degrees <= Archive.SPACING_DEGREES && millis <= Archive.STEP_MILLIS;
        };
    }
}
