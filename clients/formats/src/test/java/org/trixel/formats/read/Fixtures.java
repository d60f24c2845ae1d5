package org.trixel.formats.read;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Variable;

/** The test files, and what Python read in them. {@code src/test/fixtures/generate.py} makes both. */
final class Fixtures {
    static final Path FILES = Path.of("src/test/fixtures/files");
    static final Path REAL = Path.of(System.getenv().getOrDefault("TRIXEL_REAL_FILES", "absent"), "real");

    /** Much of {@code missing.nc} is outside its valid range on purpose. */
    static final Map<String, String> OPTIONS = Map.of("valid-range", "applied");

    /** @param named whether the variables are to be asked for; if not, they are all that can be used */
    record Case(String file, Map<String, String> options, String geometry, boolean named, Map<String, String> digests) {
        List<String> variables() {
            return named ? List.copyOf(digests.keySet()) : List.of();
        }

        @Override
        public String toString() {
            return file + " " + options.getOrDefault("accumulation", "");
        }
    }

    private Fixtures() {}

    static List<Case> generated() throws IOException {
        return cases("expected.json");
    }

    static List<Case> real() throws IOException {
        return cases("expected-real.json");
    }

    static CellSource open(String file, String... variables) {
        return FileReaders.open(FILES.resolve(file), OPTIONS, List.of(variables));
    }

    /** Reads everything, in bands of so many rows, and gives each variable's digest as {@code oracle.py} defines it. */
    static Map<String, String> digests(CellSource source, int bandRows) {
        var digests = new TreeMap<String, String>();
        for (Variable variable : source.schema().variables()) {
            long sum = 0;
            for (int unit = 0; unit < source.units().size(); unit++) {
                for (int row = 0; row < source.rows(); row += bandRows) {
                    sum += digest(source, variable, unit, row, Math.min(bandRows, source.rows() - row));
                }
            }
            digests.put(variable.name(), HexFormat.of().toHexDigits(sum));
        }
        return digests;
    }

    /** Copies a file or a store. */
    static Path copy(Path from, Path folder) throws IOException {
        Path to = folder.resolve(from.getFileName());
        try (Stream<Path> parts = Files.walk(from)) {
            for (Path part : parts.toList()) {
                Files.copy(part, to.resolve(from.relativize(part)));
            }
        }
        return to;
    }

    private static long digest(CellSource source, Variable variable, int unit, int firstRow, int rows) {
        CellPositions positions = positions(source, firstRow, rows);
        long sum = 0;
        for (int layer = 0; layer < variable.layerCount(); layer++) {
            LayerValues values = source.read(unit, source.schema().firstLayer(variable) + layer, firstRow, rows);
            for (int cell = 0; cell < values.length(); cell++) {
                if (positions.latitudes()[cell] != CellPositions.DROPPED) {
                    IngestUnit.Step step = source.units().get(unit) instanceof IngestUnit.Step own
                            ? own
                            : IngestUnit.Step.at(positions.times()[cell]);
                    double value = values.value(cell) + 0.0;
                    sum += mix(
                            positions.latitudes()[cell],
                            positions.longitudes()[cell],
                            step.time(),
                            step.bounds().start(),
                            step.bounds().end(),
                            layer,
                            Double.isNaN(value) ? -1 : Double.doubleToLongBits(value));
                }
            }
        }
        return sum;
    }

    private static CellPositions positions(CellSource source, int firstRow, int rows) {
        if (!(source.schema().geometry() instanceof RectilinearGrid grid)) {
            return source.positions(firstRow, rows);
        }
        int cells = rows * grid.columns();
        return new CellPositions(
                IntStream.range(0, cells)
                        .map(cell -> grid.latitude(firstRow + cell / grid.columns()))
                        .toArray(),
                IntStream.range(0, cells)
                        .map(cell -> grid.longitude(cell % grid.columns()))
                        .toArray(),
                new long[0]);
    }

    private static long mix(long... parts) {
        long mixed = 0;
        for (long part : parts) {
            mixed = (mixed ^ part) * 0x9E3779B97F4A7C15L;
            mixed ^= mixed >>> 32;
        }
        return mixed;
    }

    private static List<Case> cases(String name) throws IOException {
        return List.of(new ObjectMapper().readValue(FILES.resolveSibling(name).toFile(), Case[].class));
    }
}
