package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.TestFederation.TIMEOUT;
import static org.trixel.catalog.TestFederation.await;

import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.OptionalLong;
import java.util.Random;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.raft.LogRetention;
import org.trixel.catalog.state.CatalogReplica;
import org.trixel.catalog.state.RecentEntries;
import org.trixel.catalog.store.DurableFile;
import org.trixel.catalog.v1.Head;

class LogSizeTest {
    private static final int ENTRIES_KEPT = 256;
    private static final long BYTES_KEPT = ENTRIES_KEPT * RecentEntries.MAX_MEAN_BYTES;
    private static final int JOB_BYTES = 256 << 10;

    /** Too few to be purged by their number. */
    private static final int JOBS = 50;

    @Test
    void largeEntriesArePurgedByTheirBytesAndAVoterThatMissedThemCatchesUp(@TempDir Path root) throws Exception {
        try (TestFederation nodes =
                new TestFederation(root, 1, 1, 1).withRetention(new LogRetention(ENTRIES_KEPT, 4096))) {
            nodes.found();
            nodes.stop("c1");
            Random random = new Random(1);
            byte[] noise = new byte[JOB_BYTES];
            for (int job = 0; job < JOBS; job++) {
                random.nextBytes(noise);
                String regions = Base64.getEncoder().encodeToString(noise);
                nodes.catalog("a1")
                        .confirm(
                                Samples.job("job" + job).toBuilder()
                                        .setRegions(regions)
                                        .build(),
                                OptionalLong.empty(),
                                TIMEOUT);
            }

            File log = nodes.folder("a1").resolve("raft").toFile();
            await("the log is purged", () -> bytesIn(log) < 2 * BYTES_KEPT + 4 * JOB_BYTES);
            assertThat(bytesIn(log)).isGreaterThanOrEqualTo(BYTES_KEPT);
            assertThat(recentBytes(nodes.catalog("a1").replica())).isBetween(BYTES_KEPT / 2, BYTES_KEPT);

            nodes.start("c1");
            nodes.awaitSeated("c1");
            nodes.stop("b1");
            assertThat(nodes.ingest("c1", 0)).isEqualTo(1);
            assertThat(nodes.catalog("c1").view().job(Samples.jobId("job0"))).isPresent();
        }
    }

    @Test
    void aVoterTakesACheckpointEvery500EntriesThoughItsLogIsNotPurged(@TempDir Path root) throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1)) {
            nodes.found();
            RatisCatalog catalog = nodes.catalog("a1");
            while (catalog.view().index() < 510) {
                catalog.access().note(UUID.randomUUID().toString(), TIMEOUT);
            }

            DurableFile file = new DurableFile(nodes.folder("a1").resolve("raft", catalog.disk(), "checkpoint"));
            assertThat(file.read(Head.parser()).orElseThrow().getIndex()).isBetween(490L, 510L);
        }
    }

    private static long recentBytes(CatalogReplica replica) {
        return LongStream.range(-1, replica.index())
                .mapToObj(replica::entriesAfter)
                .filter(entries -> !entries.isEmpty())
                .mapToLong(entries -> entries.getFirst().getSerializedSize())
                .sum();
    }

    private static long bytesIn(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Arrays.stream(children).mapToLong(LogSizeTest::bytesIn).sum();
    }
}
