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

/**
 * A federation in which most nodes have no seat. {@link LargeFoundingTest} has one of 999.
 */
class CrowdTest {
    private static final int SIZE = 18;

    @TempDir
    Path root;

    @Test
    void isFoundedAndOutlivesItsLeaderWithFewHandshakes() throws Exception {
        try (TestFederation nodes = new TestFederation(root, SIZE, SIZE, SIZE)) {
            List<Member> voters = InitialVoters.of(nodes.federation);
            List<String> learners =
                    nodes.allBut(voters.stream().map(Member::name).toArray(String[]::new));
            each(nodes.allBut("c5"), nodes::start);

            nodes.start("c5");
            nodes.awaitReady(nodes.names());

            nodes.stop(nodes.leaderKnownTo("a1"));
            each(learners, name -> nodes.catalog(name).sync(TIMEOUT));

            double votersCalled = learners.stream()
                    .mapToLong(name -> voters.stream()
                            .filter(nodes.node(name).called()::contains)
                            .count())
                    .average()
                    .orElseThrow();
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
