/** Reads GRIB2, by stacking its two-dimensional fields into arrays with CF coordinates. Start at {@code Grib2File}. */
package org.trixel.formats.read.grib;
