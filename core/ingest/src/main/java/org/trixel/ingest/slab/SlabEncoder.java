package org.trixel.ingest.slab;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.protocol.DatasetWire;
import org.trixel.protocol.v1.Slab;
import org.trixel.protocol.v1.SlabSourceProto;

/**
 * The client's side of a streamed ingest's data: encodes a {@link CellSource} as a header followed by <em>slabs</em>,
 * messages of about a megabyte that hold the next cells as plain arrays. It reads the source a band of rows at a time,
 * and compresses slabs for as long as that pays. {@link SlabSource} decodes them on the node. Not thread-safe.
 */
public final class SlabEncoder {
    /** Small enough to stay in the processor's cache between being copied, compressed and encrypted. */
    private static final int SLAB_BYTES = 1 << 20;

    /** Files are often compressed a step at a time, and a step that is read in parts may be decoded for each. */
    private static final long MAX_BAND_BYTES = 128 << 20;

    /** After a slab that compression did not shrink by a third, this many are sent as they are. */
    private static final int SLABS_BETWEEN_TRIES = 32;

    private final CellSource source;
    private final int layers;
    private final int cellBytes;
    private final List<Integer> unitsInOrder;
    private int slabsUntilTry;

    public SlabEncoder(CellSource source) {
        this.source = source;
        this.layers = source.schema().layerCount();
        this.cellBytes = Math.max(
                1,
                layers * Double.BYTES + SlabArrays.positionBytes(source.schema().geometry()));
        List<IngestUnit> units = source.units();
        this.unitsInOrder = IntStream.range(0, units.size())
                .boxed()
                .sorted(Comparator.comparingLong(
                        unit -> units.get(unit) instanceof IngestUnit.Step step ? step.time() : 0))
                .toList();
    }

    public SlabSourceProto header() {
        SlabSourceProto.Builder header = SlabSourceProto.newBuilder()
                .setName(source.name())
                .setSchema(DatasetWire.encode(source.schema()))
                .setExperiment(source.experiment().name())
                .setRows(source.rows())
                .setColumns(source.columns());
        List<IngestUnit> units = source.units();
        if (source.schema().geometry() instanceof Geometry.Swath) {
            return header.setGranule(((IngestUnit.Granule) units.getFirst()).name())
                    .build();
        }
        ByteBuffer times = SlabArrays.allocate(units.size() * Long.BYTES);
        ByteBuffer bounds = SlabArrays.allocate(2 * units.size() * Long.BYTES);
        for (int unit : unitsInOrder) {
            IngestUnit.Step step = (IngestUnit.Step) units.get(unit);
            times.putLong(step.time());
            bounds.putLong(step.bounds().start()).putLong(step.bounds().end());
        }
        if (source.schema().timing() == Schema.Timing.BOUNDED) {
            header.setBounds(SlabArrays.encode(bounds, false));
        }
        return header.setSteps(SlabArrays.encode(times, false)).build();
    }

    public void forEachSlab(Consumer<Slab> send) {
        int bandRows = bandRows();
        for (int unit : unitsInOrder) {
            for (int row = 0; row < source.rows(); row += Math.min(bandRows, source.rows() - row)) {
                sendBand(unit, row, Math.min(bandRows, source.rows() - row), send);
            }
        }
    }

    private int bandRows() {
        long rowBytes = Math.max(1, (long) cellBytes * source.columns());
        int chunkRows = IntStream.range(0, layers).map(source::chunkRows).max().orElse(1);
        return (int) Math.max(1, Math.min(Math.max(chunkRows, SLAB_BYTES / rowBytes), MAX_BAND_BYTES / rowBytes));
    }

    private void sendBand(int unit, int firstRow, int rowCount, Consumer<Slab> send) {
        CellPositions positions =
                source.schema().geometry() instanceof RectilinearGrid ? null : source.positions(firstRow, rowCount);
        List<LayerValues> values = IntStream.range(0, layers)
                .mapToObj(layer -> source.read(unit, layer, firstRow, rowCount))
                .toList();
        int cells = rowCount * source.columns();
        int slabCells = Math.max(1, SLAB_BYTES / cellBytes);
        for (int first = 0; first < cells; first += slabCells) {
            send.accept(slab(positions, values, first, Math.min(slabCells, cells - first)));
        }
        values.forEach(source::recycle);
    }

    private Slab slab(@Nullable CellPositions positions, List<LayerValues> values, int first, int cells) {
        boolean isCompressed = slabsUntilTry == 0;
        Slab.Builder slab = Slab.newBuilder().setCells(cells).setIsCompressed(isCompressed);
        long plainBytes = 0;
        for (LayerValues layer : values) {
            ByteBuffer numbers = numbers(layer, first, cells);
            plainBytes += numbers.capacity();
            Slab.Layer.Builder encoded = slab.addLayersBuilder()
                    .setValues(SlabArrays.encode(numbers, isCompressed))
                    .setIsFloat64(layer instanceof LayerValues.Doubles);
            if (!layer.packing().equals(Packing.NONE)) {
                encoded.setScale(layer.packing().scale())
                        .setOffset(layer.packing().offset());
            }
        }
        if (positions != null) {
            plainBytes +=
                    (long) cells * SlabArrays.positionBytes(source.schema().geometry());
            slab.setLatitudes(SlabArrays.encode(numbers(positions.latitudes(), first, cells), isCompressed));
            slab.setLongitudes(SlabArrays.encode(numbers(positions.longitudes(), first, cells), isCompressed));
            if (positions.times().length > 0) {
                ByteBuffer times = SlabArrays.allocate(cells * Long.BYTES);
                times.asLongBuffer().put(positions.times(), first, cells);
                slab.setTimes(SlabArrays.encode(times, isCompressed));
            }
        }
        Slab built = slab.build();
        if (!isCompressed) {
            slabsUntilTry--;
        } else if (built.getSerializedSize() > plainBytes * 2 / 3) {
            slabsUntilTry = SLABS_BETWEEN_TRIES;
        }
        return built;
    }

    private static ByteBuffer numbers(LayerValues values, int first, int cells) {
        ByteBuffer numbers =
                SlabArrays.allocate(cells * (values instanceof LayerValues.Doubles ? Double.BYTES : Float.BYTES));
        switch (values) {
            case LayerValues.Floats floats -> numbers.asFloatBuffer().put(floats.stored(), first, cells);
            case LayerValues.Doubles doubles -> numbers.asDoubleBuffer().put(doubles.stored(), first, cells);
        }
        return numbers;
    }

    private static ByteBuffer numbers(int[] coordinates, int first, int cells) {
        ByteBuffer numbers = SlabArrays.allocate(cells * Integer.BYTES);
        numbers.asIntBuffer().put(coordinates, first, cells);
        return numbers;
    }
}
