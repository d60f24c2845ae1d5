/**
 * The write path on a node. In the order of an ingest:
 *
 * <ol>
 *   <li>The coordinator receives plain cells and cuts them into pieces
 *       ({@link org.trixel.node.ingest.StreamingIngestService}: read it first), which it verifies
 *       ({@link org.trixel.node.ingest.BatchVerifier}).
 *   <li>{@link org.trixel.node.ingest.ParcelReplicator} sends each parcel (a few megabytes of pieces) once to every
 *       site.
 *   <li>There a {@link org.trixel.node.ingest.SiteRelay} passes each piece to its holders, which sync it to disk and
 *       give receipts.
 *   <li>{@link org.trixel.node.ingest.IngestCommitter} commits the manifest, with the receipts, to the catalog. Only
 *       then are the cells visible.
 *   <li>{@link org.trixel.node.ingest.Acknowledgements} sees to it that the copies still exist when the client is told.
 * </ol>
 */
package org.trixel.node.ingest;
