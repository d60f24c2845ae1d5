/**
 * The row engine, which scans rectilinear grids: a lane of a vector is a column, and loops run through time. Read
 * {@link RowScanner} first, and then {@link Line}.
 */
package org.trixel.compute.rows;
