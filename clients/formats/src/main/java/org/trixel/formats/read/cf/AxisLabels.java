package org.trixel.formats.read.cf;

import com.google.common.primitives.Doubles;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.NumberType;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;

/**
 * How a file labels an axis of its grid. A grid keeps rising microdegrees, and the Python client gives the file's own
 * labels, so that arrays from that file align with it.
 */
public final class AxisLabels {
    private static final long CACHE_BYTES = 64 << 20;

    /** Both axes together then take a third of what a dataset's definition may. */
    private static final int MAX_LISTED = 20_000;

    private final double[] labels;
    private final boolean isNarrow;

    private AxisLabels(double[] labels, boolean isNarrow) {
        this.labels = labels;
        this.isNarrow = isNarrow;
    }

    public static AxisLabels of(FileArray axis) throws IOException {
        LayerValues read = PlaneReader.readAll(
                ValidRange.without(axis), ArrayPlane.oneColumn(axis.dimensions()), new ChunkCache(() -> CACHE_BYTES));
        return new AxisLabels(
                IntStream.range(0, read.length()).mapToDouble(read::value).toArray(),
                axis.numbers().type() == NumberType.FLOAT32 && read.packing().equals(Packing.NONE));
    }

    public boolean descends() {
        return runs(-1);
    }

    /** Their {@code type} if it is float32, and the {@code labels} themselves unless sorted microdegrees give them. */
    public Map<String, Object> attributes() {
        Map<String, Object> attributes = new LinkedHashMap<>();
        if (isNarrow) {
            attributes.put("type", "float32");
        }
        boolean isImplied = (runs(1) || runs(-1)) && Arrays.stream(labels).allMatch(this::isWholeMicrodegrees);
        if (!isImplied && labels.length <= MAX_LISTED) {
            attributes.put("labels", Doubles.asList(labels));
        }
        return attributes;
    }

    private boolean runs(int direction) {
        return labels.length > 1
                && IntStream.range(1, labels.length)
                        .allMatch(index -> direction * (labels[index] - labels[index - 1]) > 0);
    }

    private boolean isWholeMicrodegrees(double label) {
        double rounded = Math.rint(label * 1e6) / 1e6;
        return (isNarrow ? (float) rounded : rounded) == label;
    }
}
