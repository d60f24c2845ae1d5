package org.trixel.compute;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.trixel.compute.eval.ExpressionProgram;
import org.trixel.compute.match.reduce.PartnerTotals;
import org.trixel.job.JobSpec;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.UnaryOperator;
import org.trixel.job.join.Reduce;
import org.trixel.job.region.RegionFile;
import org.trixel.model.error.TrixelException;
import org.trixel.model.work.YieldPoint;

/** Work whose length a job controls must offer pauses, which is also where it is cancelled. */
class CancellationTest {
    private static void assertStopsAtAPause(Runnable work) {
        try {
            assertThatThrownBy(() -> YieldPoint.during(work, Thread.currentThread()::interrupt))
                    .isInstanceOf(TrixelException.class)
                    .hasMessageContaining("cancelled");
        } finally {
            Thread.interrupted();
        }
    }

    @Test
    void readingAJobOrItsRegions() {
        assertStopsAtAPause(() -> JobSpec.parse("{from: rain, compute: {n: count(rain.v)}}"));
        assertStopsAtAPause(
                () -> RegionFile.read("r", "{\"type\": \"Polygon\", \"coordinates\": [[[0, 0], [1, 0], [0, 1]]]}"));
    }

    @Test
    void evaluatingALongFormulaForOnePatch() {
        Expression formula = new Expression.Latitude();
        for (int step = 0; step < 100; step++) {
            formula = new Expression.Unary(UnaryOperator.SIN, formula);
        }
        ExpressionProgram program = ExpressionProgram.of(List.of(formula));
        assertStopsAtAPause(() -> program.run(ExpressionProgram.LENGTH));
    }

    @Test
    void reducingManyLayersOfPartners() {
        PartnerTotals totals = new PartnerTotals(Reduce.SUM, 100, 1);
        assertStopsAtAPause(() -> totals.add(0, new double[100][2048], 0, 2048));
    }
}
