package org.trixel.model.dataset;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class RulerTest {
    @Property(tries = 1000)
    void measuringDividesExactlyOnEitherSideOfEveryEdge(@ForAll Random random) {
        int size = random.nextInt(1, 2 << random.nextInt(28));
        int intervals = random.nextInt(Math.clamp(360_000_000 / size, 1, Ruler.MOST_INTERVALS)) + 1;
        Ruler ruler = new Ruler(-180_000_000, size, 5);
        int[] values = IntStream.range(0, 2 * intervals)
                .map(i -> ruler.origin() + i / 2 * size + i % 2 * (size - 1))
                .toArray();
        int[] found = new int[values.length];

        ruler.measure(values, values.length, values[values.length - 1], 0, found);

        assertThat(found).isEqualTo(Arrays.stream(values).map(ruler::intervalOf).toArray());
    }
}
