/**
 * The {@code window}, {@code radius} and {@code nearest} matches between two rectilinear grids, for {@code GridScanner}.
 * Read {@code Stencil} first, and then {@code StencilReducer}.
 */
package org.trixel.compute.stencil;
