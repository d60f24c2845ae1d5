package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.Samples.assertRefused;
import static org.trixel.catalog.TestFederation.TIMEOUT;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.v1.CostClass;
import org.trixel.catalog.v1.Entry;
import org.trixel.model.error.ErrorCode;
import org.trixel.protocol.v1.DeleteRequest;

/** A request of a few bytes may take seconds to apply, so few may be in the log at once. */
class LogBacklogTest {
    private static final int STEPS = 150_000;

    @TempDir
    Path root;

    @Test
    void deletesThatWereGivenUpDoNotPileUpInTheLog() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1)) {
            nodes.found();
            RatisCatalog catalog = nodes.catalog("a1");
            // As if it were applying a long entry.
            synchronized (catalog.replica()) {
                TestFederation.each(
                        Collections.nCopies(30, "a1"),
                        _ -> assertRefused(
                                ErrorCode.CATALOG_UNAVAILABLE,
                                () -> catalog.delete(Samples.deleteHours(0, 1), Duration.ofSeconds(1))));
            }
            catalog.sync(TIMEOUT);
            assertThat(catalog.view().version()).isLessThanOrEqualTo(1);
        }
    }

    @Test
    void aSmallRequestThatIsDearToApplyTakesEffectOnceInALargerClass() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1)) {
            nodes.found();
            RatisCatalog catalog = nodes.catalog("a1");
            long[] hours = LongStream.range(0, STEPS).toArray();
            catalog.commit(Samples.steps(catalog.view(), hours).build(), TIMEOUT);

            // Replacing one step rewrites the record of its whole batch.
            assertThat(classesTried(catalog, () -> nodes.ingest("a1", 0)))
                    .containsSubsequence(CostClass.SMALL, CostClass.MEDIUM);
            DeleteRequest all =
                    Samples.deleteHours(0, STEPS).toBuilder().setSeenVersion(2).build();
            assertThat(classesTried(catalog, () -> catalog.delete(all, TIMEOUT)))
                    .containsSubsequence(CostClass.ADMINISTRATIVE, CostClass.LARGE);
            assertThat(catalog.view().version()).isEqualTo(3);
        }
    }

    private static List<CostClass> classesTried(RatisCatalog catalog, Runnable write) {
        long before = catalog.replica().index();
        write.run();
        return catalog.replica().entriesAfter(before).stream()
                .filter(Entry::hasProposal)
                .map(entry -> entry.getProposal().getCostClass())
                .toList();
    }
}
