package org.trixel.compute.rows;

import static org.trixel.compute.rows.loops.WordLoops.STRIPS;
import static org.trixel.piece.GridPatch.COLUMNS;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.eval.ExpressionInputs;
import org.trixel.compute.groups.GroupRuns;
import org.trixel.compute.groups.GroupSink;
import org.trixel.compute.rows.loops.WordLoops;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.state.Moments;
import org.trixel.job.expression.BinaryOperator;
import org.trixel.job.expression.Expression;

/**
 * The {@link Moments} of a stored layer, straight from its codes ({@link CodeMoments}). It also sums such a layer plus or
 * minus a constant or another layer, term by term, where their bounds prove that the one addition does not round. A walk
 * for which they prove nothing goes to the general collector.
 */
final class CodeCollector implements Collector {
    private static final int[] NONE = new int[STRIPS];

    private record Term(Supplier<Operand> operand, CodeMoments totals) {}

    private final Moments moments;
    private final Walk walk;
    private final Supplier<Collector> general;
    private final GroupSink sink;
    private final List<Term> terms = new ArrayList<>();
    private final int[] valid = new int[COLUMNS];
    private LayerCursor[] cursors = {};
    private CodeMoments[] totals = {};
    private double constant;

    /** The line's cells that count. */
    private int[] words = valid;

    /** By class and column. */
    private int[] counts = {};

    private boolean serves;
    private long stamp;
    private @Nullable GroupRuns pending;

    static Optional<Collector> of(
            ScanState state, ScanState.Target target, Walk walk, Formula.Leaves leaves, Supplier<Collector> general) {
        if (!(target.state() instanceof Moments moments) || !moments.needsOnly(CodeMoments.SUPPORTED_PARTS)) {
            return Optional.empty();
        }
        CodeCollector collector = new CodeCollector(state, moments, walk, general);
        boolean isLinear = target.argument() instanceof Expression.Binary(var operator, var left, var right)
                        && (operator == BinaryOperator.ADD || operator == BinaryOperator.SUBTRACT)
                ? moments.needsOnly(Set.of(Moments.Part.SUM))
                        && collector.tryToAddTerm(left, 1, leaves)
                        && collector.tryToAddTerm(right, operator == BinaryOperator.ADD ? 1 : -1, leaves)
                : collector.tryToAddTerm(target.argument(), 1, leaves);
        return isLinear && !collector.terms.isEmpty() ? Optional.of(collector) : Optional.empty();
    }

    private CodeCollector(ScanState state, Moments moments, Walk walk, Supplier<Collector> general) {
        this.moments = moments;
        this.walk = walk;
        this.general = Suppliers.memoize(general::get);
        sink = new GroupSink(state);
    }

    private boolean tryToAddTerm(Expression term, int sign, Formula.Leaves leaves) {
        if (term instanceof Expression.Value value) {
            return terms.add(new Term(leaves.operandOf(value), new CodeMoments(moments, sign, walk, sink)));
        }
        constant = ExpressionInputs.of(term).isConstant() ? sign * term.evaluate(_ -> Double.NaN) : Double.NaN;
        return Double.isFinite(constant);
    }

    @Override
    public void load() {
        if (stamp != walk.stamp) {
            stamp = walk.stamp;
            serves = tryToEnter();
        }
        if (!serves) {
            general.get().load();
            return;
        }
        words = walk.line.keep;
        words = cursors[0].keptOf(words, valid);
        words = cursors.length == 1 ? words : cursors[1].keptOf(words, valid);
    }

    private boolean tryToEnter() {
        double least = constant;
        double greatest = constant;
        int quantum = ValueSpan.lowestBit(constant);
        for (Term term : terms) {
            if (!(term.operand.get() instanceof LayerCursor stored)
                    || !term.totals.tryToEnter(stored.source().codings())) {
                return false;
            }
            least += term.totals.least;
            greatest += term.totals.greatest;
            quantum = Math.min(quantum, term.totals.quantum);
        }
        cursors = new LayerCursor[terms.size()];
        totals = new CodeMoments[terms.size()];
        Arrays.setAll(cursors, term -> (LayerCursor) terms.get(term).operand.get());
        Arrays.setAll(totals, term -> terms.get(term).totals);
        counts = Scratch.withRoom(counts, walk.pass.classes * COLUMNS);
        // A zero among the terms adds without rounding too.
        return (terms.size() == 1 && constant == 0) || Math.getExponent(Math.max(-least, greatest)) < quantum + 53;
    }

    @Override
    public void add() {
        if (!serves) {
            general.get().add();
            return;
        }
        pending = walk.runs();
        WordLoops.best().count(words, NONE, walk.sets, walk.pass.classes, counts);
        totals[0].add(cursors[0], words);
        if (totals.length > 1) {
            totals[1].add(cursors[1], words);
        }
    }

    @Override
    public void flush() {
        if (!serves) {
            general.get().flush();
        }
        if (pending == null) {
            return;
        }
        for (int set = 0; set < walk.pass.classes; set++) {
            walk.enter(sink, pending, set, counts);
            sink.addCounts(moments);
            if (constant != 0 && moments.needsSums()) {
                sink.addCentre(moments, constant);
            }
            for (Term term : terms) {
                term.totals.flush(set);
            }
            for (Term term : terms) {
                term.totals.flushZeros(pending, set);
            }
        }
        Arrays.fill(counts, 0, walk.pass.classes * COLUMNS, 0);
        for (Term term : terms) {
            term.totals.clear();
        }
        pending = null;
    }
}
