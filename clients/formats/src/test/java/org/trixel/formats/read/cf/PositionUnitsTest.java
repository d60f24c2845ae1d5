package org.trixel.formats.read.cf;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.formats.read.cf.CoordinateRole.LATITUDE;
import static org.trixel.formats.read.cf.CoordinateRole.LONGITUDE;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.trixel.formats.read.array.ArrayAttributes;

class PositionUnitsTest {
    private static final PackingChoice USUAL = PackingChoice.parse("usual");
    private static final ArrayAttributes NO_ATTRIBUTES = new ArrayAttributes(Map.of());

    @Test
    void theSpellingsOfPlainDegreesAreRead() {
        String either = "|1|none|NoUnits|deg|Deg.|DEGREES|degree|[deg]|°|decimal degrees (WGS84)|Decimal_Degree|DD"
                + "|arc_degree|arcdeg|angular_degree|degrees of arc|1 degree|degrees_true|decimal-degrees";
        assertRead(
                LATITUDE, either + "|degrees_north|degree_N|degreesN|degN|deg N|Degrees North|°N|N|degrees latitude");
        assertRead(LATITUDE, "0-90 degrees|degrees +/-90|degrees_north (-90 to 90)|degrees [-90.0, +90.0]|deg, +N");
        assertRead(LONGITUDE, either + "|degrees_east|degreeE|degrees E|deg_lon|degrees, positive eastward");
        assertRead(LONGITUDE, "0-360 degrees|degrees_east (-180..180)|degrees ±180");
    }

    @Test
    void otherUnitsAreRefusedUntilTheUserVouchesForThem() {
        String either = "cdeg|µdeg|udeg|degrees/60|degrees e-2|degrees E7|degrees (scaled by 100)|100ths of a degree"
                + "|0.01|1e-6|0.01°|%|minutes|DDMM.MM|degrees minutes|dms|gon|grad|semicircles|mrad|-degrees|Grad Nord";
        assertDoubted(LATITUDE, either + "|degrees_east|degrees N/S|degree(s)|degrees from the pole|deg 0-180");
        assertDoubted(LONGITUDE, either + "|degrees_north|degrees (west is negative)|deg, W -ve|hours");
        assertDoubted(LONGITUDE, "degrees (-180 W to 180)|degrees [-180 west, +180]|degree (s)");
    }

    @Test
    void nobodyCanVouchForUnitsThatArePlainlyWrong() {
        for (String units : List.of("radians", "0.01 degrees", "degrees/100", "arcsec", "degrees_west")) {
            assertThatThrownBy(() -> check(LONGITUDE, units, USUAL), units).hasMessageNotContaining("--packing");
        }
    }

    @Test
    void nobodyCanVouchForAPlainMentionOfWestOrSouth() {
        String spellings = "°W|W|west|degW|degrees (west)|degrees west of Greenwich|degrees-west|degrees west (0-360)"
                + "|degrees_west (-180 to 180)|°S|degS|degrees_S|deg. S|degrees southward|decimal degrees South";
        for (String units : spellings.split("\\|", -1)) {
            CoordinateRole role = units.matches(".*[Ww]($|est).*") ? LONGITUDE : LATITUDE;
            assertThatThrownBy(() -> check(role, units, USUAL), units).hasMessageContaining("Change its sign");
        }
    }

    @Test
    void withoutUnitsATitleMaySayRadians() {
        ArrayAttributes titled = NO_ATTRIBUTES.with("long_name", "latitude (radians)");
        assertThatThrownBy(() -> PositionUnits.check(LATITUDE, "p", titled, PackingChoice.NONE))
                .hasMessageContaining("radians");
    }

    private static void assertRead(CoordinateRole role, String spellings) {
        for (String units : spellings.split("\\|", -1)) {
            assertThatCode(() -> check(role, units, PackingChoice.NONE)).doesNotThrowAnyException();
        }
    }

    private static void assertDoubted(CoordinateRole role, String spellings) {
        for (String units : spellings.split("\\|", -1)) {
            assertThatThrownBy(() -> check(role, units, PackingChoice.NONE), "%s", units)
                    .hasMessageContaining("--packing usual");
            check(role, units, USUAL);
        }
    }

    private static void check(CoordinateRole role, String units, PackingChoice packing) {
        PositionUnits.check(role, "p", NO_ATTRIBUTES.with("units", units), packing);
    }
}
