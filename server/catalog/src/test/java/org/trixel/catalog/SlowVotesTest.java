package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.TestFederation.each;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.protocol.rpc.InterruptibleWaits;

/** A vote is synced before it is sent, so on slow disks it comes after a healthy voter's election timeout. */
class SlowVotesTest {
    /** A vote is asked for twice, which together takes longer than the longest of those timeouts. */
    private static final Duration ANSWER_TIME = Duration.ofMillis(1050);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeaderIsElectedThoughEveryVoteIsLate(boolean afterRestart, @TempDir Path root) throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            nodes.found();
            String leader = nodes.leaderKnownTo("a1");
            List<String> others = nodes.allBut(leader);
            try (RatisHook _ = slowVotes(nodes, others.getFirst());
                    RatisHook _ = slowVotes(nodes, others.getLast())) {
                nodes.stop(leader);
                if (afterRestart) {
                    each(others, nodes::stop);
                    each(others, nodes::start);
                    nodes.awaitReady(others);
                }

                assertThat(nodes.ingest(others.getFirst(), 0)).isEqualTo(1);
            }
        }
    }

    private static RatisHook slowVotes(TestFederation nodes, String voter) {
        return new RatisHook(RatisHook.ASKED_TO_VOTE, nodes.seat(voter), _ -> InterruptibleWaits.sleep(ANSWER_TIME));
    }
}
