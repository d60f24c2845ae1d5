package org.trixel.storage.cut;

import static com.google.common.base.Preconditions.checkState;

import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.Values;
import org.trixel.model.error.TrixelException;
import org.trixel.storage.codec.FrameEncoder;
import org.trixel.storage.piece.Patch;

/** One unit's values in one band, encoded: a frame for each selection and layer. */
final class BandFrames {
    private static final int SELECTIONS_PER_TASK = 96;

    /** It grows only to the number of threads that encode at once. */
    private static final Queue<Scratch> SCRATCH = new ConcurrentLinkedQueue<>();

    private final byte[][] frames;
    private final int layers;

    /** Reads one layer at a time. */
    BandFrames(CellSource source, int unit, Band band, List<? extends Selection> selections) {
        this.layers = source.schema().layerCount();
        this.frames = new byte[Math.multiplyExact(selections.size(), layers)][];
        for (int layer = 0; layer < layers && !selections.isEmpty(); layer++) {
            encodeLayer(source, unit, layer, band, selections);
        }
    }

    byte[] frame(int selection, int layer) {
        return frames[selection * layers + layer];
    }

    /** Of all layers of a selection. */
    int size(int selection) {
        int size = 0;
        for (int layer = 0; layer < layers; layer++) {
            size += frame(selection, layer).length;
        }
        return size;
    }

    /** Roughly the memory that it takes. */
    long weight() {
        long weight = (frames.length + 4L) * Budget.ARRAY_OVERHEAD_BYTES;
        for (byte[] frame : frames) {
            weight += frame.length;
        }
        return weight;
    }

    /** Makes a block of each layer of a selection, from successive steps. */
    static List<byte[]> seal(List<BandFrames> steps, int selection) {
        return IntStream.range(0, steps.getFirst().layers)
                .mapToObj(layer -> FrameEncoder.seal(
                        steps.stream().map(step -> step.frame(selection, layer)).toList()))
                .toList();
    }

    /** Other threads encode each strip while this one reads the next. */
    private void encodeLayer(CellSource source, int unit, int layer, Band band, List<? extends Selection> selections) {
        Parallel tasks = new Parallel((long) band.rowCount() * source.columns());
        for (Strip strip : Strip.covering(band, selections, source.columns(), source.chunkRows(layer))) {
            Values values = read(source, unit, layer, strip.rows());
            for (int first = strip.firstSelection(); first < strip.endSelection(); first += SELECTIONS_PER_TASK) {
                int from = first;
                int to = Math.min(strip.endSelection(), first + SELECTIONS_PER_TASK);
                tasks.start(() -> encode(values, strip.rows().firstRow(), layer, selections, from, to));
            }
        }
        tasks.awaitAll();
    }

    private static Values read(CellSource source, int unit, int layer, Band rows) {
        if (Thread.interrupted()) {
            throw TrixelException.interrupted();
        }
        Values values = source.read(unit, layer, rows.firstRow(), rows.rowCount());
        checkState(
                values.length() == (long) rows.rowCount() * source.columns(),
                "%s gave the wrong number of values",
                source.name());
        return values;
    }

    private void encode(Values values, int topRow, int layer, List<? extends Selection> selections, int from, int to) {
        Scratch scratch = Objects.requireNonNullElseGet(SCRATCH.poll(), Scratch::new);
        boolean isUsual = FrameEncoder.areUsual(values);
        for (int index = from; index < to; index++) {
            frames[index * layers + layer] = isUsual
                    ? scratch.encode(((Values.Floats) values).stored(), topRow, selections.get(index))
                    : scratch.encode(values, topRow, selections.get(index));
        }
        SCRATCH.add(scratch);
    }

    private record Scratch(FrameEncoder encoder, float[] cells, int[] indexes) {
        Scratch() {
            this(new FrameEncoder(Patch.MAX_CELLS), new float[Patch.MAX_CELLS], new int[Patch.MAX_CELLS]);
        }

        byte[] encode(float[] usual, int topRow, Selection selection) {
            selection.gather(usual, topRow, cells);
            return encoder.encode(cells, selection.shape().cells());
        }

        byte[] encode(Values any, int topRow, Selection selection) {
            return encoder.encode(
                    any, selection.indexes(topRow, indexes), selection.shape().cells());
        }
    }
}
