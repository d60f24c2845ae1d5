/**
 * Compressed bitmaps with a bit for each cell of a patch. They mark the missing and the non-zero cells of a frame, and
 * store small classes as {@link BitPlanes}. Read {@link BitmapCodec} first.
 */
package org.trixel.piece.codec.bitmap;
