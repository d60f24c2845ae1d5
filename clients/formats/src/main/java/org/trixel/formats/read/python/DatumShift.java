package org.trixel.formats.read.python;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.trixel.formats.read.array.ArrayAttributes;

/** Moves positions from the datum that a CF grid mapping names to WGS 84, by way of PROJ, as a GeoTIFF's are moved. */
public final class DatumShift {
    /** About 5 m. PROJ's shift from a datum so near to WGS 84 depends on its version, and a grid's positions must not. */
    private static final double SAME_DATUM_DEGREES = 5e-5;

    private static final List<String> OF_A_DATUM = List.of(
            "crs_wkt",
            "spatial_ref",
            "horizontal_datum_name",
            "geographic_crs_name",
            "towgs84",
            "reference_ellipsoid_name",
            "semi_major_axis",
            "semi_minor_axis",
            "inverse_flattening",
            "earth_radius");
    private static final Pattern NAME_IN_WKT = Pattern.compile("\\b(?:DATUM|ENSEMBLE)\\[\\s*\"([^\"]*)");
    private static final Pattern SHIFT_IN_WKT =
            Pattern.compile("TOWGS84\\[[^\\]]*[1-9]|BOUNDCRS|PRIMEM\\[[^,]*,\\s*-?[0.]*[1-9]");

    /** The commonest datums that need no shift, and so no Python. Names are compared by their letters and digits. */
    private static final Pattern NEAR = Pattern.compile(
            "(?i)|D?(WGS(19)?84|WorldGeodeticSystem1984|ETRS(19)?89"
                    + "|EuropeanTerrestrialReferenceSystem1989|NAD83|NorthAmerican(Datum)?1983|unknown|unnamed|undefined|notspecified|sphere).*");

    private final String mapping;

    private DatumShift(String mapping) {
        this.mapping = mapping;
    }

    /** Empty if the mapping names no datum, or one that is known to lie near WGS 84. */
    public static Optional<DatumShift> of(ArrayAttributes mapping) throws IOException {
        String wkt = wktOf(mapping);
        Matcher inWkt = NAME_IN_WKT.matcher(wkt);
        String name = inWkt.find()
                ? inWkt.group(1)
                : mapping.text(mapping.has("horizontal_datum_name") ? "horizontal_datum_name" : "geographic_crs_name");
        if (NEAR.matcher(name.replaceAll("[\\W_]", "")).matches()
                && !SHIFT_IN_WKT.matcher(wkt).find()
                && !mapping.text("towgs84").matches(".*[1-9].*")) {
            return Optional.empty();
        }
        var attributes = new TreeMap<String, Object>();
        mapping.values().forEach((key, values) -> {
            if (OF_A_DATUM.contains(key) && !mapping.text(key).isEmpty()) {
                attributes.put(key, values.size() == 1 ? values.getFirst() : values);
            }
        });
        return Optional.of(new DatumShift(PythonProcess.JSON.writeValueAsString(attributes)));
    }

    public static String wktOf(ArrayAttributes mapping) {
        return mapping.text(mapping.has("crs_wkt") ? "crs_wkt" : "spatial_ref");
    }

    /** Whether it moves a point by over 5 m, or the point is none. */
    public boolean mattersAt(double latitude, double longitude) {
        double[] point = {latitude, longitude};
        move(point);
        return !(Math.abs(point[0] - latitude) <= SAME_DATUM_DEGREES
                && Math.abs(Math.IEEEremainder(point[1] - longitude, 360)) <= SAME_DATUM_DEGREES);
    }

    /** @param points latitudes and longitudes, in turn */
    public void move(double[] points) {
        ByteBuffer bytes = ByteBuffer.allocate(points.length * Double.BYTES);
        bytes.asDoubleBuffer().put(points);
        ByteBuffer.wrap(PythonProcess.askAny("its datum", Map.of("mapping", mapping, "points", bytes.array())))
                .asDoubleBuffer()
                .get(points);
    }
}
