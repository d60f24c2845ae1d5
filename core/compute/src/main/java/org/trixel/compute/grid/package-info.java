/** The fast scan of a rectilinear grid, on bitmaps and without decoding zeros. */
package org.trixel.compute.grid;
