package org.trixel.simulation.oracle;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.trixel.model.dataset.Halo;

/**
 * The joins that simulated jobs use, each with a brute-force definition of its partners. Each join moves cells between
 * nodes in a different way.
 */
public enum Partners {
    NONE(Archive.RAIN, ""),
    CELL(Archive.CLOUD, "match: cell"),
    TIMELESS(Archive.LAND, "match: cell"),
    /** Is reduced tile by tile, where the tiles are smaller than its trixel. */
    TRIXEL(Archive.CLOUD, "match: trixel, level: 0, reduce: sum"),
    /** Needs a halo in space. */
    AROUND(Archive.RAIN, "match: window, rows: 1, columns: 1, reduce: sum"),
    /** Needs a halo in space and in time. */
    AROUND_AND_BESIDE(Archive.RAIN, "match: window, rows: 1, columns: 1, within: 12h, reduce: sum"),
    TIMELESS_TRIXEL(Archive.LAND, "match: trixel, level: 0, reduce: sum"),
    TIMELESS_NEAR(Archive.LAND, "match: radius, km: " + Partners.NEAR_KM + ", reduce: sum"),
    BOUNDS_CELL(Archive.MEANS, "match: cell, within: bounds"),
    BOUNDS_TRIXEL(Archive.MEANS, "match: trixel, level: 0, within: bounds, reduce: sum"),
    /** Takes short steps from halo supplements, and long ones from the neighbouring timeless tiles. */
    BOUNDS_NEAR(Archive.MEANS, "match: radius, km: " + Partners.NEAR_KM + ", within: bounds, reduce: sum");

    /** No two cells are within 100 km of being this far apart, so rounding does not matter. */
    private static final int NEAR_KM = 4000;

    private final Archive archive;
    private final String match;

    Partners(Archive archive, String match) {
        this.archive = archive;
        this.match = match;
    }

    public Archive archive() {
        return archive;
    }

    String text() {
        return this == NONE ? "" : "join: {p: {dataset: %s, %s}}\n".formatted(archive.label(), match);
    }

    public Halo haloNeeded() {
        return switch (this) {
            case NONE, CELL, TIMELESS, TRIXEL, TIMELESS_TRIXEL, BOUNDS_CELL, BOUNDS_TRIXEL -> Halo.NONE;
            case TIMELESS_NEAR, BOUNDS_NEAR -> new Halo(NEAR_KM * 1_000_000L, 0);
            case AROUND -> new Halo(Archive.WIDE_HALO_MILLIMETRES, 0);
            case AROUND_AND_BESIDE -> new Halo(Archive.WIDE_HALO_MILLIMETRES, Archive.STEP_MILLIS);
        };
    }

    List<Cell> of(Cell driving, List<Cell> others) {
        Stream<Cell> matching = others.stream().filter(other -> matches(driving, other));
        Comparator<Cell> closestStep = Comparator.<Cell>comparingLong(other -> Math.abs(other.time() - driving.time()))
                .thenComparingLong(Cell::time);
        return switch (this) {
            case NONE -> List.of(driving);
            case BOUNDS_CELL -> matching.min(closestStep).stream().toList();
            default -> matching.toList();
        };
    }

    private boolean matches(Cell driving, Cell other) {
        int degrees = Math.max(Math.abs(driving.lat() - other.lat()), Math.abs(driving.lon() - other.lon()));
        long millis = Math.abs(driving.time() - other.time());
        boolean inBounds = other.step().bounds().start() <= driving.time()
                && driving.time() < other.step().bounds().end();
        return switch (this) {
            case NONE -> false;
            case CELL -> degrees == 0 && millis == 0;
            case TIMELESS -> degrees == 0;
            case TRIXEL -> driving.trixel(0) == other.trixel(0) && millis == 0;
            case AROUND -> degrees <= Archive.SPACING_DEGREES && millis == 0;
            case AROUND_AND_BESIDE -> degrees <= Archive.SPACING_DEGREES && millis <= Archive.STEP_MILLIS;
            case TIMELESS_TRIXEL -> driving.trixel(0) == other.trixel(0);
            case TIMELESS_NEAR -> driving.kilometresTo(other) <= NEAR_KM;
            case BOUNDS_CELL -> degrees == 0 && inBounds;
            case BOUNDS_TRIXEL -> driving.trixel(0) == other.trixel(0) && inBounds;
            case BOUNDS_NEAR -> driving.kilometresTo(other) <= NEAR_KM && inBounds;
        };
    }
}
