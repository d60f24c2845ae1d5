package org.trixel.compute.quantile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QuickSelectTest {
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(ints = {1, 2, 3})
    void itFindsWhatSortingDoes(int seed) {
        Random random = new Random(seed);
        QuickSelect selector = new QuickSelect();
        for (int trial = 0; trial < 1000; trial++) {
            int shift = random.nextBoolean() ? 0 : random.nextInt(56, 64);
            long[] keys = random.longs(random.nextInt(1, 2 << random.nextInt(9)))
                    .map(key -> key >> shift)
                    .toArray();
            long other = random.nextLong() >> shift;
            int copies = random.nextInt(1 << random.nextInt(7));
            long[] sorted = LongStream.concat(
                            Arrays.stream(keys),
                            LongStream.generate(() -> other).limit(copies))
                    .sorted()
                    .toArray();
            int place = random.nextInt(sorted.length);

            assertThat(selector.select(
                            Arrays.copyOf(keys, keys.length + KeyLoops.SLACK), keys.length, other, copies, place))
                    .isEqualTo(sorted[place]);
        }
    }
}
