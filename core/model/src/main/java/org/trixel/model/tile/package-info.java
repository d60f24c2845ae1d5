/**
 * How cells are partitioned into tiles, and how the stored pieces are named. Start at {@link Tile} and
 * {@link PieceKey}.
 */
package org.trixel.model.tile;
