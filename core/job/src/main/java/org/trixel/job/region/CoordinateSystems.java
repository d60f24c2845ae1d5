package org.trixel.job.region;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.base.Ascii;
import java.io.IOException;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Checks the {@code crs} member of GeoJSON. Other systems than the accepted ones may count from another meridian, or in
 * other units, and their coordinates would still look like degrees.
 */
final class CoordinateSystems {
    /** Longitude and latitude on WGS 84, on ETRS89, and on NAD83 with its realisations, as a code, a URN or a URL. */
    private static final Pattern ACCEPTED = Pattern.compile(
            "((urn:[\\w:-]+:|https?://[\\w./]+/)?epsg[:/]([\\d.]*[:/])?)?(4326|4979|4258|4937|4269|4152|4617|4759|6318)"
                    + "|([\\w:./-]+[:/])?crs:?(84h?|83)|wgs ?84|nad83|etrs89",
            Pattern.CASE_INSENSITIVE);

    private static final Set<String> NAMING_KEYS = Set.of("properties", "name", "code", "urn", "href");

    private CoordinateSystems() {}

    /** Consumes the member's value, at whose first token the parser stands. */
    static void check(JsonParser parser) throws IOException {
        String name = Ascii.truncate(name(parser), 100, "...");
        if (!ACCEPTED.matcher(name).matches()) {
            throw new IOException(
                    ("its crs, '%s', is not the longitude and latitude of WGS 84, NAD83 or ETRS89. Convert "
                                    + "it, as with 'ogr2ogr -t_srs EPSG:4326 NEW.geojson OLD.geojson' or geopandas' to_crs(4326)")
                            .formatted(name));
        }
    }

    private static String name(JsonParser parser) throws IOException {
        if (parser.currentToken() != JsonToken.START_OBJECT) {
            return parser.skipChildren().getValueAsString("");
        }
        String name = "";
        while (parser.nextToken() == JsonToken.FIELD_NAME) {
            boolean names = NAMING_KEYS.contains(parser.currentName());
            parser.nextToken();
            String value = name(parser);
            name = names ? value : name;
        }
        return name;
    }
}
