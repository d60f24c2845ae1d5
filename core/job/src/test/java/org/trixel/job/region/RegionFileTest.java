package org.trixel.job.region;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.awt.geom.Path2D;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.job.text.JobFormats;
import org.trixel.job.text.JobTextParser;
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

    @Property(tries = 200)
    void aRasterHasTheRegionsOfEachOfItsPositions(@ForAll long seed) {
        Random random = new Random(seed);
        // Corners and positions share a coarse lattice, so that many positions lie on edges.
        String features = Stream.generate(() -> Stream.of(tangledRing(random), tangledRing(random))
                        .collect(Collectors.joining("],[", "{\"type\": \"MultiPolygon\", \"coordinates\": [[", "]]}")))
                .map("{\"type\": \"Feature\", \"geometry\": %s}"::formatted)
                .limit(4)
                .collect(Collectors.joining(","));
        RegionFile file = read("{\"type\": \"FeatureCollection\", \"features\": [%s]}".formatted(features));
        int step = 500_000 - random.nextInt(2);
        int[] latitudes = IntStream.range(0, 32)
                .map(row -> 90_000_000 - (31 - row) * step)
                .toArray();
        int[] longitudes = IntStream.range(0, random.nextInt(1, 65))
                .map(column -> Math.floorMod(345_000_000 + column * step, 360_000_000) - 180_000_000)
                .toArray();
        long[][] found = new long[4][latitudes.length];
        long[][] expected = new long[4][latitudes.length];

        file.index().rasterise(latitudes, longitudes, (region, rows) -> found[region] = rows.clone());

        for (int row = 0; row < latitudes.length; row++) {
            for (int column = 0; column < longitudes.length; column++) {
                for (int region : at(file, latitudes[row], longitudes[column])) {
                    expected[region][row] |= 1L << column;
                }
            }
        }
        assertThat(found).isDeepEqualTo(expected);
    }

    private static String tangledRing(Random random) {
        int west = random.nextBoolean() ? 168 : -192;
        return Stream.generate(() -> "[%d, %d]".formatted(west + random.nextInt(25), 90 - random.nextInt(14)))
                .limit(random.nextInt(3, 9))
                .collect(Collectors.joining(",", "[", "]"));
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

    @Test
    void theNorthPoleBelongsToTheSideSouthOfIt() {
        RegionFile sectors = read("""
                {'type': 'FeatureCollection', 'features': [
                  {'type': 'Polygon', 'coordinates': [[[-180, 60], [180, 60], [180, 90], [-180, 90]]]},
                  {'type': 'Polygon', 'coordinates': [[[0, 60], [50, 60], [10, 90], [0, 90]]]},
                  {'type': 'Polygon', 'coordinates': [[[10, 60], [20, 60], [20, 91], [10, 91]]]},
                  {'type': 'Polygon', 'coordinates': [[[0, 60], [20, 60], [20, 89.999999], [0, 89.999999]]]}]}""");
        assertThat(at(sectors, 90e6, -180e6)).containsExactly(0);
        assertThat(at(sectors, 90e6, 10e6 - 1)).containsExactly(0, 1);
        assertThat(at(sectors, 90e6, 10e6)).containsExactly(0, 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"[160, 0], [-140, 0], [-140, 9], [160, 9]", "[-90, 0], [0, 9], [90.000001, 1]"})
    void refusesAnEdgeThatMayGoEitherWayRound(String ring) {
        assertThatThrownBy(() -> read("{'type': 'Polygon', 'coordinates': [[" + ring + "]]}"))
                .hasMessageContaining("antimeridian");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[-180, -70], [-60, -65], [60, -75], [180, -70], [-180, -70]",
                "[0, 70], [120, 75], [240, 75], [360, 71]",
                "[-180, 60], [0, 60], [180, 60]",
                "[-180, -70], [-60, -65], [60, -75], [180, -70], [180, -71], [-180, -71]",
                "[170, 0], [180, 0], [-180, 0], [-170, 0], [-170, 9], [-180, 9], [180, 9], [170, 9]",
                "[-170, 0], [-170, 9], [0, 9], [170, 9], [170, 0], [0, 0]], [[-180, 4], [0, 5], [180, 4]"
            })
    void refusesARingThatMayTakeBothEndsOfTheMapForOnePlace(String ring) {
        String text = "{\"type\": \"Polygon\", \"coordinates\": [[" + ring + "]]}";
        assertThatThrownBy(() -> read(text)).hasMessageContaining("close the ring through it");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[-180, -70], [-60, -65], [60, -75], [180, -70], [180, -90], [-180, -90], [-180, -70]",
                "[-180, -70], [-60, -65], [60, -75], [180, -70], [180, -85], [180, -85], [-180, -85]",
                "[-181, -82], [181, -82], [181, 5], [-181, 5]",
                "[0, -89], [360, -85], [360, 9], [0, 5], [0, -89]",
                "[-180, -90], [180, -90], [0, 0]"
            })
    void aBandOrACapMayHaveEdgesOfAWholeTurn(String ring) {
        assertThat(at(read("{'type': 'Polygon', 'coordinates': [[" + ring + "]]}"), -80e6, 10e6))
                .containsExactly(0);
    }

    @Test
    void notANumberIsAMissingPropertyButNoPosition() {
        String text = "{'type': 'Feature', 'id': 4, 'properties': {'area': Infinity, 'name': NaN}, 'geometry':"
                + " {'type': 'Polygon', 'coordinates': [[[0, 0], [9, 0], [9, %s]]]}}";
        assertThat(read(text.formatted("9")).names()).containsExactly("4");
        assertThatThrownBy(() -> read(text.formatted("NaN"))).hasMessageContaining("is not [longitude, latitude]");
    }

    @Test
    void bothRemediesForALongEdgeWork() {
        RegionFile file = read("""
                {'type': 'FeatureCollection', 'features': [
                  {'type': 'Polygon', 'coordinates': [[[160, 0], [220, 0], [220, 9], [160, 9]]]},
                  {'type': 'Polygon', 'coordinates': [[[160, 0], [-20, 0], [-140, 0], [-140, 9], [10, 9], [160, 9]]]}]}""");
        assertThat(at(file, 5e6, -170e6)).containsExactly(0);
        assertThat(at(file, 5e6, 0)).containsExactly(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "null",
                "'EPSG:4326'",
                "{'type': 'EPSG', 'properties': {'code': 4258}}",
                "{'properties': {'name': 'urn:ogc:def:crs:OGC:1.3:CRS84'}, 'type': 'name'}",
                "{'type': 'name', 'properties': {'name': 'urn:ogc:def:crs:EPSG::4269'}}",
                "{'type': 'name', 'properties': {'name': 'http://www.opengis.net/def/crs/EPSG/0/4326'}}"
            })
    void takesLongitudeAndLatitudeUnderAnyOfTheirNames(String crs) {
        assertThat(at(triangleIn(crs), 1e6, 2e6)).containsExactly(0);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{}",
                "[4326]",
                "'EPSG:14326'",
                "'ESRI:4326'",
                "{'type': 'link', 'properties': {'href': 'outline.prj'}}",
                "{'type': 'name', 'properties': {'name': 'urn:ogc:def:crs:OGC:1.3:CRS27'}}",
                "{'type': 'name', 'properties': {'name': 'urn:ogc:def:crs:EPSG::4805'}}"
            })
    void refusesAnyOtherCoordinateSystem(String crs) {
        assertThatThrownBy(() -> triangleIn(crs)).hasMessageContaining("its crs");
    }

    @Test
    void anyPropertyMayLabelTheFeatures() {
        String text = "{\"type\": \"Feature\", \"geometry\": null, \"properties\": {\"name\": \"a\", \"HYBAS\": 12}}";
        assertThat(RegionFile.read("x", text, Optional.of("HYBAS"), JobFormats.NEWEST)
                        .names())
                .containsExactly("12");
        assertThatThrownBy(() -> RegionFile.read("x", text, Optional.of("basin"), JobFormats.NEWEST))
                .hasMessageContaining("'basin'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"group: {regions: %s}", "group: {regions: '%s'}", "{\"group\": {\"regions\": %s}}"})
    void aJobMayHoldItsGeoJson(String job) {
        String regions = JobTextParser.read(job.formatted("""
                        {"type": "FeatureCollection", "features": [{"type": "Feature", "id": "010", "properties": null, \
                        "geometry": {"type": "MultiPolygon", "coordinates": [[[[0, -1e-05], [9.5, 0], [9, 9]]]]}}]}"""))
                .get("group")
                .get("regions")
                .text();
        RegionFile file = RegionFile.read(regions, "");
        assertThat(file.names()).containsExactly("010");
        assertThat(at(file, 1e6, 9.4e6)).containsExactly(0);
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

    @Test
    void aHoleAddsNothingWhereItLeavesItsPolygonOrMeetsAnother() {
        String text = ("{'type': 'Polygon', 'coordinates': [[[0, 0], [9, 0], [9, 9], [0, 9]],"
                        + " [[5, 2], [12, 2], [12, 6], [5, 6]], [[3, 4], [7, 4], [7, 8], [3, 8]]]}")
                .replace('\'', '"');
        RegionFile file = read(text);
        assertThat(at(file, 1e6, 1e6)).containsExactly(0);
        assertThat(at(file, 3e6, 10e6)).isEmpty();
        assertThat(at(file, 5e6, 6e6)).isEmpty();
        RegionFile earlier = RegionFile.read("x", text, Optional.empty(), new JobFormats(7, 7, false));
        assertThat(at(earlier, 3e6, 10e6)).containsExactly(0);
    }

    @Test
    void refusesAHoleThatMayBeAnIsland() {
        assertThatThrownBy(() -> read(
                        "{'type': 'Polygon', 'coordinates': [[[0, 0], [9, 0], [9, 9]], [[0, 5], [2, 5], [2, 7]]]}"))
                .hasMessageContaining("MultiPolygon");
    }

    private static RegionFile triangleIn(String crs) {
        return read(
                "{'type': 'Feature', 'geometry': {'type': 'Polygon', 'crs': %s, 'coordinates': [[[0, 0], [9, 0], [9, 9]]]}}"
                        .formatted(crs));
    }

    private static RegionFile read(String text) {
        return RegionFile.read("x", text.replace('\'', '"'));
    }

    private static List<Integer> at(RegionFile file, double latitude, double longitude) {
        List<Integer> regions = new ArrayList<>();
        file.index().forEachAt((int) latitude, (int) longitude, regions::add);
        return regions;
    }
}
