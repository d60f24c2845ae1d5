"""A dataset's coordinates, labelled as in the file that it was created from."""

from collections.abc import Iterator, Mapping
from typing import Any

import cftime
import numpy as np
import pandas as pd
import xarray as xr
from numpy.typing import NDArray

from trixel import times
from trixel.catalog import Description
from trixel.cells.positions import Axes, degrees_east
from trixel.cells.selection import Indices
from trixel.labels import COORDINATE
from trixel.query.area import FIRST_LONGITUDE, MICRO, TURN
from trixel.query.frames import Shape
from trixel.result.header import attributes_of
from trixel.v1.attribute_pb2 import AttributeProto
from trixel.v1.model_pb2 import DatasetMetadataProto

# A dataset has this attribute if its first file's latitudes or longitudes fell: "lat", "lon" or "lat lon".
DESCENDING_AXES = "descending_axes"
ATTRIBUTES = {
    "lat": {"standard_name": "latitude", "units": "degrees_north"},
    "lon": {"standard_name": "longitude", "units": "degrees_east"},
}
_MAX_LISTED = 20_000
# A longitude beyond is a flag, such as -999.
_FARTHEST = 720
_NANOSECOND_REACH = 2**63 // 10**6


def dates_of(millis: Indices, shape: Shape) -> NDArray[Any]:
    """Of numpy in the standard calendar, as far as nanoseconds reach, and otherwise of cftime."""
    if shape.calendar == times.STANDARD and not shape.is_noleap and (abs(millis) < _NANOSECOND_REACH).all():
        return np.asarray(millis * 10**6).view("datetime64[ns]")
    calendar = "noleap" if shape.is_noleap else shape.calendar
    own = times.in_noleap_calendar(millis) if shape.is_noleap else millis
    return np.asarray(cftime.num2date(own, "milliseconds since 1970-01-01", calendar, has_year_zero=True), object)


def microdegrees(labels: Any) -> NDArray[np.float64]:
    """As a dataset keeps them. A float32 counts as its shortest decimal: 30.05, and not 30.049999."""
    own = np.asarray(labels)
    return np.asarray(((own.astype(str) if own.dtype == np.float32 else own).astype(float) * MICRO).round())


def axes_of(description: Description) -> tuple[Axes, dict[str, xr.Variable]]:
    shape = description.shape
    assert shape.axes
    descending = str(attributes_of(description.message.dataset.metadata.attributes).get(DESCENDING_AXES, "")).split()
    latitudes, longitudes = (np.array(each, np.int64) for each in shape.axes)
    # With no word from the file, they rise from the grid's seam, which may take them past 180 degrees.
    first = int(longitudes[0]) if shape.first_longitude is None else shape.first_longitude
    implied = {"lat": latitudes / MICRO, "lon": degrees_east(longitudes, first)}
    orders, coordinates = {}, {}
    for name in shape.space:
        noted = description.coordinate_attributes(name)
        dtype, own = np.dtype(np.float32 if noted.get("type") == "float32" else float), implied[name]
        listed = np.atleast_1d(noted.get("labels", [])).astype(dtype)
        # A saved result may have a part of its source's axis, or another axis altogether.
        places = pd.Index(microdegrees(own) % TURN).get_indexer(pd.Index(microdegrees(listed) % TURN))
        if np.array_equal(np.sort(places[places >= 0]), np.arange(len(own))):
            orders[name], labels = places[places >= 0], listed[places >= 0]
        else:
            orders[name] = np.argsort(own)[:: -1 if name in descending else 1]
            labels = own[orders[name]]
            labels = (
                labels.astype(dtype) if (microdegrees(labels.astype(dtype)) == microdegrees(labels)).all() else labels
            )
        coordinates[name] = xr.Variable(name, labels, ATTRIBUTES[name])
    return Axes(latitudes, longitudes, orders), coordinates


def as_in_file(result: xr.Dataset, grid: Description) -> xr.Dataset:
    """A job's result on a dataset's grid, with the file's own labels in place of rounded or wrapped ones."""
    if grid.shape.is_curvilinear and "lon" in result.coords:
        east = degrees_east(microdegrees(result.lon.fillna(0)), grid.shape.first_longitude)
        return result.assign_coords(lon=result.lon.variable.copy(data=east).where(result.lon.variable.notnull()))
    for name, axis in axes_of(grid)[1].items() if grid.shape.axes else ():
        if name in result.indexes:
            places = pd.Index(microdegrees(axis) % TURN).get_indexer(pd.Index(microdegrees(result[name]) % TURN))
            is_rounded = (places >= 0).all() and (abs(axis.values[places] - result[name].values) < 1).all()
            if is_rounded:
                result = result.assign_coords({name: result[name].variable.copy(data=axis.values[places])})
    return result


def noted(axes: Mapping[str, NDArray[Any]], longitudes: NDArray[Any]) -> DatasetMetadataProto:
    """What a new dataset must keep, for `axes_of` to give these labels. Only a rectilinear grid has `axes`."""
    metadata = DatasetMetadataProto()
    if (first := _first_longitude(longitudes)) is not None:
        metadata.attributes.add(name=FIRST_LONGITUDE, numbers=[first])
    if descending := [name for name, labels in axes.items() if len(labels) > 1 and (labels[1:] < labels[:-1]).all()]:
        metadata.attributes.add(name=DESCENDING_AXES, text=" ".join(descending))
    for name, labels in axes.items():
        if attributes := list(_of_axis(labels)):
            metadata.variables.add(name=COORDINATE + name, attributes=attributes)
    return metadata


def convention(longitudes: NDArray[Any]) -> int | None:
    """-180 or 0, if a swath's lie where only labels from there can."""
    placed = longitudes[abs(longitudes) <= _FARTHEST]
    is_negative = (placed < 0).any()
    return None if is_negative == (placed > 180).any() else -180 if is_negative else 0


def _of_axis(labels: NDArray[Any]) -> Iterator[AttributeProto]:
    """Its labels themselves, unless sorted microdegrees give them."""
    if labels.dtype == np.float32:
        yield AttributeProto(name="type", text="float32")
    is_sorted = (labels[1:] > labels[:-1]).all() or (labels[1:] < labels[:-1]).all()
    is_implied = is_sorted and ((microdegrees(labels) / MICRO).astype(labels.dtype) == labels).all()
    if not is_implied and len(labels) <= _MAX_LISTED:
        yield AttributeProto(name="labels", numbers=labels.tolist())


def _first_longitude(labels: NDArray[Any]) -> float | None:
    """From where the labels run eastward. None if they lie from -180 to 180, and cannot cross the antimeridian."""
    labels = labels[abs(labels) <= _FARTHEST]
    least, greatest = (float(labels.min()), float(labels.max())) if labels.size else (0, 0)
    if least >= -180 and greatest < 180:
        return -180 if greatest - least > 180 else None
    if least >= 0 and greatest < 360:
        return 0
    # Halfway round the gap, which no rounding of a label crosses.
    return round(min(least, (least + greatest - 360) / 2), 6)
