package org.trixel.node.query.plan;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.trixel.model.result.JobId;
import org.trixel.protocol.v1.JobRecord;

class JobReferenceTest {
    /** Plans, stages and summaries are kept by it. */
    @Test
    void twoLargeJobsOfOneIdAndSnapshotHaveDifferentReferences() {
        JobRecord first = JobRecord.newBuilder()
                .setId(JobId.random().text())
                .setText("first")
                .setRegions("x".repeat(1 << 20))
                .build();
        JobRecord second = first.toBuilder().setText("second").build();

        assertThat(JobPlan.isSentWhole(first)).isFalse();
        assertThat(JobPlan.referenceTo(first)).isNotEqualTo(JobPlan.referenceTo(second));
    }
}
