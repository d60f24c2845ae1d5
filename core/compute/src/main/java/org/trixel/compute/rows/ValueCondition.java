package org.trixel.compute.rows;

import static org.trixel.compute.rows.loops.WordLoops.STRIPS;
import static org.trixel.piece.GridPatch.COLUMNS;
import static org.trixel.piece.rows.Sheet.LANES;

import com.google.common.base.Suppliers;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.eval.ExpressionInputs;
import org.trixel.compute.eval.ThresholdCondition;
import org.trixel.compute.rows.loops.WordLoops;
import org.trixel.job.expression.Expression;
import org.trixel.piece.rows.Coding;
import org.trixel.piece.rows.Slots;

/** Predicate pushdown: a condition on one stored value, which is tested on its classes or its codes where it can be. */
final class ValueCondition implements Condition {
    private static final int CLASSES = 16;

    private final Supplier<Operand> operand;
    private final Supplier<Condition> general;
    private final @Nullable ThresholdCondition threshold;
    private final int passingClasses;
    private final boolean holdsForMissing;
    private final int[] words = new int[COLUMNS];

    /** The codings that were last met, and for each the least and the greatest code that passes. */
    private List<Coding> codings = List.of();

    private final int[] ranges = new int[2 * Slots.MAX];
    private boolean hasRanges;

    ValueCondition(Expression condition, Line line, Formula.Leaves leaves) {
        operand = leaves.operandOf(ExpressionInputs.of(condition).values().getFirst());
        general = Suppliers.memoize(() -> Condition.byFormula(condition, line, leaves));
        threshold = ThresholdCondition.of(condition).orElse(null);
        passingClasses = IntStream.range(0, CLASSES)
                .map(number -> holdsFor(condition, number) ? 1 << number : 0)
                .sum();
        holdsForMissing = holdsFor(condition, Double.NaN);
    }

    static boolean holdsFor(Expression condition, double value) {
        return Math.abs(condition.evaluate(_ -> value)) > 0;
    }

    @Override
    public int[] passing() {
        if (!(operand.get() instanceof LayerCursor stored)) {
            return general.get().passing();
        }
        if (stored.source().hasClasses()) {
            stored.atLine().select(passingClasses, words);
        } else if (threshold != null && findRanges(stored.source().codings(), threshold)) {
            selectByCodes(stored.decode());
        } else {
            return general.get().passing();
        }
        if (!stored.mayHaveMissing()) {
            return words;
        }
        int[] valid = stored.valid();
        if (holdsForMissing) {
            for (int x = 0; x < COLUMNS; x++) {
                words[x] |= ~valid[x];
            }
        } else {
            WordLoops.best().share(words, valid, words, 0);
        }
        return words;
    }

    private void selectByCodes(DecodedLine decoded) {
        for (int strip = 0; strip < STRIPS; strip++) {
            Arrays.fill(words, strip * LANES, (strip + 1) * LANES, ~decoded.live[strip] & -(passingClasses & 1));
        }
        for (int i = 0; i < codings.size(); i++) {
            if (ranges[2 * i] <= ranges[2 * i + 1]) {
                WordLoops.best()
                        .selectBetween(
                                decoded.sheet.codes(),
                                decoded.live,
                                codings.get(i).slots(),
                                ranges[2 * i],
                                ranges[2 * i + 1],
                                words);
            }
        }
    }

    @SuppressWarnings("ReferenceEquality") // A source gives the very same list for every line.
    private boolean findRanges(List<Coding> next, ThresholdCondition test) {
        if (next != codings) {
            codings = next;
            hasRanges = true;
            for (int i = 0; i < next.size(); i++) {
                hasRanges &= next.get(i).kind() != Coding.Kind.DOUBLE;
                findRange(next.get(i), test, 2 * i);
            }
        }
        return hasRanges || next.isEmpty();
    }

    /** Values are monotonic in the codes, so the outcome changes at most once. */
    private void findRange(Coding coding, ThresholdCondition test, int at) {
        int least = Math.min(coding.least(), coding.zero());
        int greatest = Math.max(coding.greatest(), coding.zero());
        boolean holdsAtFirst = test.holds(coding.value(least, 0));
        long low = least;
        for (long high = greatest + 1L; high - low > 1; ) {
            long middle = low + high >> 1;
            if (test.holds(coding.value((int) middle, 0)) == holdsAtFirst) {
                low = middle;
            } else {
                high = middle;
            }
        }
        boolean isEmpty = !holdsAtFirst && low == greatest;
        ranges[at] = isEmpty ? 1 : holdsAtFirst ? least : (int) low + 1;
        ranges[at + 1] = isEmpty ? 0 : holdsAtFirst ? (int) low : greatest;
    }
}
