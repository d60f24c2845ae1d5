package org.trixel.compute.point;

import java.util.HashMap;
import java.util.Map;
import org.trixel.compute.eval.LayerTest;
import org.trixel.compute.eval.Program;
import org.trixel.compute.scan.DriverLayers;
import org.trixel.compute.scan.PositionalValues;
import org.trixel.job.expression.Expression;
import org.trixel.storage.codec.BlockBuffer;
import org.trixel.storage.piece.Layer;
import org.trixel.storage.piece.Patch;
import org.trixel.storage.piece.PointBuffer;
import org.trixel.storage.piece.PointPatch;

/** The driving patch and step in hand, with its partners: where conditions and formulas get their values. */
final class PointStep {
    private final Partners[] joins;
    private final PositionalValues.Programs positionalPrograms = new PositionalValues.Programs();
    private final Map<Integer, BlockBuffer> buffers = new HashMap<>();
    private final Map<Integer, Layer> layers = new HashMap<>();
    private final double[] decoded = new double[Patch.MAX_CELLS];
    private PointPatch patch;
    private PositionalValues positional;
    private int step;

    PointStep(Partners[] joins) {
        this.joins = joins;
    }

    void enter(PointPatch driver, PointBuffer points) {
        patch = driver;
        layers.clear();
        positional = new PositionalValues(positionalPrograms, () -> PointPlacement.centresOf(points));
    }

    void moveTo(Slice slice) {
        step = slice.step();
        for (int join = 0; join < joins.length; join++) {
            joins[join].moveTo(slice.partnerSteps()[join]);
        }
    }

    /** Clears the cells whose value, or whose partner's, does not pass. */
    void narrow(int join, LayerTest test, long[] cells) {
        if (join == Expression.Value.DRIVER) {
            test.narrow(layer(test.layer()), step, cells);
        } else {
            joins[join].narrow(test, cells);
        }
    }

    /** Runs a program for a list of cells. */
    void evaluate(Program program, int[] cells, int count) {
        for (Program.Input input : program.inputs()) {
            if (!(input.expression() instanceof Expression.Value(var _, int join, int layer))) {
                DriverLayers.pick(positional.of(input.expression()), cells, count, input.values());
            } else if (join != Expression.Value.DRIVER) {
                joins[join].gather(layer, cells, count, input.values());
            } else if (count == patch.cellCount()) {
                layer(layer).decode(step, input.values());
            } else {
                layer(layer).decode(step, decoded);
                DriverLayers.pick(decoded, cells, count, input.values());
            }
        }
        program.run(count);
    }

    private Layer layer(int layer) {
        return layers.computeIfAbsent(
                layer, _ -> patch.layer(layer, buffers.computeIfAbsent(layer, _ -> new BlockBuffer())));
    }
}
