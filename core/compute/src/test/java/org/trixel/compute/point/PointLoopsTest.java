package org.trixel.compute.point;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.trixel.mesh.Box;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.dataset.EvenIntervals;
import org.trixel.piece.Patch;
import org.trixel.piece.simd.VectorModule;

/**
 * The vector loops and their scalar fallback against the definitions. Whole scans compare the other loops, in either
 * form.
 */
class PointLoopsTest {
    private static List<PointLoops> implementations() {
        return VectorModule.isUsable() ? List.of(new PointLoops(), new VectorPointLoops()) : List.of(new PointLoops());
    }

    @Property(tries = 500)
    void dividingIsExactOnEitherSideOfEveryEdge(@ForAll Random random) {
        int size = random.nextInt(1, 2 << random.nextInt(28));
        int count = 2 * random.nextInt(Math.clamp(360_000_000 / size, 1, IntervalDivider.MAX_INTERVALS)) + 2;
        EvenIntervals evenIntervals = new EvenIntervals(-180_000_000, size, 5);
        int[] values = new int[2 * IntervalDivider.MAX_INTERVALS];
        Arrays.setAll(values, i -> evenIntervals.origin() + i / 2 * size + i % 2 * (size - 1));
        int[] expected =
                Arrays.stream(values, 0, count).map(evenIntervals::intervalOf).toArray();

        for (PointLoops loops : implementations()) {
            int[] found = new int[values.length];
            loops.divide(values, count, IntervalDivider.of(evenIntervals, values[count - 1], 0), found);
            assertThat(Arrays.copyOf(found, count)).isEqualTo(expected);
        }
    }

    @Property(tries = 200)
    void aBoxKeepsItsSouthAndWestEdgesAndThePole(@ForAll Random random) {
        int step = 45_000_000;
        int south = random.nextInt(-2, 2);
        int west = random.nextInt(-4, 4);
        Box box = Box.eastwardFrom(
                south * step, random.nextInt(south + 1, 3) * step, west * step, random.nextLong(1, 9) * step);
        int count = random.nextInt(1, Patch.MAX_CELLS + 1);
        int[] latitudes = random.ints(Patch.MAX_CELLS, -1, 3)
                .map(row -> row * step - random.nextInt(2))
                .toArray();
        int[] longitudes = random.ints(Patch.MAX_CELLS, -4, 4)
                .map(column -> Microdegrees.wrap(column * step - random.nextInt(2)))
                .toArray();
        int[] expected = IntStream.range(0, count)
                .filter(cell -> box.contains(latitudes[cell], longitudes[cell]))
                .toArray();

        for (PointLoops loops : implementations()) {
            long[] cells = CellBitmaps.fill(CellBitmaps.empty(), count);
            loops.keepInside(latitudes, longitudes, count, box, cells);
            assertThat(BitSet.valueOf(cells).stream().toArray()).isEqualTo(expected);
        }
    }

    @Test
    void aLinkToACellThatTheTileLacksIsReportedOnlyIfItIsUsed() {
        int[] links = new int[Patch.MAX_CELLS];
        links[70] = 17;
        int[] outcomes = {-1, 0};

        for (PointLoops loops : implementations()) {
            int[] scratch = new int[Long.SIZE];
            assertThat(loops.lookUp(links, outcomes, CellBitmaps.fill(CellBitmaps.empty(), 70), scratch))
                    .isTrue();
            assertThat(loops.lookUp(links, outcomes, CellBitmaps.fill(CellBitmaps.empty(), 71), scratch))
                    .isFalse();
        }
    }
}
