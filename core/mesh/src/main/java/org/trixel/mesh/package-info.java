/**
 * Geometry on the sphere: the Hierarchical Triangular Mesh (HTM), distances, and covers of regions by trixels.
 * Positions are whole microdegrees, and every answer is the same on every machine. Start at {@link Trixel}, then
 * {@link Htm} and {@link TrixelCover}.
 */
package org.trixel.mesh;
