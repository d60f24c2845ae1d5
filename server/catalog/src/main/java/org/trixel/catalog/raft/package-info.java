/**
 * The adapter to Apache Ratis, which orders the catalog's log on the nodes that vote. Read {@link RaftVoter} first,
 * which wraps one running server, then {@link RatisStateMachine}, which passes committed entries to the node's replica.
 * Before upgrading Ratis, read the notes of the package {@code raft.workarounds}: they cover this package too.
 */
package org.trixel.catalog.raft;
