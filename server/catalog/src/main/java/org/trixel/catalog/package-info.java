/**
 * The catalog: the federation's replicated metadata store. It records datasets, committed ingests, jobs, members and
 * the tile map in one log, which Raft (Apache Ratis) orders and every node applies to a replica of its own. Cell data
 * never passes through it. Read {@link Catalog} first.
 *
 * <p>A write, such as the commit of an ingest or the confirmation of a job, goes this way:
 *
 * <ol>
 *   <li>{@link LoggedCatalog} turns the call into a protobuf {@code Command}.
 *   <li>{@code peer.CommandWriter} sends it to the Raft leader, whose {@code peer.ProposalAdmission} admit it to the log.
 *   <li>{@code raft.RatisStateMachine} (on a voter) or {@code peer.LogLearner} (on any other node) hands the committed
 *       entry to that node's {@code state.CatalogReplica}.
 *   <li>{@code state.commands.CatalogStateMachine} works out the entry's effect, and the replica writes that to
 *       RocksDB.
 *   <li>The call returns once the caller's own replica has applied the entry.
 * </ol>
 *
 * <p>Reads never leave the node: they go to {@code view.CatalogView}.
 */
package org.trixel.catalog;
