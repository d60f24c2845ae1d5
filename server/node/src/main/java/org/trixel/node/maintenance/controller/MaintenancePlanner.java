package org.trixel.node.maintenance.controller;

/**
 * One task of the {@link MaintenanceController}. It inspects the federation, and proposes to the catalog any change
 * that is due.
 */
public interface MaintenancePlanner {
    /** Called about once a second, by one thread, while this node leads the catalog. */
    void plan();
}
