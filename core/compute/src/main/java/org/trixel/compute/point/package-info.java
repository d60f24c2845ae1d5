/** The fast scan of swaths and curvilinear grids, whose cells each have a position of their own. */
package org.trixel.compute.point;
