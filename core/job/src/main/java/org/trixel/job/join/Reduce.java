package org.trixel.job.join;

/** How the values of many partners become one, variable by variable. Each means what the aggregate of its name does. */
public enum Reduce {
    COUNT,
    SUM,
    MEAN,
    MIN,
    MAX
}
