"""What xarray's result has, and a job's cannot: cycles with gaps, variables of unlike dimensions, and single labels."""

from typing import Any, NamedTuple

import cftime
import numpy as np
import xarray as xr

from trixel import times
from trixel.errors import Refused
from trixel.query import cycles, longitudes
from trixel.query.area import MICRO, TURN
from trixel.query.compiler import named_entries
from trixel.query.expression import NULL, Aggregate, Call, Expression, Level, Text, all_levels
from trixel.query.frames import Cells, Grid, Reduction, Stage, Stored, Variable, WrittenJob, public_name
from trixel.query.grouping import as_reduction, single_labels
from trixel.query.limits import Coverage
from trixel.query.model import Query


class Finish(NamedTuple):
    """`members` are those of each cycle that occur, and `lacking` the dimensions that each variable does not have."""

    members: dict[str, list[float]]
    lacking: dict[str, list[str]]
    scalars: dict[str, Any]
    is_noleap: bool = False
    # A grid's own longitudes are labelled as in its file, eastward from this one.
    first_longitude: int | None = None
    # Dimensions whose file had no coordinate.
    counted: tuple[str, ...] = ()
    # The calendar of each variable that is a time in days, such as a swath's first.
    dates: tuple[tuple[str, str], ...] = ()

    def applied(self, result: xr.Dataset) -> xr.Dataset:
        result = result.sel({name: each for name, each in self.members.items() if name in result.dims})
        if self.is_noleap and result.sizes["time"]:
            result = _in_noleap_calendar(result.isel(time=(result.time.dt.month != 2) | (result.time.dt.day != 29)))
        if self.first_longitude is not None and "lon" in result.dims:
            result = _labelled_from(result, self.first_longitude)
        for name, dimensions in self.lacking.items():
            result[name] = result[name].isel(dict.fromkeys(dimensions, 0), drop=True)
        for name, calendar in self.dates:
            result[name] = _as_dates(result[name].variable, calendar)
        result = result.drop_vars(self.counted, errors="ignore")
        return result.assign_coords({name: each for name, each in self.scalars.items() if name not in result.variables})


def _as_dates(days: xr.Variable, calendar: str) -> xr.Variable:
    encoding = {"units": "milliseconds since 1970-01-01", "calendar": calendar}
    millis = xr.Variable(days.dims, np.rint(days.values * times.DAY), days.attrs | encoding)
    return xr.decode_cf(xr.Dataset({"dates": millis})).variables["dates"].load()


def _is_a_time(node: Expression) -> bool:
    match node:
        case Aggregate(function="min" | "max" | "mean" | "quantile", arguments=[value]):
            return _is_a_time(value)
        case Call(function="if", arguments=[_, value, other]) if other == NULL:
            return _is_a_time(value)
        case Variable(content=Expression() as content):
            return _is_a_time(content)
    return node == Text("time")


def _in_noleap_calendar(result: xr.Dataset) -> xr.Dataset:
    for name in {"time", result.time.attrs.get("bounds", result.time.encoding.get("bounds"))} & {*result.variables}:
        millis = times.in_noleap_calendar(times.millis_of(result[name]))
        dates = cftime.num2date(millis, "milliseconds since 1970-01-01", "noleap", has_year_zero=True)
        result = result.assign_coords({name: (result[name].dims, dates, result[name].attrs)})
    return result


def _labelled_from(result: xr.Dataset, first: int) -> xr.Dataset:
    own = (result.lon.values * MICRO).round()
    if not (turns := (own - first) // TURN).any():
        return result
    if (bounds := result.lon.attrs.get("bounds")) in result.variables:
        result[bounds] = result[bounds].copy(data=result[bounds].values - 360 * turns[:, None])
    return result.assign_coords(lon=result.lon.copy(data=(own - turns * TURN) / MICRO)).sortby("lon")


def finish_of(query: Query, coverage: Coverage) -> Finish:
    query = as_reduction(query)
    if not isinstance(frame := query.frame, Reduction):
        return _of_written(query, coverage)
    levels = levels_of(query, coverage)
    members = {name: list(level.values) for name, level in levels.items() if level != query.levels()[name]}
    lacking = {name: [*map(public_name, each)] for name, each in lacking_in(query).items()}
    shape = frame.shape
    is_labelled = isinstance(frame.space, Grid) and shape.axes and shape.first_longitude is not None
    first = longitudes.first_label(query.on_cells()[0], coverage) if is_labelled else None
    counted = tuple(name for name, level in levels.items() if level.meaning.index == "none")
    has_dates = frame.is_xarrays and not (shape.space or shape.is_noleap)
    dates = tuple(
        (name, shape.calendar) for name, each in named_entries(query).items() if has_dates and _is_a_time(each)
    )
    return Finish(members, lacking, _single_labels(frame), shape.has_time and shape.is_noleap, first, counted, dates)


def _of_written(query: Query, coverage: Coverage) -> Finish:
    """It has the labels that all its selections and reductions have."""
    assert isinstance(query.frame, WrittenJob)
    group = query.frame.document().get("group")
    if not (isinstance(group, dict) and isinstance(group.get("grid"), str)):
        return Finish({}, {}, {})
    try:
        shape = query.shape
    except Refused:
        # The nodes say what is wrong with it.
        return Finish({}, {}, {})
    is_labelled = shape.axes and shape.first_longitude is not None
    first = longitudes.first_label(Cells(query.frame.stage()), coverage) if is_labelled else None
    return Finish({}, {}, {}, shape.has_time and shape.is_noleap, first)


def lacking_in(query: Query) -> dict[str, list[str]]:
    """The dimensions of its result that some variables do not have, as a surface's has no levels."""
    if not isinstance(frame := (query := as_reduction(query)).frame, Reduction):
        return {}
    classed = all_levels(*(classes.of for classes in frame.classes))
    return {
        name: names
        for name, entry in named_entries(query).items()
        if (names := [each.dimension for each in query.kept() if each.dimension not in all_levels(entry) | classed])
    }


def grid_of(query: Query) -> Stored | None:
    """The dataset on whose cells its result lies."""
    frame: object = as_reduction(query).frame
    while isinstance(frame, Reduction) and isinstance(frame.space, Grid):
        if isinstance(source := frame.space.source, Stored):
            return source
        frame = source.reduction
    return None


def levels_of(query: Query, coverage: Coverage) -> dict[str, Level]:
    """Its further dimensions, in which a cycle has only the members that occur."""
    levels, frame = query.levels(), query.frame
    if isinstance(frame, Cells) and isinstance(frame.source, Stage):
        query = as_reduction(query)
        frame = query.frame
    frame = Reduction(frame) if isinstance(frame, Cells) else frame
    if not isinstance(frame, Reduction):
        return levels
    return {name: cycles.occurring(level, frame, query.entries.values(), coverage) for name, level in levels.items()}


def _single_labels(frame: Reduction) -> dict[str, Any]:
    calendar, found = frame.shape.calendar, dict[str, Any]()
    for name, label in single_labels(frame).items():
        if name != "time":
            found[name] = label / MICRO
        else:
            found[name] = np.datetime64(label, "ms") if calendar == times.STANDARD else times.date_of(label, calendar)
    return found
