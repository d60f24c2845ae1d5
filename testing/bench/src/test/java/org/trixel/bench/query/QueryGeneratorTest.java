package org.trixel.bench.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.trixel.synthetic.ArchiveSpec;
import org.trixel.synthetic.GridProduct;
import org.trixel.synthetic.SyntheticArchive;

class QueryGeneratorTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final QueryGenerator queryGenerator =
            new QueryGenerator(new SyntheticArchive(new ArchiveSpec(1, 0.1, 3653, 30, 10, 0), ""));

    @Test
    void smallJobsHaveTheirSharesAndSizesAndNeverRepeat() {
        List<BenchQuery> jobs =
                Stream.generate(() -> queryGenerator.small(random)).limit(2000).toList();
        Map<QueryKind, Long> counts =
                jobs.stream().collect(Collectors.groupingBy(BenchQuery::kind, Collectors.counting()));
        assertThat(counts.get(QueryKind.REGIONAL_MAP)).isCloseTo(1000, within(80L));
        assertThat(counts.get(QueryKind.SERIES)).isCloseTo(500, within(70L));
        assertThat(counts.get(QueryKind.SWATH_NEAREST)).isCloseTo(250, within(50L));
        assertThat(jobs.stream().map(BenchQuery::text)).doesNotHaveDuplicates();
        assertLogUniform(jobs.stream().filter(job -> job.driver() instanceof GridProduct), 5, 8);
    }

    @Test
    void largeJobsHaveTheirSizes() {
        assertLogUniform(
                Stream.generate(() -> queryGenerator.large(new JobSizes(1e9, 1e11), random))
                        .limit(1500),
                9,
                11);
    }

    @Test
    void theMeanSizeAllowsForACap() {
        JobSizes sizes = new JobSizes(10, 1000);
        for (double cap : new double[] {5, 100, 1e6}) {
            double drawn = IntStream.range(0, 200_000)
                    .mapToDouble(_ -> Math.min(cap, sizes.next(random)))
                    .average()
                    .orElseThrow();
            assertThat(sizes.meanUpTo(cap)).isCloseTo(drawn, within(drawn / 100));
        }
    }

    private static void assertLogUniform(Stream<BenchQuery> jobs, double minExponent, double maxExponent) {
        double[] exponents = jobs.mapToDouble(job -> Math.log10((double) job.drivingCells()))
                .sorted()
                .toArray();
        for (double rank : new double[] {0.01, 0.25, 0.5, 0.75, 0.99}) {
            assertThat(exponents[(int) (rank * exponents.length)])
                    .isCloseTo(minExponent + rank * (maxExponent - minExponent), within(0.15));
        }
    }
}
