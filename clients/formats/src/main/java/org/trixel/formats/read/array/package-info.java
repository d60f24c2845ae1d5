/**
 * The format-neutral view of a file: named n-dimensional arrays with attributes, whose numbers are stored in chunks.
 * Each format's reader produces this view, and the package {@code cf} consumes it. A chunk here is an array's unit of
 * storage, as in HDF5 and Zarr, and has nothing to do with the chunks of a job's result. Start at {@code ArrayFile},
 * then {@code ArrayReader}.
 */
package org.trixel.formats.read.array;
