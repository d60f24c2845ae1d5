package org.trixel.formats.read.array;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ArrayReaderTest {
    /** Each number spells its own index. */
    private static final class Counted implements ArrayChunks {
        private final int[] shape;
        private int reads;

        Counted(int... shape) {
            this.shape = shape;
        }

        @Override
        public int[] shape() {
            return shape;
        }

        @Override
        public byte[] read(int[] index) {
            reads++;
            return numbers(
                    IntStream.range(0, 3).map(axis -> index[axis] * shape[axis]).toArray(), shape);
        }

        @Override
        public byte[] fill() {
            return new byte[4];
        }
    }

    @Property(tries = 300)
    void anyBoxOfAnyChunkingHoldsTheRightNumbers(@ForAll long seed) throws IOException {
        var random = new Random(seed);
        int[] lengths = random.ints(3, 1, 12).toArray();
        ArrayReader reader = reader(lengths, new Counted(random.ints(3, 1, 14).toArray()), random.nextInt(3000));
        reader.keepAtMost(random.nextInt(3), random.nextInt(5));
        for (int box = 0; box < 10; box++) {
            int[] origin = Arrays.stream(lengths).map(random::nextInt).toArray();
            int[] shape = IntStream.range(0, 3)
                    .map(axis -> 1 + random.nextInt(lengths[axis] - origin[axis]))
                    .toArray();
            assertThat(reader.read(origin, shape)).isEqualTo(numbers(origin, shape));
        }
    }

    @Test
    void chunksThatSpanStepsAreDecodedOnceIfTheyFit() throws IOException {
        assertThat(readsOfEachChunk(200_000, 100)).isEqualTo(1);
    }

    @Test
    void andOtherwiseOnceForAsManyStepsAsFit() throws IOException {
        assertThat(readsOfEachChunk(50_000, 25)).isEqualTo(4);
        assertThat(readsOfEachChunk(50_000, 100))
                .as("when whole chunks are kept")
                .isGreaterThan(90);
    }

    /** Reads 100 steps of 1,600 bytes, in four chunks that each span them all. */
    private static int readsOfEachChunk(long cacheBytes, int stepsKept) throws IOException {
        var chunks = new Counted(100, 10, 10);
        ArrayReader reader = reader(new int[] {100, 20, 20}, chunks, cacheBytes);
        reader.keepAtMost(0, stepsKept);
        for (int step = 0; step < 100; step++) {
            reader.read(new int[] {step, 0, 0}, new int[] {1, 20, 20});
        }
        return chunks.reads / 4;
    }

    private static ArrayReader reader(int[] lengths, ArrayChunks chunks, long cacheBytes) {
        List<ArrayDimension> dimensions = IntStream.range(0, 3)
                .mapToObj(axis -> ArrayDimension.named("d" + axis, lengths[axis]))
                .toList();
        var numbers = new FileArray.Numbers(NumberType.INT32, ByteOrder.BIG_ENDIAN, chunks);
        return new ArrayReader(
                new FileArray("/", "v", dimensions, new ArrayAttributes(Map.of()), numbers),
                new ChunkCache(() -> cacheBytes));
    }

    private static byte[] numbers(int[] origin, int[] shape) {
        ByteBuffer bytes = ByteBuffer.allocate(4 * StridedView.count(shape));
        for (int number = 0; bytes.hasRemaining(); number++) {
            bytes.put((byte) 0)
                    .put((byte) (origin[0] + number / shape[2] / shape[1]))
                    .put((byte) (origin[1] + number / shape[2] % shape[1]))
                    .put((byte) (origin[2] + number % shape[2]));
        }
        return bytes.array();
    }
}
