package org.trixel.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.job.Fixtures.rainJob;

import org.junit.jupiter.api.Test;
import org.trixel.job.expression.ComputeEntry;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.job.join.Reduce;
import org.trixel.job.join.TimeEligibility;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.result.ResultAxis;
import org.trixel.model.result.ResultLayout;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;

class JobTest {
    private static final String MAIN_JOB = """
            from: rain
            join:
              cloud: {match: cell, within: 30m}
            time: [2015-01-01, 2025-01-01]
            region: {south: -90, north: 90, west: -180, east: 180}
            where: cloud.mask == 0
            group: {degrees: 1, time: day}
            compute:
              clear_rain: mean(rain.rate)
              samples: count(rain.rate)
              twice: 2 * count(rain.rate) + 1
            """;

    @Test
    void theMainJobBinds() {
        Job job = Fixtures.bind(MAIN_JOB);
        job.checkHalos();

        Join cloud = job.joins().getFirst();
        assertThat(cloud.match()).isEqualTo(new Match.Cell());
        assertThat(cloud.eligibility()).isEqualTo(new TimeEligibility.Within(1_800_000, false));
        assertThat(cloud.layers()).containsExactly(0);
        assertThat(job.aggregates()).hasSize(2);
        assertThat(job.resultBytes(0)).isEqualTo(3653L * 180 * 360 * 3 * 8);
        assertThat(job.layout(7).jobText()).isEqualTo(MAIN_JOB);
        assertThat(job.layout(7).entries())
                .containsExactly(
                        new ResultLayout.Entry("clear_rain", "mean(rain.rate)", "mm/h", false, Double.NaN),
                        new ResultLayout.Entry("samples", "count(rain.rate)", "", true, 0),
                        new ResultLayout.Entry("twice", "2 * count(rain.rate) + 1", "", false, 1));
    }

    @Test
    void jsonIndentedWithTabsMeansTheSame() {
        Job job = Fixtures.bind("{\n\t\"from\": \"rain\",\n\t\"time\": [\"2015-01-01\", \"2016-01-01T00:00:00Z\"],"
                + "\n\t\"compute\": {\"n\": \"count(rain.rate)\"}}");
        assertThat(job.time()).isEqualTo(rainJob().time());
        assertThat(job.aggregates()).isEqualTo(rainJob().aggregates());
    }

    @Test
    void yamlsBooleansAreOrdinaryNames() {
        assertThat(rainJob("compute: {no: count(rain.rate), on: max(rain.rate)}")
                        .entries())
                .extracting(ComputeEntry::name)
                .containsExactly("no", "on");
    }

    @Test
    void selectPicksALayer() {
        Job job = rainJob(
                "join: {daily: {match: cell, within: bounds}}",
                "select: {daily: {plev: 8.5e4, sigma: 0.1}}",
                "compute: {t: mean(daily.t - rain.'2m-t')}");
        assertThat(job.joins().getFirst().layers()).containsExactly(1 + 2);
        assertThat(job.driverLayers()).containsExactly(1);
    }

    @Test
    void selectPicksTheExactLevelAmongMissingRepeatedAndRoundedOnes() {
        Job job = rainJob("from: odd", "select: {odd: {z: 0.1}}", "compute: {v: mean(odd.v)}");
        assertThat(job.driverLayers()).containsExactly(4);
    }

    @Test
    void everyMatchIsRead() {
        Job job = rainJob("""
                join:
                  a: {dataset: orbit, match: nearest, km: 2.5, within: 1h, direction: backward}
                  b: {dataset: orbit, match: radius, km: 10, reduce: mean}
                  c: {dataset: land, match: trixel, level: 7, reduce: count, within: 9d}
                  d: {dataset: rain, match: window, rows: 1, columns: 2, reduce: max}
                  e: {dataset: rain, match: offset, rows: -1, columns: 0}""");
        assertThat(job.joins())
                .extracting(Join::match)
                .containsExactly(
                        new Match.Nearest(2_500_000),
                        new Match.Radius(10_000_000, Reduce.MEAN),
                        new Match.InTrixel(7, Reduce.COUNT),
                        new Match.Window(1, 2, Reduce.MAX),
                        new Match.Offset(-1, 0));
        assertThat(job.joins().get(0).reach()).isEqualTo(new Halo(2_500_000, 3_600_000));
        assertThat(job.joins().get(2).reach()).isEqualTo(Halo.NONE);
        assertThat(job.joins().get(4).reach().millimetres()).isEqualTo(111_195_080);
    }

    @Test
    void reachingPastTheHaloIsRefusedWithTheRemedy() {
        String join = "join: {orbit: {match: nearest, km: 2.5, within: 2h}}";
        assertThatThrownBy(rainJob(join)::checkHalos)
                .hasFieldOrPropertyWithValue("code", ErrorCode.HALO_TOO_NARROW)
                .hasMessageContainingAll("dataset alter orbit --halo-km 3 --halo-time 2h", "halo: exchange");
        rainJob(join, "halo: exchange").checkHalos();
    }

    @Test
    void aTimelessDriverIgnoresTime() {
        assertThat(rainJob("from: land", "time: whenever", "compute: {h: max(land.height)}")
                        .time())
                .isEqualTo(TimeRange.ALWAYS);
    }

    @Test
    void aModelCalendarIsKept() {
        Job job = rainJob(
                "from: model", "time: [2015-02-30, 2016-01-01]", "group: {time: day}", "compute: {t: max(model.tas)}");
        ResultAxis.Time axis = (ResultAxis.Time) job.layout(0).axes().getFirst();
        assertThat(axis.calendar()).isEqualTo(Calendar.DAY_360);
        assertThat(axis.starts()).hasSize(301);
    }

    @Test
    void aResultByTrixelIsSizedByItsCells() {
        Job job = rainJob("group: {trixel: 20, time: hour}");
        assertThat(job.resultBytes(1000)).isEqualTo(8000);
        assertThat(rainJob("group: {trixel: 0}").resultBytes(1000)).isEqualTo(64);
    }
}
