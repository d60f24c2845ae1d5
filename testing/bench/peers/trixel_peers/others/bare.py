"""The kernel alone, on uncompressed arrays and a pool of threads."""

from concurrent.futures import ThreadPoolExecutor

from .bands import in_bands
from .dask_mapped import band_reducer


def start(data, field, cores):
    pool = ThreadPoolExecutor(cores)
    return in_bands(
        data.days, band_reducer(data, field), lambda function, tasks: list(pool.map(lambda at: function(*at), tasks))
    )
