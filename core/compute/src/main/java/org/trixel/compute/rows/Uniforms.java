package org.trixel.compute.rows;

import java.util.ArrayList;
import java.util.List;
import org.trixel.compute.scan.VisitCursor;
import org.trixel.job.expression.Expression;

/** The parts of a job's formulas that depend on the time and the visit alone. They are evaluated once for each step. */
final class Uniforms {
    private final List<Expression> conditions = new ArrayList<>();
    private final List<Expression> inputs = new ArrayList<>();

    void addCondition(Expression condition) {
        conditions.add(condition);
    }

    /** Has every later {@link Pass} hold its values. */
    void addInput(Expression input) {
        inputs.add(input);
    }

    boolean pass(VisitCursor visit) {
        for (Expression condition : conditions) {
            if (!(Math.abs(visit.valueOf(condition)) > 0)) {
                return false;
            }
        }
        return true;
    }

    void evaluate(VisitCursor visit, Pass pass, int step) {
        for (Expression input : inputs) {
            pass.uniforms.computeIfAbsent(input, _ -> new double[pass.slots.steps()])[step] = visit.valueOf(input);
        }
    }
}
