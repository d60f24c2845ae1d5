package org.trixel.compute.grid;

import java.util.List;
import java.util.Optional;
import org.trixel.compute.eval.ExpressionInputs;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.compute.scan.GroupRouter;
import org.trixel.compute.scan.ScanState;
import org.trixel.job.expression.BinaryOperator;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.UnaryOperator;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.GridPatch;

/**
 * A {@link GridCollector} for a driver's value multiplied or divided by anything else, which exploits sparse data.
 * Where the driver's value is zero the product is zero too, unless it is missing. So those cells are only filtered and
 * counted, and the product is never evaluated for them.
 */
final class ProductCollector implements GridCollector {
    private final Expression.Value factor;
    private final GridFilter givesZero;
    private final CellCollector nonZeros;
    private final CellCollector zeros;
    private final ClassCounts zeroCounts = new ClassCounts();
    private final long[] chosen = new long[GridPatch.ROWS];
    private final long[] times = new long[GridPatch.MAX_CELLS];

    /** Empty if the target's argument is no such product. */
    static Optional<GridCollector> of(ScanState.Target target, GroupRouter router) {
        return ExpressionInputs.of(target.argument()).values().stream()
                .filter(value -> value.join() == Expression.Value.DRIVER)
                .<GridCollector>flatMap(factor -> givesZero(target.argument(), factor)
                        .map(condition -> DenseCollector.before(
                                new ProductCollector(factor, condition, target, router),
                                factor,
                                List.of(target),
                                router))
                        .stream())
                .findFirst();
    }

    private ProductCollector(
            Expression.Value factor, Expression condition, ScanState.Target target, GroupRouter router) {
        MemoryAccount.current().add(MemoryUse.FORMULAS, GridCollector.SCRATCH_BYTES);
        this.factor = factor;
        givesZero = GridFilter.of(condition);
        nonZeros = new CellCollector(List.of(target), router);
        zeros = new CellCollector(List.of(new ScanState.Target(new Expression.Constant(0), target.state())), router);
    }

    /** The condition on which a product is not missing where its factor is zero. */
    private static Optional<Expression> givesZero(Expression product, Expression.Value factor) {
        if (product.equals(factor)) {
            return Optional.of(new Expression.Constant(1));
        }
        if (!(product instanceof Expression.Binary(var operator, var x, var y))) {
            return Optional.empty();
        }
        return switch (operator) {
            case MULTIPLY ->
                givesZero(x, factor)
                        .map(rest -> both(rest, isPresent(y)))
                        .or(() -> givesZero(y, factor).map(rest -> both(rest, isPresent(x))));
            case DIVIDE ->
                givesZero(x, factor)
                        .map(rest -> both(
                                rest, new Expression.Binary(BinaryOperator.NOT_EQUAL, y, new Expression.Constant(0))));
            default -> Optional.empty();
        };
    }

    private static Expression isPresent(Expression value) {
        return new Expression.Unary(UnaryOperator.NOT, new Expression.Unary(UnaryOperator.MISSING, value));
    }

    private static Expression both(Expression first, Expression second) {
        return new Expression.Binary(BinaryOperator.AND, first, second);
    }

    @Override
    public void add(GridStep at, long[] kept) {
        DriverFrame frame = at.driver(factor);
        if (RowBitmaps.intersect(kept, frame.nonZero(), chosen) > 0) {
            nonZeros.add(at, chosen);
        }
        RowBitmaps.subtract(kept, frame.missing(), frame.nonZero(), chosen, 0);
        if (!RowBitmaps.isEmpty(chosen)) {
            givesZero.narrow(at, chosen);
            zeroCounts.add(chosen);
            if (zeroCounts.isFull()) {
                flush(at.layout());
            }
        }
    }

    @Override
    public void flush(GridLayout layout) {
        nonZeros.flush(layout);
        zeros.addCounted(layout, CellClasses.Grain.GROUP, zeroCounts, 0, times);
    }
}
