package org.trixel.piece.codec.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.trixel.testing.RandomSearch;

class CodeCheckTest {
    private static final long FLOAT_INFINITY = Integer.toUnsignedLong(0x7F800000 << 1);

    @Test
    void wholeWordsAreComparedAsSingleOffsetsWouldBe() {
        Random random = RandomSearch.random();
        for (int trial = 0; trial < RandomSearch.tries(20_000); trial++) {
            int width = random.nextInt(58);
            byte[] bytes = new byte[300];
            random.nextBytes(bytes);
            PackedCodes codes = new PackedCodes(bytes, random.nextInt(9), 0, 0, width == 57 ? Long.SIZE : width, 0);
            int count = 1 + random.nextInt(random.nextBoolean() ? 4 : 30);
            // Near one of the offsets, or the one after the last, which must not count.
            long number = codes.get(random.nextInt(count + 1)) + random.nextInt(-1, 2) & codes.mask();
            long[] offsets = IntStream.range(0, count).mapToLong(codes::get).toArray();

            assertThat(CodeCheck.hasOffsetAbove(codes, count, number))
                    .isEqualTo(LongStream.of(offsets).anyMatch(offset -> Long.compareUnsigned(offset, number) > 0));
            assertThat(CodeCheck.hasOffset(codes, count, number))
                    .isEqualTo(LongStream.of(offsets).anyMatch(offset -> offset == number));
        }
    }

    @Test
    void aTopThatIsTooLowOrWrapsIsRefused() {
        CodeCheck.run(ValueCoding.INTEGER, bytesFrom(1, 0, 200, 0, 200), 2, false);
        assertRefused(ValueCoding.INTEGER, bytesFrom(1, 0, 199, 0, 200), "above its frame's top");
        assertRefused(ValueCoding.INTEGER, bytesFrom(1, 56, 255, 0, 0), "beyond every number");
        assertRefused(ValueCoding.TENTHS, bytesFrom(1, 24, 255, 0, 0), "beyond every number");
    }

    @Test
    void codesOfNoFiniteNumberAreRefused() {
        CodeCheck.run(ValueCoding.FLOAT32, bytesFrom(FLOAT_INFINITY - 200, 0, 255, 0, 199), 2, false);
        assertRefused(ValueCoding.FLOAT32, bytesFrom(FLOAT_INFINITY - 200, 0, 255, 0, 200), "not finite");
        assertRefused(ValueCoding.FLOAT32, bytesFrom(-2, 0, 0, 0, 0), "no number has");
        assertRefused(ValueCoding.FLOAT64, bytesFrom(Long.MAX_VALUE, 0, 0, 0, 0), "no number has");
        assertRefused(ValueCoding.TENTHS, bytesFrom(1L << 32, 0, 0, 0, 0), "no number has");
    }

    @Test
    void aZeroAmongTheNonZerosIsRefusedUnlessItIsPacked() {
        CodeCheck.run(ValueCoding.INTEGER, bytesFrom(-4, 1, 9, 0, 2), 2, true);
        assertRefused(ValueCoding.INTEGER, bytesFrom(-4, 1, 9, 0, 2), "is zero");
        assertRefused(ValueCoding.FLOAT64, bytesFrom(Long.MIN_VALUE, 0, 9, 0, 2), "is zero");
    }

    private static PackedCodes bytesFrom(long base, int shift, int top, int first, int second) {
        byte[] bytes = new byte[16];
        bytes[0] = (byte) first;
        bytes[1] = (byte) second;
        return new PackedCodes(bytes, 0, base, shift, Byte.SIZE, top);
    }

    private static void assertRefused(ValueCoding coding, PackedCodes codes, String why) {
        assertThatThrownBy(() -> CodeCheck.run(coding, codes, 2, false)).hasMessageContaining(why);
    }
}
