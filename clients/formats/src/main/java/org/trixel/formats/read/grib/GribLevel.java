package org.trixel.formats.read.grib;

import java.util.Optional;

/**
 * The surface on which a GRIB field lies, or the two between which it does. Their kinds are those of code table 4.5.
 *
 * @param first empty for the ground, the tropopause and the like
 */
record GribLevel(int kind, int secondKind, Optional<Double> first, Optional<Double> second) {
    static final int SURFACE = 1;
    static final int NONE = 255;
    static final GribLevel GROUND = new GribLevel(SURFACE, NONE, Optional.empty(), Optional.empty());

    GribLevel {
        second = secondKind == NONE ? Optional.empty() : second;
    }

    String name() {
        String name = switch (kind) {
            case SURFACE -> "surface";
            case 10, 200 -> "atmosphere";
            case 100 -> "isobaric";
            case 101 -> "sea_level";
            case 102 -> "altitude";
            case 103 -> "height";
            case 105 -> "hybrid";
            case 106 -> "depth";
            default -> "level" + kind;
        };
        return secondKind == NONE ? name : name + "_layer";
    }

    /** The kind of a layer's second surface, if it is not that of the first. The name does not tell it. */
    Optional<Integer> otherKind() {
        return Optional.of(secondKind).filter(other -> other != NONE && other != kind);
    }
}
