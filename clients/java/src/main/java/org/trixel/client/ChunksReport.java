package org.trixel.client;

/**
 * The outcome of fetching some chunks of a result.
 *
 * @param chunkCount how many chunks the whole result has
 * @param report its cells are those of the chunks that were fetched, and its bytes are the whole job's so far
 */
public record ChunksReport(int chunkCount, JobReport report) {}
