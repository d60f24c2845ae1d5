package org.trixel.node.maintenance;

/** One of the {@link Steward}'s concerns. It looks at the federation, and proposes to the catalog what is due. */
public interface Planner {
    /** Called about once a second, by one thread, while this node leads. */
    void plan();
}
