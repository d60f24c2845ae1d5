package org.trixel.formats.read.array;

import java.nio.ByteOrder;
import java.util.List;
import java.util.function.Supplier;

/**
 * One array of a file (a NetCDF variable, an HDF5 dataset or a Zarr array) with its dimensions, attributes and content.
 * An array that cannot be read has {@link Opaque} content, which carries the reason, so that the file's other arrays
 * stay usable.
 *
 * @param group the path of its group, with a slash at each end; only a slash for the root
 */
public record FileArray(
        String group, String name, List<ArrayDimension> dimensions, ArrayAttributes attributes, Content content) {

    /** Larger arrays of text are not read. */
    public static final int MAX_TEXT_BYTES = 1 << 20;

    public sealed interface Content {}

    public record Numbers(NumberType type, ByteOrder order, ArrayChunks chunks) implements Content {}

    /** One string, which is read only if it is asked for. */
    public record Text(Supplier<String> value) implements Content {}

    /** A string for each index of the first dimension. They are read only if they are asked for. */
    public record Labels(Supplier<List<String>> values) implements Content {}

    /** Other text, records, or numbers in an encoding that no library here decodes. */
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
            case Text _, Labels _ ->
                throw new UnreadableFile("%s cannot be read: %s", path(), Opaque.NOT_NUMBERS.reason());
            case Opaque opaque -> throw new UnreadableFile("%s cannot be read: %s", path(), opaque.reason());
        };
    }

    public FileArray with(ArrayAttributes others) {
        return new FileArray(group, name, dimensions, others, content);
    }

    /** The same array, as one that cannot be read for this reason. */
    public FileArray refused(String reason) {
        return new FileArray(group, name, dimensions, attributes, new Opaque(reason));
    }

    /** Whether both are one array of a file. Unlike {@code equals}, it does not compare all their attributes. */
    @SuppressWarnings("ReferenceEquality") // A file's directory holds each array once, so identity is exact.
    public boolean isSameAs(FileArray other) {
        return this == other;
    }

    public boolean holdsNumbers() {
        return !(content instanceof Text || content instanceof Labels) && !content.equals(Opaque.NOT_NUMBERS);
    }

    public int[] shape() {
        return dimensions.stream().mapToInt(ArrayDimension::length).toArray();
    }

    /** Whether it is a scalar, or all its dimensions have length 1. */
    public boolean hasOneElement() {
        return dimensions.stream().allMatch(dimension -> dimension.length() == 1);
    }

    /** Whether this is what NetCDF calls a coordinate variable: it has one dimension, and that dimension's name. */
    public boolean isAxis() {
        return dimensions.size() == 1 && dimensions.getFirst().name().equals(name);
    }
}
