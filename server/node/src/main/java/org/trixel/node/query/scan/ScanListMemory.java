package org.trixel.node.query.scan;

import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.node.scheduler.memory.MemoryPool;
import org.trixel.node.scheduler.memory.ParentBudget;

/**
 * A memory budget for the decoded tile lists of the {@code Scan} requests that this node is serving. A scan keeps its
 * list while it waits for a lane, and the mergers of every node may ask this one, so neither the budget for merges nor
 * that for scans bounds the lists. Thread-safe.
 */
public final class ScanListMemory {
    /**
     * Its message, its {@code Tile}, and a run of its own in the {@link TileQueue}. It is some 25 bytes on the wire.
     */
    private static final long BYTES_A_TILE = 384;

    /** Short lists have a pool of their own, so that large jobs cannot shut out small ones. */
    private static final int MAX_TILES_OF_SHORT_LIST = 1024;

    private final MemoryPool shortLists;
    private final MemoryPool longLists;

    public ScanListMemory(ParentBudget parent) {
        // Holders could take all that is theirs, and then wait for these scans.
        shortLists = new MemoryPool(parent.heapBytes() / 32, parent, ParentBudget.Role.WORKER);
        longLists = new MemoryPool(parent.heapBytes() / 12, parent, ParentBudget.Role.WORKER);
    }

    /**
     * @throws TrixelException {@code OVERLOADED} at once if there is no room. The merger asks another holder, or again.
     */
    MemoryPool.Hold hold(int tiles) {
        MemoryPool pool = tiles <= MAX_TILES_OF_SHORT_LIST ? shortLists : longLists;
        // Splits can make a list longer than the pool. It then goes alone.
        return pool.tryHold(new Object(), Math.min(BYTES_A_TILE * tiles, pool.capacity()))
                .orElseThrow(() -> new TrixelException(
                        ErrorCode.OVERLOADED, "Other scans' lists of tiles fill this node's memory for those."));
    }
}
