package org.trixel.compute.reuse;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.trixel.compute.eval.ExpressionInputs;
import org.trixel.job.Job;
import org.trixel.job.expression.Expression;
import org.trixel.job.join.Match;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.Layer;
import org.trixel.piece.Patch;
import org.trixel.piece.codec.BlockBounds;
import org.trixel.piece.codec.BlockBuffer;

/**
 * The parts of a {@code where} that read one value of a {@code cell} partner, such as a cloud mask. Where the partner
 * holds only small whole numbers, its <i>classes</i>, they come to a set of those, however they are written. In such a
 * set, missing is a class too.
 */
record ClassCondition(List<Expression> conditions, Expression.Value value, BitSet passing) {
    /** Signed and unsigned bytes. */
    private static final int LEAST = -128;

    private static final int GREATEST = 255;
    private static final int MISSING_BIT = 0;

    static Optional<ClassCondition> among(List<Expression> conjuncts, Job job) {
        return conjuncts.stream()
                .flatMap(part -> onlyInputOf(part).stream())
                .filter(value -> value.join() != Expression.Value.DRIVER
                        && job.joins().get(value.join()).match() instanceof Match.Cell)
                .findFirst()
                .map(value -> of(
                        conjuncts.stream()
                                .filter(part -> onlyInputOf(part).equals(Optional.of(value)))
                                .toList(),
                        value));
    }

    private static Optional<Expression.Value> onlyInputOf(Expression condition) {
        ExpressionInputs read = ExpressionInputs.of(condition);
        return read.values().stream().findFirst().filter(_ -> read.inputs().size() == 1);
    }

    private static ClassCondition of(List<Expression> conditions, Expression.Value value) {
        BitSet passing = new BitSet();
        passing.set(MISSING_BIT, allHold(conditions, Double.NaN));
        for (int number = LEAST; number <= GREATEST; number++) {
            passing.set(bitOf(number), allHold(conditions, number));
        }
        return new ClassCondition(conditions, value, passing);
    }

    private static boolean allHold(List<Expression> conditions, double number) {
        for (Expression condition : conditions) {
            if (!(Math.abs(condition.evaluate(_ -> number)) > 0)) {
                return false;
            }
        }
        return true;
    }

    private static int bitOf(int number) {
        return 1 + (number < 0 ? GREATEST - number : number);
    }

    /** The classes that a driving cell may find among these partners. Empty if it may find any other value. */
    Optional<BitSet> classesIn(List<Patch> partners) {
        BlockBounds bounds = DaySummary.boundsOf(partners, value);
        if (bounds.least() < LEAST || bounds.greatest() > GREATEST) {
            return Optional.empty();
        }
        BlockBuffer buffer = new BlockBuffer();
        for (Patch patch : partners) {
            YieldPoint.offer();
            Layer layer = patch.layer(value.layer(), buffer);
            for (int step = 0; step < patch.stepCount(); step++) {
                if (!layer.hasOnlyWholeNumbers(step)) {
                    return Optional.empty();
                }
            }
        }
        BitSet classes = new BitSet();
        classes.set(MISSING_BIT);
        classes.set(bitOf(0));
        for (int number = (int) bounds.least(); number <= (int) bounds.greatest(); number++) {
            classes.set(bitOf(number));
        }
        return Optional.of(classes);
    }
}
