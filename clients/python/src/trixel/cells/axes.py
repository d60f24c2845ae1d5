"""A dataset's coordinates, labelled as in the file that it was created from."""

from typing import Any

import cftime
import numpy as np
import xarray as xr
from numpy.typing import NDArray

from trixel import times
from trixel.cells.positions import Axes, degrees_east
from trixel.cells.selection import Indices
from trixel.query.area import MICRO
from trixel.query.frames import Shape

# A dataset has this attribute if its first file's latitudes or longitudes fell: "lat", "lon" or "lat lon".
DESCENDING_AXES = "descending_axes"
ATTRIBUTES = {
    "lat": {"standard_name": "latitude", "units": "degrees_north"},
    "lon": {"standard_name": "longitude", "units": "degrees_east"},
}
_NANOSECOND_REACH = 2**63 // 10**6


def dates_of(millis: Indices, shape: Shape) -> NDArray[Any]:
    """Of numpy in the standard calendar, as far as nanoseconds reach, and otherwise of cftime."""
    if shape.calendar == times.STANDARD and not shape.is_noleap and (abs(millis) < _NANOSECOND_REACH).all():
        return np.asarray(millis * 10**6).view("datetime64[ns]")
    calendar = "noleap" if shape.is_noleap else shape.calendar
    own = times.in_noleap_calendar(millis) if shape.is_noleap else millis
    return np.asarray(cftime.num2date(own, "milliseconds since 1970-01-01", calendar, has_year_zero=True), object)


def axes_of(shape: Shape, descending: str) -> tuple[Axes, dict[str, xr.Variable]]:
    assert shape.axes
    latitudes, longitudes = (np.array(each, np.int64) for each in shape.axes)
    # With no word from the file, they rise from the grid's seam, which may take them past 180 degrees.
    first = int(longitudes[0]) if shape.first_longitude is None else shape.first_longitude
    labels = {"lat": latitudes / MICRO, "lon": degrees_east(longitudes, first)}
    orders = {name: np.argsort(labels[name])[:: -1 if name in descending.split() else 1] for name in shape.space}
    coordinates = {name: xr.Variable(name, labels[name][order], ATTRIBUTES[name]) for name, order in orders.items()}
    return Axes(latitudes, longitudes, orders), coordinates
