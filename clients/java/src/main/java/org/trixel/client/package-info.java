/**
 * The Java client, on which the command line is built. Start at {@link TrixelClient}. A job goes on through
 * {@code ResultDownload}, an ingest through {@code IngestAttempts}, and every request through {@code FailoverNodes}.
 */
package org.trixel.client;
