/** Reads classic and 64-bit-offset NetCDF. Start at {@code Netcdf3File}. */
package org.trixel.formats.read.netcdf3;
