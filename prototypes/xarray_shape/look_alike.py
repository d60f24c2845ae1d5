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
            job = on(lambda look: look._job)
        except (tx.Refused, AttributeError, TypeError):
            cells.LACKING.append(name)
            return on(lambda look: look._fetched())
        if not (callable(job) or type(job).__module__.startswith("trixel")):
            return job
        return Look(job, lambda: on(lambda look: look._fetched()))

    def _fetched(self):
        if isinstance(self._job, tx.Array) and not isinstance(self._job._query.frame, cells.Cells):
            return cells.fetched(self._job)
        return self._plain()

    def compute(self, **options):
        return self._fetched().compute()

    def __getattr__(self, name):
        if name.startswith("_"):
            raise AttributeError(name)
        return self._step(name, lambda value: getattr(value, name))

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
