package org.trixel.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.trixel.job.text.JobFormats;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.result.ResultAxis;
import org.trixel.model.time.Calendar;

/** Datasets and versions from before format 9, whose labels are only in a dimension's meaning. */
class EarlierLabelsTest {
    private static final JobFormats EARLIER = new JobFormats(8, 8, false);
    private static final String CUT_SHORT = "r1, r2... #0a1b2c3d";

    @Test
    void anEarlierDatasetPairsByItsLabelsAtALaterVersion() {
        Job job = paired("r1, r2, r10", "r10, r1, r2", JobFormats.NEWEST);
        assertThat(partnerOfFirst(job)).isEqualTo(1);
        assertThat(labelsOf(job)).containsExactly("r1", "r2", "r10");
    }

    @Test
    void anEarlierVersionKeepsItsAnswerAndKnowsThatItDiffers() {
        Job job = paired("r1, r2, r10", "r10, r1, r2", EARLIER);
        assertThat(partnerOfFirst(job)).isZero();
        assertThat(labelsOf(job)).isEmpty();
        assertThat(job.formulas().pairsByMeaning()).isTrue();
        assertThat(paired("days", "m", EARLIER).formulas().pairsByMeaning()).isTrue();
        assertThat(paired("days", "days", EARLIER).formulas().pairsByMeaning()).isFalse();
    }

    @Test
    void labelsThatWereCutShortPairOnlyWithTheSameList() {
        assertThat(partnerOfFirst(paired(CUT_SHORT, CUT_SHORT, JobFormats.NEWEST)))
                .isZero();
        assertThatThrownBy(() -> paired(CUT_SHORT, "r1, r2... #ffffffff", JobFormats.NEWEST))
                .hasMessageContaining("create that again");
    }

    private static int partnerOfFirst(Job job) {
        return job.formulas().selections().getLast().layerAt(_ -> 0);
    }

    private static List<String> labelsOf(Job job) {
        return ((ResultAxis.Values) job.layout(1).axes().getFirst()).dimension().texts();
    }

    private static Job paired(String own, String partners, JobFormats formats) {
        JobSpec spec = JobSpec.parse("""
                {from: a, join: {b: {match: cell}}, for_each: {k: a.k}, group: {by: {k: each}},
                 compute: {d: max(a.v - b.v)}}""");
        return Job.bind(spec.in(formats), "", name -> Optional.of(dataset(name, name.equals("a") ? own : partners)));
    }

    private static Dataset dataset(String name, String meaning) {
        var grid = new RectilinearGrid(new int[] {0, 1_000_000}, new int[] {0, 1_000_000});
        var variable = new Variable("v", "", List.of(new Variable.Dimension("k", List.of(0.0, 1.0, 2.0), meaning)));
        var schema = new Schema(grid, Schema.Timing.TIMELESS, Calendar.STANDARD, List.of(variable));
        return new Dataset(name, schema, Halo.DEFAULT, Map.of());
    }
}
