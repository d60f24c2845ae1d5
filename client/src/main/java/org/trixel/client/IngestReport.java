package org.trixel.client;

/** An acknowledged ingest. */
public record IngestReport(long version, long cells, long dropped) {}
