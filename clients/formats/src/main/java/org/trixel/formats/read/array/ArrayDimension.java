package org.trixel.formats.read.array;

import java.util.List;

/**
 * One dimension of a {@link FileArray}. Two arrays share a dimension if these records are equal.
 *
 * @param id tells apart dimensions of one name in different groups
 */
public record ArrayDimension(String id, String name, int length) {
    private static final String UNNAMED = "";

    public ArrayDimension {
        if (length < 0) {
            throw UnreadableFile.damaged("dimension %s has length %d".formatted(name, length));
        }
    }

    public static ArrayDimension named(String name, int length) {
        return new ArrayDimension(name, name, length);
    }

    /** For an array that names none. Such dimensions are matched with those of other arrays by their lengths. */
    public static ArrayDimension unnamed(int length, List<ArrayDimension> earlier) {
        long repeats = earlier.stream()
                .filter(other -> other.isUnnamed() && other.length == length)
                .count();
        return new ArrayDimension(UNNAMED, "dim_" + length + (repeats == 0 ? "" : "_" + (repeats + 1)), length);
    }

    public boolean isUnnamed() {
        return id.equals(UNNAMED);
    }
}
