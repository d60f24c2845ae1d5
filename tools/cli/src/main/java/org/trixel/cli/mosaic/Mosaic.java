package org.trixel.cli.mosaic;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Joiner;
import com.google.common.collect.Maps;
import com.google.common.collect.TreeMultimap;
import java.io.IOException;
import java.nio.DoubleBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.trixel.cli.archive.FileListing;
import org.trixel.cli.archive.Strays;
import org.trixel.formats.read.FileFingerprint;
import org.trixel.formats.read.FileReaders;
import org.trixel.formats.read.reading.Reading;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.FileDescription;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.piece.cut.SchemaCheck;

/**
 * The one unit of a timeless dataset, put together from many files. Cells that no file has are missing. Files may overlap,
 * as the tiles of elevation models do at their edges, but only where their values agree. Not thread-safe.
 */
public final class Mosaic implements CellSource {
    /** As many as a file's chunks usually have. Across a global grid of 30 m they take seconds, which the node will wait. */
    private static final int SPOOLED_ROWS = 1024;

    private record Part(Path file, String edition, MosaicGrid.Rectangle place) {}

    /** The rows of one file that are spooled together, from one of its own rows. */
    private record Strip(Part part, int firstRow) {
        int rows() {
            return Math.min(SPOOLED_ROWS, part.place().rows() - firstRow);
        }
    }

    /** How a layer's values are stored, which must be the same in every file. */
    private record Coding(boolean isFloat32, Packing packing) {
        static Coding of(LayerValues values) {
            return new Coding(values instanceof LayerValues.Floats, values.packing());
        }
    }

    private final Dataset dataset;
    private final RectilinearGrid grid;
    private final Reading given;
    private final List<Part> parts = new ArrayList<>();
    private final List<Coding> codings = new ArrayList<>();
    private final Map<Strip, SpooledRows> spooled = new HashMap<>();
    private final Map<Strip, Long> outOfRange = new HashMap<>();
    private final Set<String> warnings = new TreeSet<>();

    private final TreeMultimap<String, String> saidByAny = TreeMultimap.create();

    /** Reads each file's header, and refuses any that does not suit the dataset. */
    public Mosaic(Dataset dataset, List<Path> files, Reading given) {
        this.dataset = dataset;
        this.given = given;
        grid = gridOf(dataset.schema(), "Dataset '" + dataset.name() + "'");
        MosaicGrid places = new MosaicGrid(grid);
        Map<String, Path> experiments = new TreeMap<>();
        for (Path file : files) {
            String edition = FileFingerprint.of(file);
            try (CellSource source = FileReaders.open(file, dataset, given, (_, _) -> {})) {
                RectilinearGrid own = gridOf(source.schema(), file);
                MosaicGrid.Rectangle place = places.placeOf(own)
                        .orElseThrow(() -> new TrixelException(
                                ErrorCode.SCHEMA_MISMATCH,
                                "The cells of %s are no rectangle of the grid of dataset '%s'. Leave it out, or create the dataset from all its files with --mosaic.",
                                file,
                                dataset.name()));
                Schema expected = on(places.withBoundsAt(place, own), schema());
                var check = new SchemaCheck(new Dataset(dataset.name(), expected, dataset.halo(), Map.of()), source);
                check.run();
                check.warning().ifPresent(warnings::add);
                FileDescription said = source.description().orElseThrow();
                said.facts().forEach(saidByAny::put);
                if (said.experiment().isKnown()) {
                    experiments.putIfAbsent(said.experiment().name(), file);
                    checkOnlyOne(experiments);
                }
                parts.add(new Part(file, edition, place));
                for (int layer = codings.size(); layer < schema().layerCount(); layer++) {
                    codings.add(Coding.of(source.read(0, layer, 0, 1)));
                }
            }
        }
    }

    private static void checkOnlyOne(Map<String, Path> experiments) {
        if (experiments.size() > 1) {
            throw new TrixelException(
                    ErrorCode.SCHEMA_MISMATCH,
                    "%s are of the experiments '%s'. Give each a dataset of its own.",
                    Joiner.on(" and ").join(experiments.values()),
                    String.join("' and '", experiments.keySet()));
        }
    }

    /** The schema of one of the files, on the smallest grid that has the cells of all. */
    public static Schema schemaOf(Schema sample, List<Path> files, Function<Path, Schema> schemas) {
        MosaicGrid.Union union = new MosaicGrid.Union();
        for (Path file : files) {
            RectilinearGrid own = gridOf(schemas.apply(file), file);
            if (own.withoutUsualBounds().hasBounds()) {
                throw new TrixelException(
                        ErrorCode.BAD_FILE,
                        "The bounds of %s do not lie midway between its centres, where a mosaic's cells end. Merge the files into one, or pass over the bounds by their names, as in `--ignore lat_bnds,lon_bnds`.",
                        file);
            }
            union.add(own);
        }
        return on(union.toGrid(), sample);
    }

    /** The files that some arguments name, and apart from those the notes and checksums in their folders. */
    public record Tiles(List<Path> files, Set<Path> strays) {
        public static Tiles of(List<Path> arguments) {
            List<FileListing.Listed> listed = FileListing.of(arguments);
            Set<Path> strays = Strays.among(listed, _ -> false);
            List<Path> files = listed.stream()
                    .map(FileListing.Listed::path)
                    .filter(path -> !strays.contains(path))
                    .toList();
            if (files.isEmpty()) {
                throw new TrixelException(ErrorCode.BAD_FILE, "There is no file of data in %s.", arguments);
            }
            return new Tiles(files, strays);
        }
    }

    private static RectilinearGrid gridOf(Schema schema, Object owner) {
        if (schema.isTimeless() && schema.geometry() instanceof RectilinearGrid grid) {
            return grid;
        }
        throw new TrixelException(
                ErrorCode.BAD_ARGUMENT,
                "%s is no timeless grid of latitudes and longitudes, as --mosaic needs.",
                owner);
    }

    private static Schema on(RectilinearGrid grid, Schema schema) {
        return schema.with(grid);
    }

    @Override
    public LayerValues read(int unit, int layer, int firstRow, int rowCount) {
        double[] values = new double[Math.multiplyExact(rowCount, columns())];
        Arrays.fill(values, Double.NaN);
        try {
            for (Part part : parts) {
                for (int row = 0; row < rowCount; row++) {
                    if (part.place().hasRow(firstRow + row)) {
                        paste(part, layer, firstRow + row, values, row * columns());
                    }
                }
            }
            for (Strip strip : List.copyOf(spooled.keySet())) {
                if (strip.part().place().firstRow() + strip.firstRow() + strip.rows() <= firstRow) {
                    requireNonNull(spooled.remove(strip)).close();
                }
            }
        } catch (IOException e) {
            throw scratchFailure(e);
        }
        Coding coding = codings.get(layer);
        if (!coding.isFloat32()) {
            return new LayerValues.Doubles(values, coding.packing());
        }
        float[] floats = new float[values.length];
        for (int cell = 0; cell < values.length; cell++) {
            floats[cell] = (float) values[cell];
        }
        return new LayerValues.Floats(floats, coding.packing());
    }

    private void paste(Part part, int layer, int row, double[] values, int rowStart) throws IOException {
        int ownRow = row - part.place().firstRow();
        DoubleBuffer own =
                spoolOf(new Strip(part, ownRow - ownRow % SPOOLED_ROWS)).read(layer, ownRow % SPOOLED_ROWS);
        for (int column = part.place().firstColumn();
                own.hasRemaining();
                column = column + 1 == columns() ? 0 : column + 1) {
            double value = own.get();
            double before = values[rowStart + column];
            if (Double.isNaN(before)) {
                values[rowStart + column] = value;
            } else if (!Double.isNaN(value) && value != before) {
                throw new TrixelException(
                        ErrorCode.BAD_FILE,
                        "%s overlaps another file, and has another value at latitude %s and longitude %s. Leave one out, or crop them.",
                        part.file(),
                        grid.latitude(row) / 1e6,
                        grid.longitude(column) / 1e6);
            }
        }
    }

    private SpooledRows spoolOf(Strip strip) throws IOException {
        Part part = strip.part();
        SpooledRows rows = spooled.get(strip);
        if (rows == null) {
            rows = new SpooledRows(
                    schema().layerCount(), strip.rows(), part.place().columns());
            spooled.put(strip, rows);
            try (CellSource source =
                    FileReaders.open(part.file(), dataset, given, (_, count) -> outOfRange.put(strip, count))) {
                rows.fill(source, strip.firstRow(), (band, layer) -> {
                    if (!Coding.of(band).equals(codings.get(layer))) {
                        throw new TrixelException(
                                ErrorCode.SCHEMA_MISMATCH,
                                "%s has another type of number, scale or offset than %s. Convert it.",
                                part.file(),
                                parts.getFirst().file());
                    }
                });
            }
            if (!part.edition().equals(FileFingerprint.of(part.file()))) {
                throw CellSource.changed(part.file().toString());
            }
        }
        return rows;
    }

    private static TrixelException scratchFailure(IOException cause) {
        return new TrixelException(
                        ErrorCode.IO_FAILURE,
                        "Cannot use a scratch file in %s: %s",
                        System.getProperty("java.io.tmpdir"),
                        cause)
                .causedBy(cause);
    }

    /** What a dataset of an earlier release passes over in the files. */
    public Set<String> warnings() {
        return warnings;
    }

    /** How many of the values that were read lay outside their valid range. */
    public long outOfRange() {
        return outOfRange.values().stream().mapToLong(Long::longValue).sum();
    }

    @Override
    public String name() {
        return "The mosaic";
    }

    @Override
    public Schema schema() {
        return dataset.schema();
    }

    @Override
    public List<IngestUnit> units() {
        return List.of(IngestUnit.Step.TIMELESS);
    }

    @Override
    public Optional<FileDescription> description() {
        return Optional.of(
                FileDescription.of(Maps.transformValues(saidByAny.asMap(), values -> String.join(" | ", values))));
    }

    @Override
    public int rows() {
        return grid.rows();
    }

    @Override
    public int columns() {
        return grid.columns();
    }

    @Override
    public int chunkRows(int layer) {
        return 1;
    }

    @Override
    public CellPositions positions(int firstRow, int rowCount) {
        throw new UnsupportedOperationException("A rectilinear grid has axes instead");
    }

    @Override
    public void close() {
        try {
            for (SpooledRows rows : spooled.values()) {
                rows.close();
            }
        } catch (IOException e) {
            throw scratchFailure(e);
        }
    }
}
