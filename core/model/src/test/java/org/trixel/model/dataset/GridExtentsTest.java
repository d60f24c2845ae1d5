package org.trixel.model.dataset;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.trixel.mesh.Box;
import org.trixel.mesh.Distance;
import org.trixel.mesh.Microdegrees;

class GridExtentsTest {
    private static final int[] TWO = {0, 1_000_000};

    @Test
    void southAndWestEdgesAreIncludedEvenAtHalfAMicrodegree() {
        GridExtents extents = extents(new int[] {0, 3, 7}, new int[] {-7, -4, 0});
        assertThat(IntStream.rangeClosed(-2, 9).map(extents::rowOf))
                .containsExactly(-1, 0, 0, 0, 1, 1, 1, 2, 2, 2, 2, -1);
        assertThat(IntStream.rangeClosed(-9, 2).map(extents::columnOf))
                .containsExactly(-1, 0, 0, 0, 1, 1, 1, 2, 2, 2, 2, -1);
        assertThat(extents.extent(0, 0)).isEqualTo(new Box(-2, 2, -9, -5));
    }

    @Test
    void anEdgeLessThanHalfAStepFromAPoleReachesIt() {
        GridExtents halfAStepAway = extents(degrees(-89, -88, 88, 89), TWO);
        assertThat(IntStream.of(-90_000_000, 90_000_000, 89_500_000).map(halfAStepAway::rowOf))
                .containsOnly(-1);
        GridExtents closer = extents(new int[] {-89_000_001, -88_000_001, 88_000_001, 89_000_001}, TWO);
        assertThat(IntStream.of(-90_000_000, 90_000_000).map(closer::rowOf)).containsExactly(0, 3);
        assertThat(extents(degrees(-90, 90), TWO).rowOf(90_000_000)).isEqualTo(1);
    }

    @Test
    void aGridClosesAcrossASeamOfUpToOneAndAHalfEndSteps() {
        GridExtents closed = extents(TWO, degrees(0, 80, 160, 240));
        assertThat(closed.wraps()).isTrue();
        assertThat(IntStream.of(-60_000_001, -60_000_000, -180_000_000).map(closed::columnOf))
                .containsExactly(3, 0, 2);
        GridExtents open = extents(TWO, new int[] {1, 80_000_000, 160_000_000, 240_000_000});
        assertThat(open.wraps()).isFalse();
        assertThat(open.columnOf(-60_000_000)).isEqualTo(-1);
    }

    @Test
    void axesRunNorthwardAndEastwardFromTheSeam() {
        GridAxes axes = GridAxes.order(degrees(10, -10, 0), degrees(190, 170, 180));
        assertThat(axes.grid()).isEqualTo(new RectilinearGrid(degrees(-10, 0, 10), degrees(170, -180, -170)));
        assertThat(axes.fileRows()).containsExactly(1, 2, 0);
        assertThat(axes.fileColumns()).containsExactly(1, 2, 0);
        assertThat(GridAxes.order(TWO, degrees(0, 90, 180, 270)).fileColumns()).containsExactly(2, 3, 0, 1);
        assertThatIllegalArgumentException().isThrownBy(() -> GridAxes.order(TWO, degrees(0, 180, 360)));
    }

    @Property
    void aCellsBoxAndRadiusHoldItsPositions(@ForAll Random random) {
        RectilinearGrid grid = randomGrid(random);
        GridExtents extents = GridExtents.of(grid);
        for (int draw = 0; draw < 200; draw++) {
            int latitude = random.nextInt(-90, 91) * 1_000_000;
            int longitude = Microdegrees.wrap(random.nextInt(720) * 500_000L - random.nextInt(2));
            int row = extents.rowOf(latitude);
            int column = extents.columnOf(longitude);
            assertThat(column >= 0 || !extents.wraps()).isTrue();
            if (row >= 0 && column >= 0) {
                assertThat(extents.extent(row, column).contains(latitude, longitude))
                        .isTrue();
                assertThat(Distance.millimetres(latitude, longitude, grid.latitude(row), grid.longitude(column)))
                        .isLessThanOrEqualTo(extents.maxRadiusMillimetres());
            }
        }
    }

    @Property
    void reachIsTheDistanceToTheFarthestPartner(@ForAll Random random) {
        RectilinearGrid grid = randomGrid(random);
        int rows = random.nextInt(7);
        int columns = random.nextInt(9);
        long farthest = 0;
        for (int north = -rows; north <= rows; north++) {
            for (int east = -columns; east <= columns; east++) {
                long reach = farthestAtOffset(grid, north, east);
                assertThat(GridExtents.of(grid).offsetReachMillimetres(north, east))
                        .isEqualTo(reach);
                farthest = Math.max(farthest, reach);
            }
        }
        assertThat(GridExtents.of(grid).windowReachMillimetres(rows, columns)).isEqualTo(farthest);
    }

    private static long farthestAtOffset(RectilinearGrid grid, int north, int east) {
        long farthest = 0;
        for (int row = Math.max(0, -north); row < Math.min(grid.rows(), grid.rows() - north); row++) {
            for (int column = 0; column < grid.columns(); column++) {
                int other = GridExtents.of(grid).wraps() ? Math.floorMod(column + east, grid.columns()) : column + east;
                if (other >= 0 && other < grid.columns()) {
                    long distance = Distance.millimetres(
                            grid.latitude(row),
                            grid.longitude(column),
                            grid.latitude(row + north),
                            grid.longitude(other));
                    farthest = Math.max(farthest, distance);
                }
            }
        }
        return farthest;
    }

    private static RectilinearGrid randomGrid(Random random) {
        int west = random.nextInt(360);
        int[] latitudes =
                random.ints(-90, 91).distinct().limit(random.nextInt(2, 7)).toArray();
        int[] longitudes = random.ints(west, west + (random.nextBoolean() ? 360 : 60))
                .distinct()
                .limit(random.nextInt(2, 8))
                .toArray();
        return GridAxes.order(degrees(latitudes), degrees(longitudes)).grid();
    }

    private static GridExtents extents(int[] latitudes, int[] longitudes) {
        return GridExtents.of(GridAxes.order(latitudes, longitudes).grid());
    }

    private static int[] degrees(int... degrees) {
        return Arrays.stream(degrees).map(angle -> angle * 1_000_000).toArray();
    }
}
