package org.trixel.catalog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.TestFederation.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.server.raftlog.segmented.DiskStall;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.placement.VoterSeat;

/** Voters whose disks hang or give errors for a while. */
class FailedDisksTest {
    @TempDir
    Path root;

    @Test
    void aLeaderWhoseDiskHasFailedGivesWayAndNoSeatIsLostIfAllFail() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            nodes.found();
            List<VoterSeat> seats = nodes.names().stream().map(nodes::seat).toList();
            String leader = nodes.leaderKnownTo("a1");
            nodes.node(leader).diskHasFailed.set(true);
            await(
                    "another leads",
                    () -> nodes.allBut(leader).stream().map(nodes::catalog).anyMatch(Catalog::leads));
            assertThat(nodes.ingest(nodes.allBut(leader).getFirst(), 0)).isEqualTo(1);

            for (String name : nodes.names()) {
                nodes.node(name).diskHasFailed.set(true);
                await(
                        name + " does not vote",
                        () -> nodes.catalog(name).runningSeat().isEmpty());
            }
            nodes.names().forEach(name -> nodes.node(name).diskHasFailed.set(false));
            assertThat(nodes.ingest(leader, 1)).isEqualTo(2);
            assertThat(nodes.names()).map(nodes::seat).isEqualTo(seats);
        }
    }

    /** Nothing else on its disk hangs, so no watchdog of the disk would notice. */
    @Test
    void aLeaderWhoseLogHangsGivesWay() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            nodes.found();
            Map<String, Object> writes = new ConcurrentHashMap<>();
            for (String name : nodes.names()) {
                nodes.awaitSeated(name);
                VoterSeat seat = nodes.seat(name);
                nodes.stop(name);
                try (RatisHook _ =
                        new RatisHook(RatisHook.WRITER_STARTING, seat, queue -> writes.put(name, queue[0]))) {
                    nodes.start(name);
                    nodes.awaitSeated(name);
                }
            }
            String leader = nodes.leaderKnownTo("a1");
            VoterSeat seat = nodes.seat(leader);
            try (DiskStall _ = new DiskStall(requireNonNull(writes.get(leader)))) {
                assertThat(nodes.ingest(nodes.allBut(leader).getFirst(), 0)).isEqualTo(1);
            }
            nodes.awaitSeated(leader);
            assertThat(nodes.seat(leader)).isEqualTo(seat);
        }
    }

    /** With an earlier term it would let a deposed leader replace the entries that it has acknowledged. */
    @Test
    void aVoterThatCouldNotWriteItsTermStartsWithThatOfItsLog() throws Exception {
        try (FakeLeader leader =
                new FakeLeader(root, new VoterSeat("a1", UUID.randomUUID().toString()))) {
            Path obstacle = leader.failWritesOfTheTerm();
            assertThat(leader.append(0, 9, FakeLeader.TERM)).failsWithin(TestFederation.TIMEOUT);
            Files.delete(obstacle);
            leader.assertAcknowledged(leader.append(0, 9, FakeLeader.TERM));

            assertThat(leader.restartVoter()).isEqualTo(FakeLeader.TERM);
        }
    }

    /** A folder in the place of a file makes writes fail, also for root. */
    @Test
    void aVoterThatCannotWriteAsItStartsKeepsItsSeat() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            nodes.found();
            nodes.awaitSeated("a1");
            VoterSeat seat = nodes.seat("a1");
            nodes.stop("a1");
            Path log = nodes.folder("a1").resolve("raft").resolve(seat.disk());
            Path lock = log.resolve(nodes.describe("a2").getBootstrapId()).resolve("in_use.lock");
            Files.deleteIfExists(lock);
            List<Path> obstacles = List.of(
                    Files.createDirectory(lock),
                    Files.createDirectory(nodes.folder("a1").resolve("raft.trial")));
            nodes.start("a1");
            long asked = nodes.node("a2").timesAsked.get();
            await(
                    "it has tried often",
                    () -> nodes.node("a2").timesAsked.get() > asked + 20
                            || !nodes.seat("a1").equals(seat));
            for (Path obstacle : obstacles) {
                Files.delete(obstacle);
            }
            nodes.awaitSeated("a1");
            assertThat(nodes.seat("a1")).isEqualTo(seat);
        }
    }

    /** A folder in the place of a file makes reads fail too. */
    @Test
    void aMajorityThatCouldNotReadItsLogsVotesAgainOnceItCan() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            nodes.found();
            assertThat(nodes.ingest("a1", 0)).isEqualTo(1);
            List<String> majority = nodes.allBut("a1");
            String catalog = nodes.describe("a1").getBootstrapId();
            List<Path> votes = new ArrayList<>();
            for (String name : majority) {
                nodes.awaitSeated(name);
                Path log = nodes.folder(name)
                        .resolve("raft")
                        .resolve(nodes.seat(name).disk());
                votes.add(log.resolve(catalog).resolve("current").resolve("raft-meta"));
            }
            for (String name : majority) {
                nodes.stop(name);
            }
            for (Path vote : votes) {
                Files.move(vote, vote.resolveSibling("aside"));
                Files.createFile(Files.createDirectory(vote).resolve("filler"));
            }
            for (String name : majority) {
                nodes.start(name);
                await(
                        name + " doubts its disk",
                        () -> nodes.catalog(name).waitsFor().contains("damaged"));
            }
            for (Path vote : votes) {
                Files.delete(vote.resolve("filler"));
                Files.delete(vote);
                Files.move(vote.resolveSibling("aside"), vote);
            }
            assertThat(nodes.ingest("a1", 1)).isEqualTo(2);
        }
    }
}
