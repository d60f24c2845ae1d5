package org.trixel.client;

/**
 * An acknowledged ingest.
 *
 * @param replaced how many of its steps or granules the dataset had already
 */
public record IngestReport(long version, long cells, long dropped, long replaced) {}
