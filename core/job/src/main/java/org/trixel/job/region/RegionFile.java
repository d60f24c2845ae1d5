package org.trixel.job.region;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * The parsed GeoJSON file of a job that groups by {@code regions}. Each feature is a region, numbered in the file's
 * order.
 *
 * @param names empty for a feature that has none
 */
public record RegionFile(List<String> names, RegionIndex index) {
    private static final int MAX_TEXT = 32 << 20;

    /** @param fileName for messages */
    public static RegionFile read(String fileName, String geoJson) {
        if (geoJson.length() > MAX_TEXT) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The regions file '%s' has %,d characters, and the limit is %,d. Simplify its outlines.",
                    fileName,
                    geoJson.length(),
                    MAX_TEXT);
        }
        try {
            return of(GeoJson.read(geoJson));
        } catch (IOException e) {
            throw new TrixelException(
                            ErrorCode.BAD_JOB,
                            "The regions file '%s' cannot be used: %s. Give a GeoJSON FeatureCollection of polygons, "
                                    + "in degrees of longitude and latitude.",
                            fileName,
                            e instanceof JsonProcessingException syntax ? syntax.getOriginalMessage() : e.getMessage())
                    .causedBy(e);
        }
    }

    private static RegionFile of(GeoJson root) throws IOException {
        List<GeoJson> features = root.type().equals("FeatureCollection") ? root.children() : List.of(root);
        if (features.isEmpty()) {
            throw new IOException("it has no features");
        }
        List<Polygon> polygons = new ArrayList<>();
        for (int region = 0; region < features.size(); region++) {
            collect(features.get(region), region, polygons);
        }
        return new RegionFile(features.stream().map(GeoJson::name).toList(), new RegionIndex(polygons));
    }

    private static void collect(GeoJson object, int region, List<Polygon> polygons) throws IOException {
        switch (object.type()) {
            case "Feature", "GeometryCollection" -> {
                for (GeoJson child : object.children()) {
                    collect(child, region, polygons);
                }
            }
            case "Polygon" -> polygons.add(polygon(object.coordinates(), region));
            case "MultiPolygon" -> {
                for (Object part : items(object.coordinates(), region)) {
                    polygons.add(polygon(part, region));
                }
            }
            default ->
                throw new IOException(
                        "feature %d has the type '%s', which has no area".formatted(region, object.type()));
        }
    }

    private static Polygon polygon(@Nullable Object coordinates, int region) throws IOException {
        List<int[]> rings = new ArrayList<>();
        for (Object item : items(coordinates, region)) {
            if (!(item instanceof int[] ring) || ring.length < 6) {
                throw new IOException(
                        "a ring of feature %d is not a list of three or more positions".formatted(region));
            }
            rings.add(ring);
        }
        return new Polygon(region, rings);
    }

    private static List<?> items(@Nullable Object coordinates, int region) throws IOException {
        if (!(coordinates instanceof List<?> items)) {
            throw new IOException(
                    "the coordinates of feature %d are not nested as its type requires".formatted(region));
        }
        return items;
    }
}
