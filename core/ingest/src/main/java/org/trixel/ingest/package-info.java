/**
 * The loop of an ingest, which a node and a bulk loader share: cut the cells into pieces, replicate those, and commit.
 * Start with {@link org.trixel.ingest.IngestPipeline}, which reaches the federation only through
 * {@link org.trixel.ingest.IngestCalls}.
 */
package org.trixel.ingest;
