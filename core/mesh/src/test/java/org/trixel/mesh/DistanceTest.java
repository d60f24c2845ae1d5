package org.trixel.mesh;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class DistanceTest {
    @Test
    void knownDistances() {
        assertThat(Distance.millimetres(0, 0, 0, 1_000_000)).isEqualTo(111_195_080);
        assertThat(Distance.millimetres(0, 179_999_999, 0, -180_000_000)).isEqualTo(111);
        assertThat(Distance.millimetres(90_000_000, 5, 90_000_000, -77_000_000)).isZero();
        assertThat(Distance.millimetres(30_000_000, 0, -30_000_000, -180_000_000))
                .isEqualTo(Distance.MAX_MILLIMETRES);
        assertThat(Distance.ofKilometres(0.0000025)).isEqualTo(2);
    }

    @Property(tries = 20_000)
    void agreesWithTheAngleBetweenVectors(@ForAll Random random) {
        Position from = Position.awkward(random);
        Position to = random.nextBoolean() ? Position.awkward(random) : from.moved(random, 1 << random.nextInt(24));
        Vector3 a = Vector3.of(from.latitude(), from.longitude());
        Vector3 b = Vector3.of(to.latitude(), to.longitude());
        double radians = Math.atan2(Math.sqrt(a.cross(b).dot(a.cross(b))), a.dot(b));
        assertThat((double) from.millimetresTo(to))
                .isCloseTo(radians * Distance.EARTH_RADIUS_MILLIMETRES, within(0.5 + 2e-5));
        assertThat(to.millimetresTo(from)).isEqualTo(from.millimetresTo(to));
    }

    @Test
    void longitudesAreRoundedToEvenAndThenWrapped() {
        assertThat(Microdegrees.longitude(179.9999996)).isEqualTo(-180_000_000);
        assertThat(Microdegrees.longitude(36_000_270)).isEqualTo(-90_000_000);
        assertThat(Microdegrees.round(0.0000025)).isEqualTo(2);
    }
}
