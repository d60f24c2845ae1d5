package org.trixel.compute;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Schema;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.piece.Patch;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceBytes;
import org.trixel.piece.cut.Batch;
import org.trixel.piece.cut.PieceCutter;

/** A dataset held in plain arrays, which the naive engine reads directly and the engine reads through real pieces. */
record Archive(Dataset dataset, List<Field> fields) {

    /** One unit's cells, row by row. */
    record Field(
            IngestUnit unit, int columns, int[] latitudes, int[] longitudes, long[] times, List<LayerValues> layers) {}

    /** The patches of each tile. Some files are ingested apart, so that a tile has pieces of different lengths. */
    Map<Tile, List<Patch>> cut(Tiling tiling, Random random) {
        return cut(tiling, random, 6);
    }

    @SuppressWarnings("ReferenceEquality") // Two fields may be equal, but only one is the last.
    Map<Tile, List<Patch>> cut(Tiling tiling, Random random, int meanFieldsPerIngest) {
        Map<Tile, List<Patch>> patches = new TreeMap<>();
        Consumer<Batch> sink = batch -> batch.pieces()
                .forEach((tile, bytes) -> patches.computeIfAbsent(tile, _ -> new ArrayList<>())
                        .addAll(Piece.open(PieceBytes.of(bytes)).patches(dataset, _ -> true)));
        PieceCutter cutter = new PieceCutter(dataset, tiling, 64 << 20, sink);
        for (Field field : fields) {
            cutter.add(new Source(dataset.schema(), field));
            if (field != fields.getLast() && random.nextInt(meanFieldsPerIngest) == 0) {
                cutter.finish();
                cutter = new PieceCutter(dataset, tiling, 64 << 20, sink);
            }
        }
        cutter.finish();
        patches.values().forEach(list -> Collections.shuffle(list, random));
        return patches;
    }

    private record Source(Schema schema, Field field) implements CellSource {
        @Override
        public String name() {
            return field.unit().toString();
        }

        @Override
        public List<IngestUnit> units() {
            return List.of(field.unit());
        }

        @Override
        public int rows() {
            return field.latitudes().length / columns();
        }

        @Override
        public int columns() {
            return field.columns();
        }

        @Override
        public LayerValues read(int unit, int layer, int firstRow, int rowCount) {
            int from = firstRow * columns();
            int to = from + rowCount * columns();
            return switch (field.layers().get(layer)) {
                case LayerValues.Floats(float[] stored, Packing packing) ->
                    new LayerValues.Floats(Arrays.copyOfRange(stored, from, to), packing);
                case LayerValues.Doubles(double[] stored, Packing packing) ->
                    new LayerValues.Doubles(Arrays.copyOfRange(stored, from, to), packing);
            };
        }

        @Override
        public CellPositions positions(int firstRow, int rowCount) {
            int from = firstRow * columns();
            int to = from + rowCount * columns();
            return new CellPositions(
                    Arrays.copyOfRange(field.latitudes(), from, to),
                    Arrays.copyOfRange(field.longitudes(), from, to),
                    field.unit() instanceof IngestUnit.Granule
                            ? Arrays.copyOfRange(field.times(), from, to)
                            : new long[0]);
        }

        @Override
        public void close() {}
    }
}
