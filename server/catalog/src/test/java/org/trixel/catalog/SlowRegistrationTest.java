package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowRegistrationTest {
    @Test
    void nodesThatStartTogetherBecomeReadyThoughEveryWriteOfTheirsTimesOut(@TempDir Path root) throws Exception {
        try (TestFederation nodes = new TestFederation(root, 9)) {
            nodes.found();
            List<String> seatless = nodes.allBut(nodes.voters("a1").toArray(String[]::new));
            assertThat(seatless).hasSizeGreaterThan(2);
            nodes.voters("a1").forEach(voter -> nodes.node(voter).hidesOutcomes.set(true));

            TestFederation.each(seatless, nodes::stop);
            TestFederation.each(seatless, nodes::start);

            nodes.awaitReady(seatless);
        }
    }
}
