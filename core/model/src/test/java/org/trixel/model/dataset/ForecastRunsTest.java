package org.trixel.model.dataset;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ForecastRunsTest {
    private static final long HOUR = 3_600_000;

    @Test
    void aRegularArchiveIsOneItem() {
        assertThat(text(daily(0, 0, 36_500))).isEqualTo("36500 from 1970-01-01T00:00:00Z every 24h at 3h to 21h");
    }

    @Test
    void filesAgreeIfTheyOverlapWithTheSameRuns() {
        assertThat(ForecastRuns.agree(text(daily(0, 0, 3)), text(daily(0, 2, 9))))
                .isTrue();
        assertThat(ForecastRuns.agree(text(daily(0, 0, 3)), text(daily(12, 0, 3))))
                .isFalse();
        assertThat(ForecastRuns.agree(text(daily(0, 0, 3)), text(daily(0, 3, 9))))
                .isFalse();
    }

    @Test
    void filesNeverAgreeIfAStepIsOfAnotherRun() {
        var random = new Random(1);
        int agreed = 0;
        for (int trial = 0; trial < 5_000; trial++) {
            Map<Long, Long> one = daily(0, random.nextInt(3), 4);
            Map<Long, Long> other = daily(0, random.nextInt(3), 5);
            other.keySet().removeIf(_ -> random.nextInt(8) == 0);
            other.replaceAll((_, start) -> random.nextInt(12) == 0 ? start - 12 * HOUR * random.nextInt(1, 3) : start);
            if (ForecastRuns.agree(text(one), text(other)) || ForecastRuns.agree(text(other), text(one))) {
                agreed++;
                one.forEach((time, start) ->
                        assertThat(other.getOrDefault(time, start)).isEqualTo(start));
            }
        }
        assertThat(agreed).isGreaterThan(1_000);
    }

    @Test
    void aDescriptionOfTooManyVariablesKeepsItsEarlierFacts() {
        var said = new HashMap<String, String>();
        IntStream.range(0, 2_000).forEach(number -> said.put("v%d:lead_times".formatted(number), "3h 9h"));
        FileDescription earlier = FileDescription.of(said);
        IntStream.range(0, 2_000).forEach(number -> said.put(FileDescription.RUNS + number, text(daily(0, 0, 2))));
        FileDescription present = FileDescription.of(said);
        said.put(FileDescription.RUNS + 999, text(daily(12, 0, 2)));
        var dataset = new DatasetId("runs", 0);

        assertThat(FileDescription.of(present.facts())).isEqualTo(present);
        assertThat(present.mayReplace(earlier, dataset, _ -> false)).isTrue();
        assertThat(FileDescription.of(said).mayReplace(present, dataset, _ -> false))
                .isFalse();
    }

    /** Each step's start by its time. */
    private static Map<Long, Long> daily(int hour, int firstDay, int endDay) {
        var starts = new HashMap<Long, Long>();
        for (long day = firstDay; day < endDay; day++) {
            for (int lead = 3; lead < 24; lead += 6) {
                starts.put((24 * day + hour + lead) * HOUR, (24 * day + hour) * HOUR);
            }
        }
        return starts;
    }

    private static String text(Map<Long, Long> starts) {
        return ForecastRuns.describe(
                starts.entrySet().stream().map(step -> new ForecastRuns.Step(step.getKey(), step.getValue())));
    }
}
