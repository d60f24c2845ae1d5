/** Reads GRIB, by stacking its two-dimensional fields into arrays with CF coordinates. Start at {@code GribFile}. */
package org.trixel.formats.read.grib;
