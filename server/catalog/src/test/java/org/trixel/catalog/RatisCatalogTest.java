package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.catalog.Samples.assertRefused;
import static org.trixel.catalog.Samples.job;
import static org.trixel.catalog.TestFederation.TIMEOUT;
import static org.trixel.catalog.TestFederation.await;
import static org.trixel.catalog.TestFederation.each;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.federation.Federation;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.JobRecord;

/** The catalog without faults. */
class RatisCatalogTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({"1,1", "1,3", "2,2", "3,1", "3,7"})
    void everyNodeWritesAndSeesWhatOthersWroteBefore(int sites, int nodesPerSite) throws Exception {
        try (TestFederation nodes = new TestFederation(
                root, IntStream.range(0, sites).map(_ -> nodesPerSite).toArray())) {
            nodes.found();
            long version = 0;
            for (String name : nodes.names()) {
                Catalog catalog = nodes.catalog(name);
                assertThat(catalog.confirm(job(name), OptionalLong.empty(), TIMEOUT)
                                .getSnapshot())
                        .isEqualTo(version);
                assertThat(nodes.ingest(name, version)).isEqualTo(++version);
                assertThat(catalog.view().batches(Samples.RAIN.id(), TimeRange.ALWAYS, version))
                        .hasSize((int) version);
                assertThat(catalog.votersHealthy()).isTrue();
            }
        }
    }

    @Test
    void refusalsRepeatsAndLargeRecordsPassThroughANodeWithoutASeat() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1, 1, 1, 1)) {
            nodes.found();
            Catalog catalog = nodes.catalog("d1");
            CountDownLatch told = new CountDownLatch(1);
            catalog.onChange(() -> LongStream.of(catalog.view().version())
                    .filter(version -> version == 2)
                    .forEach(_ -> told.countDown()));

            IngestManifest manifest = Samples.steps(
                            catalog.view(), LongStream.range(0, 100_000).toArray())
                    .build();
            assertThat(catalog.commit(manifest, TIMEOUT)).isEqualTo(1);
            assertThat(nodes.catalog("a1").commit(manifest, TIMEOUT)).isEqualTo(1);
            assertThat(catalog.delete(
                            Samples.deleteHours(0, 5).toBuilder()
                                    .setSeenVersion(1)
                                    .build(),
                            TIMEOUT))
                    .isEqualTo(2);
            await("the listener is told", () -> told.getCount() == 0);

            assertRefused(ErrorCode.DATASET_EXISTS, () -> catalog.create(UUID.randomUUID(), Samples.RAIN, TIMEOUT));
            assertRefused(
                    ErrorCode.UNKNOWN_SNAPSHOT, () -> catalog.confirm(job("future"), OptionalLong.of(3), TIMEOUT));
            assertRefused(
                    ErrorCode.LIMIT_EXCEEDED, () -> catalog.confirm(withNoise(9 << 20), OptionalLong.empty(), TIMEOUT));

            JobRecord large = catalog.confirm(withNoise(7 << 20), OptionalLong.of(1), TIMEOUT);
            assertThat(large.getSnapshot()).isEqualTo(1);
            assertThat(nodes.catalog("b1")
                            .confirm(
                                    job("another text").toBuilder()
                                            .setId(large.getId())
                                            .build(),
                                    OptionalLong.empty(),
                                    TIMEOUT)
                            .equals(large))
                    .isTrue();
        }
    }

    @Test
    void jobsThatShareWritesEachHoldWhatWasAcknowledgedBeforeThem() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1, 1, 1, 1)) {
            nodes.found();
            AtomicLong acknowledged = new AtomicLong();
            CompletableFuture<Void> ingests = CompletableFuture.runAsync(
                    () -> LongStream.range(0, 50).forEach(hour -> acknowledged.set(nodes.ingest("a1", hour))));
            each(IntStream.range(0, 40).mapToObj(Integer::toString).toList(), user -> {
                for (int count = 0; !ingests.isDone(); count++) {
                    long before = acknowledged.get();
                    JobRecord job = nodes.catalog("d1").confirm(job(user + "-" + count), OptionalLong.empty(), TIMEOUT);
                    assertThat(job.getSnapshot()).isGreaterThanOrEqualTo(before);
                }
            });
            ingests.get();
        }
    }

    @Test
    void jobsOfAllNodesShareEntriesAndNoneIsStale() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1, 1, 1, 3)) {
            nodes.found();
            AtomicLong acknowledged = new AtomicLong();
            CompletableFuture<Void> ingests = CompletableFuture.runAsync(
                    () -> LongStream.range(0, 40).forEach(hour -> acknowledged.set(nodes.ingest("d1", hour))));
            each(nodes.names(), name -> {
                for (int count = 0; !ingests.isDone() || count < 20; count++) {
                    long before = acknowledged.get();
                    JobRecord job = nodes.catalog(name).confirm(job(name + "-" + count), OptionalLong.empty(), TIMEOUT);
                    assertThat(job.getSnapshot()).isGreaterThanOrEqualTo(before);
                }
            });
            ingests.get();

            assertThat(nodes.catalog("d2").replica().entriesAfter(0))
                    .anyMatch(entry -> entry.getProposal().getMergedIdsCount() > 1);
        }
    }

    @Test
    void bootstrapWaitsForEveryVoterAndSurvivesAStopHalfWay() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            each(List.of("a1", "a2"), nodes::start);
            assertRefused(
                    ErrorCode.CATALOG_UNAVAILABLE, () -> nodes.catalog("a1").sync(Duration.ofSeconds(3)));
            assertThat(nodes.describe("a1").getBootstrapId()).isEmpty();

            // a3 is counted among the initial members, but comes back as if it had never heard of that.
            nodes.start("a3");
            nodes.stop("a3");
            nodes.backUp("a3");
            nodes.start("a3");
            await(
                    "a1 has bootstrapped",
                    () -> !nodes.describe("a1").getBootstrapId().isEmpty());
            each(nodes.names(), nodes::stop);
            nodes.rollBack("a3");

            nodes.found();
            each(nodes.names(), nodes::awaitSeated);
            assertThat(nodes.ingest("a3", 0)).isEqualTo(1);
        }
    }

    @Test
    void aNodeWithAnotherFederationStops() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            nodes.found();
            nodes.stop("a3");
            Federation other = new Federation(nodes.federation.members(), new Tiling(3, Tiling.DEFAULT.bucketMillis()));
            assertThatThrownBy(() -> nodes.start("a3", other)).hasMessageContainingAll("level 3", "level 2");

            nodes.wipe("a3");
            assertThat(nodes.start("a3", other).fatal.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                    .hasMessageContainingAll("level 3", "level 2");
        }
    }

    private static JobRecord withNoise(int bytes) {
        byte[] noise = new byte[bytes];
        new Random(bytes).nextBytes(noise);
        return job("noise" + bytes).toBuilder()
                .setRegions(Base64.getEncoder().encodeToString(noise))
                .build();
    }
}
