package org.trixel.client;

import java.util.Map;
import org.trixel.protocol.v1.Usage;

/** What a finished job read and cost. */
public record JobReport(String job, long snapshot, long cellsScanned, Map<String, Long> unmatched, Usage usage) {}
