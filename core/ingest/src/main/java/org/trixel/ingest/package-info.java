/**
 * The loop of an ingest on its coordinator: cut the cells into pieces, verify and replicate those, and commit.
 * Start with {@link org.trixel.ingest.IngestPipeline}, which reaches the federation only through
 * {@link org.trixel.ingest.IngestCalls}.
 */
package org.trixel.ingest;
