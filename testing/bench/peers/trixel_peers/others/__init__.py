"""The peers and the limits. Each module's `start(data, field, cores)` prepares its format, and returns a function
that computes the clear-sky daily mean and count of that field for each degree."""

# What `--only` calls them: the modules, and what the table calls each.
PARTS = {
    "xarray": {"idiomatic": "xarray + Dask, Zarr", "idiomatic_flox": "xarray + Dask + flox, Zarr"},
    "dask": {
        "dask_blocks": "Dask + numba, Zarr",
        "dask_direct": "Dask + numba, Zarr's chunks read directly",
        "dask_mapped": "Dask + numba, uncompressed, mapped",
    },
    "duckdb": {"duck": "DuckDB"},
    "spark": {"spark": "Spark, Parquet"},
    "limits": {"bare": "limit: bare kernel, uncompressed", "bandwidth": "limit: reading memory"},
}
