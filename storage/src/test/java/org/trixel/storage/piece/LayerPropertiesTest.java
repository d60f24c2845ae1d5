package org.trixel.storage.piece;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.trixel.model.cells.Values;
import org.trixel.model.time.TimeRange;
import org.trixel.storage.codec.FrameEncoder;
import org.trixel.storage.cut.RandomValues;

class LayerPropertiesTest {
    @Property(tries = 3000, shrinking = ShrinkingMode.OFF)
    void everyViewGivesBackEveryBit(@ForAll long seed) {
        Random random = new Random(seed);
        GridShape shape = randomShape(random);
        int count = shape.cellCount();
        Values values = RandomValues.of(random, count);
        Layer layer = layerOf(shape, values);
        double[] expected = IntStream.range(0, count).mapToDouble(values::value).toArray();

        double[] decoded = new double[count];
        Arrays.fill(decoded, 7);
        layer.decode(0, decoded);
        assertThat(Arrays.mismatch(decoded, expected)).isEqualTo(-1);
        assertThat(Arrays.mismatch(fromSparseView(layer, shape), expected)).isEqualTo(-1);
        if (layer.isFloat32(0)) {
            float[] narrow = new float[count];
            double[] wide = new double[count];
            assertThat(layer.nonZeros(0, narrow)).isEqualTo(layer.nonZeros(0, wide));
            assertThat(Arrays.mismatch(
                            IntStream.range(0, count)
                                    .mapToDouble(i -> narrow[i])
                                    .toArray(),
                            wide))
                    .isEqualTo(-1);
        }
    }

    private static double[] fromSparseView(Layer layer, GridShape shape) {
        long[] missing = new long[Layer.WORDS];
        long[] nonZero = new long[Layer.WORDS];
        double[] nonZeros = new double[shape.cellCount()];
        layer.bitmaps(0, missing, nonZero);
        int count = layer.nonZeros(0, nonZeros);
        assertThat(Arrays.stream(nonZeros, 0, count).allMatch(value -> Double.doubleToLongBits(value) != 0))
                .isTrue();
        double[] values = new double[shape.cellCount()];
        int taken = 0;
        for (int row = 0, cell = 0; row < GridPatch.ROWS; row++) {
            assertThat((missing[row] | nonZero[row]) & ~shape.rowMask(row)).isZero();
            for (long bits = shape.rowMask(row); bits != 0; bits &= bits - 1) {
                long bit = Long.lowestOneBit(bits);
                values[cell++] =
                        (nonZero[row] & bit) != 0 ? nonZeros[taken++] : (missing[row] & bit) != 0 ? Double.NaN : 0;
            }
        }
        assertThat(taken).isEqualTo(count);
        return values;
    }

    private static Layer layerOf(GridShape shape, Values values) {
        int count = values.length();
        byte[] frame =
                new FrameEncoder(count).encode(values, IntStream.range(0, count).toArray(), count);
        assertThat((double) frame.length)
                .isLessThanOrEqualTo(FrameEncoder.MAX_OVERHEAD_BYTES + count * FrameEncoder.MAX_BYTES_PER_CELL);
        VisibleSteps steps = new VisibleSteps(List.of(), new int[] {0}, 1, TimeRange.ALWAYS);
        return new StoredLayer(shape, steps, FrameEncoder.seal(List.of(frame)));
    }

    private static GridShape randomShape(Random random) {
        long[] masks = new long[GridPatch.ROWS];
        int kind = random.nextInt(4);
        Arrays.setAll(masks, _ -> switch (kind) {
            case 0 -> -1;
            case 1 -> random.nextLong();
            case 2 -> random.nextBoolean() ? -1 : 0;
            default -> random.nextInt(4) == 0 ? -1L << random.nextInt(64) : 0;
        });
        masks[random.nextInt(GridPatch.ROWS)] |= 1L << random.nextInt(64);
        return new GridShape(0, 0, masks);
    }
}
