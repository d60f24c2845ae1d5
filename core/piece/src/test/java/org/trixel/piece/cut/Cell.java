package org.trixel.piece.cut;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.piece.Layer;
import org.trixel.piece.Patch;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceBytes;
import org.trixel.piece.PointPatch;

/** One cell at one step, for comparing what went in with what came out. {@code index} is -1 in a rectilinear grid. */
public record Cell(IngestUnit unit, long time, int latitude, int longitude, long index, List<Double> values) {

    /** The cells that are not dropped. */
    public static List<Cell> of(CellSource source) {
        List<Cell> cells = new ArrayList<>();
        for (int unit = 0; unit < source.units().size(); unit++) {
            List<LayerValues> layers = new ArrayList<>();
            for (int layer = 0; layer < source.schema().layerCount(); layer++) {
                layers.add(source.read(unit, layer, 0, source.rows()));
            }
            addCells(source, source.units().get(unit), layers, cells);
        }
        return cells;
    }

    public static List<Cell> of(Patch patch, int layerCount) {
        List<Layer> layers =
                IntStream.range(0, layerCount).mapToObj(patch::layer).toList();
        List<Cell> cells = new ArrayList<>();
        double[][] values = new double[layerCount][patch.cellCount()];
        for (int step = 0; step < patch.stepCount(); step++) {
            for (int layer = 0; layer < layerCount; layer++) {
                layers.get(layer).decode(step, values[layer]);
            }
            for (int next = 0; next < patch.cellCount(); next++) {
                int cell = next;
                cells.add(new Cell(
                        patch.unit(step),
                        patch.time(step, cell),
                        patch.latitude(cell),
                        patch.longitude(cell),
                        patch instanceof PointPatch points ? points.indexInFile(cell) : -1,
                        Arrays.stream(values).map(layer -> layer[cell]).toList()));
            }
        }
        return cells;
    }

    public static List<Cell> of(byte[] piece, Dataset dataset, Predicate<Patch> wanted) {
        return Piece.open(PieceBytes.of(piece)).patches(dataset, _ -> true).stream()
                .filter(wanted)
                .flatMap(patch -> of(patch, dataset.schema().layerCount()).stream())
                .toList();
    }

    private static void addCells(CellSource source, IngestUnit unit, List<LayerValues> layers, List<Cell> cells) {
        RectilinearGrid grid = source.schema().geometry() instanceof RectilinearGrid found ? found : null;
        CellPositions positions = grid == null ? source.positions(0, source.rows()) : null;
        for (int next = 0; next < source.rows() * source.columns(); next++) {
            int cell = next;
            int latitude =
                    grid == null ? requireNonNull(positions).latitudes()[cell] : grid.latitude(cell / grid.columns());
            int longitude =
                    grid == null ? requireNonNull(positions).longitudes()[cell] : grid.longitude(cell % grid.columns());
            long time = unit instanceof IngestUnit.Step step
                    ? step.time()
                    : requireNonNull(positions).times()[cell];
            List<Double> values =
                    layers.stream().map(layer -> layer.value(cell)).toList();
            if (latitude != CellPositions.DROPPED) {
                cells.add(new Cell(unit, time, latitude, longitude, grid == null ? cell : -1, values));
            }
        }
    }
}
