package org.trixel.compute.exact;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RunAdderTest {
    private static final int SLOTS = 5;

    @Test
    void addsWhatAddingOneByOneWould() {
        RunAdder adder = new RunAdder(200);
        for (int seed = 0; seed < 3000; seed++) {
            Random random = new Random(seed);
            double[] values = new double[random.nextInt(200)];
            var kind = ExactSumsTest.KINDS.get(seed % ExactSumsTest.KINDS.size());
            Arrays.setAll(values, _ -> kind.applyAsDouble(random));
            SlotRuns runs = randomRuns(values.length, random);
            ExactSums sums = new ExactSums(SLOTS);
            ExactSums squares = new ExactSums(SLOTS);
            adder.add(sums, runs, values);
            adder.addSquares(squares, runs, values);

            // Taking every value out again must leave nothing, not even what rounding would hide.
            for (int run = 0; run < runs.count(); run++) {
                for (int i = runs.start(run); i < runs.end(run) && runs.slot(run) != SlotRuns.NO_SLOT; i++) {
                    sums.add(runs.slot(run), -values[i]);
                    squares.addProduct(runs.slot(run), values[i], -values[i]);
                }
            }
            for (int slot = 0; slot < SLOTS; slot++) {
                assertThat(sums.value(slot).mantissa()).as("sum, seed %s", seed).isZero();
                assertThat(squares.value(slot).mantissa())
                        .as("squares, seed %s", seed)
                        .isZero();
            }
        }
    }

    private static SlotRuns randomRuns(int length, Random random) {
        SlotRuns runs = new SlotRuns(length);
        while (runs.length() < length) {
            runs.add(random.nextInt(SlotRuns.NO_SLOT, SLOTS), Math.min(length, runs.length() + random.nextInt(1, 12)));
        }
        return runs;
    }

    @Test
    void aLossThatOverflowsIsNotAdded() {
        SlotRuns runs = new SlotRuns(1);
        runs.add(0, 2);
        for (double[] values : new double[][] {{Double.MAX_VALUE, -0x1.8p971}, {-0x1.8p971, Double.MAX_VALUE}}) {
            ExactSums sums = new ExactSums(1);
            new RunAdder(2).add(sums, runs, values);
            sums.add(0, -Double.MAX_VALUE);
            assertThat(sums.round(0)).isEqualTo(-0x1.8p971);
        }
    }
}
