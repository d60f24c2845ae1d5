package org.trixel.formats.read.cf;

import com.google.common.primitives.UnsignedLong;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.NumberType;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.model.cells.FloatArrayPool;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;

/**
 * Decodes an array's stored bytes into {@link LayerValues}, with NaN for missing values. It is the one place that
 * interprets fill values, valid ranges, {@code _Unsigned} and packing. Packed numbers are not multiplied out: they keep
 * their scale and offset beside them.
 */
final class ValueDecoder {
    private static final double NETCDF_DEFAULT_FILL = 9.9692099683868690e+36;

    /** Not a file's attribute, but {@link ProductAttributes}'s: a number to subtract before scaling, as MODIS does. */
    static final String STORED_OFFSET = "/stored_offset";

    private final NumberType type;
    private final ByteOrder order;
    private final Packing packing;
    private final MissingValues missing;

    /** At most one. */
    private final double[] libraryFills;

    private final double storedOffset;
    private final ValidRange unpackedRange;
    private final MissingValues.Tally tally = new MissingValues.Tally();

    ValueDecoder(FileArray array) {
        ArrayAttributes attributes = array.attributes();
        type = typeOf(attributes, array.numbers().type());
        order = array.numbers().order();
        packing = new Packing(
                single(array, "scale_factor", Packing.NONE.scale()),
                single(array, "add_offset", Packing.NONE.offset()));

        var marks = new ArrayList<>(attributes.numbers("_FillValue"));
        // xarray gives every float a fill of NaN, and leaves the default one in the cells where it found it.
        List<Number> implied = marks.stream().allMatch(mark -> Double.isNaN(mark.doubleValue()))
                ? List.of(NETCDF_DEFAULT_FILL)
                : List.of();
        if (marks.isEmpty() && type.isFloat()) {
            marks.add(NETCDF_DEFAULT_FILL);
        }
        marks.addAll(attributes.numbers("missing_value"));
        ValidRange range = ValidRange.ofStored(attributes, type);
        missing = type.isFloat()
                ? MissingValues.Floats.of(type, marks, implied, range)
                : MissingValues.Integers.of(type, marks, range.min(), range.max());
        libraryFills = attributes.has(ArrayAttributes.LIBRARY_FILL)
                ? DefaultFills.of(attributes, array.numbers().type()).stream()
                        .mapToDouble(fill -> type.isUnsigned() ? fill & ((1L << Byte.SIZE * type.bytes()) - 1) : fill)
                        .toArray()
                : new double[0];
        storedOffset = single(array, STORED_OFFSET, 0);
        unpackedRange = ValidRange.ofUnpacked(attributes, type);
        if (range.isEmpty() || unpackedRange.isEmpty()) {
            throw new UnreadableFile(
                    "the valid range of %s ends below its start, so no value is valid. Correct it; or if its numbers are"
                            + " unsigned, give it the attribute _Unsigned = \"true\"",
                    array.path());
        }
    }

    NumberType type() {
        return type;
    }

    /** How many of the numbers that it has decoded lay outside the valid range, fills aside. */
    long outOfRange() {
        return tally.outOfRange;
    }

    /** Whether it has decoded a number that an earlier release judged otherwise. */
    boolean hasCorrected() {
        return tally.corrected > 0;
    }

    boolean isPacked() {
        return packing.scale() != 1 || packing.offset() != 0 || storedOffset != 0;
    }

    LayerValues decode(byte[] stored, FloatArrayPool spares) {
        LayerValues values = decodeStored(stored, spares);
        if (storedOffset != 0) {
            values = lessOffset(values);
        }
        tally.outOfRange += unpackedRange.blank(values);
        return values;
    }

    private LayerValues lessOffset(LayerValues values) {
        double[] shifted = new double[values.length()];
        Arrays.setAll(shifted, index -> values.stored(index) - storedOffset);
        return new LayerValues.Doubles(shifted, packing);
    }

    private LayerValues decodeStored(byte[] stored, FloatArrayPool spares) {
        ByteBuffer numbers = ByteBuffer.wrap(stored).order(order);
        int count = stored.length / type.bytes();
        return switch (missing) {
            case MissingValues.Floats rule when type == NumberType.FLOAT64 -> doubles(numbers, count, rule);
            case MissingValues.Floats rule -> floats(numbers, spares.obtain(count), rule);
            case MissingValues.Integers rule
            when type.bytes() <= 2 -> shortIntegers(stored, spares.obtain(count), rule);
            case MissingValues.Integers rule -> longIntegers(numbers, count, rule);
        };
    }

    private LayerValues floats(ByteBuffer numbers, float[] values, MissingValues.Floats rule) {
        int count = values.length;
        if (type == NumberType.FLOAT32) {
            numbers.asFloatBuffer().get(values);
        } else {
            for (int i = 0; i < count; i++) {
                values[i] = Float.float16ToFloat(numbers.getShort(2 * i));
            }
        }
        rule.blank(values, tally);
        return new LayerValues.Floats(values, packing);
    }

    private LayerValues doubles(ByteBuffer numbers, int count, MissingValues.Floats rule) {
        double[] values = new double[count];
        numbers.asDoubleBuffer().get(values);
        rule.blank(values, tally);
        return new LayerValues.Doubles(values, packing);
    }

    private LayerValues shortIntegers(byte[] bytes, float[] values, MissingValues.Integers rule) {
        int count = values.length;
        if (type.bytes() == 1) {
            int mask = type.isUnsigned() ? 0xff : -1;
            for (int i = 0; i < count; i++) {
                values[i] = bytes[i] & mask;
            }
        } else {
            short[] shorts = new short[count];
            ByteBuffer.wrap(bytes).order(order).asShortBuffer().get(shorts);
            int mask = type.isUnsigned() ? 0xffff : -1;
            for (int i = 0; i < count; i++) {
                values[i] = shorts[i] & mask;
            }
        }
        MissingValues.Floats floatRule = rule.asFloats(libraryFills);
        if (libraryFills.length > 0 || !floatRule.admitsUpTo(1 << Byte.SIZE * type.bytes())) {
            floatRule.blank(values, tally);
        }
        return new LayerValues.Floats(values, packing);
    }

    private LayerValues longIntegers(ByteBuffer numbers, int count, MissingValues.Integers rule) {
        double[] values = new double[count];
        long mask = type == NumberType.UINT32 ? 0xffffffffL : -1;
        for (int i = 0; i < count; i++) {
            long number = type.bytes() == 4 ? numbers.getInt(4 * i) & mask : numbers.getLong(8 * i);
            boolean isUnwritten = MissingValues.Floats.contains(libraryFills, (double) number);
            if (rule.includes(number)) {
                tally.outOfRange += rule.isMark(number) || isUnwritten ? 0 : 1;
                values[i] = Double.NaN;
            } else if (isUnwritten) {
                tally.corrected++;
                values[i] = Double.NaN;
            } else if (type == NumberType.UINT64) {
                values[i] = UnsignedLong.fromLongBits(number).doubleValue();
            } else {
                values[i] = (double) number;
            }
        }
        return new LayerValues.Doubles(values, packing);
    }

    /** The stored type, with the sign that {@code _Unsigned} gives it. */
    static NumberType typeOf(ArrayAttributes attributes, NumberType stored) {
        String unsigned = attributes.text("_Unsigned").toLowerCase(Locale.ROOT);
        if (stored.isFloat() || !(unsigned.equals("true") || unsigned.equals("false"))) {
            return stored;
        }
        return NumberType.named((unsigned.equals("true") ? "uint" : "int") + 8 * stored.bytes())
                .orElseThrow();
    }

    private static double single(FileArray array, String name, double otherwise) {
        if (!array.attributes().has(name)) {
            return otherwise;
        }
        List<Number> numbers = array.attributes().numbers(name);
        if (numbers.size() != 1 || !Double.isFinite(numbers.getFirst().doubleValue())) {
            throw new UnreadableFile(
                    "the %s of %s is not one finite number. Correct that attribute", name, array.path());
        }
        return numbers.getFirst().doubleValue();
    }
}
