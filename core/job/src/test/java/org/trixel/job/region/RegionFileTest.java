package org.trixel.job.region;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.awt.geom.Path2D;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.model.error.ErrorCode;

class RegionFileTest {
    private static final RegionFile FILE = RegionFile.read("regions.geojson", """
            {"features": [
              {"type": "Feature", "properties": {"x": {"name": 1}, "NAME": "frame"}, "geometry": {"type": "Polygon", "coordinates":
                [[[0, 0], [10, 0], [10, 10], [0, 10], [0, 0]], [[4, 4], [4, 6], [6, 6], [6, 4], [4, 4]]]}},
              {"type": "Feature", "id": 7, "properties": null, "geometry": {"type": "MultiPolygon", "coordinates":
                [[[[0, 0, 99], [9, 3, 99], [0, 3, 99]]], [[[0, 1], [1, 1], [1, 2], [0, 2]]]]}},
              {"type": "Feature", "geometry": null},
              {"type": "Feature", "geometry": {"type": "Polygon", "coordinates": [[[170, 0], [190, 0], [190, 5], [170, 5]]]}}
            ], "type": "FeatureCollection"}""");

    @Test
    void featuresKeepTheirOrderAndNames() {
        assertThat(FILE.names()).containsExactly("frame", "7", "", "");
    }

    @Test
    void anEdgeBelongsToTheSideEastOrNorthOfIt() {
        assertThat(at(FILE, 5e6, 0)).containsExactly(0);
        assertThat(at(FILE, 5e6, 10e6)).isEmpty();
        assertThat(at(FILE, 0, 5e6)).containsExactly(0);
        assertThat(at(FILE, 10e6, 5e6)).isEmpty();
        assertThat(at(FILE, 5e6, 4e6)).isEmpty();
        assertThat(at(FILE, 5e6, 6e6)).containsExactly(0);
        assertThat(at(FILE, 1e6, 3e6)).containsExactly(0);
        assertThat(at(FILE, 1e6, 3e6 - 1)).containsExactly(0, 1);
    }

    @Test
    void overlappingPartsCountOnce() {
        assertThat(at(FILE, 1.5e6, 0.5e6)).containsExactly(0, 1);
    }

    @Test
    void longitudesMayPassTheAntimeridian() {
        assertThat(at(FILE, 1e6, -180e6)).containsExactly(3);
        assertThat(at(FILE, 1e6, -170e6)).isEmpty();
    }

    /** The JDK's shapes own their edges by the same rule. */
    @Property(tries = 200)
    void agreesWithTheJdkOnTangledPolygons(@ForAll long seed) {
        Random random = new Random(seed);
        Path2D.Double shape = new Path2D.Double(Path2D.WIND_EVEN_ODD);
        List<String> positions = new ArrayList<>();
        for (int corner = random.nextInt(3, 40); corner > 0; corner--) {
            int x = random.nextInt(-12, 12);
            int y = random.nextInt(-12, 12);
            if (positions.isEmpty()) {
                shape.moveTo(x, y);
            }
            shape.lineTo(x, y);
            positions.add("[%de-6, %de-6]".formatted(x, y));
        }
        RegionFile file = RegionFile.read("", "{\"type\": \"Polygon\", \"coordinates\": [" + positions + "]}");
        for (int x = -13; x <= 13; x++) {
            for (int y = -13; y <= 13; y++) {
                assertThat(at(file, y, x).isEmpty()).as("%d, %d", x, y).isEqualTo(!shape.contains(x, y));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'type': 'Feature', 'coordinates': RINGS}",
                "{'type': 'Feature', 'Geometry': POLYGON}",
                "{'type': 'GeometryCollection', 'coordinates': RINGS}",
                "{'type': 'Polygon', 'coordinates': RINGS, 'geometries': [POLYGON]}",
                "{'type': 'FeatureCollection', 'geometry': POLYGON, 'features': [POLYGON]}"
            })
    void refusesAShapeUnderAKeyThatItsTypeDoesNotHave(String text) {
        String json = text.replace("POLYGON", "{'type': 'Polygon', 'coordinates': RINGS}")
                .replace("RINGS", "[[[0, 0], [1, 0], [1, 1]]]")
                .replace('\'', '"');
        assertThatThrownBy(() -> RegionFile.read("x", json)).hasMessageContaining("its shape under");
    }

    @Test
    void refusesAShapeThatIsGivenTwice() {
        String ring = "\"coordinates\": [[[0, 0], [1, 0], [1, 1]]]";
        assertThatThrownBy(() -> RegionFile.read("x", "{\"type\": \"Polygon\", %s, %s}".formatted(ring, ring)))
                .hasMessageContaining("twice");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "{\"type\": \"FeatureCollection\", \"features\": []}",
                "{\"type\": \"Point\", \"coordinates\": [1, 2]}",
                "{\"type\": \"Polygon\", \"coordinates\": [[0, 0], [1, 0], [1, 1]]}",
                "{\"type\": \"Polygon\", \"coordinates\": [[[0, 0], [1, 0], [500000, 4000000]]]}",
                "{\"type\": \"Polygon\", \"coordinates\": [[[0, 0], [1, 0], [1, 1"
            })
    void refusesWhatIsNoArea(String text) {
        assertThatThrownBy(() -> RegionFile.read("x", text)).hasFieldOrPropertyWithValue("code", ErrorCode.BAD_JOB);
    }

    private static List<Integer> at(RegionFile file, double latitude, double longitude) {
        List<Integer> regions = new ArrayList<>();
        file.index().forEachAt((int) latitude, (int) longitude, regions::add);
        return regions;
    }
}
