package org.trixel.compute.grid;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.cell.PartnerUpsampler;
import org.trixel.compute.dense.CellStrips;
import org.trixel.compute.dense.PlacedFloats;
import org.trixel.compute.dense.RowBands;
import org.trixel.compute.dense.StripTotals;
import org.trixel.compute.eval.ExpressionInputs;
import org.trixel.compute.eval.ExpressionProgram;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.compute.scan.GroupRouter;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.state.Moments;
import org.trixel.job.expression.BinaryOperator;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.UnaryOperator;
import org.trixel.model.cells.Packing;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.GridPatch;

/**
 * A fast path of {@link DenseCollector} for the moments of any cheap expressions: it loads their inputs for whole
 * {@link CellStrips}, evaluates them, and adds the values to {@link StripTotals}.
 */
final class StripCollector {
    /** These are worked out one by one, and cost too much to be spent on cells that are not kept. */
    private static final Set<Object> COSTLY = Set.of(
            UnaryOperator.EXP,
            UnaryOperator.LOG,
            UnaryOperator.SIN,
            UnaryOperator.COS,
            BinaryOperator.POW,
            BinaryOperator.ATAN2);

    /** With fewer than one in so many of the strips' cells kept, it is quicker to pick them. */
    private static final int MIN_SHARE = 5;

    private final ExpressionProgram program;
    private final ExpressionProgram.Input[] inputs;
    private final PlacedFloats[] floats;
    private final Expression[] arguments;
    private final StripTotals[] totals;
    private final CellStrips strips = new CellStrips();
    private final int[] places = new int[RowBitmaps.LIST_LENGTH];
    private final double[] ofKept = new double[CellStrips.LIST_LENGTH];
    private @Nullable PartnerUpsampler partnerUpsampler;

    static boolean suits(Expression expression) {
        boolean isCostly = expression instanceof Expression.Unary unary && COSTLY.contains(unary.operator())
                || expression instanceof Expression.Binary binary && COSTLY.contains(binary.operator());
        return ExpressionInputs.of(expression).values().isEmpty()
                || !isCostly && expression.operands().stream().allMatch(StripCollector::suits);
    }

    StripCollector(List<ScanState.Target> targets, GroupRouter router, RowBands bands) {
        arguments = targets.stream().map(ScanState.Target::argument).toArray(Expression[]::new);
        program = ExpressionProgram.withPositionalInputs(List.of(arguments));
        inputs = program.inputs().toArray(ExpressionProgram.Input[]::new);
        floats = new PlacedFloats[inputs.length];
        StripTotals.Scratch scratch = new StripTotals.Scratch();
        totals = targets.stream()
                .map(target -> new StripTotals((Moments) target.state(), router, strips, bands, scratch))
                .toArray(StripTotals[]::new);
    }

    /** Returns false, and takes none, if the cells are too scattered. */
    boolean add(GridStep at, long[] kept) {
        int count = RowBitmaps.count(kept);
        int length = strips.list(kept);
        if (MIN_SHARE * count < length) {
            return false;
        }
        for (int input = 0; input < inputs.length; input++) {
            load(at, input, kept, count);
        }
        program.run(length);
        for (int i = 0; i < totals.length; i++) {
            totals[i].add(program.output(i), isFloat32(at, arguments[i]));
        }
        return true;
    }

    private void load(GridStep at, int input, long[] kept, int count) {
        double[] values = inputs[input].values();
        if (inputs[input].isUniform()) {
            Arrays.fill(values, at.valueOf(inputs[input].expression()));
        } else if (!(inputs[input].expression() instanceof Expression.Value value)) {
            strips.copy(at.layout().valuesOf(inputs[input].expression()), values);
        } else if (value.join() != Expression.Value.DRIVER) {
            loadPartner(at, value, kept, values);
        } else {
            load(at.driver(value), input, kept, count);
        }
    }

    private void loadPartner(GridStep at, Expression.Value value, long[] kept, double[] values) {
        if (at.hasStencil(value.join())) {
            strips.copy(at.byPlace(value), values);
            return;
        }
        if (partnerUpsampler == null) {
            partnerUpsampler = new PartnerUpsampler();
        }
        if (at.stretch(value, kept, partnerUpsampler)) {
            strips.read(partnerUpsampler.floats(), values);
        } else {
            at.gather(value, kept, ofKept, 0);
            strips.spread(ofKept, values);
        }
    }

    private void load(DriverFrame frame, int input, long[] kept, int count) {
        if (!frame.layer().givesFloats(frame.step())) {
            frame.read(kept, count, places, ofKept, 0);
            strips.spread(ofKept, inputs[input].values());
            return;
        }
        if (floats[input] == null) {
            MemoryAccount.current().add(MemoryUse.FORMULAS, Float.BYTES * GridPatch.MAX_CELLS);
            floats[input] = new PlacedFloats();
        }
        strips.read(frame.layer(), frame.step(), floats[input], inputs[input].values());
    }

    @SuppressWarnings("ReferenceEquality") // A layer without packing gives Packing.NONE itself.
    private static boolean isFloat32(GridStep at, Expression argument) {
        if (argument instanceof Expression.Value value && value.join() == Expression.Value.DRIVER) {
            DriverFrame frame = at.driver(value);
            return frame.layer().givesFloats(frame.step()) && frame.layer().packing(frame.step()) == Packing.NONE;
        }
        return false;
    }

    /** To be called before the layout or the period changes. */
    void drain() {
        for (StripTotals total : totals) {
            total.drain();
        }
    }
}
