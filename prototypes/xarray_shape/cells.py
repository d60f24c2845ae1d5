"""What all three shapes share: a job's values as a Dask array, under labels that xarray has worked out."""

import tempfile
import uuid

import dask
import dask.array as da
import numpy as np
import xarray as xr

import trixel as tx
from trixel.query.frames import Cells, Stored

RAN = []  # For each job that ran: the name of its Dask array, and whether it gave unreduced cells.
LACKING = []  # The operations at which a job was given up.
DESCENDING = {"idiom_ocean"}  # The catalog does not keep the order of a file's latitudes. This stands in for it.


def is_raw(job):
    return isinstance(job._query.frame, Cells) and isinstance(job._query.frame.source, Stored)


def fetched(job, name=None):
    """A stand-in for cells on demand: the maximum of each cell alone."""
    RAN.append((name, is_raw(job)))
    if isinstance(job._query.frame, Cells) and job.dims:
        job = job.resample(time="step").max() if "time" in job.dims else job.groupby(tx.grid(job)).max()
    return job.compute()


def deferred(job, dims, labels, dtype):
    """Fails if the job lacks one of the labels, so the nodes and xarray cannot disagree on them in silence."""
    name = "trixel-" + uuid.uuid4().hex

    def run():
        found = fetched(job, name)
        found = found.squeeze([dim for dim in found.dims if dim not in dims], drop=True)
        wanted = {dim: np.asarray(labels[dim]) for dim in dims}
        if "lon" in wanted:
            found, wanted["lon"] = found.assign_coords(lon=found.lon % 360), wanted["lon"] % 360
        return found.sel(wanted).transpose(*dims).values.astype(dtype)

    return da.from_delayed(dask.delayed(run, pure=False)(), [len(labels[dim]) for dim in dims], dtype, name=name)


def labels_of(job):
    coords = xr.Dataset(coords=job.coords)
    source = job._query.on_cells()[0].source
    if "lon" in coords.dims and isinstance(source, Stored):
        first = float(job._store[source.name].attrs.get("first_longitude", coords.lon[0]))
        coords = coords.assign_coords(lon=(coords.lon - first) % 360 + first).sortby("lon")
    if "lat" in coords.dims and getattr(source, "name", None) in DESCENDING:
        coords = coords.sortby("lat", ascending=False)
    return coords.coords


def opened(dataset, carry=lambda data, job, dims, labels: data):
    """A plain lazy Dataset. `carry` attaches each variable's job to its data."""
    if dataset._query.shape.is_swath:
        (path,) = dataset._store.export(dataset._query.frame.source.name, tempfile.mkdtemp())
        rows = xr.load_dataset(path).squeeze(drop=True)
        return rows.rename({next(iter(rows.tas.dims)): "obs"})
    coords, variables = labels_of(dataset), {}
    for name, job in dataset.data_vars.items():
        labels = {dim: coords[dim].to_index() for dim in job.dims}
        variables[name] = (job.dims, carry(deferred(job, job.dims, labels, float), job, job.dims, labels), job.attrs)
    return xr.Dataset(variables, coords)
