"""The peers and the limits. Each module's `start(data, field, cores)` prepares its format, and returns a function
that computes the clear-sky daily mean and count of that field for each degree. The modules of the peer to beat, which
jobs name, take the job in place of the field."""

from ..jobs import HEADLINES, Job

DIRECT = "Dask + numba, Zarr's chunks read directly"

# What `--only` calls them: the modules, and what the table calls each.
PARTS = {
    "xarray": {"idiomatic": "xarray + Dask, Zarr", "idiomatic_flox": "xarray + Dask + flox, Zarr"},
    "dask": {
        "dask_blocks": "Dask + numba, Zarr",
        "dask_mapped": "Dask + numba, uncompressed, mapped",
    },
    "direct": {},
    "duckdb": {"duck": "DuckDB"},
    "spark": {"spark": "Spark, Parquet"},
    "limits": {"bare": "limit: bare kernel, uncompressed", "bandwidth": "limit: reading memory"},
}


def modules(part: str, job: Job) -> dict[str, str]:
    """Those of a part that run a job, with their titles."""
    direct = {job.peer: DIRECT} if job.peer and part in ("dask", "direct") else {}
    return direct | (PARTS.get(part, {}) if job in HEADLINES else {})
