/**
 * Delta encoding of the positions, times and file indexes of swaths and curvilinear grids. Read {@link CurveWriter}
 * first.
 */
package org.trixel.piece.codec.position;
