package org.trixel.node.scheduler;

/**
 * The virtual time of one work class, user or job in the {@link FairShareQueue}: the nanoseconds of processor time that
 * it has been charged. Of the accounts under one parent, the least charged runs next. Not thread-safe.
 */
final class CpuAccount {
    /** How far ahead of the busy ones a newcomer starts. Most small jobs end within it. */
    private static final double NEWCOMER_CREDIT_NANOS = 20e6;

    double charged = Double.NEGATIVE_INFINITY;

    /** What the last child to run had been charged. */
    private double level;

    /** Being idle saves up no more than the newcomer's credit. */
    void queueIn(CpuAccount parent) {
        charged = Math.max(charged, parent.level - NEWCOMER_CREDIT_NANOS);
    }

    void runIn(CpuAccount parent) {
        parent.level = Math.max(parent.level, charged);
    }
}
