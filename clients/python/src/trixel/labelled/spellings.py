"""The job that stands beside an xarray object, for as long as every step has had a spelling of a job's own."""

from collections.abc import Mapping
from typing import Any, NamedTuple, Self

import numpy as np
import xarray as xr

from trixel.api.arrays import Lazy, QueryArray, QueryDataset
from trixel.lazy.duck import Deferred
from trixel.lazy.places import CURVED
from trixel.query.expression import walk
from trixel.query.frames import CYCLES, MAP, Cells, Stored, Variable


class Spelling(NamedTuple):
    """It holds the values and labels that the job gives, so that any change to those in place ends it."""

    job: Lazy[Any]
    values: list[Any]
    indexes: dict[Any, Any]
    attributes: dict[Any, Any]

    @classmethod
    def of(cls, x: Any, job: Lazy[Any]) -> Self:
        return cls(job, _values(x), dict(x.indexes), dict(x.attrs))

    def holds_for(self, x: Any) -> bool:
        own = x.indexes
        is_labelled_so = own.keys() == self.indexes.keys() and all(own[name].equals(self.indexes[name]) for name in own)
        return is_labelled_so and _values(x) == self.values


def _values(x: Any) -> list[Any]:
    arrays = x.data_vars.variables if isinstance(x, xr.Dataset) else {x.name: x.variable}
    return [
        (name, each.dims, each._data.node if isinstance(each._data, Deferred) else each.values.tobytes())
        for name, each in arrays.items()
    ]


def dimensions_of(job: Lazy[Any]) -> set[str]:
    """By xarray's names."""
    return {CURVED.get(name, name) if job._query.shape.is_curvilinear else name for name in job.dims}


def fits(job: Any, plain: xr.DataArray | xr.Dataset) -> bool:
    """Whether a job's values are of the same kind. Its times are numbers, for one."""
    if not isinstance(job, QueryDataset if isinstance(plain, xr.Dataset) else QueryArray):
        return False
    if not all(isinstance(name, str) for name in job._query.entries):
        return False
    kinds = {each.dtype.kind for each in (plain.data_vars.values() if isinstance(plain, xr.Dataset) else [plain])}
    return dimensions_of(job) == {*plain.dims} and (kinds <= {*"biuf"} or job._is_time())


def pairs_levels_otherwise(job: Any, plain: Any) -> bool:
    """A job pairs levels by what they mean, so 500 hPa meets 50000 Pa."""
    if not (isinstance(job, Lazy) and isinstance(plain, xr.DataArray | xr.Dataset)):
        return False
    levels = job._query.levels().items()
    return any(plain.sizes.get(name) != len(each.values) for name, each in levels if each.dimension not in CYCLES)


def is_of_stored_cells(job: Lazy[Any]) -> bool:
    return isinstance(frame := job._query.frame, Cells) and isinstance(frame.source, Stored)


def reads_variables(job: Lazy[Any]) -> bool:
    return any(isinstance(each, Variable) for each in walk(*job._query.entries.values()))


def for_rising_axes(x: Any, labels: Mapping[str, Any]) -> dict[str, Any]:
    """A job's slices run north and east. xarray's run as the axis does."""
    found = dict(labels)
    for name in {*MAP} & found.keys() & {*x.indexes}:
        axis, label = x.indexes[name], found[name]
        if isinstance(label, slice) and len(axis) > 1 and axis.is_monotonic_decreasing:
            if label.start is None or label.stop is None or label.start > label.stop:
                found[name] = slice(label.stop, label.start, label.step)
    return found


def finished(result: Any, plain: Any, spelling: Spelling) -> Any:
    """A job's result with the further coordinates and the types that xarray's has, and attributes that the user set."""
    bounds = [each.attrs.pop("bounds", each.encoding.pop("bounds", None)) for each in result.coords.variables.values()]
    result = result.drop_vars(
        [name for name in ("time", *MAP, *bounds) if name in result.coords and name not in plain.coords]
    )
    for name, each in plain.coords.items():
        if name not in result.coords and all(dim in result.indexes and dim in plain.indexes for dim in each.dims):
            own = xr.DataArray(each.variable, {dim: plain.indexes[dim] for dim in each.dims})
            result = result.assign_coords({name: own.reindex({dim: result.indexes[dim] for dim in each.dims}).variable})
    result = result.assign_attrs(
        {
            name: each
            for name, each in plain.attrs.items()
            if not np.array_equal(np.asarray(spelling.attributes.get(name), object), np.asarray(each, object))
        }
    )

    def typed(own: xr.DataArray, like: xr.DataArray) -> xr.DataArray:
        is_whole = like.dtype.kind in "biu" and isinstance(own.variable._data, np.ndarray) and own.notnull().all()
        return own.astype(like.dtype) if is_whole else own

    if isinstance(result, xr.DataArray):
        return typed(result, plain)
    alike = plain.data_vars if isinstance(plain, xr.Dataset) else {}
    return result.assign({name: typed(result[name], alike[name]) for name in result if name in alike})
