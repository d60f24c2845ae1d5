package org.trixel.node.maintenance;

/** One of the {@link MaintenanceController}'s concerns. It looks at the federation, and proposes to the catalog what is due. */
public interface MaintenancePlanner {
    /** Called about once a second, by one thread, while this node leads. */
    void plan();
}
