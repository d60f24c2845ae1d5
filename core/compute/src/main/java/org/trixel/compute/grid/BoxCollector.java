package org.trixel.compute.grid;

import static org.trixel.compute.stencil.StripSource.STRIPS;
import static org.trixel.compute.stencil.StripSource.STRIP_WIDTH;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.eval.ExpressionInputs;
import org.trixel.compute.eval.ExpressionProgram;
import org.trixel.compute.scan.GroupRouter;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.state.Moments;
import org.trixel.compute.stencil.FrameStrips;
import org.trixel.compute.stencil.StripBins;
import org.trixel.compute.stencil.StripSource;
import org.trixel.job.expression.Expression;

/**
 * A fast path for the counts and sums of expressions of windows, offsets and the driver's values, as in {@code mean(abs(near.x - d.x))},
 * that are zero where all those are. The inputs write the strips in which any of them is not zero straight into the program, and the
 * other cells are only counted. Steps that an input declines go to the collector that it wraps.
 */
final class BoxCollector implements GridCollector {
    private static final Set<Moments.Part> SUPPORTED_PARTS = Set.of(Moments.Part.SUM);

    private final List<ScanState.Target> targets;
    private final GroupRouter router;
    private final GridCollector others;
    private final List<Expression.Value> values;
    private final int join;
    /** As the values. */
    private final StripSource[] sources;

    private final double[][] registers;
    private final int[] rows = new int[STRIPS];
    /** Made when it is first needed, with the totals. */
    private @Nullable ExpressionProgram program;

    private BoxTotals[] totals = {};

    static GridCollector before(GridCollector others, List<ScanState.Target> targets, GroupRouter router) {
        ExpressionInputs inputs = ExpressionInputs.of(GroupRouter.argumentsOf(targets, List.of()));
        boolean suits = inputs.inputs().size() == inputs.values().size()
                && targets.stream()
                        .allMatch(target -> target.state() instanceof Moments moments
                                && moments.needsOnly(SUPPORTED_PARTS)
                                && StripCollector.suits(target.argument())
                                && target.argument().evaluate(_ -> 0) == 0);
        return inputs.values().stream()
                .filter(value -> suits && value.join() != Expression.Value.DRIVER)
                .findFirst()
                .<GridCollector>map(value -> new BoxCollector(others, targets, router, inputs.values(), value.join()))
                .orElse(others);
    }

    private BoxCollector(
            GridCollector others,
            List<ScanState.Target> targets,
            GroupRouter router,
            List<Expression.Value> values,
            int join) {
        this.others = others;
        this.targets = targets;
        this.router = router;
        this.values = values;
        this.join = join;
        sources = new StripSource[values.size()];
        registers = new double[values.size()][];
    }

    @Override
    public void add(GridStep at, long[] kept) {
        if (!at.hasStencil(join) || !findSources(at)) {
            others.add(at, kept);
            return;
        }
        if (program == null) {
            program = prepare();
        }
        int length = 0;
        for (int strip = 0; strip < STRIPS; strip++) {
            int notZero = 0;
            for (StripSource source : sources) {
                notZero |= source.rowsNotZero(strip);
            }
            rows[strip] = notZero & StripBins.rowsWithCells(kept, strip);
            for (int i = 0; rows[strip] != 0 && i < sources.length; i++) {
                sources[i].write(strip, rows[strip], registers[i], length);
            }
            length += STRIP_WIDTH * Integer.bitCount(rows[strip]);
        }
        program.run(length);
        CellClasses classes = at.layout().classes(CellClasses.Grain.GROUP);
        for (int i = 0; i < totals.length; i++) {
            totals[i].add(program.output(i), rows, kept, classes);
        }
    }

    private boolean findSources(GridStep at) {
        for (int i = 0; i < sources.length; i++) {
            Expression.Value value = values.get(i);
            if (value.join() == Expression.Value.DRIVER) {
                FrameStrips frame = sources[i] instanceof FrameStrips made ? made : new FrameStrips();
                sources[i] = frame;
                if (!frame.tryToMoveTo(at.driver(value).layer(), at.step())) {
                    return false;
                }
            } else {
                StripSource source = at.strips(value);
                if (source == null) {
                    return false;
                }
                sources[i] = source;
            }
        }
        return true;
    }

    private ExpressionProgram prepare() {
        ExpressionProgram made = ExpressionProgram.of(GroupRouter.argumentsOf(targets, List.of()));
        for (ExpressionProgram.Input input : made.inputs()) {
            registers[values.indexOf(input.expression())] = input.values();
        }
        totals = new BoxTotals[targets.size()];
        Arrays.setAll(totals, i -> new BoxTotals((Moments) targets.get(i).state(), router));
        return made;
    }

    @Override
    public void flush(GridLayout layout) {
        others.flush(layout);
        for (BoxTotals each : totals) {
            each.flush(layout);
        }
    }
}
