package org.trixel.formats.read;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.cf.AxisLabels;
import org.trixel.formats.read.cf.LongitudeLabels;
import org.trixel.mesh.Distance;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.dataset.CentreBox;
import org.trixel.model.dataset.DatasetMetadata;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Variable;

/** Gathers the {@link DatasetMetadata} of a sample file. Each instance serves one file. */
final class MetadataReader {
    /** Those that describe a whole series, and not one file or its packing. The most useful come first. */
    private static final List<String> KEPT = List.of(
            "title",
            "long_name",
            "flag_meanings",
            "flag_values",
            "flag_masks",
            "standard_name",
            "cell_methods",
            "summary",
            "description",
            "institution",
            "source",
            "references",
            "license",
            "comment");

    private static final int MAX_TEXT = 1000;

    /** For all variables together. Every node keeps them in memory, and a dataset's definition is limited. */
    private static final int MAX_CHARACTERS = 100_000;

    private static final int DISTANCES_SAMPLED = 10_000;

    private final FileSource source;
    private final CentreBox.Builder box = new CentreBox.Builder();
    private final LongStream.Builder distances = LongStream.builder();

    MetadataReader(FileSource source) {
        this.source = source;
    }

    DatasetMetadata read() throws IOException {
        if (source.schema().geometry() instanceof Geometry.CurvilinearGrid) {
            source.cells().forEachBand(this::measure);
        }
        List<Variable> variables = source.schema().variables();
        List<ArrayAttributes> attributes = source.cells().variableAttributes();
        Map<String, Map<String, Object>> described = new LinkedHashMap<>();
        for (int i = 0; i < variables.size(); i++) {
            described.put(variables.get(i).name(), keptOf(attributes.get(i), MAX_CHARACTERS / variables.size()));
        }
        Map<String, Object> own = keptOf(source.arrays().globalAttributes(), MAX_CHARACTERS);
        for (FileArray array : source.arrays().arrays()) {
            if (array.path().equals(source.cells().sources().longitude())) {
                LongitudeLabels.first(array).ifPresent(first -> own.put(DatasetMetadata.FIRST_LONGITUDE, first));
            }
        }
        if (source.schema().geometry() instanceof RectilinearGrid) {
            List<String> descending = new ArrayList<>();
            for (FileArray array : source.arrays().arrays()) {
                boolean isLatitude =
                        array.path().equals(source.cells().sources().latitude());
                if (isLatitude || array.path().equals(source.cells().sources().longitude())) {
                    String name = isLatitude ? "lat" : "lon";
                    AxisLabels labels = AxisLabels.of(array);
                    described.put(DatasetMetadata.COORDINATE + name, labels.attributes());
                    if (labels.descends()) {
                        descending.add(name);
                    }
                }
            }
            if (!descending.isEmpty()) {
                Collections.sort(descending);
                own.put(DatasetMetadata.DESCENDING_AXES, String.join(" ", descending));
            }
        }
        variables.stream()
                .flatMap(variable -> variable.dimensions().stream())
                .filter(dimension -> dimension.equals(dimension.bare()))
                .map(Variable.Dimension::name)
                .forEach(name -> described.putIfAbsent(
                        DatasetMetadata.COORDINATE + name, Map.of("index", hasAxis(name) ? "file" : "none")));
        described.values().removeIf(Map::isEmpty);
        return new DatasetMetadata(own, described, box.build(), spacing());
    }

    private boolean hasAxis(String dimension) {
        return source.arrays().arrays().stream()
                .anyMatch(array -> array.isAxis() && array.name().equals(dimension));
    }

    private static Map<String, Object> keptOf(ArrayAttributes attributes, int characters) {
        List<String> readable = attributes.readableNames();
        Map<String, Object> kept = new LinkedHashMap<>();
        for (String name : KEPT) {
            if (readable.contains(name) && attributes.has(name)) {
                kept.put(name, valueOf(attributes, name));
                if (kept.toString().length() > characters) {
                    kept.remove(name);
                }
            }
        }
        return kept;
    }

    private static Object valueOf(ArrayAttributes attributes, String name) {
        if (!name.startsWith("flag_")) {
            return Ascii.truncate(attributes.text(name), MAX_TEXT, "...");
        }
        List<Number> numbers = attributes.numbers(name);
        if (numbers.isEmpty() || name.equals("flag_meanings")) {
            return attributes.text(name);
        }
        return numbers.stream().anyMatch(number -> number instanceof Float || number instanceof Double)
                ? numbers.stream().map(Number::doubleValue).toList()
                : numbers.stream().map(Number::longValue).toList();
    }

    private void measure(CellPositions band) {
        int[] latitudes = band.latitudes();
        int[] longitudes = band.longitudes();
        long stride = 1 + (long) source.rows() * source.columns() / DISTANCES_SAMPLED;
        for (int cell = 0; cell < latitudes.length; cell++) {
            if (latitudes[cell] != CellPositions.DROPPED) {
                box.add(latitudes[cell], longitudes[cell]);
                if (cell % stride == 0 && cell % source.columns() > 0 && latitudes[cell - 1] != CellPositions.DROPPED) {
                    distances.add(Distance.millimetres(
                            latitudes[cell - 1], longitudes[cell - 1], latitudes[cell], longitudes[cell]));
                }
            }
        }
    }

    /** The median distance along rows, to two digits. */
    private long spacing() {
        long[] sorted = distances.build().sorted().toArray();
        return sorted.length == 0 ? 0 : new BigDecimal(sorted[sorted.length / 2], new MathContext(2)).longValue();
    }
}
