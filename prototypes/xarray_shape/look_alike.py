"""Today's look-alike. Where it refuses, xarray goes on from the fetched cells."""

import cells
import numpy as np
import xarray as xr

import trixel as tx

OPERATORS = "add sub mul truediv pow mod and or".split()
DUNDERS = [*OPERATORS, *(f"r{name}" for name in OPERATORS), *"lt le gt ge eq ne neg abs invert getitem call".split()]


def each(arguments, pick):
    if isinstance(arguments, dict):
        return {name: each(value, pick) for name, value in arguments.items()}
    if isinstance(arguments, tuple):
        return tuple(each(value, pick) for value in arguments)
    return pick(arguments) if isinstance(arguments, Look) else arguments


class Look:
    def __init__(self, job, plain):
        self._job, self._plain = job, plain

    def _step(self, name, step, *arguments, **options):
        def on(pick):
            return step(pick(self), *each(arguments, pick), **each(options, pick))

        try:
            job = on(Look._own)
        except (tx.Refused, AttributeError, TypeError):
            cells.LACKING.append(name)
            # xarray cannot group by a lazy array without being told its labels.
            is_key = name.startswith("groupby")
            plain = on(lambda look: look.compute() if is_key and look is not self else look._fetched())
            return Look(None, lambda: plain) if callable(plain) or "xarray" in type(plain).__module__ else plain
        if not (callable(job) or type(job).__module__.startswith("trixel")):
            return job
        return Look(job, lambda: on(lambda look: look._fetched()))

    def _own(self):
        if self._job is None:
            raise TypeError("These values have no job.")
        return self._job

    def _fetched(self):
        if isinstance(self._job, tx.Array) and not isinstance(self._job._query.frame, cells.Cells):
            found = cells.fetched(self._job)
            # A global result runs from -180, and would meet only half of the fetched cells, which run from 0.
            return found.assign_coords(lon=found.lon % 360).sortby("lon") if "lon" in found.dims else found
        return self._plain()

    def compute(self, **options):
        return self._fetched().compute()

    def __getattr__(self, name):
        if name.startswith("_"):
            raise AttributeError(name)
        return self._step(name, lambda value: getattr(value, name))

    __iter__ = None  # Otherwise Python would iterate by __getitem__, and fetch at each step.

    def __array__(self, *_, **__):
        return np.asarray(self._fetched())

    def __array_ufunc__(self, ufunc, method, *operands, **options):
        return self._step(ufunc.__name__, lambda _, *values: getattr(ufunc, method)(*values, **options), *operands)


def _forward(name):
    def method(self, *arguments, **options):
        label = getattr(self._job, "__name__", name)
        return self._step(label, lambda value, *a, **k: getattr(value, name)(*a, **k), *arguments, **options)

    return method


for _name in DUNDERS:
    setattr(Look, f"__{_name}__", _forward(f"__{_name}__"))


def open_dataset(dataset):
    return Look(dataset, lambda: cells.opened(dataset))
