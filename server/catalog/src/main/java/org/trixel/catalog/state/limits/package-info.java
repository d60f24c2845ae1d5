/**
 * Resource limits for log entries. Every node applies every entry, so a single one that took too much time or memory
 * would stop the whole federation. These classes bound a command before it is proposed, and meter it deterministically
 * as it is applied. Read {@link EntryBudget} first, then {@link CostClasses}.
 */
package org.trixel.catalog.state.limits;
