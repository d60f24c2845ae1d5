/** Reads Zarr stores of versions 2 and 3 from a local folder. Start at {@code ZarrStore}. */
package org.trixel.formats.read.zarr;
