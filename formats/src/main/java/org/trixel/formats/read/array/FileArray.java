package org.trixel.formats.read.array;

import java.nio.ByteOrder;
import java.util.List;

/**
 * One variable of a file.
 *
 * @param group the path of its group, with a slash at each end; only a slash for the root
 */
public record FileArray(String group, String name, List<Dimension> dimensions, Attributes attributes, Content content) {

    public sealed interface Content {}

    public record Numbers(NumberType type, ByteOrder order, Chunks chunks) implements Content {}

    /** Text, records, or numbers in an encoding that no library here decodes. */
    public record Opaque(String reason) implements Content {
        public static final Opaque NOT_NUMBERS = new Opaque("it does not hold plain numbers");
    }

    /** Without a leading slash, as people write it. */
    public String path() {
        return group.substring(1) + name;
    }

    public Numbers numbers() {
        return switch (content) {
            case Numbers numbers -> numbers;
            case Opaque opaque -> throw new Unreadable("%s cannot be read: %s", path(), opaque.reason());
        };
    }

    public int[] shape() {
        return dimensions.stream().mapToInt(Dimension::length).toArray();
    }

    /** Whether this is what NetCDF calls a coordinate variable: it has one dimension, and that dimension's name. */
    public boolean isAxis() {
        return dimensions.size() == 1 && dimensions.getFirst().name().equals(name);
    }
}
