/**
 * Opens scientists' files (NetCDF-3, NetCDF-4, HDF5, Zarr and GRIB2) as sources of cells, which is the first step of an
 * ingest. Reading has two layers: each format's package presents a file as arrays with attributes ({@code array}), and
 * {@code cf} interprets those arrays by the CF conventions. All of it runs in the client; no node ever parses an
 * outside format. Start at {@code FileReaders}.
 */
package org.trixel.formats.read;
