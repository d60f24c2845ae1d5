/**
 * Background work that keeps the federation replicated, balanced and compact. No answer depends on it having run.
 * {@link org.trixel.node.maintenance.MaintenanceServices} builds all of it.
 *
 * <p>Every node restores its own missing copies ({@code repair}), and removes the pieces that the catalog has released
 * ({@code gc}). Decisions for the whole federation ({@code split}, {@code rebalance}, {@code compaction}, and when to
 * collect garbage) are taken on the node that leads the catalog, most of them by the {@code controller}.
 * {@code docs/operations/growth.md} describes them.
 */
package org.trixel.node.maintenance;
