package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.TestFederation.each;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that wait for a catalog must not starve it with their questions. */
class WaitingNodesTest {
    @TempDir
    Path root;

    @Test
    void nodesThatAwaitTheFoundingAskOnlyAFewOthersEachTime() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3, 3, 3)) {
            List<String> waiting = nodes.allBut("a1", "c3");
            TestNode founder = nodes.start("a1");
            each(waiting, nodes::start);

            // Each round asks the founder, and two of the seven others. A survey of all would ask six of these.
            long roundsBefore = founder.timesSurveyed.get();
            long questionsBefore = timesSurveyed(nodes, waiting);
            TestFederation.await("many rounds have passed", () -> founder.timesSurveyed.get() > roundsBefore + 70);
            long questions = timesSurveyed(nodes, waiting) - questionsBefore;
            long rounds = founder.timesSurveyed.get() - roundsBefore;
            assertThat(questions).isLessThan(5 * rounds);

            nodes.start("c3");
            nodes.awaitReady(nodes.names());
        }
    }

    private static long timesSurveyed(TestFederation nodes, List<String> names) {
        return names.stream()
                .mapToLong(name -> nodes.node(name).timesSurveyed.get())
                .sum();
    }
}
