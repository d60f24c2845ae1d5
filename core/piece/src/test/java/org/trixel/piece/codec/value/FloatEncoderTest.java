package org.trixel.piece.codec.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.piece.codec.bitmap.CellMask;

class FloatEncoderTest {
    private static final int MAX_CELLS = 2048;
    private static final double[] ODD = {
        -0.0, Double.NaN, Double.NEGATIVE_INFINITY, Float.MIN_VALUE, Float.MAX_VALUE, 0x1p30, -0x1p31, 0x1p30 - 64, 0.5
    };
    private static final double[] SCALES = {
        1, -1, 0.01, -0.25, 0.0019073777370870527, 0, 1e-300, Double.MIN_VALUE, 1e301
    };
    private static final List<ToDoubleFunction<Random>> FIELDS = List.of(
            _ -> 7,
            random -> random.nextInt(4),
            random -> random.nextInt() >> 1,
            random -> random.nextInt(-5000, 5000) / 16.0,
            random -> random.nextInt(-3_000_000, 3_000_000) * 0.1,
            random -> random.nextInt(9000) * 0.01,
            random -> random.nextInt(9000) * 0.0001,
            random -> 280 + random.nextGaussian(),
            Random::nextGaussian,
            random -> Float.intBitsToFloat(random.nextInt() & ~0x30000000),
            random -> Float.intBitsToFloat(random.nextInt()));

    @Test
    void floatsGiveTheSameBytesAsTheSameNumbersInDoubles() {
        Random random = new Random(1);
        FrameEncoder reused = new FrameEncoder(MAX_CELLS);
        for (int round = 0; round < 10_000; round++) {
            int count = random.nextBoolean() ? MAX_CELLS : 1 + random.nextInt(1 << random.nextInt(12));
            float[] floats = field(random, count);
            double[] doubles =
                    IntStream.range(0, count).mapToDouble(i -> floats[i]).toArray();
            int[] indexes = IntStream.range(0, count).toArray();
            assertThat(reused.encode(floats, CellMask.first(count)))
                    .as("round %d", round)
                    .isEqualTo(new FrameEncoder(count)
                            .encode(new LayerValues.Doubles(doubles, Packing.NONE), indexes, CellMask.first(count)));
        }
    }

    @Test
    void soDoPackedNumbers() {
        Random random = new Random(2);
        FrameEncoder reused = new FrameEncoder(MAX_CELLS);
        for (int round = 0; round < 20_000; round++) {
            int count = random.nextBoolean() ? MAX_CELLS : 1 + random.nextInt(1 << random.nextInt(12));
            float[] floats = field(random, count);
            if (random.nextInt(8) > 0) {
                int range = 1 << random.nextInt(25);
                for (int i = 0; i < count; i++) {
                    floats[i] = Float.isNaN(floats[i]) ? floats[i] : (float) ((int) floats[i] % range);
                }
            }
            double scale = SCALES[random.nextInt(SCALES.length)];
            double[] offsets = {0, -0.0, 268.4137, -scale * random.nextInt(-3, 8), 1e20, -scale * 0x1p23, scale / 2};
            Packing packing = new Packing(scale, offsets[random.nextInt(offsets.length)]);
            double[] doubles =
                    IntStream.range(0, count).mapToDouble(i -> floats[i]).toArray();
            int[] indexes = IntStream.range(0, count).toArray();
            assertThat(reused.encode(floats, packing, CellMask.first(count)))
                    .as("round %d", round)
                    .isEqualTo(new FrameEncoder(count)
                            .encode(new LayerValues.Doubles(doubles, packing), indexes, CellMask.first(count)));
        }
    }

    /** With runs of zeros and of missing cells, and a few odd numbers. */
    private static float[] field(Random random, int count) {
        ToDoubleFunction<Random> field = FIELDS.get(random.nextInt(FIELDS.size()));
        int kinds = 1 + random.nextInt(3);
        int meanRun = 1 << random.nextInt(11);
        float[] floats = new float[count];
        for (int i = 0, kind = random.nextInt(kinds); i < count; i++) {
            kind = random.nextInt(meanRun) == 0 ? random.nextInt(kinds) : kind;
            floats[i] = kind == 0 ? (float) field.applyAsDouble(random) : kind == 1 ? 0 : Float.NaN;
        }
        while (random.nextInt(3) == 0) {
            floats[random.nextInt(count)] = (float) ODD[random.nextInt(ODD.length)];
        }
        return floats;
    }
}
