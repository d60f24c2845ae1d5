package org.trixel.node.scheduler.memory;

/**
 * Lets a {@link MemoryBudget} take its memory back from a task when others have waited for it too long. Either method may
 * throw, and the task is then run again later. For one thread at a time.
 */
public interface Preemption {
    /** Call it about every millisecond of work. A task that is stopped here loses what it did since its last save point. */
    void check();

    /** Call it when the task has finished a step, such as a tile. That shows that it is not stuck in one. */
    void progressed();

    /** Call it when the task has handed on all that it did, so that being stopped costs nothing. */
    void atSavePoint();
}
