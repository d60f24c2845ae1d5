package org.trixel.node.scheduler.memory;

import org.trixel.node.scheduler.memory.ParentBudget.Role;

/**
 * The budgets into which the jobs' part of a node's heap is divided. One shared budget would deadlock: a merge holds
 * its memory while it waits for scans, and a scan while it waits for summaries. Each {@link MemoryBudget} has a quarter
 * as much again for small jobs.
 *
 * @param preparation for work that waits for nothing else: parsing, explaining, and summaries of coarse trixels
 * @param plans for the plans and the results' axes of the jobs in progress
 * @param relays for blocks on their way from other nodes' mergers to clients
 * @param cacheBytes the size of each cache of plans or summaries
 */
public record JobMemory(
        MemoryBudget scans,
        MemoryBudget merges,
        MemoryBudget preparation,
        MemoryPool plans,
        MemoryPool relays,
        long cacheBytes) {

    public static JobMemory within(ParentBudget parent) {
        long heap = parent.heapBytes();
        return new JobMemory(
                new MemoryBudget(heap / 6, parent, Role.WORKER),
                new MemoryBudget(heap / 6, parent, Role.HOLDER),
                new MemoryBudget(heap / 12, parent, Role.WORKER),
                new MemoryPool(heap / 12, parent),
                new MemoryPool(heap / 24, parent),
                heap / 64);
    }
}
