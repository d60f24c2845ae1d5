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
    void nodesThatAwaitTheBootstrapAskOnlyAFewOthersEachTime() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3, 3, 3)) {
            List<String> waiting = nodes.allBut("a1", "c3");
            TestNode initialMember = nodes.start("a1");
            each(waiting, nodes::start);

            // Each round asks the initial member, and two of the seven others. Asking all would ask six of these.
            long roundsBefore = initialMember.timesAsked.get();
            long questionsBefore = timesAsked(nodes, waiting);
            TestFederation.await("many rounds have passed", () -> initialMember.timesAsked.get() > roundsBefore + 70);
            long questions = timesAsked(nodes, waiting) - questionsBefore;
            long rounds = initialMember.timesAsked.get() - roundsBefore;
            assertThat(questions).isLessThan(5 * rounds);

            nodes.start("c3");
            nodes.awaitReady(nodes.names());
        }
    }

    private static long timesAsked(TestFederation nodes, List<String> names) {
        return names.stream()
                .mapToLong(name -> nodes.node(name).timesAsked.get())
                .sum();
    }
}
