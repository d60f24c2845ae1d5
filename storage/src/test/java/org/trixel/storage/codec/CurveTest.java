package org.trixel.storage.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class CurveTest {
    @Property(tries = 300)
    void anyColumnsComeBack(@ForAll Random random) {
        int count = random.nextBoolean() ? random.nextInt(1, 20) : random.nextInt(1, 2049);
        long[] first = lines(random, count, 180_000_001);
        long[] second = lines(random, count, 360_000_000);
        long[] lone = lines(random, count, 1L << random.nextInt(1, 63));
        int[] firstRead = new int[2048];
        int[] secondRead = new int[2048];
        long[] scratch = random.longs(Curve.roomFor(count)).toArray();

        Curve.read(written(first, second), count, -90, firstRead, -180, secondRead, scratch);
        Curve.read(written(lone), count, 7, scratch);

        assertThat(Arrays.stream(firstRead, 0, count)
                        .mapToLong(each -> each + 90)
                        .toArray())
                .isEqualTo(first);
        assertThat(Arrays.stream(secondRead, 0, count)
                        .mapToLong(each -> each + 180)
                        .toArray())
                .isEqualTo(second);
        assertThat(Arrays.stream(scratch, 0, count).map(each -> each - 7).toArray())
                .isEqualTo(lone);
    }

    private static ByteReader written(long[]... columns) {
        ByteWriter out = new ByteWriter(16);
        Curve.write(out, Arrays.stream(columns).map(long[]::clone).toArray(long[][]::new));
        return Block.open(Block.sealUncompressed(out));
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
