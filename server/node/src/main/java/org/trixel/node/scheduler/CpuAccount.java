package org.trixel.node.scheduler;

/** The time that a kind of work, a user or a job has been charged. Of those in one parent, the least charged runs next. */
final class CpuAccount {
    /** How far ahead of the busy ones a newcomer starts. Most small jobs end within it. */
    private static final double NEWCOMER_CREDIT_NANOS = 20e6;

    double charged = Double.NEGATIVE_INFINITY;

    /** What the last child to run had been charged. */
    private double level;

    /** Being idle saves up no more than the head start. */
    void queueIn(CpuAccount parent) {
        charged = Math.max(charged, parent.level - NEWCOMER_CREDIT_NANOS);
    }

    void runIn(CpuAccount parent) {
        parent.level = Math.max(parent.level, charged);
    }
}
