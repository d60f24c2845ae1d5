package org.trixel.compute.match.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.trixel.mesh.Box;
import org.trixel.mesh.Distance;
import org.trixel.mesh.Microdegrees;
import org.trixel.piece.simd.VectorModule;

class BruteForcePointsTest {
    private static final int COUNT = 256;

    /** In pairs, close or far apart, in boxes from a few metres to the whole globe. Half the bound is kept to spare. */
    @Property(tries = 500)
    void noChordErrsByMoreThanItsFrameAllows(@ForAll Random random) {
        Assume.that(VectorModule.isUsable());
        int height = Math.min(random.nextInt(2, 4 << random.nextInt(4, 28)), Microdegrees.HALF_TURN);
        int south =
                Math.clamp(random.nextInt(-120_000_000, 120_000_000), Box.WORLD.south(), Box.WORLD.north() - height);
        Box box = Box.eastwardFrom(
                south, south + height, random.nextInt(), random.nextInt(2, 4 << random.nextInt(4, 29)));
        int[] latitudes =
                Arrays.stream(pairs(random, height)).map(north -> south + north).toArray();
        int[] longitudes = Arrays.stream(pairs(random, box.width()))
                .map(east -> Microdegrees.wrap(box.west() + east))
                .toArray();
        BruteForcePoints.Frame frame = BruteForcePoints.Frame.of(latitudes, longitudes, COUNT);
        BruteForcePoints points = new BruteForcePoints(COUNT);
        points.count = COUNT;

        points.project(latitudes, longitudes, frame, new BruteForceLoops(), new float[COUNT]);

        for (int i = 0; i < COUNT; i += 2) {
            double exact = Distance.chord(
                    (double) Distance.millimetres(latitudes[i], longitudes[i], latitudes[i + 1], longitudes[i + 1]));
            assertThat(Math.abs(points.chord(i, points, i + 1) - exact))
                    .isLessThan(frame.errorWithin(box) + IndexedPoints.CHORD_DOUBT);
        }
    }

    private static int[] pairs(Random random, int limit) {
        int[] offsets = random.ints(COUNT, 0, limit).toArray();
        for (int i = 0; i < COUNT; i += 4) {
            offsets[i + 1] = Math.min(offsets[i] + random.nextInt(1000), limit - 1);
        }
        return offsets;
    }
}
