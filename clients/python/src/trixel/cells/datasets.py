"""Puts a dataset's readers under its labels."""

import math
from collections.abc import Collection, Mapping
from typing import Any, NamedTuple

import numpy as np
import xarray as xr

from trixel import bounds_notes, saves
from trixel.catalog import Catalog, Description
from trixel.cells import swaths
from trixel.cells.axes import ATTRIBUTES, DESCENDING_AXES, axes_of, dates_of
from trixel.cells.export import Export, window_of
from trixel.cells.grids import GridReader
from trixel.cells.positions import CurveReader, Curves, Positions
from trixel.cells.selection import Selection
from trixel.errors import NotFound, Refused, bad_argument
from trixel.query.area import FIRST_LONGITUDE
from trixel.query.expression import Level, all_levels
from trixel.query.frames import ROW
from trixel.query.selection import labels_of
from trixel.result.header import attributes_of
from trixel.v1.export_pb2 import ExportWindow

_COORDINATES = ("time", "lat", "lon")
_BYTES_OF_PLACE = 24
_VALUES_A_CHUNK = 1 << 22
_SIDE_OF_CHUNK = 256


class _Variable(NamedTuple):
    first_layer: int
    levels: dict[str, xr.Variable]
    attributes: dict[str, Any]

    @property
    def lengths(self) -> tuple[int, ...]:
        return tuple(map(len, self.levels.values()))


def lazy(catalog: Catalog, name: str, description: Description | None = None) -> xr.Dataset:
    """All of a dataset, at the catalog's snapshot or else at the newest, which is then in its `encoding`.

    It has moved no cell. A grid that comes with a `description`, from `catalog.pinned_at`, takes no request at all.
    A swath's granules are listed, which needs the rights to export them all.
    """
    if description is None:
        catalog, description = catalog.pinned_at(name)
    export, variables = Export.of(catalog, description), _variables(catalog, description)
    if description.shape.is_swath:
        return _labelled(*_swath(export, description, variables), catalog, description, variables)
    return _labelled(*_grid(export, description, variables), catalog, description, variables)


def opened(catalog: Catalog, name: str) -> xr.Dataset:
    """As `lazy`, but the rights are checked now, and the nodes keep the snapshot from now."""
    catalog, description = catalog.pinned_at(name)
    Export.of(catalog, description).begin()
    return lazy(catalog, name, description)


def rows(
    catalog: Catalog, description: Description, names: Collection[str] | None, window: ExportWindow, max_bytes: int
) -> xr.Dataset:
    """Those cells of a swath that lie in a window, in memory. It is refused first if they may take over `max_bytes`."""
    name = description.name
    if not description.shape.is_swath:
        raise bad_argument(f"Dataset '{name}' is a grid, which has no rows. Select its cells with sel().")
    export, variables = Export.of(catalog, description), _variables(catalog, description)
    if absent := set(names or ()) - variables.keys():
        raise NotFound("BAD_ARGUMENT", f"Dataset '{name}' has no variable {absent.pop()!r}, but {list(variables)}.")
    variables = {key: each for key, each in variables.items() if names is None or key in names}
    layers = sorted(each.first_layer + i for each in variables.values() for i in range(math.prod(each.lengths)))
    granules = swaths.granules_in(export, window)
    if (size := sum(each.cells for each in granules) * (_BYTES_OF_PLACE + 8 * len(layers))) > max_bytes:
        raise Refused(
            "LIMIT_EXCEEDED",
            f"The rows of '{name}' would take about {size:,} bytes, and the limit is {max_bytes:,}."
            " Select fewer times, places or variables, or raise max_bytes.",
        )
    found = swaths.fetch(export, window, granules, layers)
    data = {}
    for key, each in variables.items():
        values = found.values[layers.index(each.first_layer) :][: math.prod(each.lengths)]
        data[key] = xr.Variable((ROW, *each.levels), values.T.reshape(len(found.times), *each.lengths))
    coordinates = {
        key: xr.Variable(ROW, found.coordinate(key, description.shape), ATTRIBUTES.get(key)) for key in _COORDINATES
    }
    return _labelled(data, coordinates, catalog, description, variables)


def _grid(
    export: Export, description: Description, variables: Mapping[str, _Variable]
) -> tuple[dict[str, xr.Variable], dict[str, xr.Variable]]:
    shape, dataset = description.shape, description.message.dataset
    steps = description.steps() if shape.has_time else None
    positions: Positions
    if shape.axes:
        positions, coordinates = axes_of(description)
        space = tuple(coordinates)
    else:
        first = None if not description.message.units else 0 if steps is None else int(steps[0])
        positions, space = Curves(export, (dataset.curvilinear.rows, dataset.curvilinear.columns), first), ("y", "x")
        coordinates = {
            key: xr.Variable(space, Selection.of(CurveReader(positions, key, shape.first_longitude)), attributes)
            for key, attributes in ATTRIBUTES.items()
        }
    sides = {key: min(length, _SIDE_OF_CHUNK) for key, length in zip(space, positions.shape, strict=True)}
    time = {}
    if steps is not None:
        coordinates = {"time": xr.Variable("time", dates_of(steps, shape), {"standard_name": "time"})} | coordinates
        time = {"time": _VALUES_A_CHUNK // math.prod(sides.values()) // 32 * 32}
    for key in coordinates.keys() - ({*ATTRIBUTES} if shape.is_curvilinear else set()):
        coordinates[key].attrs |= bounds_notes.note(description.message, key)
    data = {}
    for key, each in variables.items():
        reader = GridReader(export, steps, each.first_layer, each.lengths, positions)
        chunks = time | dict.fromkeys(each.levels, 1) | sides
        data[key] = xr.Variable(tuple(chunks), Selection.of(reader), encoding={"preferred_chunks": chunks})
    return data, coordinates


def _swath(
    export: Export, description: Description, variables: Mapping[str, _Variable]
) -> tuple[dict[str, xr.Variable], dict[str, xr.Variable]]:
    listed = swaths.granules_in(export, window_of())
    granules, shape = swaths.Granules(export, listed), description.shape
    # A chunk is of whole granules.
    sizes = np.bincount((granules.counts.cumsum() - 1) // (_VALUES_A_CHUNK // 4), granules.counts).astype(int)
    encoding = {"preferred_chunks": {ROW: tuple(sizes[sizes > 0].tolist())}} if listed else {}
    data = {
        key: xr.Variable(
            (ROW, *each.levels), Selection.of(swaths.RowReader(granules, each.first_layer, each.lengths)), {}, encoding
        )
        for key, each in variables.items()
    }
    dates = dates_of(np.array([(each.start, each.end) for each in listed], np.int64), shape)
    coordinates = {}
    for key in _COORDINATES:
        reader = swaths.CoordinateReader(granules, key, shape, dates.dtype if key == "time" else np.dtype(np.float64))
        coordinates[key] = xr.Variable(ROW, Selection.of(reader), ATTRIBUTES.get(key), encoding)
    return data, coordinates


def _variables(catalog: Catalog, description: Description) -> dict[str, _Variable]:
    """A further dimension whose name is taken, or has other labels in another variable, gains an underscore."""
    entries = saves.labelled(catalog, description.name, description.query()).entries
    shape = description.shape
    own = (ROW,) if shape.is_swath else () if shape.axes else ("y", "x")
    taken: dict[str, Level | None] = dict.fromkeys([*_COORDINATES, *own, *entries])

    def coordinate(level: Level) -> tuple[str, xr.Variable]:
        name = level.dimension
        while taken.setdefault(name, level) != level:
            name += "_"
        return name, xr.Variable(name, labels_of(level)) if level.regions else level.meaning.coordinate(
            name, level.values
        )

    return {
        name: _Variable(
            description.first_layer(name),
            dict(map(coordinate, all_levels(entry).values())),
            description.variable_attributes(name),
        )
        for name, entry in entries.items()
    }


def _labelled(
    data: dict[str, xr.Variable],
    coordinates: dict[str, xr.Variable],
    catalog: Catalog,
    description: Description,
    variables: Mapping[str, _Variable],
) -> xr.Dataset:
    for name, dimensions in saves.lacking(catalog, description).items():
        if name in data:
            data[name] = data[name].isel(dict.fromkeys(dimensions, 0), missing_dims="ignore")
    for name, each in variables.items():
        data[name].attrs = each.attributes
        coordinates = coordinates | each.levels
    attributes = attributes_of(description.message.dataset.metadata.attributes)
    kept = {key: value for key, value in attributes.items() if key not in (FIRST_LONGITUDE, DESCENDING_AXES)}
    dataset = xr.Dataset({name + "_" * (name in coordinates): each for name, each in data.items()}, coordinates, kept)
    counted = [name for name in coordinates if description.coordinate_attributes(name).get("index") == "none"]
    dataset = dataset.drop_vars(counted)
    dataset.encoding["snapshot"] = catalog.snapshot
    return dataset
