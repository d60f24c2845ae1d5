/**
 * Writes a job's result as NetCDF, Zarr or CSV, which is the last step of a job and runs in the client. Blocks of the
 * result arrive in any order; a {@code ResultAssembly} sorts them, a {@code TableWriter} encodes them, and a
 * {@code StagingFolder} makes the finished file appear atomically. Start at {@code ResultFile}.
 */
package org.trixel.formats.write;
