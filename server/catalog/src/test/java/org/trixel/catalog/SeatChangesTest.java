package org.trixel.catalog;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.TestFederation.await;
import static org.trixel.catalog.TestFederation.each;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.catalog.placement.VoterSeat;

/** Losses during and after a change of seats, which some voters have heard of and others not. */
class SeatChangesTest {
    @TempDir
    Path root;

    @Test
    void aVoterThatMissedAChangeElectsTheNewSeat() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 5)) {
            found(nodes);
            each(List.of("a4", "a5"), nodes::stop);
            nodes.wipe("a5");
            nodes.start("a5");
            nodes.awaitSeated("a5");
            nodes.stop("a3");
            nodes.ingest("a5", 1);

            lose(nodes, "a1", "a2");
            each(List.of("a1", "a2", "a3", "a4"), nodes::start);

            assertThat(currentVersion(nodes, "a4")).isEqualTo(2);
        }
    }

    @Test
    void aVoterCatchesUpFromANodeThatItHasNeverHeardOf() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1, 1, 1)) {
            found(nodes);
            nodes.stop("b1");
            nodes.join("c2");
            nodes.drain("a1", "c1");
            await("c2 has the seat", () -> nodes.voters("c2").contains("c2"));
            nodes.stop("c1");
            nodes.ingest("c2", 1);

            lose(nodes, "a1");
            nodes.start("b1");

            assertThat(currentVersion(nodes, "b1")).isEqualTo(2);
        }
    }

    /** @param holders the voters that get the joint configuration, besides the leader */
    @ParameterizedTest
    @ValueSource(strings = {"staying", "retiring", "new", "retiring new", "staying retiring new"})
    void theLeaderIsLostHalfWayThroughADrain(String holders) throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1, 1, 1)) {
            found(nodes);
            nodes.join("c2");
            List<String> survivors = new ArrayList<>(List.of("a1", "b1", "c1", "c2"));
            try (HalfChange change = new HalfChange(nodes, survivors, name -> holders.contains(roleOf(name)))) {
                nodes.drain("a1", "c1");
                String leader = change.awaitLeader();
                each(survivors, nodes::stop);
                survivors.remove(leader);
            }

            each(survivors, nodes::start);

            assertThat(currentVersion(nodes, "c2")).isEqualTo(1);
            await("c2 has the seat", () -> nodes.voters("c2").equals(Set.of("a1", "b1", "c2")));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGrowingFederationIsRestartedHalfWay(boolean newcomersKnow) throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1)) {
            found(nodes);
            List<String> all = List.of("a1", "b1", "c1");
            nodes.join("b1");
            try (HalfChange change = new HalfChange(nodes, List.of("b1"), _ -> newcomersKnow)) {
                nodes.startNew("c1");
                change.include("c1");
                change.awaitLeader();
                each(all, nodes::stop);
            }

            each(all, nodes::start);

            assertThat(currentVersion(nodes, "b1")).isEqualTo(1);
        }
    }

    /** Replicas still show the old seats, which would not hear of what the new ones commit. */
    @Test
    void noQuorumReadSucceedsHalfWay() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1, 1, 1)) {
            found(nodes);
            nodes.join("c2");
            await("it reads by a quorum", nodes.catalog("c1")::syncByQuorum);
            try (HalfChange change = new HalfChange(nodes, List.of("a1", "b1", "c1", "c2"), _ -> true)) {
                nodes.drain("a1", "c1");
                change.awaitLeader();

                await("the voters refuse", () -> !nodes.catalog("c1").syncByQuorum());
                Thread.sleep(1500);
                assertThat(nodes.catalog("c1").syncByQuorum()).isFalse();
            }
        }
    }

    /** Otherwise the old seats, which have not heard of the change, could elect a second leader. */
    @Test
    void aLeaderElectedHalfWayStillNeedsTheOldSeats() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1, 1, 1)) {
            found(nodes);
            nodes.join("c2");
            List<String> all = List.of("a1", "b1", "c1", "c2");
            try (HalfChange change = new HalfChange(nodes, all, name -> name.equals("c2"))) {
                nodes.drain("a1", "c1");
                String leader = change.awaitLeader();
                // Without the other staying voter, only those that have the joint configuration can win.
                nodes.stop(leader.equals("a1") ? "b1" : "a1");
                nodes.stop(leader);
                nodes.start(leader);

                await("a later leader has sent its first entry", () -> change.laterEntry.get() != null);

                assertThat(isJoint(requireNonNull(change.laterEntry.get()))).isTrue();
            }
        }
    }

    /** Each round moves a seat, maybe while a voter is down, and loses a site's disks during that or just after it. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aSiteIsLostAtEveryChangeOfARandomHistory(int seed) throws Exception {
        Random random = new Random(seed * 7919L);
        try (TestFederation nodes = new TestFederation(root, 1, 1, 1)) {
            found(nodes);
            List<String> all = new ArrayList<>(nodes.names());
            for (int round = 1; round <= 3; round++) {
                List<String> voters = nodes.voters("a1").stream().sorted().toList();
                String drained = voters.get(random.nextInt(voters.size()));
                String newcomer = drained.substring(0, 1) + (round + 1);
                String absent = voters.get(random.nextInt(voters.size()));
                nodes.join(newcomer);
                all.add(newcomer);
                List<String> up = new ArrayList<>(all);
                if (random.nextBoolean()) {
                    up.remove(absent);
                    nodes.stop(absent);
                }
                List<String> holders =
                        up.stream().filter(_ -> random.nextBoolean()).toList();
                boolean halfWay = random.nextInt(3) > 0;
                try (HalfChange change = new HalfChange(nodes, halfWay ? up : List.of(), holders::contains)) {
                    nodes.drain(newcomer, drained);
                    if (halfWay) {
                        change.awaitLeader();
                    } else {
                        await("the seat has moved", () -> nodes.voters(newcomer).contains(newcomer));
                    }
                    each(up, nodes::stop);
                }

                char site = "abc".charAt(random.nextInt(3));
                each(all.stream().filter(name -> name.charAt(0) == site).toList(), nodes::wipe);
                each(all, nodes::start);

                nodes.awaitReady(all);
                assertThat(currentVersion(nodes, newcomer)).isEqualTo(round);
                nodes.ingest(newcomer, round);
                await("the seats are whole again", () -> !nodes.voters("a1").contains(drained));
                nodes.catalog("a1").sync(TestFederation.TIMEOUT);
                await("every seat is held", nodes.catalog("a1")::votersHealthy);
            }
        }
    }

    /** The new voters are then a majority of the new seats, which Ratis by itself does not allow. */
    @ParameterizedTest
    @ValueSource(ints = {1})
    void aSiteIsLostWhileThreeSeatsBecomeNine(int seed) throws Exception {
        Random random = new Random(seed * 7919L);
        try (TestFederation nodes = new TestFederation(root, 1, 1, 1)) {
            found(nodes);
            List<String> all = List.of("a1", "b1", "c1", "a2", "b2", "c2", "a3", "b3", "c3");
            List<String> holders =
                    all.stream().filter(_ -> random.nextBoolean()).toList();
            stopHalfWayToNine(nodes, all, holders);

            char site = "abc".charAt(random.nextInt(3));
            each(all.stream().filter(name -> name.charAt(0) == site).toList(), nodes::wipe);
            each(all, nodes::start);

            assertThat(currentVersion(nodes, "b2")).isEqualTo(1);
            await("there are nine seats", () -> nodes.voters("b2").size() == 9);
        }
    }

    /** Each must then hear from all nine at once, though its replica knows of three. */
    @Test
    void allMachinesRebootWhileThreeSeatsBecomeNine() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1, 1, 1)) {
            found(nodes);
            List<String> all = List.of("a1", "b1", "c1", "a2", "b2", "c2", "a3", "b3", "c3");
            stopHalfWayToNine(nodes, all, all);

            each(all, nodes::reboot);
            each(all, nodes::start);
            each(all, nodes::resume);

            assertThat(currentVersion(nodes, "b2")).isEqualTo(1);
        }
    }

    private static void stopHalfWayToNine(TestFederation nodes, List<String> all, List<String> holders)
            throws Exception {
        // Without the last two, no plan is stronger.
        each(all.subList(3, 7), nodes::join);
        try (HalfChange change = new HalfChange(nodes, all.subList(0, 7), holders::contains)) {
            for (String name : all.subList(7, 9)) {
                nodes.startNew(name);
                change.include(name);
            }
            change.awaitLeader();
            each(all, nodes::stop);
        }
    }

    private static String roleOf(String name) {
        return switch (name) {
            case "c1" -> "retiring";
            case "c2" -> "new";
            default -> "staying";
        };
    }

    private static void found(TestFederation nodes) throws Exception {
        nodes.found();
        nodes.ingest("a1", 0);
        for (String name : nodes.names()) {
            nodes.awaitSeated(name);
        }
    }

    /** It takes a write, and so a leader. */
    private static long currentVersion(TestFederation nodes, String through) {
        nodes.catalog(through).sync(TestFederation.TIMEOUT);
        return nodes.catalog(through).view().version();
    }

    private static void lose(TestFederation nodes, String... names) throws Exception {
        each(List.of(names), nodes::stop);
        each(List.of(names), nodes::wipe);
    }

    private static boolean isJoint(LogEntryProto entry) {
        return entry.getConfigurationEntry().getOldPeersCount() > 0;
    }

    /** Holds the next change of seats half way: only some voters take its joint configuration, and none its end. */
    private static final class HalfChange implements AutoCloseable {
        /** The first configuration entry of a later term than the joint one's. */
        final AtomicReference<LogEntryProto> laterEntry = new AtomicReference<>();

        private final TestFederation nodes;
        private final Predicate<String> takesJoint;
        private final List<RatisHook> hooks = new ArrayList<>();
        private final AtomicReference<AppendEntriesRequestProto> first = new AtomicReference<>();

        HalfChange(TestFederation nodes, List<String> voters, Predicate<String> takesJoint) {
            this.nodes = nodes;
            this.takesJoint = takesJoint;
            voters.forEach(this::include);
        }

        void include(String name) {
            hooks.add(new RatisHook(
                    RatisHook.APPENDING,
                    nodes.seat(name),
                    arguments -> screen(name, (AppendEntriesRequestProto) arguments[1])));
        }

        private void screen(String name, AppendEntriesRequestProto append) {
            for (LogEntryProto entry : append.getEntriesList()) {
                if (isJoint(entry)) {
                    first.compareAndSet(null, append);
                }
                AppendEntriesRequestProto joint = first.get();
                if (joint != null && entry.hasConfigurationEntry()) {
                    if (entry.getTerm() > joint.getLeaderTerm()) {
                        laterEntry.compareAndSet(null, entry);
                    }
                    checkState(isJoint(entry) && takesJoint.test(name), "The entry is lost on its way");
                }
            }
        }

        /** Waits until the change has begun, and says who began it. */
        String awaitLeader() throws InterruptedException {
            await("the joint configuration is sent", () -> first.get() != null);
            // Time for it to reach the others. The catalog must survive whether it does or not.
            Thread.sleep(500);
            return VoterSeat.parse(requireNonNull(first.get())
                            .getServerRequest()
                            .getRequestorId()
                            .toStringUtf8())
                    .node();
        }

        @Override
        public void close() {
            hooks.forEach(RatisHook::close);
        }
    }
}
