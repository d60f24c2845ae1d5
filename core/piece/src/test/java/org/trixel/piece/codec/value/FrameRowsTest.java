package org.trixel.piece.codec.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trixel.model.cells.LayerValues;
import org.trixel.piece.codec.BlockBuffer;
import org.trixel.piece.codec.BlockStyle;
import org.trixel.piece.codec.bitmap.CellMask;
import org.trixel.piece.cut.RandomValues;
import org.trixel.piece.rows.RowSource;
import org.trixel.piece.rows.Slots;
import org.trixel.piece.simd.VectorModule;

class FrameRowsTest {
    private static final int TRIALS = Integer.getInteger("trials", 500);

    @Test
    void theScalarLoopsGiveBackEveryBit() {
        checkAll(new LineLoops(), 0);
    }

    @Test
    void theVectorLoopsGiveBackEveryBit() {
        assumeTrue(VectorModule.isUsable(), "The Vector API is not at hand");
        checkAll(new VectorLineLoops(), TRIALS);
    }

    private static void checkAll(LineLoops loops, int firstSeed) {
        FrameRows rows = new FrameRows();
        BlockBuffer buffer = new BlockBuffer();
        FrameEncoder encoder = new FrameEncoder(CellMask.MAX_CELLS);
        for (int seed = firstSeed; seed < firstSeed + TRIALS; seed++) {
            Random random = new Random(seed * 0x9E3779B97F4A7C15L);
            CellMask cells = RowCheck.randomCells(random);
            int[] inOrder = IntStream.range(0, cells.count()).toArray();
            Slots slots = RowCheck.randomSlots(random);
            List<LayerValues> values = RandomValues.steps(random, slots.steps(), cells.count());
            List<byte[]> frames = values.stream()
                    .map(step -> encoder.encode(step, inOrder, cells))
                    .toList();
            byte[] block = ByteAlignedCodes.toBlock(frames, cells, new BlockStyle(random.nextBoolean(), false))
                    .join();
            System.arraycopy(block, 0, buffer.take(block.length), 0, block.length);
            int steps = slots.visible() & (random.nextBoolean() ? -1 : random.nextInt());
            RowSource source = rows.open(new FrameReader(buffer, slots.steps(), cells), slots, steps, loops);
            for (int pass = 0; pass < 2; pass++) {
                assertThat(RowCheck.firstFault(source, cells, values, steps, random))
                        .as("seed %d", seed)
                        .isEmpty();
            }
        }
    }
}
