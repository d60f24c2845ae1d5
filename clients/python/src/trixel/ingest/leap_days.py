"""A `noleap` job's result has standard dates, and an empty 29 February. The rules are the class KeptSteps's."""

import numpy as np
import xarray as xr

from trixel import times
from trixel.ingest.positions import Positions, unfit
from trixel.v1.model_pb2 import DatasetProto

_SOURCE_CALENDAR = "source_calendar"


def settle(positions: Positions, names: list[str], known: DatasetProto | None) -> None:
    """Leaves out that day if it is empty. If it has values, the dates are the standard calendar's."""
    if positions.time is None or positions.schema.calendar != "STANDARD" or positions.schema.is_noleap:
        return
    if str(positions.data[positions.time].attrs.get(_SOURCE_CALENDAR)) != "noleap":
        return
    starts, ends = positions.bounds.reshape(-1, 2).T if positions.bounds.size else (positions.steps, positions.steps)
    days = starts.astype("datetime64[ms]").astype("datetime64[D]")
    is_lacking = np.char.endswith(days.astype(str), "-02-29") & (ends <= (days.astype(np.int64) + 1) * times.DAY)
    steps = {each: is_lacking for each in positions.dimensions if each not in positions.space}
    arrays = (positions.data[name].isel(steps, missing_dims="ignore") for name in names if name in positions.data)
    joins_standard_dates = known is not None and known.HasField("is_noleap") and not known.is_noleap
    if joins_standard_dates or (is_lacking.any() and not all(map(_is_empty, arrays))):
        if known is not None and known.is_noleap:
            raise unfit(
                f"it has values on {days[is_lacking][0]}, a day that the dataset's noleap calendar lacks. Create a"
                " dataset from this, which then has the standard calendar"
            )
        positions.data = positions.data.copy()
        del positions.data[positions.time].attrs[_SOURCE_CALENDAR]
    elif is_lacking.size and is_lacking.all():
        raise unfit("all its steps lie in a 29 February, which its noleap calendar lacks")
    else:
        positions.schema.is_noleap = True
        if is_lacking.any():
            positions.keep_steps(~is_lacking)


def _is_empty(array: xr.DataArray) -> bool:
    """A result names a count by its formula, and has 0 where there was nothing to count."""
    is_count = "count(" in str(array.attrs.get("long_name"))
    return array.dtype.kind not in "biuf" or not (np.isfinite(array) & ((array != 0) | (not is_count))).any()
