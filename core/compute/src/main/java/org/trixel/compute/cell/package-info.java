/** The {@code cell} match, cell by cell for any driver and by row bitmaps for grids. */
package org.trixel.compute.cell;
