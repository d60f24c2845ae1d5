"""The same as `idiomatic`, but with days first, by `resample`, which xarray hands to flox."""

import dask

from .idiomatic import clear_sky


def start(data, field, cores):
    masked = clear_sky(data, field)

    def compute():
        daily = masked.astype("f8").resample(time="D").sum(), masked.resample(time="D").count()
        total, count = dask.compute(*(each.coarsen(lat=10, lon=10).sum() for each in daily), num_workers=cores)
        return (total / count).values, count.values

    return compute
