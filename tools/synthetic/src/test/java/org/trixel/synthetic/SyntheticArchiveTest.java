package org.trixel.synthetic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.IntSummaryStatistics;
import java.util.function.DoublePredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trixel.mesh.Box;
import org.trixel.mesh.Distance;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;

class SyntheticArchiveTest {
    private static final ArchiveSpec SPEC = new ArchiveSpec(1, 0.5, 4, 1, 40, 0);

    private final SyntheticArchive archive = new SyntheticArchive(SPEC, "");

    @Test
    void rainIsMostlyDryAndCloudAThirdClear() {
        assertThat(share(archive.rain(), value -> value == 0)).isCloseTo(0.87, within(0.02));
        assertThat(share(archive.rain(), Double::isNaN)).isCloseTo(0.01, within(0.003));
        assertThat(share(archive.cloud(), value -> value == 0)).isCloseTo(1 / 3.0, within(0.03));
        assertThat(share(archive.temperature(), value -> value > 200 && value < 330))
                .isEqualTo(1);
    }

    @Test
    void anyStepCanBeMadeAloneAndDependsOnTheSeed() {
        long time = archive.times().start() + 50 * Calendar.HOUR_MILLIS;
        TimeRange hour = new TimeRange(time, time + Calendar.HOUR_MILLIS);
        float[] amongOthers = rows(archive.rain().files(archive.times()).getFirst(), 50);

        assertThat(rows(new SyntheticArchive(SPEC, "").rain().files(hour).getFirst(), 0))
                .isEqualTo(amongOthers);
        SyntheticArchive other = new SyntheticArchive(new ArchiveSpec(2, 0.5, 4, 1, 40, 0), "");
        assertThat(rows(other.rain().files(hour).getFirst(), 0)).isNotEqualTo(amongOthers);
    }

    @Test
    void theOrbitIsPolarAndItsSwathAsWideAsItShouldBe() {
        Orbit orbit = new Orbit(10);
        IntSummaryStatistics nadirLatitudes = new IntSummaryStatistics();
        for (int granule = 0; granule < Orbit.GRANULES_A_LAP; granule++) {
            for (int scan = 0; scan < orbit.scans(); scan++) {
                CellPositions line = orbit.positions(granule, 0, scan, 1);
                int last = orbit.pixels() - 1;
                nadirLatitudes.accept(line.latitudes()[last / 2]);
                long across = Distance.millimetres(
                        line.latitudes()[0], line.longitudes()[0], line.latitudes()[last], line.longitudes()[last]);
                assertThat(across / 1e6).isCloseTo(2330 - 10, within(0.01));
            }
        }
        assertThat(nadirLatitudes.getMax() / 1e6).isCloseTo(180 - 98.2, within(0.01));
    }

    @Test
    void theOrbitCrossesTheEquatorAtOneLocalTime() {
        Orbit orbit = new Orbit(10);
        for (int lap : new int[] {1, 7, 5000}) {
            int granule = lap * Orbit.GRANULES_A_LAP;
            double longitude = orbit.positions(granule, 0, 0, 1).longitudes()[orbit.pixels() / 2] / 1e6;
            double hours = (double) granule * Orbit.GRANULE_MILLIS / Calendar.HOUR_MILLIS;
            assertThat(Math.IEEEremainder(hours + longitude / 15, 24)).isCloseTo(0, within(1e-6));
        }
    }

    private static float[] rows(CellSource file, int unit) {
        return ((LayerValues.Floats) file.read(unit, 0, 0, file.rows())).stored();
    }

    private static double share(GridProduct product, DoublePredicate test) {
        float[] values = product.cutout(product.times(), Box.WORLD).values();
        return (double) IntStream.range(0, values.length)
                        .filter(cell -> test.test(values[cell]))
                        .count()
                / values.length;
    }
}
