package org.trixel.mesh;

import java.util.Random;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ArbitrarySupplier;

/** A position for tests, drawn with a liking for poles, seams, and the edges and corners of trixels. */
record Position(int latitude, int longitude) {

    static final class Awkward implements ArbitrarySupplier<Position> {
        @Override
        public Arbitrary<Position> get() {
            return Arbitraries.randomValue(Position::awkward);
        }
    }

    static Position awkward(Random random) {
        Position base = switch (random.nextInt(4)) {
            case 0 -> uniform(random);
            case 1 -> new Position(random.nextInt(-2, 3) * 45_000_000, random.nextInt(-4, 4) * 45_000_000);
            case 2 -> new Position(random.nextInt(-1, 2) * 90_000_000, uniform(random).longitude);
            default -> onAnEdge(random);
        };
        return random.nextBoolean() ? base : base.moved(random, 1 << random.nextInt(random.nextBoolean() ? 3 : 27));
    }

    Position moved(Random random, int most) {
        return new Position(
                Math.clamp(latitude + random.nextInt(-most, most + 1), -90_000_000, 90_000_000),
                Microdegrees.wrap(longitude + random.nextInt(-most, most + 1)));
    }

    long millimetresTo(Position other) {
        return Distance.millimetres(latitude, longitude, other.latitude, other.longitude);
    }

    Trixel trixel(int level) {
        return Htm.trixelOf(latitude, longitude, level);
    }

    private static Position uniform(Random random) {
        return new Position(random.nextInt(-90_000_000, 90_000_001), random.nextInt(-180_000_000, 180_000_000));
    }

    private static Position onAnEdge(Random random) {
        Triangle triangle = Triangle.ROOTS.get(random.nextInt(8));
        for (int level = random.nextInt(7); level > 0; level--) {
            triangle = triangle.child(random.nextInt(4));
        }
        Vector3 point = triangle.a();
        for (int halving = random.nextInt(6); halving > 0; halving--) {
            point = point.midpoint(random.nextBoolean() ? triangle.a() : triangle.b());
        }
        return new Position(
                Microdegrees.round(Math.toDegrees(Math.atan2(point.z(), Math.hypot(point.x(), point.y())))),
                Microdegrees.longitude(Math.toDegrees(Math.atan2(point.y(), point.x()))));
    }
}
