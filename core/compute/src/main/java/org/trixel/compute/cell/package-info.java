/**
 * The {@code cell} match, which finds the cell of a rectilinear grid that holds each driving cell. Read
 * {@code CellMatcher} first, which works cell by cell for any driver, and then {@code RowMap}, which works on row
 * bitmaps for a rectilinear one.
 */
package org.trixel.compute.cell;
