package org.trixel.node.query.plan;

import java.util.function.Supplier;
import org.trixel.job.Job;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.work.MemoryUse;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.InlineAttempt;
import org.trixel.node.scheduler.JobShare;
import org.trixel.node.scheduler.memory.JobMemory;
import org.trixel.node.scheduler.memory.MemoryPool;

/**
 * Runs the steps of planning (parsing, estimating, listing tiles) within the node's budgets for memory and cores, and
 * counts the memory of the plans that are in use. A huge job text or dataset then waits its turn, or is refused, and
 * cannot stop the node. Short steps run on the calling thread. Thread-safe.
 */
public final class PlanMemory {
    /** So short a job is parsed in less time than it would wait for a core, and in a few megabytes at worst. */
    private static final int MAX_INLINE_BYTES = 4 << 10;

    /** A record as the catalog stores it, and its strings at up to two bytes a character. */
    private static final long BYTES_PER_RECORD_BYTE = 2;

    /** Expected of any task, so that thousands of small ones wait, and do not all pause with memory in hand. */
    private static final long TASK_BYTES = 2 << 20;

    private final CpuScheduler cpu;
    private final JobMemory memory;
    private final MemoryPool aheadPlans;

    public PlanMemory(CpuScheduler cpu, JobMemory memory) {
        this.cpu = cpu;
        this.memory = memory;
        this.aheadPlans = MemoryPool.newQuota(memory.plans().capacity() / 16);
    }

    public <T> T parse(String user, int recordBytes, Supplier<T> parser) {
        Supplier<T> scheduled = () -> parseInTurn(user, recordBytes, parser);
        return recordBytes <= MAX_INLINE_BYTES ? InlineAttempt.orElse(parser, scheduled) : scheduled.get();
    }

    private <T> T parseInTurn(String user, int recordBytes, Supplier<T> parser) {
        JobShare share = new JobShare(user, 0);
        long textBytes = BYTES_PER_RECORD_BYTE * recordBytes;
        return memory.preparation().computeWithAccount(share, TASK_BYTES + 2 * textBytes, account -> {
            account.add(MemoryUse.TEXT, textBytes);
            return cpu.compute(share, () -> account.call(parser));
        });
    }

    /** Runs work that goes over all of a job's tiles, in its user's turn. */
    public <T> T walk(String user, Supplier<T> work) {
        JobShare share = new JobShare(user, 0);
        return memory.preparation()
                .computeWithAccount(share, TASK_BYTES, account -> cpu.compute(share, () -> account.call(work)));
    }

    /** Runs a step of planning that is short unless a dataset makes it long. Not from within other planning. */
    public <T> T step(String user, Supplier<T> work) {
        return InlineAttempt.orElse(work, () -> walk(user, work));
    }

    /**
     * Counts the memory of a plan or of a result's axes, or fails at once if there is no room. See
     * {@link MemoryPool#tryHold}.
     */
    public MemoryPool.Hold hold(Object object, long bytes) {
        checkFits(bytes);
        return memory.plans()
                .tryHold(object, bytes)
                .orElseThrow(() -> new TrixelException(
                        ErrorCode.OVERLOADED,
                        "The federation is too busy: other jobs' regions and axes fill this node's memory for those. Try"
                                + " again later, run fewer at once, or allow a longer --timeout."));
    }

    void checkFits(long bytes) {
        if (bytes > maxBytesHeld()) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The job's regions or its result's axes need %,d MiB of memory, and a node has %,d MiB for those."
                            + " Use fewer or simpler regions or coarser groups, or narrow the job's 'time' or 'region'.",
                    Math.ceilDiv(bytes, 1 << 20),
                    maxBytesHeld() >> 20);
        }
    }

    /** Nobody waits for a job that is computed ahead, so such jobs get only a small part of the plans' memory. */
    MemoryPool.Hold admitAhead(Job job, long bytes) {
        return aheadPlans
                .tryHold(job, bytes)
                .orElseThrow(() -> new TrixelException(ErrorCode.OVERLOADED, "There is no room to compute it ahead."));
    }

    /** A count that grows while the cores, for which all planning takes turns, get on with their work. */
    public long steps() {
        return cpu.steps();
    }

    long maxBytesHeld() {
        return memory.plans().capacity();
    }

    long mergeBytes() {
        return memory.merges().capacityBytes();
    }

    long cacheBytes() {
        return memory.cacheBytes();
    }
}
