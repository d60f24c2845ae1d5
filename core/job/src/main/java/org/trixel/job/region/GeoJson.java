package org.trixel.job.region;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.google.common.base.Ascii;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;

/**
 * A GeoJSON object, reduced to the members that {@link RegionFile} needs. It is read by a streaming parser, since a
 * general JSON tree takes twenty times the file's size.
 *
 * @param children its features, its geometry or its geometries
 * @param coordinates nested lists; a list of positions is an {@code int[]} of latitudes and longitudes in turn
 */
record GeoJson(
        String type,
        String name,
        String id,
        List<GeoJson> children,
        @Nullable Object coordinates) {
    private static final int MAX_PARTS = 500_000;
    private static final int MAX_NAME = 128;
    private static final int MAX_STRING_LENGTH = 1 << 20;
    private static final int BYTES_PER_PART = 100;
    private static final int POSITIONS_PER_CHARGE = 1024;
    private static final Set<String> SHAPE_KEYS = Set.of("type", "geometry", "features", "geometries", "coordinates");
    private static final Map<String, String> SHAPE_KEY_OF_TYPE = Map.of(
            "FeatureCollection", "features",
            "Feature", "geometry",
            "GeometryCollection", "geometries",
            "MultiPolygon", "coordinates",
            "Polygon", "coordinates");

    /** Two ints in the ring, and as many in its builder. */
    private static final int BYTES_PER_POSITION = 16;

    private static final JsonFactory JSON = JsonFactory.builder()
            // Otherwise the factory keeps the keys of every file that it has read.
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            // Python writes a missing number among the properties as NaN.
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(64)
                    .maxStringLength(MAX_STRING_LENGTH)
                    .build())
            .build();

    /** @param labelProperty the property that names a feature, in any case */
    static GeoJson read(String text, String labelProperty) throws IOException {
        try (JsonParser parser = JSON.createParser(text.startsWith("\uFEFF") ? text.substring(1) : text)) {
            parser.nextToken();
            GeoJson root = new Reader(parser, labelProperty).object();
            if (parser.nextToken() != null) {
                throw new IOException("more text follows its first object");
            }
            return root;
        }
    }

    private static final class Reader {
        private final JsonParser parser;
        private final String labelProperty;
        private int parts;
        private int positionCount;

        Reader(JsonParser parser, String labelProperty) {
            this.labelProperty = labelProperty;
            this.parser = parser;
        }

        GeoJson object() throws IOException {
            expect(JsonToken.START_OBJECT, "an object");
            countPart();
            String type = "";
            String name = "";
            String id = "";
            List<GeoJson> children = new ArrayList<>();
            Object coordinates = null;
            Set<String> seen = new HashSet<>();
            while (parser.nextToken() == JsonToken.FIELD_NAME) {
                String key = parser.currentName();
                if (SHAPE_KEYS.contains(key) && !seen.add(key)) {
                    throw new IOException("an object has the key '%s' twice".formatted(key));
                }
                if (parser.nextToken() == JsonToken.VALUE_NULL) {
                    continue;
                }
                switch (key) {
                    case "type" -> type = label();
                    case "id" -> id = label();
                    case "properties" -> name = nameAmongProperties();
                    case "geometry" -> children.add(object());
                    case "features", "geometries" -> addObjects(children);
                    case "coordinates" -> coordinates = coordinates();
                    case "crs" -> CoordinateSystems.check(parser);
                    default -> parser.skipChildren();
                }
            }
            String shapeKey = SHAPE_KEY_OF_TYPE.get(type);
            if (shapeKey != null && !seen.equals(Set.of("type", shapeKey))) {
                throw problem("a %s must have its shape under '%s', and nowhere else,".formatted(type, shapeKey));
            }
            return new GeoJson(type, name, id, children, coordinates);
        }

        private void addObjects(List<GeoJson> objects) throws IOException {
            expect(JsonToken.START_ARRAY, "a list");
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                objects.add(object());
            }
        }

        private String nameAmongProperties() throws IOException {
            expect(JsonToken.START_OBJECT, "an object");
            String name = "";
            while (parser.nextToken() == JsonToken.FIELD_NAME) {
                boolean isName = parser.currentName().equalsIgnoreCase(labelProperty);
                parser.nextToken();
                name = isName && name.isEmpty() ? label() : name;
                parser.skipChildren();
            }
            return name;
        }

        private String label() throws IOException {
            parser.skipChildren();
            String text = parser.getValueAsString("");
            boolean isMissing = parser.currentToken().isNumeric() && text.equals("NaN");
            String label = isMissing ? "" : Ascii.truncate(text, MAX_NAME, "");
            MemoryAccount.current().add(MemoryUse.REGIONS, 2L * label.length());
            return label;
        }

        /** A position alone is a {@code double[]}. */
        private Object coordinates() throws IOException {
            expect(JsonToken.START_ARRAY, "a list");
            if (parser.nextToken().isNumeric()) {
                return position();
            }
            countPart();
            List<Object> items = new ArrayList<>();
            IntStream.Builder ring = IntStream.builder();
            for (; parser.currentToken() != JsonToken.END_ARRAY; parser.nextToken()) {
                Object item = coordinates();
                if (item instanceof double[] position) {
                    ring.add(Microdegrees.round(position[1])).add(Microdegrees.round(position[0]));
                } else {
                    items.add(item);
                }
            }
            int[] positions = ring.build().toArray();
            if (positions.length > 0 && !items.isEmpty()) {
                throw problem("positions are mixed with lists");
            }
            return positions.length > 0 ? positions : items;
        }

        private double[] position() throws IOException {
            if (++positionCount % POSITIONS_PER_CHARGE == 0) {
                MemoryAccount.current().add(MemoryUse.REGIONS, BYTES_PER_POSITION * POSITIONS_PER_CHARGE);
                YieldPoint.offer();
            }
            double longitude = parser.getDoubleValue();
            if (!parser.nextToken().isNumeric()) {
                throw problem("a position needs a longitude and a latitude");
            }
            double latitude = parser.getDoubleValue();
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                parser.skipChildren(); // Heights do not matter.
            }
            // A little slack, since outlines are often drawn past a pole so as to hold it.
            if (!(Math.abs(longitude) <= 540 && Math.abs(latitude) <= 91)) {
                throw problem("[%s, %s] is not [longitude, latitude]".formatted(longitude, latitude));
            }
            return new double[] {longitude, latitude};
        }

        private void countPart() throws IOException {
            MemoryAccount.current().add(MemoryUse.REGIONS, BYTES_PER_PART);
            YieldPoint.offer();
            if (++parts > MAX_PARTS) {
                throw problem("it passes the limit of %,d features, polygons and rings".formatted(MAX_PARTS));
            }
        }

        private void expect(JsonToken token, String description) throws IOException {
            if (parser.currentToken() != token) {
                throw problem("expected " + description);
            }
        }

        private IOException problem(String what) {
            return new IOException(what + " at line " + parser.currentLocation().getLineNr());
        }
    }
}
