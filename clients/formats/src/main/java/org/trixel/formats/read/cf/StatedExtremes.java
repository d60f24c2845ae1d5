package org.trixel.formats.read.cf;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.NumberType;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.model.cells.LayerValues;

/**
 * The least and the greatest value that an array of unpacked integers says it has, in floats. If its numbers contradict
 * them, they are counts of a packing that the file does not spell out: one that spans the range, for example.
 *
 * @param source the attributes that state them
 */
record StatedExtremes(String source, double least, double greatest) {
    private static final Pattern LOW = Pattern.compile("min(imum)?|low(er|est)?|bottom");
    private static final List<String> HIGH = List.of("max", "maximum", "high", "highest", "upper", "top");

    /** Ranges of something other than the values, and those that {@link ValidRange} applies. */
    private static final Pattern OTHER_SUBJECT = Pattern.compile(
            "^valid|^grib|display|plot|colou?r|palette|legend|suggest|lat|lon|geospatial|time|height|depth|level|wave|freq|angle"
                    + "|threshold|pressure|elev|alti|dist|radius|zenith|year|date|day|size|bin"
                    + "|spectr|band|vertical|temporal|scan|energy|snr|^[xy]range");

    private static final int ROWS_READ = 16;
    private static final int MAX_COLUMNS = 1 << 22;

    /** So many different numbers outside the range may be flags that the file does not declare. */
    private static final int MAX_FLAGS = 8;

    /** Throws {@link UnreadableFile} if the array contradicts them. Its attributes are in CF's terms. */
    static void check(FileArray array, ChunkCache cache) throws IOException {
        ArrayAttributes attributes = array.attributes();
        if (attributes.has("scale_factor") || attributes.has("add_offset")) {
            return;
        }
        for (String name : attributes.readableNames()) {
            Optional<StatedExtremes> stated = statedBy(name, attributes);
            if (stated.isPresent() && stated.get().areContradictedBy(array, cache)) {
                throw new UnreadableFile(
                        "its integers do not fit its %s, so they may be the counts of a packing. If so, give it CF's"
                                + " scale_factor and add_offset; if they are the values, give `--packing usual`",
                        stated.get().source);
            }
        }
    }

    /** One attribute that is named as a range, or two that are named alike but for their ends. */
    private static Optional<StatedExtremes> statedBy(String name, ArrayAttributes attributes) {
        String key = TimeWords.joined(name);
        List<Number> given = attributes.numbers(name);
        if (OTHER_SUBJECT.matcher(key).find()) {
            return Optional.empty();
        }
        if (given.size() == 2 && key.matches(".*(range|limits|extrem|span|minmax).*")) {
            return of(name, given.getFirst(), given.getLast());
        }
        if (given.size() != 1 || !LOW.matcher(key).find()) {
            return Optional.empty();
        }
        return attributes.readableNames().stream()
                .filter(other -> attributes.numbers(other).size() == 1)
                .filter(other ->
                        HIGH.stream().map(LOW.matcher(key)::replaceFirst).anyMatch(TimeWords.joined(other)::equals))
                .findFirst()
                .flatMap(other -> of(
                        name + " and " + other,
                        given.getFirst(),
                        attributes.numbers(other).getFirst()));
    }

    private static Optional<StatedExtremes> of(String source, Number least, Number greatest) {
        boolean areFloats = least instanceof Float || least instanceof Double;
        return Optional.of(new StatedExtremes(source, least.doubleValue(), greatest.doubleValue()))
                .filter(stated -> areFloats && stated.least < stated.greatest)
                // Larger ones stand for no limit.
                .filter(stated -> Math.max(-stated.least, stated.greatest) < 1e30);
    }

    private boolean areContradictedBy(FileArray array, ChunkCache cache) throws IOException {
        NumberType type =
                ValueDecoder.typeOf(array.attributes(), array.numbers().type());
        double count = Math.pow(2, Byte.SIZE * type.bytes());
        double lowest = type.isUnsigned() ? 0 : -count / 2;
        if (least < lowest - 1 || greatest > lowest + count) {
            return true;
        }
        Set<Double> seen = someValuesOf(array, cache);
        // The extremes may have been taken before the values were rounded.
        long outside = seen.stream()
                .filter(value -> value < least - 1 || value > greatest + 1)
                .count();
        return outside > MAX_FLAGS || (outside > 1 && 2 * outside > seen.size());
    }

    /** The different ones in a few rows, from first to last. */
    private static Set<Double> someValuesOf(FileArray array, ChunkCache cache) throws IOException {
        List<ArrayDimension> along = array.dimensions();
        var seen = new HashSet<Double>();
        ArrayPlane plane = ArrayPlane.inFileOrder(along.subList(0, along.size() - 1), along.getLast());
        double rows = plane.rowDimensions().stream()
                .mapToDouble(ArrayDimension::length)
                .reduce(1, (a, b) -> a * b);
        if (rows > Integer.MAX_VALUE || plane.columns() < 1 || plane.columns() > MAX_COLUMNS) {
            return seen;
        }
        var reader = new PlaneReader(array, plane, cache);
        int taken = (int) Math.min(rows, ROWS_READ);
        for (int part = 0; part < taken; part++) {
            LayerValues values = reader.read(Map.of(), (int) (rows * (2 * part + 1) / (2 * taken)), 1);
            int stride = Math.ceilDiv(values.length(), 1 << 12);
            IntStream.iterate(0, cell -> cell < values.length(), cell -> cell + stride)
                    .mapToDouble(values::value)
                    .filter(Double::isFinite)
                    .forEach(seen::add);
        }
        return seen;
    }
}
