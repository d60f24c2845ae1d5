/**
 * Raft membership: how a node finds or bootstraps the catalog, when it may vote, and how the leader keeps the voters'
 * seats filled. A <i>seat</i> is a voter's place in the Raft configuration. Read {@link MembershipManager} first, which
 * drives the other classes. The federation's list of nodes is a different thing: see
 * {@code state.tables.MemberRegistry}.
 */
package org.trixel.catalog.membership;
