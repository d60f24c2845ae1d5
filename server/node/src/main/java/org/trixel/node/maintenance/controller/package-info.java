/**
 * The control loop that runs on the catalog's leader, and the interface of the planners that it calls. Start with
 * {@link org.trixel.node.maintenance.controller.MaintenanceController}.
 */
package org.trixel.node.maintenance.controller;
