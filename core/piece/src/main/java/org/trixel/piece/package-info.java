/**
 * The piece format: the immutable, columnar bytes in which a tile's cells are stored and replicated. A {@link Piece} is
 * a header and a list of {@link Patch}es, and each patch has a {@link Layer} of values for each variable and level.
 * Read those three first. {@link PieceWriter} writes a piece, and {@link PieceCompactor} joins several.
 * {@code docs/reference/storage-format.md} describes the bytes.
 */
package org.trixel.piece;
