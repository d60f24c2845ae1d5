package org.trixel.formats.read.array;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/** The type of an array's stored numbers, before any unpacking: an integer or an IEEE float of some width. */
public enum NumberType {
    INT8(1),
    UINT8(1),
    INT16(2),
    UINT16(2),
    INT32(4),
    UINT32(4),
    INT64(8),
    UINT64(8),
    FLOAT16(2),
    FLOAT32(4),
    FLOAT64(8);

    private final int bytes;

    NumberType(int bytes) {
        this.bytes = bytes;
    }

    /** Takes names such as {@code uint16} and {@code float32}. */
    public static Optional<NumberType> named(String name) {
        return Arrays.stream(values())
                .filter(type -> type.toString().equals(name))
                .findFirst();
    }

    public int bytes() {
        return bytes;
    }

    public boolean isFloat() {
        return this == FLOAT16 || this == FLOAT32 || this == FLOAT64;
    }

    public boolean isUnsigned() {
        return this == UINT8 || this == UINT16 || this == UINT32 || this == UINT64;
    }

    /** The bits of NetCDF's default fill, for an integer type. */
    public long netcdfIntegerFill() {
        long spare = bytes == Long.BYTES ? 1 : 0;
        return isUnsigned() ? -1 - spare : (-1L << (Byte.SIZE * bytes - 1)) + 1 + spare;
    }

    /** The stored form of a number, which must fit. */
    public byte[] encode(Number number, ByteOrder order) {
        ByteBuffer stored = ByteBuffer.allocate(bytes).order(order);
        switch (this) {
            case INT8, UINT8 -> stored.put(number.byteValue());
            case INT16, UINT16 -> stored.putShort(number.shortValue());
            case INT32, UINT32 -> stored.putInt((int) number.longValue());
            case INT64, UINT64 -> stored.putLong(number.longValue());
            case FLOAT16 -> stored.putShort(Float.floatToFloat16(number.floatValue()));
            case FLOAT32 -> stored.putFloat(number.floatValue());
            case FLOAT64 -> stored.putDouble(number.doubleValue());
        }
        return stored.array();
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
