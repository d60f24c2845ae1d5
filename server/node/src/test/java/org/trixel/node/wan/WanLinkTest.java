package org.trixel.node.wan;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;
import org.trixel.node.wan.SharedQueue.Outcome;
import org.trixel.node.wan.SharedQueue.Sender;

/** The order of the classes. Each sender is another node, and knows neither of the others nor the link's capacity. */
@ParameterizedClass
@CsvSource({"50, 40, 1", "100, 120, 5", "1000, 40, 5", "1000, 120, 1", "1000, 80, 30"})
class WanLinkTest {
    private static final int SETTLING_SECONDS = 20;
    /** Longer than a link remembers its shortest round trip. */
    private static final int SECONDS = 90;

    private final SharedQueue link;
    private final Duration roundTrip;
    private final List<Sender> jobs;
    private final List<Sender> ingests;
    private final List<Sender> repairs;

    WanLinkTest(int megabits, int roundTripMillis, int nodes) {
        roundTrip = Duration.ofMillis(roundTripMillis);
        link = new SharedQueue(megabits, roundTrip);
        jobs = link.nodes(nodes, TrafficClass.JOB);
        ingests = link.nodes(nodes, TrafficClass.INGEST);
        repairs = link.nodes(nodes, TrafficClass.REPAIR);
        link.run(5);
    }

    @Test
    void eachClassTakesTheLinkFromThoseBelowAndLeavesTheCatalogAShortQueue() {
        Outcome outcome = start(repairs);
        assertThat(share(repairs)).isGreaterThan(0.75);
        assertThat(outcome.waitMillis(0.99)).isLessThan(50);

        outcome = start(ingests);
        assertThat(share(ingests)).isGreaterThan(0.8);
        assertThat(share(repairs)).isStrictlyBetween(0.0, 0.1);
        assertThat(outcome.waitMillis(0.99)).isLessThan(75);
        assertThat(ingests).allMatch(node -> node.share() > 0.33 / ingests.size());

        outcome = start(jobs);
        assertThat(share(jobs)).isGreaterThan(0.75);
        assertThat(share(ingests)).isStrictlyBetween(0.0, 0.2);
        assertThat(share(repairs)).isStrictlyBetween(0.0, share(ingests));
        assertThat(outcome.waitMillis(0.99)).isLessThan(125);
    }

    @Test
    void aLowerClassThatComesLateTakesLittleAndGetsTheLinkWhenItIsFree() {
        start(ingests);
        start(repairs);
        assertThat(share(repairs)).isStrictlyBetween(0.0, 0.1);

        ingests.forEach(Sender::stop);
        start(repairs);
        assertThat(share(repairs)).isGreaterThan(0.75);
    }

    @Test
    void aRouteThatBecomesLongerIsNotTakenForAQueueForGood() {
        start(ingests);
        link.reroute(roundTrip.plusMillis(80));
        link.run(SETTLING_SECONDS);
        start(ingests);
        assertThat(share(ingests)).isGreaterThan(0.75);
    }

    @Test
    void busyMachinesAreNotTakenForAFullLink() {
        link.delayPingsAtRandom(Duration.ofMillis(10));
        start(repairs);
        assertThat(share(repairs)).isGreaterThan(0.6);
        start(ingests);
        assertThat(share(ingests)).isGreaterThan(0.8);
    }

    @Test
    void machinesWithoutAFreeProcessorFillTheLinkAndStillKeepTheOrder() {
        // The limits on the queue were set from measurements. They guard against a regression, and are no target.
        link.starveMachines(Duration.ofMillis(40));
        Outcome outcome = start(repairs);
        assertThat(share(repairs)).isGreaterThan(0.6);
        assertThat(outcome.waitMillis(0.5)).isLessThan(15);
        assertThat(outcome.waitMillis(0.99)).isLessThan(50 + 2 * 40);

        outcome = start(ingests);
        assertThat(share(ingests)).isGreaterThan(0.8);
        assertThat(share(repairs)).isStrictlyBetween(0.0, 0.1);
        assertThat(outcome.waitMillis(0.5)).isLessThan(50);
        assertThat(outcome.waitMillis(0.99)).isLessThan(75 + 3 * 40);
    }

    private Outcome start(List<Sender> senders) {
        senders.forEach(Sender::start);
        link.run(SETTLING_SECONDS);
        return link.run(SECONDS);
    }

    private static double share(List<Sender> senders) {
        return senders.stream().mapToDouble(Sender::share).sum();
    }
}
