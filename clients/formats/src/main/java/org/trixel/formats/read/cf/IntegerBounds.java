package org.trixel.formats.read.cf;

import java.math.BigInteger;
import java.util.Optional;
import java.util.stream.Stream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.NumberType;
import org.trixel.formats.read.array.UnreadableFile;

/**
 * Settles what a valid range means if it does not fit the integers that it bounds. It may show that they are unsigned,
 * or be meant for the unpacked values. Wrapped round into the type, it would hide sound values.
 */
final class IntegerBounds {
    private IntegerBounds() {}

    /** NetCDF's guide has bytes be unsigned if their valid range says so, as the shorts 0 and 255 do. */
    static boolean showUnsignedBytes(ArrayAttributes attributes, NumberType stored) {
        ValidRange range = ValidRange.ofStored(attributes, stored);
        return stored == NumberType.INT8
                && !attributes.has("_Unsigned")
                && range.min().filter(min -> min.doubleValue() >= 0).isPresent()
                && range.max().filter(max -> fitsOnlyUnsigned(max, stored)).isPresent();
    }

    static void checkUnambiguous(ArrayAttributes attributes, NumberType stored) {
        NumberType type = ValueDecoder.typeOf(attributes, stored);
        ValidRange range = ValidRange.ofStored(attributes, type);
        if (!type.isUnsigned()
                && !attributes.has("_Unsigned")
                && Stream.concat(range.min().stream(), range.max().stream())
                        .anyMatch(bound -> fitsOnlyUnsigned(bound, type))) {
            throw new UnreadableFile(
                    "its valid range does not fit %s, so its numbers may be unsigned. If they are, give it the attribute"
                            + " _Unsigned = \"true\"; if not, give `--packing usual`",
                    type);
        }
        double low = type.isUnsigned() ? 0 : -half(type);
        double high = low + 2 * half(type) - 1;
        double min = range.min().map(Number::doubleValue).orElse(low);
        double max = range.max().map(Number::doubleValue).orElse(high);
        if (type.isUnsigned() && !stored.isUnsigned() && range.max().isEmpty() && min < 0 && min >= -half(type)) {
            throw new UnreadableFile(
                    "its numbers are unsigned, and its valid_min is negative. Give it a valid_range in a wider type; or"
                            + " if that bounds nothing, give `--packing usual`");
        }
        boolean fits = min >= low && min <= high && max >= low && max <= high;
        boolean hidesSome = (min > low && min <= high) || (max >= low && max < high);
        double scale = number(attributes, "scale_factor").orElse(1.0);
        double offset = number(attributes, "add_offset").orElse(0.0);
        boolean readsAlike = (scale == 1 && offset == 0) || (min == 0 && max > high && scale > 0 && offset == 0);
        if (!fits && hidesSome && !readsAlike) {
            throw new UnreadableFile(
                    "its valid range does not fit %s, so it may be meant for the unpacked values. If it is, write it as"
                            + " floats; if not, give `--packing usual`",
                    type);
        }
    }

    /**
     * A negative upper bound of unsigned numbers can only have been written in the signed type, as (0, -1) is for all
     * bytes. A negative lower bound beneath any other is what it says.
     */
    static ValidRange ofUnsigned(ValidRange range, NumberType type) {
        if (range.max().filter(max -> max.longValue() < 0).isEmpty()) {
            return range;
        }
        return new ValidRange(
                range.min().map(min -> unsigned(min, type)), range.max().map(max -> unsigned(max, type)));
    }

    private static Number unsigned(Number bound, NumberType type) {
        return bound.longValue() < 0 && bound.doubleValue() >= -half(type)
                ? BigInteger.ONE.shiftLeft(8 * type.bytes()).add(BigInteger.valueOf(bound.longValue()))
                : bound;
    }

    private static boolean fitsOnlyUnsigned(Number bound, NumberType type) {
        return type.bytes() < Long.BYTES && bound.doubleValue() >= half(type) && bound.doubleValue() < 2 * half(type);
    }

    private static double half(NumberType type) {
        return Math.scalb(1.0, 8 * type.bytes() - 1);
    }

    private static Optional<Double> number(ArrayAttributes attributes, String name) {
        return attributes.number(name, 0).map(Number::doubleValue);
    }
}
