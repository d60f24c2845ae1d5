package org.trixel.node.wan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.node.wan.SharedQueue.Sender;

class LargeSiteTest {
    /** The minimum rates of 333 nodes' jobs alone once came to more than the link, whose queue then grew for ever. */
    @ParameterizedTest
    @ValueSource(ints = {60, 333})
    void theNodesOfALargeSiteTogetherCanYieldTheirLink(int siteSize) {
        SharedQueue link = new SharedQueue(1000, Duration.ofMillis(80));
        List<Sender> nodes = link.nodes(siteSize, TrafficClass.JOB);
        link.run(5);
        nodes.forEach(Sender::start);
        link.run(40);

        SharedQueue.Outcome outcome = link.run(20);
        assertThat(nodes.stream().mapToDouble(Sender::share).sum()).isBetween(0.75, 1.05);
        assertThat(outcome.waitMillis(0.99)).isLessThan(250);
        assertThat(nodes.getFirst().report(Duration.ofSeconds(60)))
                .singleElement(STRING)
                .startsWith("job traffic");
        assertThat(nodes.getFirst().report(Duration.ofSeconds(60))).isEmpty();
    }
}
