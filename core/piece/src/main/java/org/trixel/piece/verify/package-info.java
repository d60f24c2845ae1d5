/**
 * Validates the pieces that a coordinator has cut, before nodes store them. Read
 * {@link PieceVerifier} first.
 */
package org.trixel.piece.verify;
