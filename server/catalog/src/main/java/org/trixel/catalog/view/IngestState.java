package org.trixel.catalog.view;

/**
 * What has become of one attempt at an ingest. It is {@link Open} until the log has its commit or its abort, and either
 * of those is final. A node's sweeper goes by this to decide whether it must keep the attempt's pieces.
 */
public sealed interface IngestState {
    /**
     * Neither committed nor aborted, as far as this node knows. That includes an id that the catalog has never seen.
     *
     * @param lease the log index of the latest renewal, or 0 if there was none
     */
    record Open(long lease) implements IngestState {}

    /**
     * Committed, so its pieces must be kept until the catalog releases them.
     *
     * @param serial the log index of the commit
     */
    record Committed(long serial) implements IngestState {}

    /** Aborted: it can never commit, so all its pieces may be removed. */
    record Aborted() implements IngestState {}
}
