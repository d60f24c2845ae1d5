package org.trixel.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.Samples;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.federation.Feature;
import org.trixel.model.federation.Member;
import org.trixel.protocol.v1.IngestManifest;

/** One node is joined by two further sites. No seat or slot has moved yet. */
class GrowthRuleTest {
    @TempDir
    Path folder;

    @Test
    void aCommitNeedsACopyAtAnotherSite() {
        try (TestLog log = new TestLog(folder, Samples.federation(1), Feature.EARLY_COPY_RULE.since())) {
            IngestManifest.Builder atOneSite = Samples.steps(log.view, 0);
            grow(log);
            Samples.assertRefused(ErrorCode.STALE_INGEST, () -> log.commit(atOneSite));

            assertThat(log.commit(Samples.steps(log.view, 0))).isPositive();
        }
    }

    @Test
    void theEarlierFormatLeavesThatToTheNodes() {
        try (TestLog log = new TestLog(folder, Samples.federation(1), Feature.EARLY_COPY_RULE.since() - 1)) {
            IngestManifest.Builder atOneSite = Samples.steps(log.view, 0);
            grow(log);
            assertThat(log.commit(atOneSite)).isPositive();
            assertThat(log.view.copyRule().description()).isEqualTo("the loss of one whole site");
            assertThat(log.view.isGrowing()).isTrue();
            assertThat(log.view.isShortOfSeats()).isTrue();
        }
    }

    private static void grow(TestLog log) {
        MemberWriter members = log.replica.members((command, _) -> log.append(command.toBuilder()));
        for (String site : List.of("b", "c")) {
            members.join(new Member(site + 1, site, site, 1, 2), 1, Duration.ofSeconds(1));
            log.register(site + 1, "disk-" + site + 1, 1, 0);
        }
    }
}
