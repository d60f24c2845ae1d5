"""The same as `idiomatic`, grouped by flox."""

import dask
import numpy as np
from flox.xarray import xarray_reduce

from .idiomatic import clear_sky


def start(data, field, cores):
    masked = clear_sky(data, field)
    labels = masked.time.dt.floor("D").rename("day"), np.floor(masked.lat).rename("y"), np.floor(masked.lon).rename("x")

    def by_each_axis(values, first):
        for index, label in enumerate(labels):
            values = xarray_reduce(values, label, func="nansum" if index else first, method="blockwise")
        return values.transpose("day", "y", "x")

    def compute():
        lazy = by_each_axis(masked.astype("f8"), "nansum"), by_each_axis(masked, "count")
        total, count = dask.compute(*lazy, num_workers=cores)
        return (total / count).values, count.values

    return compute
