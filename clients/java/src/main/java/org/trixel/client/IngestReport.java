package org.trixel.client;

/**
 * The outcome of an ingest that has been committed and acknowledged.
 *
 * @param version the first version that holds its cells
 * @param dropped how many swath cells were left out for want of a valid position or time
 * @param replaced how many of its steps or granules the dataset had already
 * @param storedBytes the size of one copy; 0 if the nodes are of a release that does not say
 */
public record IngestReport(long version, long cells, long dropped, long replaced, long storedBytes) {}
