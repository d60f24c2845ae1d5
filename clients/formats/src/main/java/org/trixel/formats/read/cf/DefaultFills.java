package org.trixel.formats.read.cf;

import com.google.common.primitives.UnsignedLong;
import java.util.Optional;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.NumberType;

/**
 * NetCDF's and HDF4's default fills of integers. The library writes one into each cell that is masked or never written, and no
 * attribute names it. Bytes have none that counts, since all their values are commonly in use.
 */
final class DefaultFills {
    private DefaultFills() {}

    /** Empty if the array has a fill value of its own, or says that the default one is a value. */
    static Optional<Long> of(ArrayAttributes attributes, NumberType stored) {
        if (stored.isFloat() || stored.bytes() == 1 || attributes.has("_FillValue")) {
            return Optional.empty();
        }
        NumberType type = ValueDecoder.typeOf(attributes, stored);
        long allBits = -1L >>> (Long.SIZE - Byte.SIZE * stored.bytes());
        Number fill = attributes.number(ArrayAttributes.LIBRARY_FILL, 0).orElse(stored.netcdfIntegerFill());
        long bits = fill.longValue() & allBits;
        long signed = bits | ~allBits;
        double number = type.isUnsigned() ? UnsignedLong.fromLongBits(bits).doubleValue() : (double) signed;
        return isInValidRange(number, attributes, type) || isFlag(bits, allBits, attributes)
                ? Optional.empty()
                : Optional.of(signed);
    }

    /** A lone {@code valid_min} of 0 says nothing of 65535, so the range must end on the fill's own side. */
    private static boolean isInValidRange(double number, ArrayAttributes attributes, NumberType type) {
        double scale = attributes.number("scale_factor", 0).orElse(1).doubleValue();
        double value =
                number * scale + attributes.number("add_offset", 0).orElse(0).doubleValue();
        ValidRange ofStored = ValidRange.ofStored(attributes, type);
        ValidRange ofValues = ValidRange.ofUnpacked(attributes, type);
        boolean isBounded = (number > 0 ? ofStored.max() : ofStored.min()).isPresent()
                || (number * scale > 0 ? ofValues.max() : ofValues.min()).isPresent();
        return isBounded && ofStored.includes(number) && ofValues.includes(value);
    }

    private static boolean isFlag(long bits, long allBits, ArrayAttributes attributes) {
        long masks = attributes.numbers("flag_masks").stream()
                .mapToLong(Number::longValue)
                .reduce(0, (some, more) -> some | more);
        return (bits & ~masks) == 0
                || attributes.numbers("flag_values").stream().anyMatch(flag -> (flag.longValue() & allBits) == bits);
    }
}
