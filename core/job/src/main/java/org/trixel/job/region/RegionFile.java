package org.trixel.job.region;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.trixel.job.text.JobFormats;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * The parsed GeoJSON file of a job that groups by {@code regions}. Each feature is a region, numbered in the file's
 * order.
 *
 * @param names empty for a feature that has none
 */
public record RegionFile(List<String> names, RegionIndex index) {
    public static final int MAX_TEXT = 32 << 20;

    /** The features of a file of Points, in microdegrees, with longitudes wrapped. */
    public record Points(List<String> names, int[] latitudes, int[] longitudes) {}

    private interface ShapeReader<T> {
        T read(List<GeoJson> features, List<String> names) throws IOException;
    }

    /** Whether the value of a job's {@code regions} is GeoJSON, and not the name of a file. */
    public static boolean isInline(String regions) {
        return regions.strip().startsWith("{") && regions.strip().endsWith("}");
    }

    /** Labels each feature by its {@code name}, or else by its id. */
    public static RegionFile read(String regions, String fileContent) {
        return read(regions, fileContent, Optional.empty(), JobFormats.NEWEST);
    }

    /**
     * @param regions what the job has under that key: GeoJSON, or the name of a file
     * @param fileContent the text of that file, if it names one
     * @param label the property that labels the features
     */
    public static RegionFile read(String regions, String fileContent, Optional<String> label, JobFormats formats) {
        return read(regions, fileContent, label, "polygons", (features, names) -> polygons(features, names, formats));
    }

    /** As {@link #read}, for a file of only Points. */
    public static Points readPoints(String regions, String fileContent, Optional<String> label) {
        return read(regions, fileContent, label, "Points", RegionFile::points);
    }

    private static <T> T read(
            String regions, String fileContent, Optional<String> label, String shapes, ShapeReader<T> reader) {
        String geoJson = isInline(regions) ? regions : fileContent;
        String subject = isInline(regions) ? "The job's GeoJSON" : "The regions file '%s'".formatted(regions);
        if (geoJson.length() > MAX_TEXT) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "%s has %,d characters, and the limit is %,d. Simplify its outlines.",
                    subject,
                    geoJson.length(),
                    MAX_TEXT);
        }
        try {
            return of(GeoJson.read(geoJson, label.orElse("name")), label, reader);
        } catch (IOException e) {
            throw new TrixelException(
                            ErrorCode.BAD_JOB,
                            "%s cannot be used: %s. Give a GeoJSON FeatureCollection of %s, "
                                    + "in degrees of longitude and latitude.",
                            subject,
                            e instanceof JsonProcessingException syntax ? syntax.getOriginalMessage() : e.getMessage(),
                            shapes)
                    .causedBy(e);
        }
    }

    private static <T> T of(GeoJson root, Optional<String> label, ShapeReader<T> reader) throws IOException {
        List<GeoJson> features = root.type().equals("FeatureCollection") ? root.children() : List.of(root);
        if (features.isEmpty()) {
            throw new IOException("it has no features");
        }
        if (label.isPresent()
                && features.stream().allMatch(feature -> feature.name().isEmpty())) {
            throw new IOException("no feature has the property '%s', which 'label' names".formatted(label.get()));
        }

        List<String> names = features.stream()
                .map(feature -> feature.name().isEmpty() ? feature.id() : feature.name())
                .toList();
        return reader.read(features, names);
    }

    private static Points points(List<GeoJson> features, List<String> names) throws IOException {
        Points points = new Points(names, new int[names.size()], new int[names.size()]);
        for (int region = 0; region < features.size(); region++) {
            GeoJson feature = features.get(region);
            GeoJson shape = feature.children().size() == 1 ? feature.children().getFirst() : feature;
            if (!shape.type().equals("Point")
                    || !(shape.coordinates() instanceof double[] position)
                    || Math.abs(position[1]) > 90) {
                throw new IOException("feature %d is no Point on the globe, as 'regrid' needs".formatted(region));
            }
            points.latitudes[region] = Microdegrees.round(position[1]);
            points.longitudes[region] = Microdegrees.longitude(position[0]);
        }
        return points;
    }

    private static RegionFile polygons(List<GeoJson> features, List<String> names, JobFormats formats)
            throws IOException {
        List<Polygon> polygons = new ArrayList<>();
        for (int region = 0; region < features.size(); region++) {
            collect(features.get(region), region, formats, polygons);
        }
        for (Polygon polygon : polygons) {
            if (polygon.hasDoubtfulTurn() && !formats.isBeforeFormat9()) {
                throw new IOException(
                        ("feature %d has an edge that spans 360 degrees of longitude, which may mean right round the globe or no"
                                        + " distance at all. To take in a pole, close the ring through it, as with [180, -90], [-180, -90]."
                                        + " To cross the antimeridian, cut the shape there, or let its longitudes run on past 180."
                                        + " To go right round, add a corner halfway along the edge")
                                .formatted(polygon.region()));
            }
        }
        return new RegionFile(names, new RegionIndex(polygons));
    }

    private static void collect(GeoJson object, int region, JobFormats formats, List<Polygon> polygons)
            throws IOException {
        switch (object.type()) {
            case "Feature", "GeometryCollection" -> {
                for (GeoJson child : object.children()) {
                    collect(child, region, formats, polygons);
                }
            }
            case "Polygon" -> polygons.add(polygon(object.coordinates(), region, formats));
            case "Point" ->
                throw new IOException(
                        "feature %d has the type 'Point', which has no area (for values at points, add 'regrid: nearest' or 'regrid: bilinear')"
                                .formatted(region));
            case "MultiPolygon" -> {
                for (Object part : items(object.coordinates(), region)) {
                    polygons.add(polygon(part, region, formats));
                }
            }
            default ->
                throw new IOException(
                        "feature %d has the type '%s', which has no area".formatted(region, object.type()));
        }
    }

    private static Polygon polygon(@Nullable Object coordinates, int region, JobFormats formats) throws IOException {
        List<int[]> rings = new ArrayList<>();
        for (Object item : items(coordinates, region)) {
            if (!(item instanceof int[] ring) || ring.length < 6) {
                throw new IOException(
                        "a ring of feature %d is not a list of three or more positions".formatted(region));
            }
            if (!formats.isGrandfathered()) {
                checkEdges(ring, region);
            }
            rings.add(ring);
        }
        if (formats.isBeforeFormat8() || rings.size() < 2) {
            return new Polygon(region, rings);
        }
        Polygon outline = new Polygon(region, rings.subList(0, 1));
        List<Polygon> holes = new ArrayList<>();
        for (int[] ring : rings.subList(1, rings.size())) {
            Polygon hole = new Polygon(region, List.of(ring));
            if (hole.south() < hole.north() && hole.west() < hole.east() && !outline.holdsPartOf(ring)) {
                throw new IOException(
                        "a hole of feature %d lies outside its polygon. If it is another part of the area, make the feature a MultiPolygon; otherwise remove it"
                                .formatted(region));
            }
            holes.add(hole);
        }
        return outline.less(holes);
    }

    /** Edges of a whole turn are left to {@link WholeTurns}. */
    private static void checkEdges(int[] ring, int region) throws IOException {
        for (int at = 1; at < ring.length; at += 2) {
            int from = ring[at];
            int to = ring[(at + 2) % ring.length];
            int span = Math.abs(to - from);
            if (span > Microdegrees.FULL_TURN / 2 && span < Microdegrees.FULL_TURN) {
                throw new IOException(
                        ("feature %d has an edge from longitude %s to %s, which spans over 180 degrees and "
                                        + "may mean either way round. To cross the antimeridian, cut the shape there, or let its "
                                        + "longitudes run on past 180. To go the long way, add a corner halfway along the edge")
                                .formatted(region, from / 1e6, to / 1e6));
            }
        }
    }

    private static List<?> items(@Nullable Object coordinates, int region) throws IOException {
        if (!(coordinates instanceof List<?> items)) {
            throw new IOException(
                    "the coordinates of feature %d are not nested as its type requires".formatted(region));
        }
        return items;
    }
}
