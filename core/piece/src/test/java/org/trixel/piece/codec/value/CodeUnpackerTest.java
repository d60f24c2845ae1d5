package org.trixel.piece.codec.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.trixel.piece.codec.ChecksummedBlock;
import org.trixel.piece.simd.VectorModule;

class CodeUnpackerTest {
    private final Random random = new Random(1);

    @Test
    void thePlainOneGivesEachCodesNumber() {
        check(new CodeUnpacker());
    }

    @Test
    void soDoesTheVectorisedOne() {
        assumeTrue(VectorModule.isUsable(), "This processor has no wide vectors");
        check(new VectorCodeUnpacker());
    }

    private void check(CodeUnpacker unpacker) {
        for (ValueCoding coding : ValueCoding.values()) {
            for (int width = 0; width <= 33; width++) {
                for (int trial = 0; trial < 12; trial++) {
                    check(unpacker, coding, width, trial < 6 ? trial % 3 : random.nextInt(Math.max(1, 34 - width)));
                }
            }
        }
    }

    private void check(CodeUnpacker unpacker, ValueCoding coding, int width, int shift) {
        int count = random.nextInt(200);
        int start = random.nextInt(9);
        byte[] bytes =
                new byte[start + Math.ceilDiv(count * width, 8) + ChecksummedBlock.TRAILER_BYTES + random.nextInt(120)];
        random.nextBytes(bytes);
        long base = coding == ValueCoding.FLOAT32 ? random.nextLong(1L << 32) : random.nextInt(-1 << 21, 1 << 21);
        PackedCodes codes = new PackedCodes(bytes, start, base, shift, width, (1L << width) - 1);
        if (coding.givesFloats(codes)) {
            float[] expected = new float[3 + count];
            for (int i = 0; i < count; i++) {
                expected[3 + i] = (float) coding.numberOf(codes.get(i));
            }
            float[] found = new float[3 + count + 16];
            unpacker.unpack(coding, codes, count, found, 3);
            assertThat(Arrays.mismatch(Arrays.copyOf(found, 3 + count), expected))
                    .as("%s, width %s, shift %s", coding, width, shift)
                    .isEqualTo(-1);
        }
    }
}
