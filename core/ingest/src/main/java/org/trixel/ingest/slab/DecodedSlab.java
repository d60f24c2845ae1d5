package org.trixel.ingest.slab;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.protocol.v1.Slab;

/**
 * One slab of a streamed ingest, whose arrays have been checked and decompressed. {@link SlabSource} takes its cells
 * from front to back. Anything wrong with the slab is reported as an {@link IllegalArgumentException}. Not thread-safe.
 */
final class DecodedSlab {
    /** It has either numbers or a compact form. */
    private record Layer(ByteBuffer numbers, @Nullable CompactLayer compact, boolean isFloat64, Packing packing) {}

    /** The message is not kept: its compressed arrays may be padded to any length. */
    private final int cells;

    private final boolean isCompressed;
    private final List<Layer> layers;
    private final ByteBuffer latitudes;
    private final ByteBuffer longitudes;
    private final ByteBuffer times;
    private int next;

    /** @param cellsLeft in its source. The ingest's memory was reserved for no more. */
    DecodedSlab(Slab slab, Schema schema, int layerCount, double cellsLeft) {
        cells = slab.getCells();
        isCompressed = slab.getIsCompressed();
        checkArgument(cells <= cellsLeft, "a slab runs past the source's last cell");
        checkArgument(slab.getCells() > 0, "a slab has %s cells", slab.getCells());
        checkArgument(
                slab.getLayersCount() == layerCount,
                "a slab has %s layers instead of %s",
                slab.getLayersCount(),
                layerCount);
        long cellBytes = SlabArrays.positionBytes(schema.geometry())
                + slab.getLayersList().stream().mapToLong(DecodedSlab::width).sum();
        checkArgument(
                cellBytes * slab.getCells() <= SlabArrays.MAX_SLAB_BYTES,
                "a slab takes more than %s bytes",
                SlabArrays.MAX_SLAB_BYTES);
        layers = slab.getLayersList().stream().map(this::decode).toList();
        int coordinateBytes = schema.geometry() instanceof RectilinearGrid ? 0 : Integer.BYTES;
        latitudes = decode(slab.getLatitudes(), coordinateBytes);
        longitudes = decode(slab.getLongitudes(), coordinateBytes);
        times = decode(slab.getTimes(), schema.geometry() instanceof Geometry.Swath ? Long.BYTES : 0);
    }

    int remaining() {
        return cells - next;
    }

    /** No cells of each layer, with the type and packing that the layer has in this slab. */
    List<LayerValues> types() {
        return layers.stream()
                .<LayerValues>map(layer -> layer.isFloat64()
                        ? new LayerValues.Doubles(new double[0], layer.packing())
                        : new LayerValues.Floats(new float[0], layer.packing()))
                .toList();
    }

    void checkHasTypesOf(List<LayerValues> band) {
        for (int index = 0; index < layers.size(); index++) {
            checkArgument(
                    band.get(index).packing().equals(layers.get(index).packing())
                            && (band.get(index) instanceof LayerValues.Doubles)
                                    == layers.get(index).isFloat64(),
                    "the type or packing of layer %s changes within a unit",
                    index);
        }
    }

    /** Passes over the next cells, and returns the first of them. */
    int skip(int cells) {
        next += cells;
        return next - cells;
    }

    /** Copies any cells of a layer, from {@code first} on, into values of its type, from their cell {@code at} on. */
    void copy(int index, int first, LayerValues into, int at, int cells) {
        Layer layer = layers.get(index);
        switch (into) {
            case LayerValues.Floats floats
            when layer.compact() != null -> layer.compact().copy(first, floats.stored(), at, cells);
            case LayerValues.Floats floats -> layer.numbers().asFloatBuffer().get(first, floats.stored(), at, cells);
            case LayerValues.Doubles doubles ->
                layer.numbers().asDoubleBuffer().get(first, doubles.stored(), at, cells);
        }
    }

    /** Moves the next cells into a band, from its cell {@code at} on. */
    void moveTo(List<LayerValues> values, CellPositions positions, int at, int cells) {
        checkHasTypesOf(values);
        for (int index = 0; index < layers.size(); index++) {
            copy(index, next, values.get(index), at, cells);
        }
        if (latitudes.hasRemaining()) {
            latitudes.asIntBuffer().get(next, positions.latitudes(), at, cells);
            longitudes.asIntBuffer().get(next, positions.longitudes(), at, cells);
        }
        if (times.hasRemaining()) {
            times.asLongBuffer().get(next, positions.times(), at, cells);
        }
        next += cells;
    }

    private Layer decode(Slab.Layer layer) {
        Packing packing = new Packing(
                layer.hasScale() ? layer.getScale() : Packing.NONE.scale(),
                layer.hasOffset() ? layer.getOffset() : Packing.NONE.offset());
        checkArgument(
                Double.isFinite(packing.scale()) && Double.isFinite(packing.offset()),
                "a layer's scale or offset is not finite");
        if (!layer.hasCompact()) {
            return new Layer(decode(layer.getValues(), width(layer)), null, layer.getIsFloat64(), packing);
        }
        checkArgument(!layer.getIsFloat64(), "a compact layer is said to be float64");
        return new Layer(
                decode(layer.getValues(), 0),
                new CompactLayer(layer.getCompact(), cells, isCompressed),
                false,
                packing);
    }

    private ByteBuffer decode(ByteString array, int cellBytes) {
        return SlabArrays.decode(array, cellBytes * cells, isCompressed && cellBytes > 0);
    }

    private static int width(Slab.Layer layer) {
        return layer.getIsFloat64() ? Double.BYTES : Float.BYTES;
    }
}
