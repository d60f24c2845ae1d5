/**
 * Background work that keeps the federation replicated, balanced and compact. No answer depends on it having run.
 *
 * <p>Every node restores its own missing copies ({@code repair}), removes the pieces that the catalog has released
 * ({@code gc}), and takes a share of {@code compaction}. Decisions for the whole federation ({@code split},
 * {@code rebalance}, and when to collect garbage) are taken on the catalog's leader: start with
 * {@link org.trixel.node.maintenance.MaintenanceController}.
 */
package org.trixel.node.maintenance;
