package org.trixel.piece;

import static com.google.common.base.Preconditions.checkState;

import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.piece.cut.Scenario;

/** Small pieces of every geometry and encoding. */
final class SamplePieces {
    record Sample(Dataset dataset, Tiling tiling, Tile tile, byte[] bytes) {}

    static final List<Sample> ALL = LongStream.range(0, 24)
            .mapToObj(seed -> Scenario.random(seed * 7919))
            .flatMap(scenario -> scenario.cut().stream()
                    .flatMap(batch -> batch.pieces().entrySet().stream())
                    .filter(piece -> piece.getValue().length < 2500)
                    .max(Comparator.comparingInt(piece -> piece.getValue().length))
                    .stream()
                    .flatMap(piece -> Stream.of(piece.getValue(), Format3Writer.rewrite(piece.getValue()))
                            .map(bytes -> new Sample(scenario.dataset(), scenario.tiling(), piece.getKey(), bytes))))
            .toList();

    private SamplePieces() {}

    /** Uses all that a job could. */
    static void readFully(byte[] bytes, Dataset dataset) {
        for (Patch patch : Piece.open(PieceBytes.of(bytes)).patches(dataset, _ -> true)) {
            for (int cell = 0; cell < patch.cellCount(); cell++) {
                checkState(patch.extent().contains(patch.latitude(cell), patch.longitude(cell)));
                checkState(patch.times().end() >= patch.time(0, cell));
            }
            for (int layer = 0; layer < dataset.schema().layerCount(); layer++) {
                readFully(patch, patch.layer(layer));
            }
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
