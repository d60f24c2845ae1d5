package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.Samples.assertRefused;
import static org.trixel.catalog.Samples.job;
import static org.trixel.catalog.TestFederation.TIMEOUT;
import static org.trixel.catalog.TestFederation.await;
import static org.trixel.catalog.TestFederation.each;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.raft.LogRetention;
import org.trixel.catalog.raft.RaftSettings;
import org.trixel.catalog.raft.RaftVoter;
import org.trixel.catalog.raft.SeedMembers;
import org.trixel.catalog.raft.VoterStart;
import org.trixel.catalog.state.CatalogReplica;
import org.trixel.catalog.v1.Bootstrap;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Registration;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.federation.Member;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.rpc.LocalHealth;
import org.trixel.protocol.security.Revocations;

/** Nodes that come back with less than they had. */
class LostDisksTest {
    /** Long enough for several elections, had there been the votes. */
    private static final Duration ELECTIONS = Duration.ofSeconds(6);

    @TempDir
    Path root;

    /** Its state then comes from a copy, and is ahead of the log that the leader sends from the beginning. */
    @Test
    void aVoterThatIsWipedAfterManyEntriesTakesASeatAgain() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            nodes.found();
            for (int hour = 0; hour < 110; hour++) {
                nodes.ingest("a1", hour);
            }
            nodes.stop("a2");
            nodes.wipe("a2");
            nodes.start("a2");
            nodes.awaitReady(List.of("a2"));
            nodes.awaitSeated("a2");
            nodes.stop("a1");

            assertThat(nodes.ingest("a2", 110)).isEqualTo(111);
        }
    }

    @Test
    void eightVotersCarryOnAndThenSeatTheSevenThatWereWiped() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 5, 5, 5)) {
            nodes.found();
            nodes.ingest("a1", 0);
            String site = nodes.leaderKnownTo("a1").substring(0, 1);
            List<String> inOrderOfLoss = nodes.names().stream()
                    .sorted(Comparator.comparing(name -> !name.startsWith(site)))
                    .toList();
            List<String> lost = inOrderOfLoss.subList(0, 7);
            each(lost, nodes::stop);
            assertThat(nodes.ingest(inOrderOfLoss.getLast(), 1)).isEqualTo(2);

            each(lost, nodes::wipe);
            each(lost, nodes::start);
            nodes.awaitReady(lost);
            each(lost, nodes::awaitSeated);

            // Now every one of the new seats is needed.
            each(inOrderOfLoss.subList(8, 15), nodes::stop);
            assertThat(nodes.ingest(lost.getFirst(), 2)).isEqualTo(3);
            assertThat(nodes.catalog(lost.getFirst()).view().batches(Samples.RAIN.id(), TimeRange.ALWAYS, 3))
                    .hasSize(3);
        }
    }

    /** The one history in which a forgetful vote loses a write: it was on two nodes, and the other one is down. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aVoterThatForgotAWriteDoesNotElectOneThatNeverHadIt(boolean wiped) throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            nodes.found();
            String firstDisk = nodes.catalog("a2").disk();
            nodes.stop("a2");
            nodes.backUp("a2");
            nodes.start("a2");
            nodes.awaitReady(List.of("a2"));
            nodes.catalog("a3").sync(TIMEOUT);
            nodes.stop("a3");
            assertThat(nodes.ingest("a1", 0)).isEqualTo(1);
            each(List.of("a1", "a2"), nodes::stop);

            if (wiped) {
                nodes.wipe("a2");
            } else {
                nodes.rollBack("a2");
            }
            each(List.of("a2", "a3"), nodes::start);
            assertRefused(
                    ErrorCode.CATALOG_UNAVAILABLE, () -> nodes.catalog("a3").sync(ELECTIONS));
            assertThat(nodes.catalog("a2").isReady()).isFalse();

            nodes.start("a1");
            nodes.awaitSeated("a2");
            assertThat(nodes.catalog("a2").view().version()).isEqualTo(1);
            assertThat(nodes.catalog("a2").disk()).isNotEqualTo(firstDisk);
        }
    }

    /** A process that has died, with its disk, may have proposed a registration that enters the log only now. */
    @Test
    void aNodeWhoseRegistrationIsDisplacedRegistersAgain() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            nodes.found();
            RatisCatalog witness = nodes.catalog("a1");
            RatisCatalog displaced = nodes.catalog("a3");
            String retired = displaced.disk();
            Registration.Builder late =
                    Registration.newBuilder().setNode("a3").setDisk("lost").setStarts(1);
            witness.write(Command.newBuilder().setRegister(late).build(), TIMEOUT);

            Member a3 = nodes.federation.member("a3");
            await(
                    "the catalog knows the disk that a3 has",
                    () -> witness.view().diskOf(a3).orElseThrow().equals(displaced.disk()));
            assertThat(displaced.disk()).isNotIn(retired, "lost");

            nodes.awaitSeated("a3");
            nodes.stop("a2");
            assertThat(nodes.ingest("a3", 0)).isEqualTo(1);
        }
    }

    @Test
    void aVoterRolledBackWithinOneRunGetsANewSeatEvenIfAllRestart() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            nodes.found();
            String firstDisk = nodes.catalog("a2").disk();
            nodes.backUp("a2");
            for (int hour = 0; hour < 20; hour++) {
                nodes.ingest("a2", hour);
            }
            each(nodes.names(), nodes::stop);
            nodes.rollBack("a2");

            each(nodes.names(), nodes::start);
            nodes.awaitSeated("a2");
            assertThat(nodes.catalog("a2").disk()).isNotEqualTo(firstDisk);
            assertThat(nodes.catalog("a2").view().version()).isEqualTo(20);
        }
    }

    @Test
    void aRolledBackNodeWithoutASeatLosesItsReceipts() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1, 1, 1, 1)) {
            nodes.found();
            String firstDisk = nodes.catalog("d1").disk();
            nodes.stop("d1");
            nodes.backUp("d1");
            nodes.start("d1");
            nodes.awaitReady(List.of("d1"));
            assertThat(nodes.catalog("d1").disk()).isEqualTo(firstDisk);

            nodes.stop("d1");
            nodes.rollBack("d1");
            nodes.start("d1");
            nodes.awaitReady(List.of("d1"));
            assertThat(nodes.catalog("d1")
                            .view()
                            .diskOf(nodes.federation.member("d1"))
                            .orElseThrow())
                    .isEqualTo(nodes.catalog("d1").disk())
                    .isNotEqualTo(firstDisk);
        }
    }

    /** Leaders go on sending to the old seat's address, where a new disk listens that has not been seated yet. */
    @Test
    void aNewDiskDoesNotAnswerForItsOldSeat() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3);
                CatalogReplica empty = new CatalogReplica(root.resolve("new"), nodes.federation, 100, () -> {})) {
            nodes.found();
            Bootstrap bootstrap = nodes.describe("a1").getBootstrap();
            each(nodes.names(), nodes::stop);
            RaftSettings settings = new RaftSettings(
                    SeedMembers.of(nodes.federation),
                    nodes.federation.member("a3"),
                    TestNode.credentials(root, "a3"),
                    Revocations.beside(TestNode.credentials(root, "a3")),
                    TestNode.LOOPBACK,
                    LogRetention.DEFAULT,
                    RaftSettings.MAX_SILENCE,
                    new LocalHealth());

            try (RaftVoter _ = RaftVoter.start(
                    settings,
                    bootstrap,
                    new VoterSeat("a3", "new"),
                    root.resolve("new/raft"),
                    empty,
                    VoterStart.FRESH)) {
                each(nodes.allBut("a3"), nodes::start);
                nodes.awaitReady(nodes.allBut("a3"));
                String leader = nodes.leaderKnownTo("a1");
                each(nodes.allBut("a3", leader), nodes::stop);
                assertRefused(
                        ErrorCode.CATALOG_UNAVAILABLE,
                        () -> nodes.catalog(leader).sync(ELECTIONS));
                assertThat(empty.index()).as("entries taken for the old seat").isEqualTo(-1);
            }
        }
    }

    @Test
    void nodesBehindThePurgedLogCopyTheState() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1, 1, 1, 1).withRetention(new LogRetention(30, 4096))) {
            nodes.found();
            each(List.of("c1", "d1"), nodes::stop);
            for (int hour = 0; hour < 100; hour++) {
                nodes.ingest("a1", hour / 2);
                nodes.catalog("b1").confirm(job("job" + hour), OptionalLong.empty(), TIMEOUT);
            }
            await(
                    "the log is purged",
                    () -> !hasFirstSegment(nodes.folder("a1")) && !hasFirstSegment(nodes.folder("b1")));
            assertThat(hasFirstSegment(nodes.folder("c1"))).isTrue();

            each(List.of("c1", "d1"), nodes::start);
            nodes.awaitSeated("c1");
            nodes.stop("b1");
            nodes.wipe("b1");
            nodes.start("b1");
            nodes.awaitSeated("b1");
            nodes.ingest("b1", 50);

            // The two that were filled from copies must be able to start from them, and to decide alone.
            each(nodes.names(), nodes::stop);
            each(nodes.allBut("a1"), nodes::start);
            assertThat(nodes.ingest("d1", 51)).isEqualTo(102);
            for (String name : nodes.allBut("a1")) {
                nodes.catalog(name).awaitVersion(102, TIMEOUT);
                CatalogView view = nodes.catalog(name).view();
                assertThat(view.batches(Samples.RAIN.id(), TimeRange.ALWAYS, 102))
                        .hasSize(52);
                assertThat(view.job(Samples.jobId("job7")).orElseThrow().getSnapshot())
                        .isEqualTo(8);
            }
        }
    }

    private static boolean hasFirstSegment(Path folder) {
        try (Stream<Path> files = Files.walk(folder.resolve("raft"))) {
            return files.anyMatch(file -> file.getFileName().toString().matches("log_(0-\\d+|inprogress_0)"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
