package org.trixel.formats.read.cf;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.NumberType;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;

/**
 * A variable's valid range, from {@code valid_range} or from {@code valid_min} and {@code valid_max}. A bound normally
 * applies to the stored numbers, but a float bound on packed integers applies to the unpacked values. So a variable has
 * two ranges, {@link #ofStored} and {@link #ofUnpacked}, and each bound belongs to one of them.
 */
record ValidRange(Optional<Number> min, Optional<Number> max) {

    static ValidRange ofStored(ArrayAttributes attributes, NumberType type) {
        ValidRange range = of(attributes, type, false);
        return type.isUnsigned() ? IntegerBounds.ofUnsigned(range, type) : range;
    }

    /** With a hundredth of the scale to spare, since 250 times a float32 0.1 is a little over 25. */
    static ValidRange ofUnpacked(ArrayAttributes attributes, NumberType type) {
        ValidRange range = of(attributes, type, true);
        double spare = Math.abs(attributes.number("scale_factor", 0).orElse(1).doubleValue()) / 100;
        return new ValidRange(
                range.min.map(min -> min.doubleValue() - spare), range.max.map(max -> max.doubleValue() + spare));
    }

    /** The least and the greatest value that an array's two ranges admit, once it is unpacked. */
    static List<Object> ofValues(FileArray array, Packing packing) {
        NumberType type =
                ValueDecoder.typeOf(array.attributes(), array.numbers().type());
        ValidRange stored = ofStored(array.attributes(), type);
        ValidRange unpacked = ofUnpacked(array.attributes(), type);
        double[] ends = Stream.of(
                        stored.min.orElse(Double.NEGATIVE_INFINITY), stored.max.orElse(Double.POSITIVE_INFINITY))
                .mapToDouble(end -> MissingValues.Floats.cast(type, end) * packing.scale() + packing.offset())
                .sorted()
                .toArray();
        return List.of(
                Math.max(ends[0], unpacked.min.orElse(ends[0]).doubleValue()),
                Math.min(ends[1], unpacked.max.orElse(ends[1]).doubleValue()));
    }

    static FileArray without(FileArray array) {
        return array.with(array.attributes().without("valid_range", "valid_min", "valid_max"));
    }

    boolean isUnbounded() {
        return min.isEmpty() && max.isEmpty();
    }

    boolean includes(double number) {
        return min.stream().allMatch(end -> end.doubleValue() <= number)
                && max.stream().allMatch(end -> number <= end.doubleValue());
    }

    /** No producer means that, but some write the ends in the wrong order or with the wrong sign. */
    boolean isEmpty() {
        return min.isPresent()
                && max.isPresent()
                && min.get().doubleValue() > max.get().doubleValue();
    }

    /** Makes the values that lie outside missing, and counts them. */
    int blank(LayerValues values) {
        if (isUnbounded()) {
            return 0;
        }
        int outside = 0;
        double low = min.map(Number::doubleValue).orElse(Double.NEGATIVE_INFINITY);
        double high = max.map(Number::doubleValue).orElse(Double.POSITIVE_INFINITY);
        for (int i = 0; i < values.length(); i++) {
            double value = values.value(i);
            if (value < low || value > high) {
                outside++;
                switch (values) {
                    case LayerValues.Floats floats -> floats.stored()[i] = Float.NaN;
                    case LayerValues.Doubles doubles -> doubles.stored()[i] = Double.NaN;
                }
            }
        }
        return outside;
    }

    private static ValidRange of(ArrayAttributes attributes, NumberType type, boolean unpacked) {
        boolean isRange = attributes.numbers("valid_range").size() == 2;
        String lower = isRange ? "valid_range" : "valid_min";
        String upper = isRange ? "valid_range" : "valid_max";
        return new ValidRange(
                attributes.number(lower, 0).filter(_ -> isUnpacked(attributes, lower, type) == unpacked),
                attributes.number(upper, isRange ? 1 : 0).filter(_ -> isUnpacked(attributes, upper, type) == unpacked));
    }

    private static boolean isUnpacked(ArrayAttributes attributes, String name, NumberType type) {
        return !type.isFloat()
                && (attributes.has("scale_factor") || attributes.has("add_offset"))
                && requireNonNull(attributes.values().get(name)).stream().anyMatch(ValidRange::isFloat);
    }

    /** Text has no type, so it is a float if it is written as one. */
    private static boolean isFloat(Object value) {
        return value instanceof Float
                || value instanceof Double
                || (value instanceof String text && text.contains("."));
    }
}
