package org.trixel.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Each property picks two positions, and asks for no more than the distance between them. */
class TrixelCoverTest {
    @Property(tries = 10_000)
    void boundsHoldEveryPosition(@ForAll Random random) {
        Position position = Position.awkward(random);
        Box bounds = TrixelCover.bounds(position.trixel(random.nextInt(Trixel.MAX_LEVEL + 1)));
        assertThat(bounds.contains(position.latitude(), position.longitude())).isTrue();
    }

    @Property(tries = 10_000)
    void aBoxLosesNoPosition(@ForAll Random random) {
        Position position = Position.awkward(random);
        Box box = boxHolding(position, random);
        int level = random.nextInt(4);
        assertThat(TrixelCover.ofBox(box, level))
                .contains(position.trixel(level))
                .isSorted();
        assertThat(TrixelCover.mayTouch(position.trixel(random.nextInt(21)), box))
                .isTrue();
    }

    @Property(tries = 10_000)
    void aCapLosesNoPosition(@ForAll Random random) {
        Position centre = Position.awkward(random);
        Position other = partnerOf(centre, random);
        long reach = centre.millimetresTo(other);
        int level = random.nextInt(4);
        assertThat(TrixelCover.ofCap(centre.latitude(), centre.longitude(), reach, level))
                .contains(other.trixel(level));
        assertThat(TrixelCover.mayBeWithin(
                        other.trixel(random.nextInt(21)), centre.latitude(), centre.longitude(), reach))
                .isTrue();
    }

    @Property(tries = 10_000)
    void aWidenedBoxLosesNoPosition(@ForAll Random random) {
        Position inside = Position.awkward(random);
        Position other = partnerOf(inside, random);
        Box box = boxHolding(inside, random);
        long reach = inside.millimetresTo(other);
        assertThat(TrixelCover.around(box, reach).contains(other.latitude(), other.longitude()))
                .isTrue();
        assertThat(TrixelCover.mayBeWithin(other.trixel(random.nextInt(21)), box, reach))
                .isTrue();
    }

    @Test
    void noDistanceAtAllStillCrossesAMeridianNearAPole() {
        Position inside = new Position(89_999_996, 89_999_999);
        Position other = new Position(89_999_996, 90_000_000);
        Box box = new Box(89_999_996, 89_999_997, 89_999_999, 90_000_000);
        assertThat(inside.millimetresTo(other)).isZero();
        assertThat(TrixelCover.mayBeWithin(other.trixel(20), box, 0)).isTrue();
        assertThat(TrixelCover.ofBox(box, 0, 2)).contains(other.trixel(2));
        assertThat(TrixelCover.mayTouch(other.trixel(2), box)).isFalse();
    }

    @Property(tries = 5_000)
    void aTrixelLosesNoNeighbour(@ForAll Random random) {
        Position inside = Position.awkward(random);
        Position other = partnerOf(inside, random);
        int level = random.nextInt(4);
        assertThat(TrixelCover.near(inside.trixel(random.nextInt(8)), inside.millimetresTo(other), level))
                .contains(other.trixel(level));
    }

    @Test
    void coversAreTight() {
        assertThat(TrixelCover.ofBox(new Box(0, 80_000_000, 0, 90_000_000), 0)).containsExactly(new Trixel(15));
        Box straddling = new Box(20_000_000, 20_100_000, 30_000_000, 30_100_000);
        List<Trixel> atCorners = Stream.of(straddling.south(), straddling.north())
                .flatMap(latitude -> Stream.of(straddling.west(), straddling.east())
                        .map(longitude -> Htm.trixelOf(latitude, longitude, 4)))
                .distinct()
                .sorted()
                .toList();
        assertThat(TrixelCover.ofBox(straddling, 4)).isEqualTo(atCorners);
        assertThat(TrixelCover.ofBox(straddling, 1_000_000, 4)).isEqualTo(atCorners);
        assertThat(TrixelCover.near(Htm.trixelOf(20_000_000, 30_000_000, 4), 1_000_000, 4))
                .hasSize(13);
        long toPole = Distance.millimetres(89_000_000, 0, 90_000_000, 0);
        assertThat(TrixelCover.ofCap(89_000_000, 45_000_000, toPole, 2)).hasSize(4);
        assertThat(TrixelCover.ofCap(89_000_000, 45_000_000, toPole - 1_000, 2)).hasSize(3);
    }

    private static Position partnerOf(Position position, Random random) {
        return random.nextInt(4) == 0 ? Position.awkward(random) : position.moved(random, 1 << random.nextInt(28));
    }

    private static Box boxHolding(Position position, Random random) {
        int westward = margin(random);
        return Box.eastwardFrom(
                Math.max(position.latitude() - margin(random), -90_000_000),
                Math.min(position.latitude() + 1 + margin(random), 90_000_000),
                position.longitude() - westward,
                westward + 1L + margin(random));
    }

    private static int margin(Random random) {
        return random.nextBoolean() ? 0 : random.nextInt(1 << random.nextInt(30));
    }
}
