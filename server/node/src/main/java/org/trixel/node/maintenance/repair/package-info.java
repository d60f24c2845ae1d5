/**
 * Anti-entropy repair: each node compares its disk with the catalog, and pulls the pieces that it lacks from other
 * nodes. The same mechanism fills a new node, carries out splits and moves, and replaces corrupt pieces. Start with
 * {@link org.trixel.node.maintenance.repair.RepairService}.
 *
 * <p>{@link org.trixel.node.maintenance.repair.HaloWidening} is here too, since it stores halo supplements by the same
 * means.
 */
package org.trixel.node.maintenance.repair;
