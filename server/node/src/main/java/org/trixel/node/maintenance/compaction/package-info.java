/**
 * Size-tiered compaction: rewrites the many small batches of a trickling feed as one large batch, and drops expired
 * units from old batches, without changing what any version reads. Start with
 * {@link org.trixel.node.maintenance.compaction.Compactor}.
 */
package org.trixel.node.maintenance.compaction;
