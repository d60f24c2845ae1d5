/**
 * Garbage collection on a node: removes the pieces that the catalog has released, hands hinted copies off to their
 * holders, and aborts ingests whose leases have expired. Start with
 * {@link org.trixel.node.maintenance.gc.SweepService}. Which versions have expired is decided in the catalog, which
 * {@link org.trixel.node.maintenance.gc.GarbageCollectionTrigger} only prompts.
 */
package org.trixel.node.maintenance.gc;
