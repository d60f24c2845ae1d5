package org.trixel.piece;

import static com.google.common.base.Preconditions.checkState;

import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.piece.codec.BlockStyle;
import org.trixel.piece.codec.PieceFormat;
import org.trixel.piece.cut.Scenario;
import org.trixel.piece.rows.RowSource;
import org.trixel.piece.rows.Sheet;

/** Small pieces of every geometry and encoding. */
final class SamplePieces {
    record Sample(Dataset dataset, Tiling tiling, Tile tile, byte[] bytes) {}

    static final List<Sample> ALL = Stream.concat(
                    LongStream.range(0, 24)
                            .mapToObj(seed -> Scenario.random(seed * 7919))
                            .flatMap(scenario -> largest(scenario, BlockStyle.PLAIN))
                            .flatMap(sample -> Stream.of(
                                    sample,
                                    new Sample(
                                            sample.dataset(),
                                            sample.tiling(),
                                            sample.tile(),
                                            Format3Writer.rewrite(sample.bytes())))),
                    LongStream.range(0, 16)
                            .mapToObj(seed -> largest(Scenario.smooth(seed, 14), new BlockStyle(seed % 2 == 0, true)))
                            .flatMap(samples ->
                                    samples.filter(sample -> sample.bytes()[Integer.BYTES] == PieceFormat.V5.number())))
            .toList();

    private SamplePieces() {}

    private static Stream<Sample> largest(Scenario scenario, BlockStyle style) {
        return scenario.cut(style).stream()
                .flatMap(batch -> batch.pieces().entrySet().stream())
                .filter(piece -> piece.getValue().length < 2500)
                .max(Comparator.comparingInt(piece -> piece.getValue().length))
                .map(piece -> new Sample(scenario.dataset(), scenario.tiling(), piece.getKey(), piece.getValue()))
                .stream();
    }

    /** Uses all that a job could. */
    static void readFully(byte[] bytes, Dataset dataset) {
        for (Patch patch : Piece.open(PieceBytes.of(bytes)).patches(dataset, _ -> true)) {
            for (int cell = 0; cell < patch.cellCount(); cell++) {
                checkState(patch.extent().contains(patch.latitude(cell), patch.longitude(cell)));
                checkState(patch.times().end() >= patch.time(0, cell));
            }
            for (int layer = 0; layer < dataset.schema().layerCount(); layer++) {
                if (patch instanceof GridPatch grid) {
                    readFully(grid.rows(layer, -1, new RowBuffer()));
                }
                readFully(patch, patch.layer(layer));
            }
        }
    }

    private static void readFully(RowSource rows) {
        int[] words = new int[Long.SIZE];
        rows.start(new Sheet(Long.SIZE), 0);
        for (int line = 0; line < rows.slots().lines(); line++) {
            rows.moveTo(line, words);
            if (rows.hasClasses()) {
                rows.select(line, words);
            }
            rows.decode(new int[] {-1, -1, -1, -1});
        }
    }

    private static void readFully(Patch patch, Layer layer) {
        for (int step = 0; step < patch.stepCount(); step++) {
            layer.decode(step, new double[patch.cellCount()]);
            layer.nonZero(step);
            if (layer.givesFloats(step)) {
                layer.floats(step, new float[patch.cellCount() + 16], 0);
            }
        }
    }
}
