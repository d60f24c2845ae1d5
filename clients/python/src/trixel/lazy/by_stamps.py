"""Refuses to let xarray's own class slice or group lazy end-stamped means, which it would do by their stamps.

`xr.where` and `Dataset.map` give that class. It has no hook for this, so its methods are sought among the callers.
"""

import sys
import traceback
from contextvars import ContextVar
from typing import Any

import numpy as np
import xarray as xr
from xarray.core.groupby import GroupBy
from xarray.core.resample import Resample

from trixel.errors import bad_job
from trixel.lazy.clocks import END_STAMPS, name_in

# The keys that were last found to be right, since each of their groups asks again.
_checked: ContextVar[object] = ContextVar("checked", default=None)


def check() -> None:
    for frame, _ in traceback.walk_stack(sys._getframe()):
        module, name = frame.f_globals.get("__name__"), frame.f_code.co_name
        if module == "xarray.core.groupby":
            is_wrong = isinstance(groups := frame.f_locals.get("self"), GroupBy) and _groups_by_stamps(groups)
        elif (module, name) == ("xarray.core.dataset", "sel"):
            label = (frame.f_locals.get("indexers") or {}).get(name_in(frame.f_locals["self"]))
            is_wrong = isinstance(label, slice | str) and _has_end_stamps(frame.f_locals["self"])
            is_wrong &= frame.f_locals.get("method") is None
        else:
            continue
        if is_wrong:
            raise bad_job(
                "These means are stamped at their end, and xarray's own class would count each in the next period."
                " If they come from a function such as xr.where, wrap them in tx.Array(...) first."
            )


def _has_end_stamps(x: Any) -> bool:
    return name_in(x) in x.indexes and END_STAMPS in x.coords.variables[name_in(x)].encoding


def _groups_by_stamps(groups: Any) -> bool:
    if not _has_end_stamps(x := groups._original_obj) or _checked.get() is groups.groupers:
        return False
    labels = x.coords.variables[name_in(x)]
    stamps = xr.DataArray(labels.values, dims=labels.dims)
    moved = stamps.copy(data=labels.encoding[END_STAMPS].dates(stamps.values))
    for each in (each for each in groups.groupers if each.group.dims == labels.dims):
        if isinstance(groups, Resample):
            by_periods = each.grouper.reset().factorize(moved.rename(each.group.name))
            if not (by_periods.full_index.equals(each.full_index) and np.array_equal(by_periods.codes, each.codes)):
                return True
        elif isinstance(field := getattr(stamps.dt, str(each.group.name), None), xr.DataArray):
            own = each.group.values
            if np.array_equal(own, field) and not np.array_equal(own, getattr(moved.dt, str(each.group.name))):
                return True
    _checked.set(groups.groupers)
    return False
