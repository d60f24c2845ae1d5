package org.trixel.cli.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.trixel.cli.terminal.Terminal;
import org.trixel.client.JobReport;
import org.trixel.model.result.JobId;
import org.trixel.protocol.v1.Traffic;
import org.trixel.protocol.v1.Usage;

class JobSummaryTest {
    @Test
    void theJsonKeepsItsShape() {
        Usage usage = Usage.newBuilder()
                .setCrossSite(Traffic.newBuilder()
                        .setHalo(2)
                        .setPartial(3)
                        .setResult(4)
                        .setControl(5))
                .setWithinSite(Traffic.newBuilder().setRaw(6))
                .setRetriedTasks(1)
                .setBytesRead(700)
                .setCellsReused(600)
                .build();
        var summary = JobSummary.of(
                new JobReport(
                        new JobId("123e4567-e89b-42d3-a456-426614174000"),
                        17,
                        "17@5c1e0a9b3f27d684",
                        900,
                        Map.of("highCloud", 8L),
                        usage,
                        List.of("Look.")),
                Duration.ofMillis(1500));
        var out = new StringWriter();
        new Terminal(new PrintWriter(out), new PrintWriter(new StringWriter()), true).answer(summary, () -> "");
        assertThat(out.toString()).isEqualToIgnoringWhitespace("""
                {"job": "123e4567-e89b-42d3-a456-426614174000",
                 "snapshot": 17, "snapshot_id": "17@5c1e0a9b3f27d684",
                 "seconds": 1.5, "cells_scanned": 900, "cells_reused": 600, "bytes_read": 700, "unmatched": {"highCloud": 8},
                 "retried_tasks": 1, "bytes": {
                   "cross_site": {"raw": 0, "halo": 2, "partial": 3, "result": 4, "control": 5},
                   "within_site": {"raw": 6, "halo": 0, "partial": 0, "result": 0, "control": 0}},
                 "warnings": ["Look."]}
                """);
    }
}
