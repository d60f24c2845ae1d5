package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.TestFederation.await;
import static org.trixel.catalog.TestFederation.each;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.protocol.v1.RecoverReply;

/** Faults that strike every node at once: a loss of power, a restore from a cold backup, and the loss of the catalog. */
class RestoredFederationTest {
    @TempDir
    Path root;

    @Test
    void aFullSizedFederationReturnsUnaidedFromALossOfPower() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 5, 5, 5)) {
            nodes.found();
            nodes.ingest("a1", 0);
            each(nodes.names(), nodes::stop);
            each(nodes.names(), nodes::reboot);

            each(nodes.names(), nodes::start);

            assertThat(nodes.ingest("c5", 1)).isEqualTo(2);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFederationThatIsRecoveredAsRestoredGivesNoVersionTwice(boolean hasLeader) throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1, 1, 1)) {
            nodes.found();
            nodes.ingest("a1", 0);
            each(nodes.names(), nodes::stop);
            each(nodes.names(), nodes::backUp);
            each(nodes.names(), nodes::start);
            long forgotten = nodes.ingest("a1", 1);
            each(nodes.names(), nodes::stop);
            each(nodes.names(), nodes::rollBack);
            each(nodes.names(), nodes::reboot);
            each(nodes.names(), nodes::start);
            if (hasLeader) {
                each(nodes.names(), nodes::resume);
                each(nodes.names(), nodes::awaitSeated);
            }

            assertThat(recoverRestored(nodes, "b1").getVersion()).isEqualTo(1);

            assertThat(nodes.ingest("c1", 2)).isGreaterThan(forgotten);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"c1", "c"})
    void aVoterThatWasRevokedAfterTheBackupCanBeNamedAsLost(String lost) throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1, 1, 1)) {
            nodes.found();
            nodes.ingest("a1", 0);
            nodes.stop("c1");
            List<String> others = nodes.allBut("c1");
            each(others, name -> nodes.node(name).revocations.addAll(TestFederation.revocationOf("c1")));
            each(others, nodes::stop);
            each(others, nodes::reboot);
            each(others, nodes::start);

            assertThat(RecoveryTest.recover(nodes, "a1", List.of(lost)).getVersion())
                    .isEqualTo(1);
        }
    }

    @Test
    void twoRecoveriesAtOnceBothEndWithALeader() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1, 1, 1)) {
            nodes.found();
            for (int round = 0; round < 3; round++) {
                long kept = nodes.ingest("c1", round);

                each(
                        List.of("a1", round == 0 ? "a1" : "b1"),
                        name -> assertThat(recoverRestored(nodes, name).getVersion())
                                .isEqualTo(kept));
            }
            assertThat(nodes.ingest("c1", 3)).isGreaterThan(3);
        }
    }

    @Test
    void aRecoveryDespiteALeaderKeepsEveryWriteThatIsAcknowledgedMeanwhile() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1, 1, 1)) {
            nodes.found();
            List<Long> versions = new CopyOnWriteArrayList<>();
            AtomicBoolean isRecovered = new AtomicBoolean();
            CompletableFuture<Void> writer = CompletableFuture.runAsync(
                    () -> {
                        while (!isRecovered.get()) {
                            versions.add(nodes.ingest("a1", versions.size()));
                        }
                    },
                    Thread.ofPlatform()::start);
            await("writes are under way", () -> versions.size() > 3);

            RecoverReply reply = recoverRestored(nodes, "b1");
            isRecovered.set(true);
            writer.join();

            assertThat(versions)
                    .doesNotHaveDuplicates()
                    .isSorted()
                    .allMatch(version -> version <= reply.getVersion() || version >= reply.getNextVersion());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"a1", "a3"})
    void noEmptyCatalogIsFoundedWhileANodeHoldsPieces(String holder) throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            loseTheCatalog(nodes, holder);

            each(nodes.names(), nodes::start);

            RatisCatalog first = nodes.catalog("a1");
            await(
                    "a1 has asked its peers again and again",
                    () -> first.isReady() || nodes.node("a3").timesAsked.get() > 30);
            assertThat(first.waitsFor()).contains("There are pieces");
            assertThat(nodes.names()).noneMatch(name -> nodes.resume(name).getHasCatalog());

            nodes.stop("a1");
            nodes.rollBack("a1");
            nodes.start("a1");
            assertThat(recoverRestored(nodes, "a2").getVersion()).isEqualTo(1);
        }
    }

    @Test
    void aVoterThatHasKeptOnlyItsIdentityBeginsNoEmptyLogOverItsPieces() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1)) {
            loseTheCatalog(nodes, "a1");
            Files.copy(
                    nodes.folder("a1-backup").resolve("identity"),
                    Files.createDirectory(nodes.folder("a1")).resolve("identity"));

            RatisCatalog lone = nodes.start("a1").catalog;
            nodes.resume("a1");

            await("it waits or serves", () -> lone.isReady() || lone.waitsFor().contains("There are pieces"));
            assertThat(lone.isReady()).isFalse();
        }
    }

    @Test
    void aNodeWithPiecesDoesNotJoinACatalogThatWasFoundedWithoutIt() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1, 1, 1, 1)) {
            loseTheCatalog(nodes, "d1");
            each(nodes.allBut("d1"), nodes::start);
            nodes.awaitReady(nodes.allBut("d1"));

            assertThat(nodes.start("d1").awaitFatal()).hasMessageContaining("belong to another federation");
        }
    }

    private static RecoverReply recoverRestored(TestFederation nodes, String through) {
        return RecoveryTest.recover(
                nodes,
                through,
                RecoveryTest.request(List.of()).toBuilder().setRestored(true).build());
    }

    private void loseTheCatalog(TestFederation nodes, String holderOfPieces) throws Exception {
        nodes.found();
        nodes.ingest("a1", 0);
        each(nodes.names(), nodes::stop);
        each(nodes.names(), nodes::backUp);
        each(nodes.names(), nodes::wipe);
        Files.createFile(TestNode.pieces(root, holderOfPieces));
        nodes.permit("a1").grant();
    }
}
