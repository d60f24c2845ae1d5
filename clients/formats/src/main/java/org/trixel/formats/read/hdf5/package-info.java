/**
 * Reads HDF5 and NetCDF-4 in pure Java. The jHDF library parses the file's structure; chunks are read and decoded here,
 * and several classes work round that library's faults. Start at {@code Hdf5File}.
 */
package org.trixel.formats.read.hdf5;
