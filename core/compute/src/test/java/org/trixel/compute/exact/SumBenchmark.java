package org.trixel.compute.exact;

import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;

/** Times ways to add batches of 2,000 values, in runs of ten, to seven sums. Prints nanoseconds a value. */
public final class SumBenchmark {
    private static final List<String> KINDS = List.of("float32 rain", "float64 heat", "200 binades", "2,000 binades");
    private static final int LENGTH = 2000;
    private static final int SUMS = 7;

    private SumBenchmark() {}

    public static void main(String[] arguments) {
        Random random = new Random(1);
        for (int round = 0; round < 3; round++) {
            ways().forEach((name, way) -> {
                System.out.printf("%n%-16s", name);
                for (int kind = 0; kind < KINDS.size(); kind++) {
                    var draw = ExactSumsTest.KINDS.get(kind);
                    double[] values = new double[LENGTH];
                    Arrays.setAll(values, _ -> draw.applyAsDouble(random));
                    System.out.printf("  %s %.1f", KINDS.get(kind), nanosPerValue(way, values));
                }
            });
        }
    }

    private static Map<String, Consumer<double[]>> ways() {
        int[] indexes = new int[LENGTH];
        Arrays.setAll(indexes, i -> i / 10 % SUMS);
        double[] plain = new double[SUMS];
        WideSum[] wide = new WideSum[SUMS];
        Arrays.setAll(wide, _ -> new WideSum());
        BigDecimal[] decimals = new BigDecimal[SUMS];
        Arrays.fill(decimals, BigDecimal.ZERO);

        Map<String, Consumer<double[]>> ways = new LinkedHashMap<>();
        ways.put("inexact doubles", values -> {
            for (int i = 0; i < LENGTH; i++) plain[indexes[i]] += values[i];
        });
        ways.put("BigDecimal", values -> {
            for (int i = 0; i < LENGTH; i++) decimals[indexes[i]] = decimals[indexes[i]].add(new BigDecimal(values[i]));
        });
        ways.put("wide sums", values -> {
            for (int i = 0; i < LENGTH; i++) wide[indexes[i]].add(values[i]);
        });
        ways.put("two doubles", values -> {
            ExactSums sums = new ExactSums(SUMS);
            for (int i = 0; i < LENGTH; i++) sums.add(indexes[i], values[i]);
        });
        ways.put("in batches", values -> {
            ExactSums sums = new ExactSums(SUMS);
            sums.addEach(indexes, values, LENGTH, new long[SUMS]);
        });
        return ways;
    }

    private static double nanosPerValue(Consumer<double[]> way, double[] values) {
        long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        long nanos = 0;
        long added = 0;
        while (nanos < 200_000_000) {
            for (int batch = 0; batch < 20; batch++, added += LENGTH) {
                way.accept(values);
            }
            nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
        }
        return (double) nanos / added;
    }
}
