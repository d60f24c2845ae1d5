/**
 * The fast path for swaths and curvilinear grids, whose cells each have a position of their own. Read
 * {@code PointScanner} first.
 */
package org.trixel.compute.point;
