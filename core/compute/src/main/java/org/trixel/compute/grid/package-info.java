/**
 * The fast path for a rectilinear driver, which works on bitmaps and does not decode zeros. Read {@code GridScanner}
 * first.
 */
package org.trixel.compute.grid;
