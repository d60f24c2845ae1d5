/**
 * Budgets for one node's heap, which make work wait or fail cleanly instead of running the node out of memory. Start
 * with {@link org.trixel.node.scheduler.memory.MemoryBudget}; {@link org.trixel.node.scheduler.memory.ParentBudget}
 * bounds the sum of all budgets.
 */
package org.trixel.node.scheduler.memory;
