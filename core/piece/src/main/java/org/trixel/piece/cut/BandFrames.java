package org.trixel.piece.cut;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.Patch;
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
    BandFrames(CellSource source, int unit, BandPart part, List<? extends PatchSelection> selections) {
        this.layers = source.schema().layerCount();
        this.frames = new byte[Math.multiplyExact(selections.size(), layers)][];
        for (int layer = 0; layer < layers && !selections.isEmpty(); layer++) {
            encodeLayer(source, unit, layer, part, selections);
        }
    }

    /** The frames of some selections: each layer of the first, then of the second, and so on. */
    List<byte[]> of(int[] selections) {
        List<byte[]> some = new ArrayList<>(selections.length * layers);
        for (int selection : selections) {
            some.addAll(Arrays.asList(frames).subList(selection * layers, (selection + 1) * layers));
        }
        return some;
    }

    long bytesOf(List<PatchGroup> groups) {
        long bytes = 0;
        for (PatchGroup group : groups) {
            for (int selection : group.selections()) {
                for (int frame = selection * layers; frame < (selection + 1) * layers; frame++) {
                    bytes += frames[frame].length;
                }
            }
        }
        return bytes;
    }

    /** Each thread encodes the strip that it has read, while that is still in its own cache. */
    private void encodeLayer(
            CellSource source, int unit, int layer, BandPart part, List<? extends PatchSelection> selections) {
        List<RowStrip> strips = RowStrip.covering(part.band(), selections, part.width(), source.chunkRows(layer));
        StripReader reader = new StripReader(source, unit, layer, part.width(), strips);
        ParallelLoop.alongside(
                Math.min(strips.size(), MAX_STRIPS_AT_ONCE),
                (long) part.band().rowCount() * part.width(),
                () -> reader.forEach((strip, values) -> encodeStrip(strip, values, layer, selections)));
    }

    private void encodeStrip(RowStrip strip, LayerValues values, int layer, List<? extends PatchSelection> selections) {
        YieldPoint.offer();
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
        for (int index = from; index < to; index++) {
            frames[index * layers + layer] = values instanceof LayerValues.Floats floats
                    ? scratch.encode(floats, topRow, selections.get(index))
                    : scratch.encode(values, topRow, selections.get(index));
        }
        SCRATCH.add(scratch);
    }

    private record Scratch(FrameEncoder encoder, float[] cells, int[] indexes) {
        Scratch() {
            this(new FrameEncoder(Patch.MAX_CELLS), new float[Patch.MAX_CELLS], new int[Patch.MAX_CELLS]);
        }

        byte[] encode(LayerValues.Floats floats, int topRow, PatchSelection selection) {
            selection.gather(floats.stored(), topRow, cells);
            return encoder.encode(cells, floats.packing(), selection.shape().cells());
        }

        byte[] encode(LayerValues any, int topRow, PatchSelection selection) {
            return encoder.encode(
                    any, selection.indexes(topRow, indexes), selection.shape().cells());
        }
    }
}
