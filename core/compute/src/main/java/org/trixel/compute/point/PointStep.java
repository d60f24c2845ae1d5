package org.trixel.compute.point;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.eval.ExpressionProgram;
import org.trixel.compute.eval.LayerCondition;
import org.trixel.compute.scan.DriverLayers;
import org.trixel.compute.scan.PositionalValues;
import org.trixel.job.expression.Expression;
import org.trixel.model.cells.Packing;
import org.trixel.piece.Layer;
import org.trixel.piece.Patch;
import org.trixel.piece.PointBuffer;
import org.trixel.piece.PointPatch;
import org.trixel.piece.codec.BlockBuffer;

/**
 * The cursor of a {@link PointScanner}: the current driving patch and step, with its partners. Conditions and formulas
 * read all their values through it.
 */
final class PointStep {
    private static final long NAN_BITS = Double.doubleToRawLongBits(Double.NaN);

    private final PatchPartners[] joins;
    private final PositionalValues.Programs positionalPrograms = new PositionalValues.Programs();
    private final @Nullable BlockBuffer[] buffers;
    private final @Nullable Layer[] layers;
    private final double[] decoded = new double[Patch.MAX_CELLS];
    private final float[] floats = new float[Patch.MAX_CELLS + Long.SIZE];
    private final int[] firstRanks = new int[Layer.WORDS];

    @SuppressWarnings("NullAway.Init") // Set by enter().
    private PointPatch patch;

    @SuppressWarnings("NullAway.Init") // Set by enter().
    private PositionalValues positional;

    private int step;

    PointStep(int layerCount, PatchPartners[] joins) {
        buffers = new BlockBuffer[layerCount];
        layers = new Layer[layerCount];
        this.joins = joins;
    }

    void enter(PointPatch driver, PointBuffer points) {
        patch = driver;
        Arrays.fill(layers, null);
        positional = new PositionalValues(positionalPrograms, () -> PointGrouping.centresOf(points));
    }

    void moveTo(PatchSlice slice) {
        step = slice.step();
        for (int join = 0; join < joins.length; join++) {
            joins[join].moveTo(slice.partnerSteps()[join]);
        }
    }

    /** Clears the cells whose value, or whose partner's, does not pass. */
    void narrow(int join, LayerCondition test, long[] cells) {
        if (join == Expression.Value.DRIVER) {
            test.narrow(layer(test.layer()), step, cells);
        } else {
            joins[join].narrow(test, cells);
        }
    }

    /** Runs a program for a list of cells. */
    void evaluate(ExpressionProgram program, int[] cells, int count) {
        for (ExpressionProgram.Input input : program.inputs()) {
            if (!(input.expression() instanceof Expression.Value(var _, int join, int layer))) {
                DriverLayers.pick(positional.of(input.expression()), cells, count, input.values());
            } else if (join != Expression.Value.DRIVER) {
                joins[join].gather(layer, cells, count, input.values());
            } else {
                read(layer(layer), cells, count, input.values());
            }
        }
        program.run(count);
    }

    @SuppressWarnings("ReferenceEquality") // A layer without packing gives Packing.NONE itself.
    private void read(Layer layer, int[] cells, int count, double[] values) {
        if (!layer.givesFloats(step)) {
            layer.decode(step, decoded);
            DriverLayers.pick(decoded, cells, count, values);
            return;
        }
        int nonZeros = layer.floats(step, floats, 0);
        Packing packing = layer.packing(step);
        if (nonZeros == patch.cellCount() && packing == Packing.NONE) {
            for (int i = 0; i < count; i++) {
                values[i] = floats[cells[i]];
            }
        } else {
            pickByRank(layer, packing, cells, count, values);
        }
    }

    @SuppressWarnings("ReferenceEquality") // A layer without packing gives Packing.NONE itself.
    private void pickByRank(Layer layer, Packing packing, int[] cells, int count, double[] values) {
        long[] nonZero = layer.nonZero(step);
        long[] missing = layer.missing(step);
        for (int word = 1; word < Layer.WORDS; word++) {
            firstRanks[word] = firstRanks[word - 1] + Long.bitCount(nonZero[word - 1]);
        }
        for (int i = 0; i < count; i++) {
            int cell = cells[i];
            int word = cell / Long.SIZE;
            double number = floats[firstRanks[word] + Long.bitCount(nonZero[word] & (1L << cell) - 1)];
            double value = packing == Packing.NONE ? number : number * packing.scale() + packing.offset();
            // Without a branch, which scattered zeros would make a poor guess.
            values[i] = Double.longBitsToDouble(Double.doubleToRawLongBits(value) & -(nonZero[word] >>> cell & 1)
                    | NAN_BITS & -(missing[word] >>> cell & 1));
        }
    }

    /** A layer of the driving patch, which is read when first needed. */
    Layer layer(int layer) {
        if (buffers[layer] == null) {
            buffers[layer] = new BlockBuffer();
        }
        if (layers[layer] == null) {
            layers[layer] = patch.layer(layer, buffers[layer]);
        }
        return layers[layer];
    }
}
