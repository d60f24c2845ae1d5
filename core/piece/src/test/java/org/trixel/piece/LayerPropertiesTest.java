package org.trixel.piece;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.codec.BlockBuffer;
import org.trixel.piece.codec.value.FrameBounds;
import org.trixel.piece.codec.value.FrameEncoder;
import org.trixel.piece.cut.RandomValues;

class LayerPropertiesTest {
    @Property(tries = 3000, shrinking = ShrinkingMode.OFF)
    void everyViewGivesBackEveryBit(@ForAll long seed) {
        Random random = new Random(seed);
        GridShape shape = randomShape(random);
        int count = shape.cellCount();
        LayerValues values = RandomValues.of(random, count);
        Layer layer = layerOf(shape, values);
        double[] expected = IntStream.range(0, count).mapToDouble(values::value).toArray();

        double[] decoded = new double[count];
        Arrays.fill(decoded, 7);
        layer.decode(0, decoded);
        assertThat(Arrays.mismatch(decoded, expected)).isEqualTo(-1);
        assertThat(Arrays.mismatch(fromSparseView(layer, shape), expected)).isEqualTo(-1);
        double[] nonZeros = Arrays.stream(expected)
                .filter(value -> !Double.isNaN(value) && Double.doubleToRawLongBits(value) != 0)
                .toArray();
        checkBounds(layer, nonZeros);
        checkClasses(layer, shape, expected, random);
        checkPalette(layer, nonZeros, random.nextInt());
        checkPickAndFloats(layer, nonZeros, random);
    }

    private static void checkBounds(Layer layer, double[] nonZeros) {
        double[] bounds = new double[2];
        layer.bound(0, bounds);
        double quantum = layer.floatQuantum(0);
        assertThat(Arrays.stream(nonZeros).filter(value -> value < bounds[0] || value > bounds[1]))
                .isEmpty();
        assertThat(Arrays.stream(nonZeros).filter(value -> quantum > 0 && value % quantum != 0))
                .isEmpty();
    }

    private static void checkClasses(Layer layer, GridShape shape, double[] values, Random random) {
        int classes = random.nextInt(1 << 16);
        boolean keepsMissing = random.nextBoolean();
        long[] cells = shape.cells().words().clone();
        if (layer.retainClasses(0, classes, keepsMissing ? -1 : 0, cells)) {
            int[] places = IntStream.range(0, Patch.MAX_CELLS)
                    .filter(place -> isSet(shape.cells().words(), place))
                    .toArray();
            assertThat(IntStream.range(0, places.length)
                            .filter(cell -> isSet(cells, places[cell])
                                    != (Double.isNaN(values[cell])
                                            ? keepsMissing
                                            : (classes >> (int) values[cell] & 1) != 0)))
                    .isEmpty();
        }
    }

    private static void checkPalette(Layer layer, double[] nonZeros, int anySet) {
        double[] palette = new double[Layer.MAX_PALETTE];
        int size = layer.palette(0, palette);
        if (size > 1) {
            int chosen = anySet & (1 << size) - 1;
            long[] stream = new long[Layer.WORDS];
            layer.match(0, chosen, stream);
            for (int i = 0; i < nonZeros.length; i++) {
                long places = isSet(stream, i) ? chosen : ~chosen;
                double value = nonZeros[i];
                assertThat(IntStream.range(0, size)
                                .anyMatch(place -> (places >> place & 1) != 0 && palette[place] == value))
                        .isTrue();
            }
        }
    }

    private static void checkPickAndFloats(Layer layer, double[] nonZeros, Random random) {
        long[] nonZero = layer.nonZero(0);
        long[] chosen = Arrays.stream(nonZero)
                .map(word -> random.nextInt(4) == 0 ? word & random.nextLong() : word)
                .toArray();
        int[] allPlaces = IntStream.range(0, Patch.MAX_CELLS)
                .filter(place -> isSet(nonZero, place))
                .toArray();
        int[] ranks = IntStream.range(0, nonZeros.length)
                .filter(rank -> isSet(chosen, allPlaces[rank]))
                .toArray();

        int[] places = new int[ranks.length];
        double[] picked = new double[ranks.length];
        layer.pick(0, chosen, places, picked, 0);
        assertThat(places)
                .isEqualTo(Arrays.stream(ranks).map(rank -> allPlaces[rank]).toArray());
        assertThat(Arrays.mismatch(
                        picked,
                        Arrays.stream(ranks).mapToDouble(rank -> nonZeros[rank]).toArray()))
                .isEqualTo(-1);

        if (layer.givesFloats(0)) {
            float[] floats = new float[nonZeros.length + 16];
            int count = layer.floats(0, floats, 0);
            assertThat(Arrays.mismatch(
                            IntStream.range(0, count)
                                    .mapToDouble(i -> layer.packing(0).unpack(floats[i]))
                                    .toArray(),
                            nonZeros))
                    .isEqualTo(-1);
        }
    }

    private static boolean isSet(long[] bits, int bit) {
        return (bits[bit / Long.SIZE] >>> bit & 1) != 0;
    }

    private static double[] fromSparseView(Layer layer, GridShape shape) {
        long[] missing = layer.missing(0);
        long[] nonZero = layer.nonZero(0);
        double[] nonZeros = new double[shape.cellCount()];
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

    private static Layer layerOf(GridShape shape, LayerValues values) {
        int count = values.length();
        byte[] frame =
                new FrameEncoder(count).encode(values, IntStream.range(0, count).toArray(), shape.cells());
        assertThat((double) frame.length)
                .isLessThanOrEqualTo(FrameEncoder.MAX_OVERHEAD_BYTES + count * FrameEncoder.MAX_BYTES_PER_CELL);
        VisibleSteps steps = new VisibleSteps(List.of(), new int[] {0}, 1, TimeRange.ALWAYS, new long[1]);
        byte[] block = FrameEncoder.toBlock(List.of(frame));
        return new StoredLayer(shape, steps, new BlockBuffer(block), FrameBounds.ofBlock(block, 1, shape.cells()));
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
