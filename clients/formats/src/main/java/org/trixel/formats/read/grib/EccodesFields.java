package org.trixel.formats.read.grib;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.ArrayFile;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.FileBytes;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.formats.read.python.PythonFile;
import org.trixel.model.time.TimeRange;

/**
 * A GRIB file's fields as ecCodes finds them. The package {@code trixel_readers.grib} gives each as an array, with its
 * header in the attributes. Python is started only when they are first asked for. Not thread-safe.
 */
final class EccodesFields implements Closeable {
    private static final Set<String> PASSED_ON = Set.of(
            "long_name",
            "missing_value",
            "GRIB_stepType",
            GribField.ORIGIN,
            ArrayAttributes.LABELS,
            ArrayAttributes.MISREAD,
            ArrayAttributes.FORMER_NAME,
            ArrayAttributes.FORMER_UNITS,
            GribField.QUALIFIER_IS_STATISTIC);

    private final Path path;
    private final FileBytes bytes;
    private Optional<ArrayFile> file = Optional.empty();
    private List<GribField> fields = List.of();

    private record ListedGrid(List<ArrayDimension> dimensions, Optional<String> refusal) implements GribField.Grid {
        @Override
        public void check() {
            if (refusal.isPresent()) {
                throw new UnreadableFile("%s", refusal.get());
            }
        }

        @Override
        public List<ArrayDimension> dimensionsIn(GribCoordinates coordinates) {
            return dimensions;
        }
    }

    EccodesFields(Path path, FileBytes bytes) {
        this.path = path;
        this.bytes = bytes;
    }

    /** False if Python or its libraries cannot be had. */
    boolean open() throws IOException {
        if (file.isEmpty()) {
            file = PythonFile.openIfPossible(path, PythonFile.Kind.GRIB);
            bytes.checkStillAt(path);
            fields = arrays().filter(EccodesFields::isField)
                    .map(EccodesFields::fieldOf)
                    .toList();
        }
        return file.isPresent();
    }

    /** In the file's order. The subject says what needs them, should that be refused. */
    List<GribField> neededFor(String subject) throws IOException {
        if (!open()) {
            throw new UnreadableFile("%s %s", subject, PythonFile.NEEDS_PYTHON);
        }
        return fields;
    }

    String format() {
        return file.orElseThrow().format();
    }

    List<FileArray> positions() {
        return arrays().filter(array -> !isField(array)).toList();
    }

    @Override
    public void close() throws IOException {
        if (file.isPresent()) {
            file.get().close();
        }
    }

    private Stream<FileArray> arrays() {
        return file.stream().flatMap(opened -> opened.arrays().stream());
    }

    private static boolean isField(FileArray array) {
        return array.attributes().has("parameter");
    }

    private static GribField fieldOf(FileArray array) {
        ArrayAttributes header = array.attributes();
        Optional<String> refusal =
                array.content() instanceof FileArray.Opaque(String reason) ? Optional.of(reason) : Optional.empty();
        return new GribField(
                parameterOf(header),
                productOf(header),
                new ArrayAttributes(Map.copyOf(Maps.filterKeys(header.values(), PASSED_ON::contains))),
                new ListedGrid(array.dimensions(), refusal),
                () -> requireNonNull(
                        array.numbers().chunks().read(new int[array.dimensions().size()])));
    }

    private static GribParameter parameterOf(ArrayAttributes header) {
        GribParameter named = new GribParameter(
                        integers(header, "parameter"),
                        integer(header, "centre").orElseThrow(),
                        Optional.of(header.text("name")).filter(name -> !name.isEmpty()),
                        header.text("units"))
                .withOwnTableFirst();
        return header.has("own_units")
                ? new GribParameter(named.numbers(), named.centre(), named.title(), header.text("own_units"))
                : named;
    }

    private static GribProduct productOf(ArrayAttributes header) {
        if (header.has("refusal")) {
            return GribProduct.refused(header.text("qualifier"), header.text("refusal"));
        }
        long start = header.number("start", 0).orElseThrow().longValue();
        return new GribProduct(
                header.text("qualifier"),
                integer(header, "process").orElse(GribProduct.NONE),
                integer(header, "data").orElse(GribProduct.NONE),
                new GribLevel(
                        integer(header, "surface").orElse(GribLevel.SURFACE),
                        integer(header, "second_surface").orElse(GribLevel.NONE),
                        header.number("level", 0).map(Number::doubleValue),
                        header.number("second_level", 0).map(Number::doubleValue)),
                integer(header, "member"),
                integers(header, "statistics"),
                new TimeRange(start, header.number("end", 0).orElseThrow().longValue()),
                header.number("forecast_time", 0).orElse(start).longValue(),
                header.number("reference_time", 0).map(Number::longValue),
                Optional.empty());
    }

    private static Optional<Integer> integer(ArrayAttributes header, String name) {
        return header.number(name, 0).map(Number::intValue);
    }

    private static List<Integer> integers(ArrayAttributes header, String name) {
        return header.numbers(name).stream().map(Number::intValue).toList();
    }
}
