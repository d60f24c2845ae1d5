"""A real DataArray. Each step is taken twice: by xarray on Dask arrays, and by the look-alike on the job.

xarray's step gives the labels, type and attributes, and is the fallback. If the look-alike can take the step too, the
data is replaced by that of its job. The job belongs to the data, so whatever changes the data drops the job.
"""

import operator

import cells
import xarray as xr

import trixel as tx

JOBS = {}  # By the name of the Dask array.
STEPS = "sel where isnull notnull isin count sum min max mean median var std quantile groupby resample".split()
OWN = "match_cell match_nearest match_radius match_trixel match_window match_offset bits agg regrid slope cov corr".split()
RUNNING = "to_job explain submit open download save".split()


def carry(data, job, dims, labels):
    JOBS[data.name] = job, tuple(dims), labels
    return data


def job_of(value):
    if isinstance(value, Grouped):
        return value._job
    if not isinstance(value, xr.DataArray):
        return value
    job, dims, labels = JOBS.get(getattr(value.variable._data, "name", None), (None, None, None))
    if dims != value.dims or not all(dim in value.indexes and value.indexes[dim].equals(labels[dim]) for dim in dims):
        raise TypeError("These values have no job.")
    return job


def both(name, step, *operands, **options):
    def bare(value):
        return value._plain if isinstance(value, Grouped) else xr.DataArray(value) if isinstance(value, Array) else value

    try:
        job = step(*map(job_of, operands), **{key: job_of(value) for key, value in options.items()})
    except (tx.Refused, AttributeError, TypeError):
        cells.LACKING.append(name)
        job = None
    try:
        plain = step(*map(bare, operands), **{key: bare(value) for key, value in options.items()})
    except (tx.Refused, TypeError, KeyError, ValueError):
        if job is None:
            raise
        return job  # A spelling of our own, such as groupby(tx.degrees(1)), goes on as the look-alike.
    if name == "sel" and job is not None and (0 in plain.shape or "lon" in options):
        # Our slices take latitudes in either order, and longitudes modulo 360.
        plain = xr.DataArray(cells.opened(job._dataset({job.name: job}))[job.name]) if cells.is_raw(job) else plain
    if not isinstance(plain, xr.DataArray):
        return plain if job is None else Grouped(plain, job)
    if isinstance(job, tx.Array) and set(job.dims) == set(plain.dims) == set(plain.indexes):
        labels = dict(plain.indexes)
        plain = plain.copy(data=carry(cells.deferred(job, plain.dims, labels, plain.dtype), job, plain.dims, labels))
    return Array(plain)


class Grouped:
    def __init__(self, plain, job):
        self._plain, self._job = plain, job

    def __getattr__(self, name):
        return _step(name).__get__(self)

    def __sub__(self, other):
        return both("groupby - normal", operator.sub, self, other)


class Array(xr.DataArray):
    __slots__ = ()

    def _binary_op(self, other, f, reflexive=False):
        return both(f.__name__, _OPERATORS.get(f.__name__, f), *((other, self) if reflexive else (self, other)))

    def _unary_op(self, f, *arguments, **options):
        return both(f.__name__, f, self, *arguments, **options)

    def __array_ufunc__(self, ufunc, method, *operands, **options):
        return both(ufunc.__name__, getattr(ufunc, method), *operands, **options)


_OPERATORS = {"array_eq": operator.eq, "array_ne": operator.ne}


def _step(name):
    return lambda self, *a, **k: both(name, lambda value, *a, **k: getattr(value, name)(*a, **k), self, *a, **k)


def _by_loaded_key(name):
    """xarray cannot group by a lazy array without being told its labels."""
    step = _step(name)
    return lambda self, key=None, *a, **k: step(self, key.compute() if isinstance(key, xr.DataArray) else key, *a, **k)


def _own(name):
    return lambda self, *a, **k: getattr(job_of(self), name)(*map(job_of, a), **k)


for _name in STEPS:
    setattr(Array, _name, _step(_name))
for _name in ("groupby", "groupby_bins"):
    setattr(Array, _name, _by_loaded_key(_name))
for _name in OWN + RUNNING:
    setattr(Array, _name, _own(_name))


class Dataset(xr.Dataset):
    __slots__ = ()

    def _construct_dataarray(self, name):
        array = super()._construct_dataarray(name)
        return Array(array) if name in self.data_vars else array


def open_dataset(dataset):
    plain = cells.opened(dataset, carry)
    return Dataset(plain.data_vars, plain.coords)
