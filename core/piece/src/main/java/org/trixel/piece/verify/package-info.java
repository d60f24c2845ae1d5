/**
 * Validates the pieces that a bulk loader cut outside the federation, before nodes store them. Read
 * {@link PieceVerifier} first.
 */
package org.trixel.piece.verify;
