package org.trixel.storage.codec;

/** Turns stored numbers into whole codes, without loss, so that close numbers get close codes. */
enum Coding {
    INTEGER,
    /** The number's bits with the sign moved last, so that both signs together cost only one more bit. */
    FLOAT32,
    /** As {@link #FLOAT32}, and offset so that the codes rise as signed numbers. */
    FLOAT64;

    private static final Coding[] ALL = values();
    private static final double LARGEST_INTEGER = 0x1p53;

    static Coding numbered(int number) {
        Damage.check(number < ALL.length, "values have an unknown coding");
        return ALL[number];
    }

    /** Writes the codes of the first coding that fits all of the numbers, and returns that coding. */
    static Coding encode(double[] numbers, int count, long[] codes) {
        if (encodeIntegers(numbers, count, codes)) {
            return INTEGER;
        }
        if (encodeFloats(numbers, count, codes)) {
            return FLOAT32;
        }
        for (int i = 0; i < count; i++) {
            codes[i] = Long.rotateLeft(Double.doubleToRawLongBits(numbers[i]), 1) ^ Long.MIN_VALUE;
        }
        return FLOAT64;
    }

    double decode(long code) {
        if (this == FLOAT32) {
            return decodeFloat(code);
        }
        return this == INTEGER ? (double) code : Double.longBitsToDouble(Long.rotateRight(code ^ Long.MIN_VALUE, 1));
    }

    static float decodeFloat(long code) {
        return Float.intBitsToFloat(Integer.rotateRight((int) code, 1));
    }

    private static boolean encodeIntegers(double[] numbers, int count, long[] codes) {
        for (int i = 0; i < count; i++) {
            codes[i] = (long) numbers[i];
            // Comparing bits keeps minus zero out.
            if (Double.doubleToRawLongBits((double) codes[i]) != Double.doubleToRawLongBits(numbers[i])
                    || Math.abs(numbers[i]) > LARGEST_INTEGER) {
                return false;
            }
        }
        return true;
    }

    private static boolean encodeFloats(double[] numbers, int count, long[] codes) {
        for (int i = 0; i < count; i++) {
            float narrow = (float) numbers[i];
            if (narrow != numbers[i]) {
                return false;
            }
            codes[i] = Integer.toUnsignedLong(Integer.rotateLeft(Float.floatToRawIntBits(narrow), 1));
        }
        return true;
    }
}
