/**
 * The catalog's own protocol between nodes, beside Raft's: forwarding writes to the leader, admitting them to the log
 * there, and bringing the committed log to nodes that do not vote. Read {@link CommandWriter} first for a write, and
 * {@link LogLearner} for the way back. {@link CatalogService} and {@link CatalogPeerClient} are the two ends of the
 * gRPC service.
 */
package org.trixel.catalog.peer;
