/**
 * What a scan of a rectilinear grid sees of a stored layer, whatever its format: rows of codes, with a lane for each
 * column and a slot for each step. Read {@link RowSource} first.
 */
package org.trixel.piece.rows;
