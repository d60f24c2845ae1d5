package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.Samples.assertRefused;
import static org.trixel.catalog.Samples.job;
import static org.trixel.catalog.TestFederation.TIMEOUT;
import static org.trixel.catalog.TestFederation.await;
import static org.trixel.catalog.TestFederation.each;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.model.error.ErrorCode;

/** Three voters in processes of their own are frozen and killed, while a node without a seat writes through them. */
class LostProcessesTest {
    private static final String WRITER = "d1";

    @TempDir
    Path root;

    @Test
    void eachVoterInTurnFreezesAndComesBack() throws Exception {
        try (TestFederation nodes = start();
                Load load = new Load(nodes)) {
            // The leader first. The writer's source is among the three too.
            String leader = nodes.leaderKnownTo("a1");
            for (String voter : Stream.concat(Stream.of(leader), nodes.allBut(WRITER, leader).stream())
                    .toList()) {
                nodes.signal(voter, "STOP");
                load.awaitProgress();
                nodes.signal(voter, "CONT");
                load.awaitProgress();
            }
        }
    }

    @Test
    void noAcknowledgedWriteIsLostWhenAllVotersAreKilledAtOnce() throws Exception {
        try (TestFederation nodes = start();
                Load load = new Load(nodes)) {
            List<String> voters = nodes.allBut(WRITER);
            List<String> disks = voters.stream()
                    .map(voter -> nodes.describe(voter).getDisk())
                    .toList();
            for (int round = 0; round < 2; round++) {
                load.awaitProgress();
                each(voters, nodes::kill);
                each(voters, nodes::spawn);
            }
            load.awaitProgress();
            each(voters, nodes::leaderKnownTo);
            assertThat(voters)
                    .map(voter -> nodes.describe(voter).getDisk())
                    .as("A crash is no rollback")
                    .isEqualTo(disks);
        }
    }

    @Test
    void aLeaderThatIsCutOffConfirmsNothing() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            nodes.start("a1");
            each(List.of("a2", "a3"), nodes::spawn);
            for (String leader; !(leader = nodes.leaderKnownTo("a1")).equals("a1"); ) {
                nodes.signal(leader, "STOP");
                nodes.catalog("a1").sync(TIMEOUT);
                nodes.signal(leader, "CONT");
            }
            Catalog catalog = nodes.catalog("a1");
            catalog.create(UUID.randomUUID(), Samples.RAIN, TIMEOUT);
            catalog.confirm(job("known"), OptionalLong.empty(), TIMEOUT);

            each(List.of("a2", "a3"), voter -> nodes.signal(voter, "STOP"));
            for (String id : List.of("new", "known")) {
                assertRefused(
                        ErrorCode.CATALOG_UNAVAILABLE,
                        () -> catalog.confirm(job(id), OptionalLong.empty(), Duration.ofSeconds(1)));
            }
            nodes.signal("a2", "CONT");
            assertThat(catalog.confirm(job("new"), OptionalLong.empty(), TIMEOUT)
                            .getId())
                    .isEqualTo(Samples.jobId("new").toString());
        }
    }

    private TestFederation start() throws Exception {
        TestFederation nodes = new TestFederation(root, 1, 1, 1, 1);
        each(nodes.allBut(WRITER), nodes::spawn);
        Catalog writer = nodes.start(WRITER).catalog;
        writer.create(UUID.randomUUID(), Samples.RAIN, TIMEOUT);
        await("all disks are registered", () -> writer.isReady() && writer.votersHealthy());
        return nodes;
    }

    /** Ingests one step after another. A write that is lost or made twice breaks the run of versions. */
    private static final class Load implements AutoCloseable {
        private final AtomicLong version = new AtomicLong();
        private final CompletableFuture<Void> running;
        private volatile boolean closed;

        Load(TestFederation nodes) {
            running = CompletableFuture.runAsync(
                    () -> {
                        while (!closed) {
                            assertThat(nodes.ingest(WRITER, version.get())).isEqualTo(version.get() + 1);
                            version.incrementAndGet();
                        }
                    },
                    Thread::startVirtualThread);
        }

        void awaitProgress() throws InterruptedException {
            long goal = version.get() + 20;
            await("writes go on", () -> version.get() >= goal || running.isDone());
            running.getNow(null);
        }

        @Override
        public void close() {
            closed = true;
            running.join();
        }
    }
}
