/** Presents a job's result as a read-only Zarr store. Read {@link org.trixel.http.zarr.ZarrResults} first. */
package org.trixel.http.zarr;
