package org.trixel.catalog;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.TestFederation.await;
import static org.trixel.catalog.TestFederation.each;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.v1.CatalogPeerGrpc;
import org.trixel.protocol.rpc.IdleTimeout;

/** A quorum read at a node whose replica is kept from the newest entries, while it can still ask the voters. */
class StaleReadersTest {
    /** Longer than a voter that has refused is left out. On a busy machine it only means fewer tries. */
    private static final Duration TRIES = Duration.ofSeconds(2);

    @TempDir
    Path root;

    @Test
    void aVoterThatMissedACommitReadsNothingUntilItHasIt() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1, 1, 1)) {
            nodes.found();
            String leader = nodes.leaderKnownTo("a1");
            String behind = nodes.allBut(leader).getFirst();
            await("it reads", nodes.catalog(behind)::syncByQuorum);
            each(nodes.names(), name -> nodes.node(name).refused.add(CatalogPeerGrpc.getFollowMethod()));
            try (var _ = new RatisHook(
                    RatisHook.APPENDING,
                    nodes.seat(behind),
                    arguments -> checkState(((AppendEntriesRequestProto) arguments[1]).getEntriesCount() == 0))) {
                long version = nodes.ingest(leader, 0);

                assertReadsOnly(nodes.catalog(behind), version);
            }
            await("it reads again", nodes.catalog(behind)::syncByQuorum);
            assertThat(nodes.catalog(behind).view().version()).isEqualTo(1);
        }
    }

    /** Its history is longer than theirs, so every tail that they name lies behind it. */
    @Test
    void aNodeThatRanOnWhileAllVotersWereRestoredPassesNoLostVersionForTheNewest() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 6)) {
            nodes.found();
            await("five vote", () -> nodes.voters("a1").size() == 5);
            List<String> voters = List.copyOf(nodes.voters("a1"));
            TestNode other =
                    nodes.node(nodes.allBut(voters.toArray(String[]::new)).getFirst());
            RatisCatalog learner = other.catalog;
            each(voters, nodes::stop);
            each(voters, nodes::backUp);
            each(voters, nodes::start);
            nodes.ingest(voters.getFirst(), 0);
            nodes.ingest(voters.getFirst(), 1);
            await("it reads", learner::syncByQuorum);
            each(voters, nodes::stop);
            each(voters, nodes::rollBack);
            each(voters, nodes::reboot);
            // They would wait for a node that says that it is ahead.
            other.refused.add(CatalogPeerGrpc.getDescribeMethod());
            each(voters, name -> nodes.start(name).refused.add(CatalogPeerGrpc.getFollowMethod()));
            each(voters, nodes::resume);
            each(voters, nodes::awaitSeated);

            assertReadsOnly(learner, 0);
            while (nodes.catalog(voters.getFirst()).view().index()
                    <= learner.view().index()) {
                nodes.catalog(voters.getFirst()).sync(TestFederation.TIMEOUT);
            }
            assertReadsOnly(learner, 0);
        }
    }

    private static void assertReadsOnly(RatisCatalog reader, long version) throws InterruptedException {
        for (IdleTimeout time = new IdleTimeout(TRIES); !time.isOver(); Thread.sleep(20)) {
            if (reader.syncByQuorum()) {
                assertThat(reader.view().version()).isEqualTo(version);
            }
        }
    }
}
