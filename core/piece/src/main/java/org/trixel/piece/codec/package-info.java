/**
 * The lowest level of the piece format: varints, checksums, compression, and the blocks that combine them. Read
 * {@link ChecksummedBlock} first. The subpackages encode the content of blocks: {@code value} for layers,
 * {@code bitmap} for the bitmaps within those, and {@code position} for the positions of points.
 */
package org.trixel.piece.codec;
