package org.trixel.mesh;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HtmTest {
    private static final Path SPHGEOM_VECTORS =
            Path.of(System.getenv().getOrDefault("TRIXEL_REAL_FILES", "absent"), "htm-vectors.csv");

    /** A line has degrees to ten places, which moves by up to 1e-8 rad when rounded: across an edge, if it is fine. */
    @Test
    void agreesWithSphgeom() throws IOException {
        assumeTrue(Files.exists(SPHGEOM_VECTORS), "TRIXEL_REAL_FILES lacks the ids that sphgeom computed");
        List<String> lines = Files.readAllLines(SPHGEOM_VECTORS);
        int movedAcross = 0;
        for (String line : lines.subList(1, lines.size())) {
            String[] fields = line.split(",");
            int latitude = Microdegrees.round(Double.parseDouble(fields[0]));
            int longitude = Microdegrees.longitude(Double.parseDouble(fields[1]));
            int level = Integer.parseInt(fields[2]);
            long id = Long.parseLong(fields[3]);
            if (Htm.idOf(latitude, longitude, level) != id) {
                movedAcross++;
                assertThat(idsAround(latitude, longitude, level)).as(line).contains(id);
            }
        }
        assertThat(movedAcross).isLessThan(lines.size() / 100);
    }

    @ParameterizedTest
    @CsvSource({
        "90, 0, 3, 976", "90, -123, 3, 976", "-90, 0, 3, 528", "-90, 77, 3, 528",
        "0, 0, 3, 992", "0, 90, 3, 928", "0, -180, 3, 864", "0, -90, 3, 800",
        "-1, 0, 0, 8", "-1, 90, 0, 9", "-1, -180, 0, 10", "-1, -90, 0, 11",
        "35, 45, 1, 63", "0, 45, 1, 60", "45, 0, 1, 61", "-45, 0, 1, 32"
    })
    void edgesHaveTheDocumentedOwners(int latitude, int longitude, int level, long id) {
        assertThat(Htm.idOf(latitude * 1_000_000, longitude * 1_000_000, level)).isEqualTo(id);
    }

    @Property(tries = 3000)
    void shortcutsAgreeWithExactArithmetic(@ForAll(supplier = Position.Awkward.class) Position position) {
        Vector3 point = Vector3.of(position.latitude(), position.longitude());
        Triangle triangle = Triangle.rootHolding(position.latitude(), position.longitude());
        for (int level = 1; level <= Trixel.MAX_LEVEL; level++) {
            Triangle child = triangle.child(0);
            for (int digit = 1; digit < 4 && Triangle.exactSide(child.b(), child.c(), point) < 0; digit++) {
                child = triangle.child(digit);
            }
            triangle = child;
            assertThat(position.trixel(level).id()).isEqualTo(triangle.id());
        }
    }

    @Property
    void aLocatorDoesNotDependOnWhereItHasBeen(@ForAll Random random) {
        int level = random.nextInt(Trixel.MAX_LEVEL + 1);
        HtmLocator locator = new HtmLocator(level);
        Position centre = Position.awkward(random);
        for (int visit = 0; visit < 100; visit++) {
            Position position = visit % 2 == 0 ? centre.moved(random, 1 << random.nextInt(24)) : centre;
            assertThat(locator.trixelOf(position.latitude(), position.longitude()))
                    .isEqualTo(position.trixel(level));
        }
    }

    @Property(tries = 20_000)
    void quickVectorsKeepTheirErrorBound(@ForAll(supplier = Position.Awkward.class) Position position) {
        Vector3 near = Vector3.near(position.latitude(), position.longitude());
        assertThat(Math.sqrt(near.chordSquaredTo(Vector3.of(position.latitude(), position.longitude()))))
                .isLessThan(1e-15);
    }

    private static Set<Long> idsAround(int latitude, int longitude, int level) {
        Set<Long> ids = new HashSet<>();
        for (int north = -1; north <= 1; north++) {
            for (int east = -1; east <= 1; east++) {
                ids.add(Htm.idOf(Math.clamp(latitude + north, -90_000_000, 90_000_000), longitude + east, level));
            }
        }
        return ids;
    }
}
