/**
 * The Java side of {@code trixel bench peers}, which compares Trixel with xarray, Dask, DuckDB and Spark. A peer here
 * is such a system, and not another node. Start at {@code WarmClient}.
 */
package org.trixel.bench.peers;
