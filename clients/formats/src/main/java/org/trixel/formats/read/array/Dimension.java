package org.trixel.formats.read.array;

import java.util.List;

/** @param id tells apart dimensions of one name in different groups */
public record Dimension(String id, String name, int length) {
    private static final String UNNAMED = "";

    public Dimension {
        if (length < 0) {
            throw Unreadable.damaged("dimension %s has length %d".formatted(name, length));
        }
    }

    public static Dimension named(String name, int length) {
        return new Dimension(name, name, length);
    }

    /** For an array that names none. Such dimensions are matched with those of other arrays by their lengths. */
    public static Dimension unnamed(int length, List<Dimension> earlier) {
        long repeats = earlier.stream()
                .filter(other -> other.isUnnamed() && other.length == length)
                .count();
        return new Dimension(UNNAMED, "dim_" + length + (repeats == 0 ? "" : "_" + (repeats + 1)), length);
    }

    public boolean isUnnamed() {
        return id.equals(UNNAMED);
    }
}
