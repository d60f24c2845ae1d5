package org.trixel.catalog.state.limits;

import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.CostClass;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * Deterministic metering of one log entry, like gas in a blockchain. Every node applies every entry, and again after a
 * restart, so one that needed too much would stop them all for good. Work (in <i>steps</i>) and heap are therefore
 * charged before they are spent, in units that are the same on every machine, and an entry that runs out is refused by
 * all nodes alike. Changing a limit or a price changes the {@code StateFormat}.
 */
public final class EntryBudget {
    /** A step is about what it takes to look up one tile. */
    static final long MAX_STEPS = 100_000_000;

    /** Of what an entry holds until it is written: its parsed command, and its changes. A node may have only 1 GiB. */
    static final long MAX_HEAP_BYTES = 320 << 20;

    /**
     * Datasets and splits may take this much. What they take beyond it, an entry has less: the three share one heap.
     */
    private static final long MAX_FREE_RESIDENT_BYTES = 88 << 20;

    private static final int STEPS_A_ROW = 16;
    private static final int BYTES_A_STEP = 8;
    /** The objects around a change's key and value. */
    private static final int HEAP_BYTES_A_CHANGE = 96;

    private static final int MAINTENANCE_SHARE = 16;

    private final long maxHeapBytes;
    private long classSteps = MAX_STEPS;
    private Command.KindCase kind = Command.KindCase.KIND_NOT_SET;
    private long steps;
    /** One thread charges, and any may read. */
    private volatile long heapBytes;

    /** @param residentBytes of the datasets and splits before the entry, as every node estimates them */
    public EntryBudget(long residentBytes) {
        maxHeapBytes = MAX_HEAP_BYTES - Math.max(0, residentBytes - MAX_FREE_RESIDENT_BYTES);
    }

    /** Chooses the remedy that a refusal names. */
    void setKind(Command.KindCase known) {
        kind = known;
    }

    public void setCostClass(CostClass declared) {
        classSteps = CostClasses.maxSteps(declared);
    }

    public void chargeSteps(long more) {
        steps += more;
        if (steps > classSteps) {
            throw classSteps < MAX_STEPS ? new CostClasses.ClassExceeded() : exceeded("work");
        }
    }

    public void chargeHeap(long bytes) {
        long total = heapBytes + bytes;
        heapBytes = total;
        if (total > maxHeapBytes) {
            throw exceeded("memory");
        }
    }

    public long heapBytes() {
        return Math.min(heapBytes, maxHeapBytes);
    }

    /** For a row that is read and parsed, but not kept. */
    void chargeRead(long bytes) {
        chargeSteps(STEPS_A_ROW + bytes / BYTES_A_STEP);
    }

    public void chargeWrite(long bytes) {
        chargeSteps(STEPS_A_ROW + bytes / BYTES_A_STEP);
        chargeHeap(HEAP_BYTES_A_CHANGE + bytes);
    }

    /**
     * Whether maintenance should leave the rest to the next entry. It must stop by itself, well within the budget: if
     * it were refused, the next entry would meet the same rows and be refused too.
     */
    public boolean isMaintenanceShareSpent() {
        return steps > Math.min(MAX_STEPS / MAINTENANCE_SHARE, classSteps / 2)
                || heapBytes > MAX_HEAP_BYTES / MAINTENANCE_SHARE;
    }

    /** What to do about a command that is too large in any way. */
    static String remedyFor(Command.KindCase kind) {
        return switch (kind) {
            case COMMIT, STAGE_PAGE -> "Ingest fewer files at a time, or delete what they replace first.";
            case DELETE -> "Delete a shorter range at a time, or drop the dataset.";
            case CONFIRM -> "Simplify the job's regions.";
            case CREATE -> "Create the dataset with fewer variables, or for a smaller grid.";
            default -> "Ask for less at a time.";
        };
    }

    private TrixelException exceeded(String resource) {
        return new TrixelException(
                ErrorCode.LIMIT_EXCEEDED,
                "Recording the request would take more %s than the catalog gives one change, so nothing was changed. %s",
                resource,
                remedyFor(kind));
    }
}
