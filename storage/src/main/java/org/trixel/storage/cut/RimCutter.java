package org.trixel.storage.cut;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.trixel.mesh.Box;
import org.trixel.model.cells.Packing;
import org.trixel.model.cells.Positions;
import org.trixel.model.cells.Unit;
import org.trixel.model.cells.Values;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.tile.Tile;
import org.trixel.storage.codec.FrameEncoder;
import org.trixel.storage.piece.EncodedPatch;
import org.trixel.storage.piece.GridPatch;
import org.trixel.storage.piece.GridShape;
import org.trixel.storage.piece.Layer;
import org.trixel.storage.piece.Patch;
import org.trixel.storage.piece.PointPatch;
import org.trixel.storage.piece.Points;
import org.trixel.storage.piece.Steps;

/** Cuts out of a patch what lies in one tile's halo. Values are stored as jobs see them, no longer packed. */
final class RimCutter {
    private final Schema schema;
    private final Tile target;
    private final HaloRule rule;
    private final FrameEncoder encoder;
    private final double[] values;

    /** @param mostCells in any patch that it will be given */
    RimCutter(Schema schema, Tile target, HaloRule rule, int mostCells) {
        encoder = new FrameEncoder(mostCells);
        values = new double[mostCells];
        this.schema = schema;
        this.target = target;
        this.rule = rule;
    }

    Optional<EncodedPatch> cut(Patch patch) {
        int[] steps = IntStream.range(0, patch.stepCount())
                .filter(step -> mayReachPeriod(patch, step))
                .toArray();
        if (steps.length == 0) {
            return Optional.empty();
        }
        return switch (patch) {
            case GridPatch grid -> cut(grid, steps);
            case PointPatch points -> cut(points, steps);
        };
    }

    private boolean mayReachPeriod(Patch patch, int step) {
        return switch (patch.unit(step)) {
            case Unit.Step unit -> schema.isTimeless() || rule.reaches(target.period(), unit);
            case Unit.Granule _ ->
                patch.times().overlaps(target.period().widenedBy(rule.halo().millis()));
        };
    }

    private Optional<EncodedPatch> cut(GridPatch patch, int[] steps) {
        RectilinearGrid grid = (RectilinearGrid) schema.geometry();
        int endRow = Math.min(patch.firstRow() + GridPatch.ROWS, grid.rows());
        int endColumn = Math.min(patch.firstColumn() + GridPatch.COLUMNS, grid.columns());
        Box rectangle = GridExtents.of(grid).extent(patch.firstRow(), endRow, patch.firstColumn(), endColumn);
        if (!rule.mayReach(target.trixel(), rectangle)) {
            return Optional.empty();
        }
        long[] masks = new long[GridPatch.ROWS];
        IntStream.Builder cells = IntStream.builder();
        for (int row = 0, cell = 0; row < GridPatch.ROWS; row++) {
            for (long bits = patch.rowMask(row); bits != 0; bits &= bits - 1, cell++) {
                int column = patch.firstColumn() + Long.numberOfTrailingZeros(bits);
                if (rule.reaches(target.trixel(), grid, patch.firstRow() + row, column)) {
                    masks[row] |= Long.lowestOneBit(bits);
                    cells.add(cell);
                }
            }
        }
        GridShape shape = new GridShape(patch.firstRow(), patch.firstColumn(), masks);
        return shape.cellCount() == 0
                ? Optional.empty()
                : Optional.of(new EncodedPatch(
                        false,
                        shape,
                        units(patch, steps),
                        layers(patch, steps, cells.build().toArray())));
    }

    private Optional<EncodedPatch> cut(PointPatch patch, int[] steps) {
        if (!rule.mayReach(target.trixel(), patch.extent())) {
            return Optional.empty();
        }
        Positions positions = positionsOf(patch);
        int[] cells = IntStream.range(0, patch.cellCount())
                .filter(cell -> positions.times().length == 0
                        || rule.reaches(target.period(), positions.times()[cell]))
                .filter(cell -> rule.reaches(target.trixel(), patch.latitude(cell), patch.longitude(cell)))
                .toArray();
        return cells.length == 0
                ? Optional.empty()
                : Optional.of(Points.encode(positions, cells, patch::indexInFile)
                        .toPatch(false, units(patch, steps), layers(patch, steps, cells)));
    }

    private static Positions positionsOf(PointPatch patch) {
        int count = patch.cellCount();
        return new Positions(
                IntStream.range(0, count).map(patch::latitude).toArray(),
                IntStream.range(0, count).map(patch::longitude).toArray(),
                IntStream.range(0, patch.unit(0) instanceof Unit.Granule ? count : 0)
                        .mapToLong(cell -> patch.time(0, cell))
                        .toArray());
    }

    private static Steps units(Patch patch, int[] steps) {
        return new Steps(Arrays.stream(steps)
                .mapToObj(step -> new Steps.Entry(patch.unitIndex(step), patch.unit(step)))
                .toList());
    }

    private List<byte[]> layers(Patch patch, int[] steps, int[] cells) {
        List<byte[]> blocks = new ArrayList<>();
        for (int index = 0, count = schema.layerCount(); index < count; index++) {
            Layer layer = patch.layer(index);
            List<byte[]> frames = new ArrayList<>();
            for (int step : steps) {
                layer.decode(step, values);
                frames.add(encoder.encode(new Values.Doubles(values, Packing.NONE), cells, cells.length));
            }
            blocks.add(FrameEncoder.seal(frames));
        }
        return blocks;
    }
}
