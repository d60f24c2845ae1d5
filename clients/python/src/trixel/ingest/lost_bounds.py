"""Gives data that was read from a dataset the bounds that it had there, by the notes on its coordinates.

xarray keeps a note through `resample` and `coarsen` too, whose labels may be some of the old ones. So the bounds are
taken only for an unbroken run of the dataset's steps, rows or columns.
"""

import json
from collections.abc import Hashable, Mapping
from contextlib import suppress
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr

from trixel import bounds_notes, times
from trixel.bounds_notes import Note
from trixel.catalog import Catalog, Description
from trixel.cells.axes import dates_of, microdegrees
from trixel.errors import Refused
from trixel.ingest.positions import Integers, bounds_name, unfit
from trixel.ingest.variables import RUNNING_TOTAL
from trixel.query.area import HALF_TURN, MICRO, TURN
from trixel.result.assembly import Assembly, MemoryTable
from trixel.rpc.fetch import Download
from trixel.v1.model_pb2 import DatasetProto

_SIDES = "trixel_sides"
_UNIT_MILLIS = {"hours": times.HOUR, "seconds": times.SECOND, "milliseconds": 1}


def restored(
    catalog: Catalog, data: xr.Dataset, joined: str | None, options: Mapping[str, Any]
) -> tuple[xr.Dataset, Mapping[str, Any]]:
    """The data without its notes, and the options for it. `joined` names the dataset that it joins, if that exists."""
    notes = {name: note for name, each in data.variables.items() if (note := bounds_notes.note_of(each))}
    if not notes:
        return data, options
    known = catalog.describe(joined).message.dataset if joined else None
    data = data.copy()
    for name, note in notes.items():
        coordinate = data.variables[name]
        del coordinate.attrs[bounds_notes.ATTRIBUTE]
        if bounds_name(coordinate) in data.variables:
            options = {"gaps": "real", **options} if note.has_gaps and not known else options
        elif coordinate.dtype.kind != "f":
            data = _with_time_bounds(catalog, data, name, note, known, options)
        elif (note.has_gaps or not known) and bounds_notes.ATTRIBUTE not in str(options.get("ignore")):
            data = _with_extents(catalog, data, name, note)
            options = {"gaps": "real", **options} if note.has_gaps and not known else options
    return data, options


def _source_of(catalog: Catalog, note: Note) -> Description | None:
    with suppress(Refused):
        source = catalog.describe(note.dataset, wants_steps=True)
        return source if source.message.dataset.generation == note.generation else None
    return None


def _is_run(places: Integers, length: int) -> bool:
    """One label alone may stand for a whole group."""
    return len(places) > min(1, length - 1) and np.ptp(places) == len(places) - 1


def _with_bounds(data: xr.Dataset, name: Hashable, bounds: Any) -> xr.Dataset:
    coordinate = data.variables[name]
    coordinate.encoding.pop("bounds", None)
    coordinate.attrs["bounds"] = f"{name}_bounds"
    return data.assign_coords({f"{name}_bounds": ((*coordinate.dims, _SIDES), bounds.reshape(*coordinate.shape, 2))})


def _with_time_bounds(
    catalog: Catalog,
    data: xr.Dataset,
    name: Hashable,
    note: Note,
    known: DatasetProto | None,
    options: Mapping[str, Any],
) -> xr.Dataset:
    is_timeless = options.get("timeless") or (known and known.timing == "TIMELESS")
    if options.get("stamps") or is_timeless or (known and "stamps" in known.reader_options):
        return data
    time = data.variables[name]
    source = _source_of(catalog, note) if time.ndim < 2 and (not known or known.timing == "BOUNDED") else None
    if source and all(each.time_method != RUNNING_TOTAL for each in source.message.dataset.variables):
        stamps, steps = times.millis_of(time.values.ravel()), source.steps()
        places = pd.Index(steps).get_indexer(pd.Index(stamps))
        if len(places) and (places >= 0).all() and (known or _is_run(places, len(steps))):
            _add_methods(data, time.dims, source, note)
            time.encoding = {"units": "milliseconds since 1970-01-01", "dtype": np.dtype(np.int64)}
            time.encoding["calendar"] = getattr(time.values.flat[0], "calendar", times.STANDARD)
            return _with_bounds(data, name, dates_of(_bounds_of_steps(catalog, source, stamps), source.shape))
    if note.ends_at_stamps:
        raise unfit(
            f"its times come from dataset '{note.dataset}', where each ends the period of a mean or sum, and its bounds"
            " cannot be taken from there. If that still holds, create its dataset with stamps='end', and for one step"
            " with a period='month' or the like. If each time lies in its period, give stamps='as-given'"
        )
    return data


def _add_methods(data: xr.Dataset, steps: tuple[Hashable, ...], source: Description, note: Note) -> None:
    """Only a mean or a sum counts in the period that its stamp ends. What is made of those is one too."""
    dataset, moved = source.message.dataset, source.message.coverage.moved_variables
    methods = {each.name: each.time_method for each in dataset.variables}
    methods |= {name: "sum" if dataset.accumulation_millis else "mean" for name in moved if not methods[name]}
    for name in (each for each in data.data_vars if {*steps} <= {*data[each].dims}):
        attributes = data.variables[name].attrs
        stated = str(attributes.get("cell_methods", ""))
        if "time:" in stated or not (name in methods or note.ends_at_stamps):
            continue
        if name not in methods and len(moved) < len(methods):
            raise unfit(
                f"'{name}' comes from dataset '{note.dataset}', which has both instants and means that are stamped at"
                " their end. Say which it is, with the attribute cell_methods: 'time: point' or 'time: mean'"
            )
        if method := methods.get(str(name), "mean"):
            attributes["cell_methods"] = f"{stated} time: {method.replace('then ', 'time: ')}".strip()


def _bounds_of_steps(catalog: Catalog, source: Description, stamps: Integers) -> Integers:
    """A result by step has them, though its region holds hardly a cell."""
    # A job takes an end stamp as earlier, by up to a leap day.
    span = int(stamps.min()) - times.DAY - 1, int(stamps.max()) + 1
    job = {
        "from": source.name,
        "time": [times.iso(edge, source.shape.calendar) for edge in span],
        "region": {"south": 0, "north": 0.000001, "west": 0, "east": 0.000001},
        "group": {"time": "step"},
        "compute": {"cells": "count(1)"},
    }
    request = catalog.submission({source.name: source.message.dataset.generation})
    request.text, request.may_record_later = json.dumps(job), True
    with Assembly(table := MemoryTable(2**30)) as assembly:
        Download(catalog.federation, request, on_layout=assembly.begin, on_blocks=assembly.accept).run()
        assembly.finish()
    time = table.header.coordinates["time"]
    unit = _UNIT_MILLIS[time.attrs["units"].split()[0]]
    places = pd.Index(time.values.astype(np.int64) * unit).get_indexer(pd.Index(stamps))
    if (places < 0).any():
        raise unfit(f"some of its steps have just been deleted from dataset '{source.name}', which had their bounds")
    return np.asarray(table.header.coordinates[time.attrs["bounds"]].values.astype(np.int64)[places] * unit)


def _with_extents(catalog: Catalog, data: xr.Dataset, name: Hashable, note: Note) -> xr.Dataset:
    axis, source = data.variables[name], _source_of(catalog, note)
    if source and axis.ndim == 1:
        grid, labels = source.message.dataset.rectilinear, microdegrees(axis.values).astype(np.int64)
        centres, offsets, starts, ends = (
            (np.array(grid.latitudes), grid.row_bounds, grid.south_edges, grid.north_edges)
            if axis.attrs.get("standard_name") == "latitude"
            else (np.array(grid.longitudes), grid.column_bounds, grid.west_edges, grid.east_edges)
        )
        # A saved result has edges, in half microdegrees.
        reaches = np.c_[starts[:-1], ends] // 2 - centres[:, None] if ends else np.reshape(offsets, (-1, 2))
        places = pd.Index(centres % TURN).get_indexer(pd.Index(labels % TURN))
        if not (places >= 0).all() or not (note.has_gaps or _is_run(places, len(centres))):
            return data
        return _with_bounds(data, name, (labels[:, None] + (reaches[places] + HALF_TURN) % TURN - HALF_TURN) / MICRO)
    if note.has_gaps and axis.ndim == 1:
        raise unfit(
            f"its '{name}' comes from dataset '{note.dataset}', which had gaps between its cells, and cannot be read"
            f" here. Give it bounds; or to let cells end midway, give ignore='{bounds_notes.ATTRIBUTE}'"
        )
    return data
