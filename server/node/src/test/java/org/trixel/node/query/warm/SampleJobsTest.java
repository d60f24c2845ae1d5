package org.trixel.node.query.warm;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SampleJobsTest {
    @Test
    void everySampleJobRunsAndHasCellsToScan() {
        assertThat(new SampleJobs(Runnable::run).runAll()).isNotEmpty().allMatch(cells -> cells > 100_000);
    }
}
