package org.trixel.model.dataset;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AxisBoundsTest {
    private static final int DEGREE = 1_000_000;
    private static final RectilinearGrid GRID =
            new RectilinearGrid(new int[] {0, 10 * DEGREE, 20 * DEGREE}, new int[] {0, 10 * DEGREE});

    private static RectilinearGrid withRows(int... offsets) {
        return GRID.with(new AxisBounds(offsets), AxisBounds.NONE);
    }

    @Test
    void aGapBelongsToNoRow() {
        GridExtents extents = GridExtents.of(withRows(-DEGREE, DEGREE, -DEGREE, DEGREE, -9 * DEGREE, DEGREE));
        assertThat(extents.rowsOf(new int[] {DEGREE - 1, DEGREE, 9 * DEGREE - 1, 9 * DEGREE, 11 * DEGREE}))
                .containsExactly(0, -1, -1, 1, 2);
    }

    @Test
    void boundsThatAreMidwayButForTheirRoundingAreNotKept() {
        int half = 5 * DEGREE;
        assertThat(withRows(-half, half - 30, -half + 60, half + 30, -half, half)
                        .withoutUsualBounds()
                        .hasBounds())
                .isFalse();
        assertThat(withRows(-half, half - 200, -half, half, -half, half)
                        .withoutUsualBounds()
                        .hasBounds())
                .isTrue();
    }

    @Test
    void anyBoundsGiveExtentsThatHoldTheirCentres() {
        int[] latitudes = {-90 * DEGREE, -89 * DEGREE, 0, 1, 90 * DEGREE};
        int[] longitudes = {-170 * DEGREE, -60 * DEGREE, -60 * DEGREE + 1, 50 * DEGREE};
        for (int seed = 0; seed < 2000; seed++) {
            Random random = new Random(seed);
            var grid = new RectilinearGrid(latitudes, longitudes, drawn(random, 5), drawn(random, 4));
            assertThat(grid.extentsHoldCentres()).as("seed %s", seed).isTrue();
        }
    }

    private static AxisBounds drawn(Random random, int lines) {
        int[] reaches = {0, 1, 100, DEGREE, 70 * DEGREE, 180 * DEGREE};
        return new AxisBounds(IntStream.range(0, lines)
                .flatMap(_ -> {
                    int before = reaches[random.nextInt(reaches.length)];
                    return IntStream.of(-before, reaches[random.nextInt(before == 0 ? 1 : 0, reaches.length)]);
                })
                .toArray());
    }
}
