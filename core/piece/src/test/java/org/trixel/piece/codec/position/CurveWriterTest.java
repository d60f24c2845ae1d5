package org.trixel.piece.codec.position;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.ChecksummedBlock;
import org.trixel.piece.simd.VectorModule;

class CurveWriterTest {
    @Property(tries = 300)
    void anyColumnsComeBack(@ForAll Random random) {
        int count = random.nextBoolean() ? random.nextInt(1, 20) : random.nextInt(1, 2049);
        long[] first = lines(random, count, 180_000_001);
        long[] second = lines(random, count, 360_000_000);
        long[] lone = lines(random, count, 1L << random.nextInt(1, 63));
        int[][] read = new int[2][CurveReader.roomFor(count)];
        long[] loneRead = new long[CurveReader.roomFor(count)];
        int[] origins = {-90, -180};
        int[] greatest = {(int) Longs.max(first), (int) Longs.max(second)};
        CurveReader reader = new CurveReader();

        assertThat(reader.read(written(first, second), count, read, origins, greatest))
                .isTrue();
        reader.read(written(lone), count, 7, loneRead);

        assertThat(Arrays.stream(read[0], 0, count).mapToLong(each -> each + 90).toArray())
                .isEqualTo(first);
        assertThat(Arrays.stream(read[1], 0, count)
                        .mapToLong(each -> each + 180)
                        .toArray())
                .isEqualTo(second);
        assertThat(Arrays.stream(loneRead, 0, count).map(each -> each - 7).toArray())
                .isEqualTo(lone);
        greatest[random.nextInt(2)]--;
        assertThat(reader.read(written(first, second), count, read, origins, greatest))
                .isFalse();
    }

    @Property(tries = 500)
    void vectorsGiveWhatThePlainLoopsGive(@ForAll Random random) {
        Assume.that(VectorModule.isUsable());
        int count = random.nextInt(1, 200);
        int stride = random.nextInt(57);
        int width = random.nextInt(Math.min(stride, 32) + 1);
        byte[] bytes = new byte[count * stride / 8 + 12 + random.nextInt(100)];
        random.nextBytes(bytes);
        CurveLoops.Field field = new CurveLoops.Field(
                bytes, 3, stride, random.nextInt(stride - width + 1), width, random.nextInt(3), random.nextInt(3));
        int[][] columns = new int[2][CurveReader.roomFor(count)];
        int origin = random.nextInt();
        int greatest = random.nextInt(Integer.MAX_VALUE) >> random.nextInt(31);
        CurveLoops plain = new CurveLoops();
        CurveLoops vectors = new VectorCurveLoops();

        plain.unpack(field, count, columns[0]);
        vectors.unpack(field, count, columns[1]);

        assertThat(vectors.integrate(columns[1], count, origin, greatest))
                .isEqualTo(plain.integrate(columns[0], count, origin, greatest));
        assertThat(Arrays.copyOf(columns[1], count)).isEqualTo(Arrays.copyOf(columns[0], count));
    }

    private static ByteReader written(long[]... columns) {
        ByteWriter out = new ByteWriter(16);
        CurveWriter.write(out, Arrays.stream(columns).map(long[]::clone).toArray(long[][]::new));
        return ChecksummedBlock.open(ChecksummedBlock.encodeUncompressed(out));
    }

    /** Parabolas of any length, with noise of any size. */
    private static long[] lines(Random random, int count, long limit) {
        long noise = 1L << random.nextInt(random.nextBoolean() ? 4 : 30);
        int length = 1 << random.nextInt(8);
        long[] column = new long[count];
        for (int i = 0; i < count; ) {
            long start = random.nextLong(limit);
            int stride = random.nextInt(-9000, 9000);
            int bend = random.nextInt(-20, 20);
            for (int at = 0, end = random.nextInt(length) + 1; at < end && i < count; at++) {
                column[i++] = Math.floorMod(start + (long) at * (stride + at * bend) + random.nextLong(noise), limit);
            }
        }
        return column;
    }
}
