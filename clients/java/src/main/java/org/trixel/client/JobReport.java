package org.trixel.client;

import java.util.Map;
import org.trixel.model.result.JobId;
import org.trixel.protocol.v1.Usage;

/** What a finished job read and cost. */
public record JobReport(JobId job, long snapshot, long cellsScanned, Map<String, Long> unmatched, Usage usage) {}
