package org.trixel.piece.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.trixel.piece.codec.bitmap.CellMask;
import org.trixel.piece.codec.value.FrameEncoder;

/** The short cuts in sealing, against a block that is put together and then offered to Zstandard. */
class BlockEncodingTest {
    private final Random random = new Random(1);

    @Test
    void noiseIsLeftInItsFrames() {
        List<byte[]> frames = Stream.generate(() -> frame(_ -> 280 + random.nextGaussian()))
                .limit(10)
                .toList();
        BlockParts block = FrameEncoder.toBlockParts(frames);

        assertThat(block.parts()).containsAll(frames);
        assertThat(block.join()).hasSize(block.length()).isEqualTo(plainly(frames));
    }

    @Test
    void noiseThatRepeatsIsCompressed() {
        assertCompressed(Collections.nCopies(10, frame(_ -> 280 + random.nextGaussian())));
    }

    @Test
    void wideCodesOfFewValuesAreCompressed() {
        double[] values = random.doubles(5).toArray();
        assertCompressed(List.of(frame(cell -> values[cell / 100 % 5])));
    }

    private static void assertCompressed(List<byte[]> frames) {
        assertThat(FrameEncoder.toBlock(frames)).isEqualTo(plainly(frames)).hasSizeLessThan(frames.size() * 1000);
    }

    private static byte[] frame(IntToDoubleFunction field) {
        float[] values = new float[CellMask.MAX_CELLS];
        for (int cell = 0; cell < values.length; cell++) {
            values[cell] = (float) field.applyAsDouble(cell);
        }
        return new FrameEncoder(CellMask.MAX_CELLS).encode(values, CellMask.first(CellMask.MAX_CELLS));
    }

    private static byte[] plainly(List<byte[]> frames) {
        ByteWriter content = new ByteWriter(0);
        frames.forEach(frame -> content.writeVarint(frame.length));
        frames.forEach(content::write);
        return ChecksummedBlock.encode(content);
    }
}
