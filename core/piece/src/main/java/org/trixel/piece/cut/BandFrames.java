package org.trixel.piece.cut;

import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.LayerValues;
import org.trixel.piece.Patch;
import org.trixel.piece.codec.BlockParts;
import org.trixel.piece.codec.bitmap.CellMask;
import org.trixel.piece.codec.value.ByteAlignedCodes;
import org.trixel.piece.codec.value.FrameEncoder;

/**
 * Reads one unit's values in one {@link SourceBand}, and encodes them on several threads: a frame for each
 * {@link PatchSelection} and layer. This is where an ingest's values are encoded.
 */
final class BandFrames {
    private static final int SELECTIONS_PER_TASK = 96;

    /** Reading is a third of the work or more, and is done in turn, so further threads would only wait. */
    private static final int MAX_STRIPS_AT_ONCE = 3;

    /** Longer ones come from files with large chunks, and fit no cache anyway. */
    private static final int MAX_UNSHARED_STRIP = 512 << 10;

    /** It grows only to the number of threads that encode at once. */
    private static final Queue<Scratch> SCRATCH = new ConcurrentLinkedQueue<>();

    private final byte[][] frames;
    private final int layers;

    /** Reads one layer at a time. */
    BandFrames(CellSource source, int unit, SourceBand band, List<? extends PatchSelection> selections) {
        this.layers = source.schema().layerCount();
        this.frames = new byte[Math.multiplyExact(selections.size(), layers)][];
        for (int layer = 0; layer < layers && !selections.isEmpty(); layer++) {
            encodeLayer(source, unit, layer, band, selections);
        }
    }

    byte[] frame(int selection, int layer) {
        return frames[selection * layers + layer];
    }

    /** The bytes of a selection's frames, over all layers. */
    int size(int selection) {
        int size = 0;
        for (int layer = 0; layer < layers; layer++) {
            size += frame(selection, layer).length;
        }
        return size;
    }

    /** Roughly the memory that it takes. */
    long heapBytes() {
        long bytes = (frames.length + 4L) * CutBudget.ARRAY_OVERHEAD_BYTES;
        for (byte[] frame : frames) {
            bytes += frame.length;
        }
        return bytes;
    }

    /** Makes a block of each layer of a selection, from successive steps. */
    static List<BlockParts> toBlocks(List<BandFrames> steps, int selection, CellMask cells) {
        return IntStream.range(0, steps.getFirst().layers)
                .mapToObj(layer -> ByteAlignedCodes.toBlock(
                        steps.stream().map(step -> step.frame(selection, layer)).toList(), cells))
                .toList();
    }

    /** Each thread encodes the strip that it has read, while that is still in its own cache. */
    private void encodeLayer(
            CellSource source, int unit, int layer, SourceBand band, List<? extends PatchSelection> selections) {
        List<RowStrip> strips = RowStrip.covering(band, selections, source.columns(), source.chunkRows(layer));
        StripReader reader = new StripReader(source, unit, layer, strips);
        ParallelLoop.alongside(
                Math.min(strips.size(), MAX_STRIPS_AT_ONCE),
                (long) band.rowCount() * source.columns(),
                () -> reader.forEach((strip, values) -> encodeStrip(strip, values, layer, selections)));
    }

    private void encodeStrip(RowStrip strip, LayerValues values, int layer, List<? extends PatchSelection> selections) {
        ParallelLoop tasks = new ParallelLoop(values.length() > MAX_UNSHARED_STRIP ? values.length() : 0);
        for (int first = strip.firstSelection(); first < strip.endSelection(); first += SELECTIONS_PER_TASK) {
            int from = first;
            int to = Math.min(strip.endSelection(), first + SELECTIONS_PER_TASK);
            tasks.start(() -> encode(values, strip.rows().firstRow(), layer, selections, from, to));
        }
        tasks.awaitAll();
    }

    private void encode(
            LayerValues values, int topRow, int layer, List<? extends PatchSelection> selections, int from, int to) {
        Scratch scratch = Objects.requireNonNullElseGet(SCRATCH.poll(), Scratch::new);
        boolean arePlainFloats = FrameEncoder.arePlainFloats(values);
        for (int index = from; index < to; index++) {
            frames[index * layers + layer] = arePlainFloats
                    ? scratch.encode(((LayerValues.Floats) values).stored(), topRow, selections.get(index))
                    : scratch.encode(values, topRow, selections.get(index));
        }
        SCRATCH.add(scratch);
    }

    private record Scratch(FrameEncoder encoder, float[] cells, int[] indexes) {
        Scratch() {
            this(new FrameEncoder(Patch.MAX_CELLS), new float[Patch.MAX_CELLS], new int[Patch.MAX_CELLS]);
        }

        byte[] encode(float[] floats, int topRow, PatchSelection selection) {
            selection.gather(floats, topRow, cells);
            return encoder.encode(cells, selection.shape().cells());
        }

        byte[] encode(LayerValues any, int topRow, PatchSelection selection) {
            return encoder.encode(
                    any, selection.indexes(topRow, indexes), selection.shape().cells());
        }
    }
}
