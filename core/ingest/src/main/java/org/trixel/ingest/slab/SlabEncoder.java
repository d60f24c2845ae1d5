package org.trixel.ingest.slab;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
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
import org.trixel.protocol.v1.IngestReply;
import org.trixel.protocol.v1.Slab;
import org.trixel.protocol.v1.SlabSourceProto;

/**
 * The client's side of a streamed ingest's data: encodes a {@link CellSource} as a header followed by <em>slabs</em>,
 * messages of about a megabyte that hold the next cells as plain or compact arrays. It reads the source a band of rows at a time,
 * and compresses slabs for as long as that pays. {@link SlabSource} decodes them on the node. Not thread-safe.
 */
public final class SlabEncoder {
    /** Small enough to stay in the processor's cache between being copied, compressed and encrypted. */
    private static final int SLAB_BYTES = 1 << 20;

    /** Files are often compressed a step at a time, and a step that is read in parts may be decoded for each. */
    private static final long MAX_BAND_BYTES = 128 << 20;

    /** After a slab that compression did not halve, this many are sent as they are. */
    private static final int SLABS_BETWEEN_TRIES = 32;

    private final CellSource source;
    private final int layers;
    private final int cellBytes;
    private final List<Integer> unitsInOrder;
    private final Optional<CompactLayerEncoder> compactLayers;
    private int slabsUntilTry;
    private long plainBytes;
    private long sentBytes;

    /** @param node what the node said as it accepted the ingest */
    public SlabEncoder(CellSource source, IngestReply.Accepted node) {
        this.compactLayers = node.getTakesCompactLayers() ? Optional.of(new CompactLayerEncoder()) : Optional.empty();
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
        source.description().ifPresent(description -> header.getSaidBuilder().putAllFacts(description.facts()));
        List<IngestUnit> units = source.units();
        if (source.schema().geometry() instanceof Geometry.Swath) {
            source.firstLongitude().ifPresent(header::setFirstLongitude);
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
        Slab.Builder slab = Slab.newBuilder().setCells(cells).setIsCompressed(slabsUntilTry == 0);
        plainBytes = 0;
        sentBytes = 0;
        values.forEach(layer -> slab.addLayers(layer(layer, first, cells)));
        if (positions != null) {
            slab.setLatitudes(finish(SlabArrays.of(positions.latitudes(), first, cells)));
            slab.setLongitudes(finish(SlabArrays.of(positions.longitudes(), first, cells)));
            if (positions.times().length > 0) {
                slab.setTimes(finish(SlabArrays.of(positions.times(), first, cells)));
            }
        }
        if (slabsUntilTry > 0) {
            slabsUntilTry--;
        } else if (2 * sentBytes > plainBytes) {
            slabsUntilTry = SLABS_BETWEEN_TRIES;
        }
        return slab.build();
    }

    private Slab.Layer.Builder layer(LayerValues values, int first, int cells) {
        Slab.Layer.Builder layer = Slab.Layer.newBuilder();
        if (!values.packing().equals(Packing.NONE)) {
            layer.setScale(values.packing().scale()).setOffset(values.packing().offset());
        }
        return switch (values) {
            case LayerValues.Doubles doubles ->
                layer.setIsFloat64(true).setValues(finish(SlabArrays.of(doubles.stored(), first, cells)));
            case LayerValues.Floats floats ->
                compactLayers
                        .flatMap(encoder -> encoder.encode(floats.stored(), first, cells, this::finish))
                        .map(layer::setCompact)
                        .orElseGet(() -> layer.setValues(finish(SlabArrays.of(floats.stored(), first, cells))));
        };
    }

    /** Compresses an array if this slab's are, and counts its bytes. */
    private ByteString finish(ByteBuffer numbers) {
        ByteString array = SlabArrays.encode(numbers, slabsUntilTry == 0);
        plainBytes += numbers.capacity();
        sentBytes += array.size();
        return array;
    }
}
