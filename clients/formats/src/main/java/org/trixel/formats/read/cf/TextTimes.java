package org.trixel.formats.read.cf;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ArrayChunks;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.NumberType;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.formats.read.reading.ShippedReading;

/** Restates times that a file keeps as ISO 8601 text, such as WRF's {@code Times}, as a CF time coordinate. */
final class TextTimes {
    private static final ArrayAttributes ATTRIBUTES = new ArrayAttributes(Map.of(
            "standard_name", List.of("time"),
            "units", List.of("milliseconds since 1970-01-01"),
            "calendar", List.of("proleptic_gregorian")));

    private TextTimes() {}

    /** Restates the array that the reading names as the time; or else the product's, if no other gives times. */
    static List<FileArray> restate(List<FileArray> arrays, CoordinateHints hints, ShippedReading shipped) {
        List<String> ofProduct = shipped.list("text-times");
        boolean needsProducts = !ofProduct.isEmpty()
                && hints.time().isEmpty()
                && !hints.timeless()
                && arrays.stream().noneMatch(CoordinateRole.TIME::fits);
        List<String> names = needsProducts ? ofProduct : hints.time();
        return arrays.stream()
                .map(array -> names.contains(array.name()) || names.contains(array.path()) ? restate(array) : array)
                .toList();
    }

    private static FileArray restate(FileArray array) {
        return switch (array.content()) {
            case FileArray.Text text ->
                asNumbers(array, List.of(), List.of(text.value().get()));
            case FileArray.Labels labels ->
                asNumbers(
                        array, array.dimensions().subList(0, 1), labels.values().get());
            case FileArray.Numbers _, FileArray.Opaque _ -> array;
        };
    }

    private static FileArray asNumbers(FileArray array, List<ArrayDimension> dimensions, List<String> texts) {
        int[] shape = dimensions.stream().mapToInt(ArrayDimension::length).toArray();
        ByteBuffer times = ByteBuffer.allocate(ArrayChunks.bytesOf(shape, Double.BYTES));
        for (int index = 0; times.hasRemaining(); index++) {
            String text = index < texts.size() ? texts.get(index).trim() : "";
            times.putDouble(text.isEmpty() ? Double.NaN : (double) parse(text, array));
        }
        return new FileArray(
                array.group(),
                array.name(),
                dimensions,
                ATTRIBUTES,
                new FileArray.Numbers(NumberType.FLOAT64, times.order(), ArrayChunks.of(shape, times.array())));
    }

    private static long parse(String text, FileArray array) {
        return DateText.parse(text)
                .orElseThrow(() -> new UnreadableFile(
                        "%s holds '%.60s', which is no time like 2020-01-31T12:00:00Z. Write its times so, or as numbers"
                                + " with CF's units",
                        array.path(), text));
    }
}
