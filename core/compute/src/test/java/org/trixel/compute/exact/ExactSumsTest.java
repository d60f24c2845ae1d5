package org.trixel.compute.exact;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Random;
import java.util.function.ToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.trixel.compute.wire.WireReader;
import org.trixel.compute.wire.WireWriter;
import org.trixel.testing.RandomSearch;

class ExactSumsTest {
    private static final double[] EDGES = {
        Double.MAX_VALUE, Double.MIN_VALUE, Double.MIN_NORMAL, 0x1p970, 0x1p969, 1, 0x1p-53, 0x1p-537, 0x1p512, 0
    };
    static final List<ToDoubleFunction<Random>> KINDS = List.of(
            random -> (float) Math.exp(3 * random.nextGaussian()),
            random -> 280 + random.nextGaussian(),
            random -> Math.scalb(random.nextGaussian(), random.nextInt(-100, 100)),
            random -> Math.scalb(random.nextDouble(-1, 1), random.nextInt(-1074, 1024)),
            random -> Math.scalb(random.nextDouble(-1, 1), random.nextInt(-545, -505)),
            random -> EDGES[random.nextInt(EDGES.length)] * (random.nextBoolean() ? 1 : -1));

    @Test
    void sumsAndVariancesAreExactInAnyOrderOfMerging() {
        for (int seed : RandomSearch.seeds(3000).toArray()) {
            Random random = new Random(seed);
            ToDoubleFunction<Random> kind = KINDS.get(Math.floorMod(seed, KINDS.size()));
            int count = random.nextInt(1, 30);
            ExactSums sums = new ExactSums(4);
            ExactSums squares = new ExactSums(4);
            BigDecimal sum = BigDecimal.ZERO;
            BigDecimal sumOfSquares = BigDecimal.ZERO;
            for (int i = 0; i < count; i++) {
                double value = kind.applyAsDouble(random);
                int part = random.nextInt(4);
                if (random.nextBoolean()) {
                    sums.add(part, value);
                } else {
                    long[] counts = new long[4];
                    sums.addEach(
                            new int[] {-1, part, part, -1},
                            new double[] {1, value, i % 2 == 0 ? 0 : Double.NaN, 1},
                            4,
                            counts);
                    assertThat(counts[part]).isEqualTo(2 - i % 2);
                }
                squares.addProduct(part, value, value);
                sum = sum.add(new BigDecimal(value));
                sumOfSquares = sumOfSquares.add(new BigDecimal(value).pow(2));
            }
            mergeIntoFirst(sums, random);
            mergeIntoFirst(squares, random);

            BigDecimal n = BigDecimal.valueOf(count);
            BigDecimal variance = sumOfSquares.multiply(n).subtract(sum.pow(2)).divide(n.pow(2), new MathContext(3000));
            assertThat(sums.round(0)).as("seed %s", seed).isEqualTo(sum.doubleValue());
            assertThat(new CentralMoments(sums, sums, squares).covariance(0, count))
                    .as("seed %s", seed)
                    .isEqualTo(variance.doubleValue());
        }
    }

    private static void mergeIntoFirst(ExactSums sums, Random random) {
        for (int part = 3; part > 0; part--) {
            if (random.nextBoolean()) {
                sums.merge(random.nextInt(part), sums, part);
            } else if (random.nextBoolean()) {
                WireWriter out = new WireWriter();
                sums.write(new int[] {part}, out);
                sums.merge(new int[] {random.nextInt(part)}, new WireReader(out.toBytes()));
            } else {
                WireWriter out = new WireWriter();
                sums.write(part, out);
                sums.merge(random.nextInt(part), new WireReader(out.toBytes()));
            }
        }
    }

    @Test
    void anOverflowOnTheWayDoesNotMatter() {
        ExactSum sum = new ExactSum();
        for (int i = 0; i < 1000; i++) {
            sum.add(Double.MAX_VALUE);
        }
        assertThat(sum.round()).isInfinite();
        sum.add(Double.MIN_VALUE);
        for (int i = 0; i < 1000; i++) {
            sum.add(-Double.MAX_VALUE);
        }
        assertThat(sum.round()).isEqualTo(Double.MIN_VALUE);
    }

    @Test
    void theLeastTermBreaksATie() {
        ExactSum sum = new ExactSum();
        sum.add(1);
        sum.add(0x1p-53);
        assertThat(sum.round()).isEqualTo(1);
        sum.add(Double.MIN_VALUE);
        assertThat(sum.round()).isEqualTo(Math.nextUp(1.0));
    }

    @Test
    void ordinaryDataStaysSmall() {
        Random random = new Random(1);
        ExactSums sums = new ExactSums(1);
        for (int i = 0; i < 1_000_000; i++) {
            sums.add(0, KINDS.getFirst().applyAsDouble(random));
        }
        WireWriter out = new WireWriter();
        sums.write(0, out);
        assertThat(sums.bytesHeld()).isEqualTo(16);
        assertThat(out.size()).isLessThanOrEqualTo(21);
    }
}
