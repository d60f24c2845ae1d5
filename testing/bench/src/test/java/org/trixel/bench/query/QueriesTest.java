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
import org.trixel.bench.synthetic.Archive;
import org.trixel.bench.synthetic.ArchiveSpec;
import org.trixel.bench.synthetic.GridProduct;

class QueriesTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final Queries queries = new Queries(new Archive(new ArchiveSpec(1, 0.1, 3653, 30, 10, 0), ""));

    @Test
    void smallJobsHaveTheirSharesAndSizesAndNeverRepeat() {
        List<Query> jobs =
                Stream.generate(() -> queries.small(random)).limit(2000).toList();
        Map<Kind, Long> counts = jobs.stream().collect(Collectors.groupingBy(Query::kind, Collectors.counting()));
        assertThat(counts.get(Kind.REGIONAL_MAP)).isCloseTo(1000, within(80L));
        assertThat(counts.get(Kind.SERIES)).isCloseTo(500, within(70L));
        assertThat(counts.get(Kind.SWATH_NEAREST)).isCloseTo(250, within(50L));
        assertThat(jobs.stream().map(Query::text)).doesNotHaveDuplicates();
        assertLogUniform(jobs.stream().filter(job -> job.driver() instanceof GridProduct), 5, 8);
    }

    @Test
    void largeJobsHaveTheirSizes() {
        assertLogUniform(
                Stream.generate(() -> queries.large(new Sizes(1e9, 1e11), random))
                        .limit(1500),
                9,
                11);
    }

    @Test
    void theMeanSizeAllowsForACap() {
        Sizes sizes = new Sizes(10, 1000);
        for (double cap : new double[] {5, 100, 1e6}) {
            double drawn = IntStream.range(0, 200_000)
                    .mapToDouble(_ -> Math.min(cap, sizes.next(random)))
                    .average()
                    .orElseThrow();
            assertThat(sizes.meanUpTo(cap)).isCloseTo(drawn, within(drawn / 100));
        }
    }

    private static void assertLogUniform(Stream<Query> jobs, double leastExponent, double mostExponent) {
        double[] exponents = jobs.mapToDouble(job -> Math.log10((double) job.drivingCells()))
                .sorted()
                .toArray();
        for (double rank : new double[] {0.01, 0.25, 0.5, 0.75, 0.99}) {
            assertThat(exponents[(int) (rank * exponents.length)])
                    .isCloseTo(leastExponent + rank * (mostExponent - leastExponent), within(0.15));
        }
    }
}
