package org.trixel.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.trixel.bench.query.JobSizes;
import org.trixel.bench.query.QueryKind;
import org.trixel.bench.setup.DriverPart;
import org.trixel.synthetic.ArchiveSpec;
import org.trixel.synthetic.SyntheticArchive;

class MixReportTest {
    private static final SyntheticArchive ARCHIVE = new SyntheticArchive(new ArchiveSpec(1, 1, 1, 1, 100, 0), "");
    private static final MixSpec SPEC =
            new MixSpec(18, 150, 1, Duration.ofSeconds(10), Duration.ofSeconds(60), DriverPart.WHOLE, true);

    @Test
    void smallJobsCountWhereTheyWereDueAndLargeOnesWhereTheyEnd() {
        MixReport report = report(
                attempt(QueryKind.SERIES, 5, 50, ""),
                attempt(QueryKind.SERIES, 20, 21, ""),
                attempt(QueryKind.SWATH_CELL, 69, 99, ""),
                attempt(QueryKind.DAILY_MAP, 0, 9, ""),
                attempt(QueryKind.DAILY_MAP, 0, 30, ""),
                attempt(QueryKind.PERIOD_MAP, 30, 75, ""));

        assertThat(report.small()).isEqualTo(new Percentiles(2, 1, 30, 30));
        assertThat(report.largeJobsPerHour()).isEqualTo(60);
    }

    @Test
    void everyFailureIsReportedAndIsNoFinishedJob() {
        MixReport report =
                report(attempt(QueryKind.SERIES, 1, 2, "early"), attempt(QueryKind.DAILY_MAP, 0, 30, "lost"));

        assertThat(report.failures()).containsExactly("series: early", "daily_map: lost");
        assertThat(report.largeJobs()).isZero();
    }

    @Test
    void theMixScalesWithTheCores() {
        assertThat(SPEC.largeSizes()).isEqualTo(new JobSizes(1e8, 1e10));
        assertThat(SPEC.smallJobsASecond()).isEqualTo(2);
        assertThat(SPEC.ingestInterval()).hasSeconds(50);
    }

    private static MixReport report(TimedRequest... requests) {
        var timed = new MixReport.Timed(Instant.ofEpochSecond(10), Instant.ofEpochSecond(70), 0, 0);
        return MixReport.of(List.of(requests), timed, SPEC, ARCHIVE);
    }

    private static TimedRequest attempt(QueryKind kind, int start, int end, String error) {
        return new TimedRequest(
                kind.toString(), Instant.ofEpochSecond(start), Instant.ofEpochSecond(end), 0, Optional.empty(), error);
    }
}
