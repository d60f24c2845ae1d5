package org.trixel.catalog;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.TestFederation.TIMEOUT;
import static org.trixel.catalog.TestFederation.await;
import static org.trixel.catalog.TestFederation.each;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.apache.ratis.server.leader.LogAppender;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.platform.commons.support.ReflectionSupport;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.raft.LogRetention;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;

/** Seats that pass from silent voters to other nodes of their site. */
class DeadVotersTest {
    private static final Duration SILENCE = Duration.ofSeconds(5);

    enum Disk {
        CURRENT,
        OLD,
        EMPTY
    }

    @TempDir
    Path root;

    @Test
    void eightVotersFillSeatsFromTheSameSiteOnly() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 7, 6, 5).replacingVotersAfter(SILENCE)) {
            nodes.found();
            nodes.ingest("a1", 0);
            each(List.of("a1", "a2", "c1", "c2", "c3", "c4", "c5"), nodes::stop);
            awaitSeats(nodes, "a6", "a7");
            // They may have been seated one after the other, and a7 may not have heard of the second change yet.
            nodes.catalog("a7").sync(TIMEOUT);
            assertThat(nodes.voters("a7"))
                    .hasSize(15)
                    .contains("a3", "a4", "a5", "a6", "a7", "c1", "c2", "c3", "c4", "c5");

            // Now both of the new seats are needed, also when everything restarts.
            each(List.of("b1", "b2", "b6"), nodes::stop);
            assertThat(nodes.ingest("a6", 1)).isEqualTo(2);
            List<String> left = List.of("a3", "a4", "a5", "a6", "a7", "b3", "b4", "b5");
            each(left, nodes::stop);
            each(left, nodes::start);
            assertThat(nodes.ingest("b5", 2)).isEqualTo(3);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aReplacedVoterFollowsAndLaterVotesAgain(Disk disk) throws Exception {
        try (TestFederation nodes =
                new TestFederation(root, 6).replacingVotersAfter(SILENCE).withRetention(new LogRetention(30, 4096))) {
            nodes.found();
            nodes.stop("a1");
            nodes.backUp("a1");
            nodes.start("a1");
            nodes.ingest("a1", 0);
            nodes.awaitReady(List.of("a1"));
            nodes.stop("a1");
            awaitSeats(nodes, "a6");
            for (int hour = 1; hour < 50; hour++) {
                nodes.ingest("a6", hour);
            }

            switch (disk) {
                case CURRENT -> {}
                case OLD -> nodes.rollBack("a1");
                case EMPTY -> nodes.wipe("a1");
            }
            nodes.start("a1");
            nodes.awaitReady(List.of("a1"));
            await("a1 only follows", () -> !nodes.describe("a1").getRunsRaft());
            assertThat(nodes.ingest("a1", 50)).isEqualTo(51);
            assertThat(nodes.voters("a1")).isEqualTo(Set.of("a2", "a3", "a4", "a5", "a6"));
            assertThat(nodes.catalog("a1").votersHealthy()).isTrue();

            nodes.stop("a2");
            awaitSeats(nodes, "a1");
            each(List.of("a3", "a4"), nodes::stop);
            assertThat(nodes.ingest("a1", 51)).isEqualTo(52);
        }
    }

    @Test
    void aVoterIsReplacedAlthoughItsLeaderTookItForANewcomer() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 6).replacingVotersAfter(SILENCE)) {
            nodes.found();
            String leader = nodes.leaderKnownTo("a1");
            String victim = nodes.allBut(leader).getFirst();
            nodes.failAppender(leader, victim);

            nodes.stop(victim);

            awaitSeats(nodes, "a6");
        }
    }

    /** As after a change of seats that failed before the leader had reinstated this voter. */
    @Test
    void aVoterIsReplacedAlthoughItsLeaderHasDroppedIt() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 6).replacingVotersAfter(SILENCE)) {
            nodes.found();
            String leader = nodes.leaderKnownTo("a1");
            String victim = nodes.allBut(leader).getFirst();
            dropAppender(nodes, leader, victim);

            nodes.stop(victim);

            awaitSeats(nodes, "a6");
        }
    }

    @Test
    void aNewcomerThatDiesBeforeItAnswersHoldsUpNoSeatHoweverBusyTheLog() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 7).replacingVotersAfter(SILENCE)) {
            nodes.found();
            AtomicReference<String> first = new AtomicReference<>();
            AtomicInteger commits = new AtomicInteger();
            try (TaskGroup writer = new TaskGroup(1);
                    RatisHook _ = muteIfFirst(nodes, "a6", RatisHook.INSTALLING, first);
                    RatisHook _ = muteIfFirst(nodes, "a6", RatisHook.APPENDING, first);
                    RatisHook _ = muteIfFirst(nodes, "a7", RatisHook.INSTALLING, first);
                    RatisHook _ = muteIfFirst(nodes, "a7", RatisHook.APPENDING, first)) {
                writer.start(() -> {
                    for (int hour = 0; ; hour++) {
                        nodes.ingest("a2", hour);
                        commits.incrementAndGet();
                        InterruptibleWaits.sleep(Duration.ofMillis(20));
                    }
                });
                nodes.stop("a1");
                await("a spare is being given the seat", () -> first.get() != null);

                nodes.stop(requireNonNull(first.get()));

                awaitSeats(nodes, "a6".equals(first.get()) ? "a7" : "a6");
                // Its first failure would have ended the writer, and left the log idle.
                int soFar = commits.get();
                await("the writer still commits", () -> commits.get() > soFar);
            }
        }
    }

    @Test
    void aNewcomersNewDiskIsNotBlamedForTheSilenceOfItsOldOne() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 6).replacingVotersAfter(SILENCE)) {
            nodes.found();
            AtomicReference<String> first = new AtomicReference<>();
            try (TaskGroup writer = new TaskGroup(1);
                    RatisHook _ = muteIfFirst(nodes, "a6", RatisHook.INSTALLING, first);
                    RatisHook _ = muteIfFirst(nodes, "a6", RatisHook.APPENDING, first)) {
                // On an idle log, Ratis would give the change up by itself.
                writer.start(() -> {
                    while (true) {
                        nodes.catalog("a2").sync(TIMEOUT);
                        InterruptibleWaits.sleep(Duration.ofMillis(20));
                    }
                });
                nodes.stop("a1");
                await("the spare is being given the seat", () -> first.get() != null);

                nodes.stop("a6");
                nodes.wipe("a6");
                nodes.start("a6");

                AtomicBoolean isFed = new AtomicBoolean();
                try (RatisHook _ = new RatisHook(RatisHook.APPENDING, nodes.seat("a6"), _ -> isFed.set(true))) {
                    await("its new disk is being given the seat", () -> {
                        assertThat(nodes.describe("a6").getDeclinesSeat()).isFalse();
                        return isFed.get();
                    });
                }
            }
        }
    }

    @Test
    void aNewcomerThatAnswersButNeverCatchesUpIsPassedOverAndTriedAgainLater() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 7).replacingVotersAfter(SILENCE)) {
            nodes.found();
            AtomicReference<String> first = new AtomicReference<>();
            // It still answers heartbeats.
            try (RatisHook _ = muteIfFirst(nodes, "a6", RatisHook.INSTALLING, first);
                    RatisHook _ = muteIfFirst(nodes, "a7", RatisHook.INSTALLING, first)) {
                nodes.stop("a1");
                await("a spare is being given the seat", () -> first.get() != null);

                awaitSeats(nodes, "a6".equals(first.get()) ? "a7" : "a6");
            }

            nodes.stop("a2");
            awaitSeats(nodes, requireNonNull(first.get()));
        }
    }

    @Test
    void firstVotersThatAreAllWipedDoNotBootstrapASecondCatalog() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 10).replacingVotersAfter(SILENCE)) {
            nodes.found();
            nodes.ingest("a1", 0);
            List<String> first = nodes.names().subList(0, 5);
            List<String> replacements = nodes.names().subList(5, 10);
            for (List<String> dying : List.of(first.subList(0, 2), first.subList(2, 4), first.subList(4, 5))) {
                each(dying, nodes::stop);
                await(dying + " are replaced", () -> dying.stream().noneMatch(nodes.voters("a10")::contains));
            }
            awaitSeats(nodes, replacements.toArray(String[]::new));

            each(replacements, nodes::stop);
            each(first, nodes::wipe);
            each(first, nodes::start);
            Thread.sleep(SILENCE);
            assertThat(nodes.describe("a1").getBootstrapId()).isEmpty();

            each(replacements, nodes::start);
            nodes.catalog("a1").sync(TIMEOUT);
            assertThat(nodes.catalog("a1").view().version()).isEqualTo(1);
        }
    }

    /** Does nothing if that node has just ceased to lead. */
    private static void dropAppender(TestFederation nodes, String leader, String voter) {
        String seat = new VoterSeat(voter, nodes.catalog(voter).disk()).id();
        Predicate<LogAppender> servesIt =
                appender -> appender.getFollowerId().toString().equals(seat);
        AtomicReference<?> leading = FieldSupport.EXTRACTION.fieldValue(
                "node.voter.division.role.leaderState", AtomicReference.class, nodes.catalog(leader));
        Optional.ofNullable(leading)
                .map(AtomicReference::get)
                .ifPresent(state -> ReflectionSupport.invokeMethod(
                        ReflectionSupport.findMethod(state.getClass(), "stopAndRemoveSenders", Predicate.class)
                                .orElseThrow(),
                        state,
                        servesIt));
    }

    private static RatisHook muteIfFirst(
            TestFederation nodes, String spare, String point, AtomicReference<String> first) {
        return new RatisHook(point, new VoterSeat(spare, nodes.catalog(spare).disk()), _ -> {
            first.compareAndSet(null, spare);
            checkState(!spare.equals(first.get()), "It never answers");
        });
    }

    private static void awaitSeats(TestFederation nodes, String... names) throws InterruptedException {
        for (String name : names) {
            await(name + " is a voter", () -> nodes.voters(name).contains(name));
            nodes.awaitSeated(name);
        }
    }
}
