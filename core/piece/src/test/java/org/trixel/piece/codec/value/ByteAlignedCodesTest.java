package org.trixel.piece.codec.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.piece.codec.BlockStyle;
import org.trixel.piece.codec.bitmap.CellMask;

class ByteAlignedCodesTest {
    private static final CellMask CELLS = CellMask.first(2000);

    private final Random random = new Random(1);

    /** Whole numbers of 7, 11 and 19 bits, packed or not, and floats of both signs. */
    @ParameterizedTest
    @CsvSource({"140, 1, 1", "2000, 1, 0.01", "500000, 1, 1", "900, 0.0371, 1", "-900, 0.0371, 1"})
    void fewDistinctValuesTakeLessRoomAndComeBackTheSame(int largest, double unit, double scale) {
        Packing packing = scale == 1 ? Packing.NONE : new Packing(scale, 3);
        double[] distinct = {0, Double.NaN, 17, 18, 21, largest, 24};
        List<double[]> steps =
                Stream.generate(() -> runsOf(distinct, unit)).limit(4).toList();
        int[] all = IntStream.range(0, CELLS.count()).toArray();
        List<byte[]> frames = steps.stream()
                .map(step ->
                        new FrameEncoder(CellMask.MAX_CELLS).encode(new LayerValues.Doubles(step, packing), all, CELLS))
                .toList();

        byte[] block = ByteAlignedCodes.toBlock(frames, CELLS, BlockStyle.PLAIN).join();

        assertThat(block.length).isLessThan(FrameEncoder.toBlock(frames).length);
        FrameReader stored = new FrameReader(block, steps.size(), CELLS);
        double[] values = new double[CELLS.count()];
        double[] bounds = new double[2];
        for (int step = 0; step < steps.size(); step++) {
            stored.at(step).verify();
            assertThat(ByteAlignedCodes.narrowed(stored)).isEqualTo(frames.get(step));
            stored.decode(values);
            stored.bound(bounds);
            assertThat(values)
                    .isEqualTo(
                            Arrays.stream(steps.get(step)).map(packing::unpack).toArray());
            assertThat(Arrays.stream(values).filter(value -> value != 0 && (value < bounds[0] || value > bounds[1])))
                    .isEmpty();
        }
    }

    private double[] runsOf(double[] distinct, double unit) {
        double[] values = new double[CELLS.count()];
        for (int cell = 0; cell < values.length; cell++) {
            boolean goesOn = cell > 0 && random.nextInt(20) > 0;
            values[cell] = goesOn ? values[cell - 1] : (float) (distinct[random.nextInt(distinct.length)] * unit);
        }
        values[0] = (float) (distinct[2] * unit);
        values[1] = (float) (distinct[5] * unit);
        return values;
    }
}
