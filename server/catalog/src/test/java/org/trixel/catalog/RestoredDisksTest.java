package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.trixel.catalog.Samples.assertRefused;
import static org.trixel.catalog.TestFederation.TIMEOUT;
import static org.trixel.catalog.TestFederation.await;
import static org.trixel.catalog.TestFederation.each;
import static org.trixel.catalog.v1.Testimony.Standing.PROVEN;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.catalog.raft.LogRetention;
import org.trixel.catalog.state.CatalogReplica;
import org.trixel.catalog.state.limits.ProposalCodec;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Entry;
import org.trixel.model.error.ErrorCode;

/** Disks that are old, may be old, or are another node's. */
class RestoredDisksTest {
    /** Long enough for several elections, had there been the votes. */
    private static final Duration ELECTIONS = Duration.ofSeconds(8);

    @TempDir
    Path root;

    /** No node that is up remembers a later start or a longer log of the restored one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoredVoterWaitsForTheOnlyWitnessOfAWrite(boolean wholeMachine) throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            forgetAWrite(nodes);
            if (wholeMachine) {
                nodes.reboot("a2");
            }

            each(List.of("a2", "a3"), nodes::start);
            assertRefused(
                    ErrorCode.CATALOG_UNAVAILABLE, () -> nodes.catalog("a3").sync(ELECTIONS));
            assertThat(nodes.catalog("a2").isReady()).isFalse();
            await(
                    "a2 says for whom it waits",
                    () -> nodes.catalog("a2").waitsFor().endsWith("waits for a1"));

            nodes.start("a1");
            nodes.awaitSeated("a2");
            await("a2 has stopped waiting", () -> nodes.catalog("a2").waitsFor().isEmpty());
            assertThat(nodes.ingest("a2", 1)).isEqualTo(2);
        }
    }

    /**
     * The leader alone has an entry, and the rebooted voter cannot know that it never acknowledged it. The leader answers
     * the survey, but cannot run Ratis. The two others would be a majority.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anUnprovenVoterElectsNobodyBelowItsFloor(boolean itself) throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            nodes.found();
            String shortest = "a3";
            nodes.stop(shortest);
            nodes.ingest("a1", 0);
            String leader = nodes.leaderKnownTo("a1");
            String second = nodes.allBut(shortest, leader).getFirst();
            stopDuringAWrite(nodes, leader, second);
            String rebooted = itself ? second : shortest;
            nodes.reboot(rebooted);

            int port = nodes.federation.member(leader).raftPort();
            try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                each(List.of(shortest, second), nodes::start);
                nodes.start(leader);
                await("it runs Ratis", () -> nodes.describe(rebooted).getRunsRaft());
                nodes.stop(leader);
            }
            assertRefused(
                    ErrorCode.CATALOG_UNAVAILABLE, () -> nodes.catalog(second).sync(ELECTIONS));

            nodes.start(leader);
            assertThat(nodes.ingest(second, 1)).isEqualTo(2);
            await("it is proven", () -> nodes.describe(rebooted).getTestimony().getStanding() == PROVEN);
        }
    }

    /** All three seats of the old federation answer, and one is proven. But it was down while the federation grew. */
    @Test
    void aProvenVoterThatMissedTheGrowthDoesNotVouchForARestoredSite() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            nodes.found();
            List<String> restored = List.of("a1", "a2");
            List<String> later = List.of("b1", "b2", "c1", "c2");
            each(nodes.names(), nodes::stop);
            each(restored, nodes::backUp);
            each(restored, nodes::start);
            each(later, nodes::join);
            await("the later nodes vote", () -> nodes.voters("b1").containsAll(later));
            assertThat(nodes.ingest("b1", 0)).isEqualTo(1);
            each(restored, nodes::stop);
            each(later, nodes::stop);
            each(restored, nodes::rollBack);
            each(restored, nodes::reboot);

            each(nodes.names(), nodes::startKnowingAll);
            // Even an operator with an old list must not let them go on.
            each(restored, name -> nodes.resume(name, nodes.names()));
            await(
                    "a1 waits, or is ready",
                    () -> nodes.catalog("a1").waitsFor().contains("b1")
                            || nodes.catalog("a1").isReady());
            assertRefused(
                    ErrorCode.CATALOG_UNAVAILABLE, () -> nodes.catalog("a3").sync(ELECTIONS));

            each(later, nodes::start);
            nodes.awaitReady(nodes.names());
            assertThat(nodes.ingest("a1", 1)).isEqualTo(2);
        }
    }

    @Test
    void aFederationWhoseMachinesAllRebootKeepsItsSeats() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            nodes.found();
            List<String> disks = disksOf(nodes);
            nodes.stop("a3");
            nodes.ingest("a1", 0);
            each(List.of("a1", "a2"), nodes::stop);
            each(nodes.names(), nodes::reboot);

            each(nodes.names(), nodes::start);
            await(
                    "they ask for the operator",
                    () -> nodes.names().stream()
                            .allMatch(name -> nodes.catalog(name).waitsFor().contains("trixel resume")));
            assertThat(nodes.names()).noneMatch(name -> nodes.describe(name).getRunsRaft());

            each(nodes.names(), nodes::resume);
            each(nodes.names(), nodes::awaitSeated);
            assertThat(nodes.ingest("a3", 1)).isEqualTo(2);
            assertThat(disksOf(nodes)).isEqualTo(disks);

            // They have marks again, so the restart of one needs only the other.
            await("a3 is proven", () -> nodes.describe("a3").getTestimony().getStanding() == PROVEN);
            await("a2 is proven", () -> nodes.describe("a2").getTestimony().getStanding() == PROVEN);
            each(List.of("a1", "a3"), nodes::stop);
            nodes.start("a3");
            assertThat(nodes.ingest("a3", 2)).isEqualTo(3);
        }
    }

    /** Its federation has grown to two nodes, or was recovered from it alone and has one more again. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoredLoneVoterWaitsForAMemberWithoutASeat(boolean wasRecovered) throws Exception {
        try (TestFederation nodes = wasRecovered ? new TestFederation(root, 1, 1, 1) : new TestFederation(root, 1)) {
            nodes.found();
            List<String> lost = nodes.allBut("a1");
            each(lost, nodes::stop);
            if (wasRecovered) {
                RecoveryTest.recover(nodes, "a1", lost);
            }
            nodes.join("a2");
            nodes.catalog("a1").sync(TIMEOUT);
            assertThat(nodes.voters("a1")).containsExactly("a1");
            nodes.stop("a1");
            nodes.backUp("a1");
            nodes.start("a1");
            long acknowledged = nodes.ingest("a2", 0);
            each(List.of("a1", "a2"), nodes::stop);
            nodes.rollBack("a1");
            nodes.reboot("a1");

            RatisCatalog restored = nodes.start("a1").catalog;
            nodes.resume("a1");

            await("it waits or serves", () -> restored.waitsFor().contains("a2") || restored.isReady());
            assertThatThrownBy(() -> restored.sync(ELECTIONS)).hasMessageContaining("trixel recover");
            nodes.start("a2");
            assertThat(RecoveryTest.recover(nodes, "a1", lost).getVersion()).isEqualTo(acknowledged);
        }
    }

    @Test
    void aRebootedLoneVoterGoesOnOnceTheOtherMemberHasAnswered() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1)) {
            nodes.found();
            nodes.join("a2");
            nodes.ingest("a2", 0);
            nodes.stop("a1");
            nodes.reboot("a1");

            nodes.start("a1");
            nodes.resume("a1");

            assertThat(nodes.ingest("a1", 1)).isEqualTo(2);
        }
    }

    /** `member join` was repeated for one machine, so the configurations list a name that can never answer. */
    @Test
    void rebootedNodesDoNotWaitForAnUnusedNameOfOneOfThem() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1)) {
            nodes.found();
            nodes.join("a3");
            nodes.ingest("a3", 0);
            nodes.add("a2", nodes.catalog("a3").view().federation().member("a3").port());
            List<String> started = List.of("a1", "a3");
            each(started, nodes::stop);
            each(started, nodes::reboot);

            each(started, nodes::startKnowingAll);
            each(started, nodes::resume);

            assertThat(nodes.ingest("a1", 1)).isEqualTo(2);
        }
    }

    /** An operator with an old list has let the restored machine lead alone, and its log has outgrown the true one. */
    @Test
    void aMemberWithoutALeaderIsNotStoppedByARestoredMachine() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1)) {
            nodes.found();
            nodes.stop("a1");
            nodes.backUp("a1");
            nodes.start("a1");
            each(List.of("b1", "c1"), nodes::join);
            await("the later nodes vote", () -> nodes.voters("b1").size() == 3);
            nodes.ingest("b1", 0);
            each(List.of("a1", "c1"), nodes::stop);
            long beyondTheTrueLog = nodes.catalog("b1").replica().index() + 20;
            nodes.stop("b1");
            nodes.rollBack("a1");
            nodes.reboot("a1");
            TestNode restored = nodes.start("a1");
            nodes.resume("a1", List.of("a1"));
            while (restored.catalog.replica().index() < beyondTheTrueLog) {
                restored.catalog.sync(TIMEOUT);
            }

            TestNode sound = nodes.start("b1");

            Throwable refusal = catchThrowable(() -> sound.catalog.sync(ELECTIONS));
            assertThat(sound.fatal).isNotDone();
            assertThat(refusal).as("one of three seats serves nobody").isNotNull();

            nodes.start("c1");
            await("the restored machine stops", restored.fatal::isDone);
            assertThat(restored.fatal.join()).hasMessageContaining("has led a catalog of its own");
            nodes.stop("a1");
            assertThat(nodes.ingest("b1", 1)).isEqualTo(2);
        }
    }

    @Test
    void aCatalogThatWasFoundedAgainStopsOnceTheTrueLeaderCalls() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1)) {
            nodes.found();
            List<String> later = List.of("b1", "c1");
            each(later, nodes::join);
            await("the later nodes vote", () -> nodes.voters("b1").size() == 3);
            nodes.ingest("b1", 0);
            each(List.of("a1", "b1", "c1"), nodes::stop);
            nodes.wipe("a1");
            nodes.permit("a1").grant();
            TestNode second = nodes.start("a1");
            nodes.awaitReady(List.of("a1"));

            each(later, nodes::start);

            await("the second catalog stops", second.fatal::isDone);
            assertThat(second.fatal.join()).hasMessageContaining("has led a catalog of its own");
            nodes.stop("a1");
            assertThat(nodes.ingest("b1", 1)).isEqualTo(2);
        }
    }

    /** d1 was down while d2 joined, so it knows of no member that the restored voters lack. */
    @Test
    void aMemberThatMissedEveryJoinIsNotStoppedByRestoredMachines() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1, 1, 1, 1)) {
            nodes.found();
            List<String> voters = nodes.allBut("d1");
            each(voters, nodes::stop);
            each(voters, nodes::backUp);
            each(voters, nodes::start);
            nodes.ingest("d1", 0);

            nodes.stop("d1");
            nodes.join("d2");
            nodes.stop("d2");
            each(voters, nodes::stop);
            each(voters, nodes::rollBack);
            each(voters, nodes::reboot);
            each(voters, nodes::start);
            each(voters, nodes::resume);
            await(
                    "they refuse to resume",
                    () -> voters.stream()
                            .allMatch(
                                    name -> nodes.resume(name).getLackingList().equals(List.of("d2"))));
            assertRefused(
                    ErrorCode.CATALOG_UNAVAILABLE, () -> nodes.catalog("a1").sync(ELECTIONS));

            TestNode sound = nodes.start("d1");

            assertRefused(ErrorCode.CATALOG_UNAVAILABLE, () -> sound.catalog.sync(ELECTIONS));
            assertThat(sound.catalog.view().version()).as("its write is kept").isEqualTo(1);
            assertThat(RecoveryTest.recover(nodes, "a1", List.of()).getVersion())
                    .isEqualTo(1);
            nodes.awaitReady(List.of("d1"));
            assertThat(sound.fatal).isNotDone();
        }
    }

    @Test
    void aLoneNodeCanBeRestoredFromItsBackup() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1)) {
            nodes.found();
            nodes.ingest("a1", 0);
            nodes.stop("a1");
            nodes.backUp("a1");
            nodes.start("a1");
            nodes.ingest("a1", 1);
            nodes.stop("a1");
            nodes.rollBack("a1");

            nodes.start("a1");
            nodes.resume("a1");
            nodes.awaitReady(List.of("a1"));
            assertThat(nodes.catalog("a1").view().version()).isEqualTo(1);
        }
    }

    /** No fault within the promise leads here, so the other history is written by hand. */
    @Test
    void aReplicaWithAnotherHistoryIsNotReplacedByACopyHoweverFarBehindItIs() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1, 1, 1, 1).withRetention(new LogRetention(10, 4096))) {
            nodes.found();
            nodes.catalog("d1").sync(TIMEOUT);
            Command commit = Command.newBuilder()
                    .setCommit(Samples.steps(nodes.catalog("d1").view(), 99))
                    .build();
            nodes.stop("d1");
            try (CatalogReplica replica = new CatalogReplica(nodes.folder("d1"), nodes.federation, 10, () -> {})) {
                replica.apply(Entry.newBuilder()
                        .setTerm(replica.head().getTerm())
                        .setIndex(replica.index() + 1)
                        .setProposal(ProposalCodec.pack(commit))
                        .build());
                assertThat(replica.view().version()).isEqualTo(1);
            }
            for (int hour = 0; hour < 30; hour++) {
                nodes.ingest("a1", hour);
            }
            for (String voter : nodes.allBut("d1")) {
                nodes.catalog(voter).awaitVersion(30, TIMEOUT);
            }

            assertThat(nodes.start("d1").awaitFatal()).hasMessageContaining("another history");
            assertThat(nodes.catalog("d1").view().version()).isEqualTo(1);
        }
    }

    @Test
    void aNodeRefusesAnotherNodesDiskAndLeavesItAsItIs() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            nodes.found();
            String disk = nodes.catalog("a2").disk();
            each(List.of("a1", "a2"), nodes::stop);
            nodes.wipe("a1");
            Files.move(nodes.folder("a2"), nodes.folder("a1"));

            assertThatThrownBy(() -> nodes.start("a1")).hasMessageContaining("belongs to node a2, not to a1");

            Files.move(nodes.folder("a1"), nodes.folder("a2"));
            nodes.start("a2");
            assertThat(nodes.ingest("a2", 0)).isEqualTo(1);
            assertThat(nodes.catalog("a2").disk()).isEqualTo(disk);
        }
    }

    /** Leaves all stopped. Only a1 has version 1: a3 never had it, and a2 was rolled back within one run. */
    private static void forgetAWrite(TestFederation nodes) throws Exception {
        nodes.found();
        for (String name : nodes.names()) {
            nodes.catalog(name).sync(TIMEOUT);
        }
        await("all have the same log", () -> logEnds(nodes) == 1);
        nodes.stop("a3");
        nodes.backUp("a2");
        assertThat(nodes.ingest("a1", 0)).isEqualTo(1);
        each(List.of("a1", "a2"), nodes::stop);
        nodes.rollBack("a2");
    }

    /** Stops both, and leaves the leader with the longer log. */
    private static void stopDuringAWrite(TestFederation nodes, String leader, String follower) throws Exception {
        RatisCatalog catalog = nodes.catalog(leader);
        // Each gets an entry of its own at once. A barrier would wait for the one under way, which the follower may
        // have.
        Command write = Command.newBuilder()
                .setConfirm(Command.Confirm.newBuilder().addRenewed("no job"))
                .build();
        AtomicBoolean isStopped = new AtomicBoolean();
        Thread writer = Thread.ofPlatform().start(() -> {
            while (!isStopped.get()) {
                var _ = catchThrowable(() -> catalog.write(write, Duration.ofMillis(200)));
            }
        });
        nodes.stop(follower);
        assertRefused(ErrorCode.CATALOG_UNAVAILABLE, () -> catalog.write(write, Duration.ofSeconds(2)));
        isStopped.set(true);
        writer.join();
        nodes.stop(leader);
    }

    private static long logEnds(TestFederation nodes) {
        return nodes.names().stream()
                .map(name -> nodes.describe(name).getTestimony().getState().getLastIndex())
                .distinct()
                .count();
    }

    private static List<String> disksOf(TestFederation nodes) {
        return nodes.names().stream().map(name -> nodes.catalog(name).disk()).toList();
    }
}
