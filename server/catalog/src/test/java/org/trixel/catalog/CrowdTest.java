package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.TestFederation.TIMEOUT;
import static org.trixel.catalog.TestFederation.each;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.placement.InitialVoters;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.Stopwatch;

/**
 * A federation in which most nodes have no seat. Every node is a real catalog with TLS, and all share this process.
 * With {@code -DnodesPerSite=333} the first test is the benchmark of founding, and prints its times.
 */
class CrowdTest {
    private static final int SIZE = Integer.getInteger("nodesPerSite", 18);

    @TempDir
    Path root;

    @Test
    void isFoundedAndOutlivesItsLeaderWithFewHandshakes() throws Exception {
        try (TestFederation nodes = new TestFederation(root, SIZE, SIZE, SIZE)) {
            List<Member> voters = InitialVoters.of(nodes.federation);
            List<String> learners =
                    nodes.allBut(voters.stream().map(Member::name).toArray(String[]::new));
            each(nodes.allBut("c5"), nodes::start);

            Stopwatch clock = new Stopwatch();
            nodes.start("c5");
            nodes.awaitReady(List.of("a1"));
            System.out.printf("The first node is ready %s after the last voter began to start.%n", clock.elapsed());
            nodes.awaitReady(nodes.names());
            System.out.printf("All %d nodes are ready after %s.%n", 3 * SIZE, clock.elapsed());

            clock.restart();
            nodes.stop(nodes.leaderKnownTo("a1"));
            each(learners, name -> nodes.catalog(name).sync(TIMEOUT));
            System.out.printf("Every learner has written %s after the leader began to stop.%n", clock.elapsed());

            double votersCalled = learners.stream()
                    .mapToLong(name -> voters.stream()
                            .filter(nodes.node(name).called()::contains)
                            .count())
                    .average()
                    .orElseThrow();
            System.out.printf("A learner has called %.1f voters.%n", votersCalled);
            assertThat(votersCalled)
                    .as("the voters that a learner has called, of 15")
                    .isLessThan(10);
        }
    }

    @Test
    void oneLearnerWithPiecesPreventsAFounding() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 12, 12, 12)) {
            Files.createFile(TestNode.pieces(root, "b9"));
            each(nodes.allBut("a1"), nodes::start);
            RatisCatalog first = nodes.start("a1").catalog;

            TestFederation.await(
                    "it has decided", () -> first.isReady() || !first.waitsFor().isEmpty());
            assertThat(first.waitsFor()).contains("There are pieces");
            assertThat(nodes.describe("a1").getBootstrapId()).isEmpty();
        }
    }
}
