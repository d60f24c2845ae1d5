package org.trixel.ingest.slab;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.FloatArrayPool;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.PositionDigest;
import org.trixel.model.dataset.Experiment;
import org.trixel.model.dataset.FileDescription;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.piece.cut.CutterLimits;
import org.trixel.piece.cut.StreamedSource;
import org.trixel.protocol.DatasetWire;
import org.trixel.protocol.v1.Slab;
import org.trixel.protocol.v1.SlabSourceProto;

/**
 * The node's side of a streamed ingest's data: presents the slabs that a client's {@link SlabEncoder} sends as a
 * {@link CellSource} for the piece cutter, and trusts nothing in them. It holds one band of rows, or one window of a band, at a time.
 * {@link #fetch} takes the band's cells from the slabs and checks them, so bands must be fetched in the order in which
 * their cells arrive.
 */
public final class SlabSource implements StreamedSource {
    private static final int MAX_NAME_LENGTH = 200;

    /** A longer array would not stay in the processor's cache. */
    private static final int MAX_SPARE_CELLS = 256 << 10;

    private final String name;
    private final int rows;
    private final int columns;
    private final Schema schema;
    private final List<IngestUnit> units;
    private final Experiment experiment;
    private final OptionalInt firstLongitude;
    private final Optional<FileDescription> description;
    private final CutterLimits limits;
    private final Supplier<Slab> slabs;

    private @Nullable DecodedSlab slab;
    private long cellsTaken;
    private @Nullable SpooledBand spooled;
    private List<LayerValues> spooledTypes = List.of();
    private int bandFirstRow;
    private int bandRows;
    private int bandColumns;
    private final FloatArrayPool spares = new FloatArrayPool();

    /** Without cells, if the band is {@link #held}. */
    private List<LayerValues> bandValues = List.of();

    private @Nullable HeldSlabs held;
    private CellPositions bandPositions = noPositions();
    private PositionDigest digest = new PositionDigest();

    /**
     * Checks a source's header.
     *
     * @param slabs blocks until the next slab has arrived
     */
    public SlabSource(SlabSourceProto header, CutterLimits limits, Supplier<Slab> slabs) {
        this.limits = limits;
        this.name = Ascii.truncate(header.getName().isEmpty() ? "A source" : header.getName(), MAX_NAME_LENGTH, "...");
        this.rows = header.getRows();
        this.columns = header.getColumns();
        this.experiment = new Experiment(header.getExperiment());
        this.firstLongitude = header.hasFirstLongitude()
                ? OptionalInt.of(header.getFirstLongitude() < 0 ? -180 : 0)
                : OptionalInt.empty();
        this.description = Optional.of(header)
                .filter(SlabSourceProto::hasSaid)
                .map(given -> FileDescription.of(given.getSaid().getFactsMap()));
        this.slabs = slabs;
        try {
            this.schema = DatasetWire.decodeSchema(header.getSchema());
            SourceCheck.checkShape(schema.geometry(), rows, columns);
            this.units = SourceCheck.units(header, schema);
        } catch (IllegalArgumentException e) {
            throw malformed(e);
        }
    }

    @Override
    public void fetch(int unit, int firstRow, int rowCount, int firstColumn, int columnCount) {
        bandFirstRow = firstRow;
        bandRows = rowCount;
        bandColumns = columnCount;
        // Lets go of the last band before the next is allocated.
        held = null;
        bandValues = List.of();
        bandPositions = noPositions();
        try {
            if (rowCount == 1 || columnCount == columns) {
                checkIsNext(unit, firstRow, firstColumn);
                takeBand(Math.multiplyExact(rowCount, columnCount));
            } else {
                if (firstColumn == 0) {
                    checkIsNext(unit, firstRow, 0);
                    spoolBand();
                }
                allocate(spooledTypes, rowCount * columnCount);
                requireNonNull(spooled).read(rowCount, firstColumn, columnCount, bandValues);
            }
            SourceCheck.checkPositions(bandPositions);
            if (schema.geometry() instanceof Geometry.CurvilinearGrid grid) {
                checkGrid(
                        grid, /* isLastOfUnit= */ firstRow + rowCount == rows && firstColumn + columnCount == columns);
            }
        } catch (IllegalArgumentException e) {
            throw malformed(e);
        }
    }

    private void checkIsNext(int unit, int row, int column) {
        checkState(((long) unit * rows + row) * columns + column == cellsTaken, "Bands must be fetched in order");
    }

    private void takeBand(int cells) {
        List<LayerValues> types = nextSlab().types();
        if (!(schema.geometry() instanceof RectilinearGrid)) {
            allocate(types, cells);
            fill(0, cells);
            return;
        }
        limits.checkFits(cells, bytesOfACell(types), false);
        bandValues = types;
        HeldSlabs band = new HeldSlabs();
        while (band.cells() < cells && band.isWorthKeeping()) {
            DecodedSlab from = nextSlab();
            from.checkHasTypesOf(types);
            int taken = Math.min(from.remaining(), cells - band.cells());
            band.add(from, taken);
            cellsTaken += taken;
        }
        if (band.cells() == cells) {
            held = band;
            return;
        }
        allocate(types, cells);
        for (int layer = 0; layer < types.size(); layer++) {
            band.copy(layer, 0, band.cells(), bandValues.get(layer));
        }
        fill(band.cells(), cells);
    }

    private void spoolBand() {
        close();
        spooledTypes = nextSlab().types();
        allocate(spooledTypes, bandColumns);
        spooled = new SpooledBand(limits.scratch(), columns, bandColumns, bytesOfACell(bandValues));
        for (int row = 0; row < bandRows; row++) {
            for (int column = 0; column < columns; column += bandColumns) {
                int cells = Math.min(bandColumns, columns - column);
                fill(0, cells);
                spooled.append(bandValues, cells);
            }
        }
    }

    private void allocate(List<LayerValues> types, int cells) {
        boolean hasPositions = !(schema.geometry() instanceof RectilinearGrid);
        limits.checkFits(cells, bytesOfACell(types), hasPositions);
        bandValues = types.stream()
                .<LayerValues>map(type -> type instanceof LayerValues.Floats
                        ? new LayerValues.Floats(new float[cells], type.packing())
                        : new LayerValues.Doubles(new double[cells], type.packing()))
                .toList();
        int placed = hasPositions ? cells : 0;
        int timed = schema.geometry() instanceof Geometry.Swath ? cells : 0;
        bandPositions = new CellPositions(new int[placed], new int[placed], new long[timed]);
    }

    private static int bytesOfACell(List<LayerValues> layers) {
        return layers.stream().mapToInt(SlabArrays::bytesOfOne).sum();
    }

    private void fill(int first, int cells) {
        for (int filled = first; filled < cells; ) {
            DecodedSlab from = nextSlab();
            int taken = Math.min(from.remaining(), cells - filled);
            from.moveTo(bandValues, bandPositions, filled, taken);
            filled += taken;
            cellsTaken += taken;
        }
    }

    /** The one that has the next cell. */
    private DecodedSlab nextSlab() {
        if (slab == null || slab.remaining() == 0) {
            double cellsLeft = (double) rows * columns * units.size() - cellsTaken;
            slab = new DecodedSlab(slabs.get(), schema, schema.layerCount(), cellsLeft);
        }
        return slab;
    }

    /** The header only claims that the positions are the dataset's. */
    private void checkGrid(Geometry.CurvilinearGrid grid, boolean isLastOfUnit) {
        digest.add(bandPositions);
        if (isLastOfUnit) {
            if (!digest.finish().equals(grid.positionsSha256())) {
                throw new TrixelException(
                        ErrorCode.SCHEMA_MISMATCH,
                        "%s has other positions than its dataset's grid. Create a dataset for it with --like.",
                        name);
            }
            digest = new PositionDigest();
        }
    }

    @Override
    public LayerValues read(int unit, int layer, int firstRow, int rowCount) {
        LayerValues band = bandValues.get(layer);
        if (held != null) {
            int cells = rowCount * bandColumns;
            LayerValues values = band instanceof LayerValues.Floats
                    ? new LayerValues.Floats(spares.obtain(cells), band.packing())
                    : new LayerValues.Doubles(new double[cells], band.packing());
            held.copy(layer, (firstRow - bandFirstRow) * bandColumns, cells, values);
            return values;
        }
        if (rowCount == bandRows) {
            return band;
        }
        int from = (firstRow - bandFirstRow) * bandColumns;
        int to = from + rowCount * bandColumns;
        return switch (band) {
            case LayerValues.Floats floats ->
                new LayerValues.Floats(Arrays.copyOfRange(floats.stored(), from, to), band.packing());
            case LayerValues.Doubles doubles ->
                new LayerValues.Doubles(Arrays.copyOfRange(doubles.stored(), from, to), band.packing());
        };
    }

    @Override
    public void recycle(LayerValues values) {
        if (held != null && values.length() <= MAX_SPARE_CELLS) {
            spares.recycle(values);
        }
    }

    @Override
    public int chunkRows(int layer) {
        return held != null ? 1 : rows;
    }

    @Override
    public CellPositions positions(int firstRow, int rowCount) {
        if (rowCount == bandRows) {
            return bandPositions;
        }
        int from = (firstRow - bandFirstRow) * bandColumns;
        int to = from + rowCount * bandColumns;
        long[] times = bandPositions.times();
        return new CellPositions(
                Arrays.copyOfRange(bandPositions.latitudes(), from, to),
                Arrays.copyOfRange(bandPositions.longitudes(), from, to),
                times.length == 0 ? times : Arrays.copyOfRange(times, from, to));
    }

    private TrixelException malformed(IllegalArgumentException cause) {
        return new TrixelException(
                ErrorCode.BAD_ARGUMENT, "%s cannot be ingested: %s. Nothing was ingested.", name, cause.getMessage());
    }

    private static CellPositions noPositions() {
        return new CellPositions(new int[0], new int[0], new long[0]);
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public Schema schema() {
        return schema;
    }

    @Override
    public List<IngestUnit> units() {
        return units;
    }

    @Override
    public Optional<FileDescription> description() {
        return description;
    }

    @Override
    public OptionalInt firstLongitude() {
        return firstLongitude;
    }

    @Override
    public Experiment experiment() {
        return experiment;
    }

    @Override
    public int rows() {
        return rows;
    }

    @Override
    public int columns() {
        return columns;
    }

    @Override
    public void close() {
        if (spooled != null) {
            spooled.close();
        }
    }
}
