/**
 * Anti-entropy repair: each node compares its disk with the catalog, and pulls the pieces that it lacks from other
 * nodes. The same mechanism fills a new node, carries out splits and moves, and replaces corrupt pieces. Start with
 * {@link org.trixel.node.maintenance.repair.RepairService}.
 *
 * <p>A node whose disk was wiped must join the catalog before it can repair. It draws a new disk incarnation
 * ({@code NodeIdentity}), registers it ({@code MembershipManager}), and copies the catalog's state ({@code LogLearner},
 * {@code LogFetcher}). {@code MaintenanceDelay} and {@link org.trixel.node.maintenance.repair.LogReplayBarrier} hold
 * repair back until then.
 *
 * <p>{@link org.trixel.node.maintenance.repair.HaloWidening} is here too, since it stores halo supplements by the same
 * means.
 */
package org.trixel.node.maintenance.repair;
