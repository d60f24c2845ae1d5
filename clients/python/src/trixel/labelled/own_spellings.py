"""Where a job's word for a step is not simply xarray's."""

from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import Any

import xarray as xr

from trixel.api.arrays import Lazy, QueryDataset
from trixel.labelled import in_xarray
from trixel.labelled.sources import nodes_in
from trixel.query.frames import CYCLES, MAP

_OF_ATTRIBUTES = set("assign_attrs drop_attrs drop_encoding copy chunk astype drop_vars reset_coords transpose".split())
_IN_TIME = {"time", *(cycle.name for cycle in CYCLES.values())}


def changes_nothing(name: str, x: Any, result: Any) -> bool:
    """Whether the step leaves the values and axes as they are, whichever those may be."""
    if name not in _OF_ATTRIBUTES or type(result) is not type(x) or not nodes_in(x):
        return False
    return nodes_in(result) == nodes_in(x) and result.xindexes.keys() == x.xindexes.keys()


def unchanged(job: Any, /, *_: Any, **__: Any) -> Any:
    return job


def item(key: str, job: Lazy[Any]) -> Any:
    if isinstance(job, QueryDataset) and key in job:
        return job[key]
    if key not in ("time", *MAP):
        raise TypeError(f"A job has no {key!r}.")
    # A match's labels are those of the cells that it lies on.
    return job._coordinate(key, of_partner=False)


def selection(x: Any) -> Callable[..., Any]:
    falling = {
        name for name in MAP if name in x.indexes and x.sizes[name] > 1 and x.indexes[name].is_monotonic_decreasing
    }
    return partial(_selected, falling)


def _selected(falling: set[str], job: Any, /, indexers: Any = None, **others: Any) -> Any:
    """A job's slices run north and east. xarray's run as the axis does."""
    labels = {**(indexers or {}), **others}
    for name in falling & labels.keys():
        if isinstance(own := labels[name], slice) and (own.start is None or own.stop is None or own.start > own.stop):
            labels[name] = slice(own.stop, own.start, own.step)
    return job.sel(labels)


def is_only_a_jobs(name: str, error: Exception, x: Any, arguments: Sequence[Any], options: Mapping[str, Any]) -> bool:
    """Whether a step that xarray has refused is one of a job's own spellings. Otherwise xarray's error stands."""
    if name == "sel" and isinstance(x, xr.DataArray | xr.Dataset):
        labels = {**(options.get("indexers") or next(iter(arguments), None) or {}), **options}
        in_time = {key: each for key, each in labels.items() if key in _IN_TIME}
        try:
            in_xarray.taken(name, type(x).sel, [x, in_time], {})
        except in_xarray.ERRORS as refusal:
            is_absent = isinstance(refusal, KeyError) and x.indexes.keys() >= in_time.keys()
            return not is_absent and x.coords.keys() >= in_time.keys()
        return labels.keys() <= {*x.coords}
    # Such as a time in days, the bits of a float, periods of one `step`, and those of an emptied range.
    return name in ("groupby", "resample") or (isinstance(error, TypeError) and not hasattr(xr.DataArray, name))
