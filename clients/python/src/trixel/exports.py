"""Exports a dataset through the command, which has the decoder of stored cells."""

from pathlib import Path
from typing import Any

import numpy as np

from trixel import command, times
from trixel.catalog import Catalog
from trixel.cells.export import ALWAYS, window_of
from trixel.errors import bad_argument
from trixel.query.area import MICRO
from trixel.v1.export_pb2 import ExportWindow


def write(catalog: Catalog, name: str, folder: Path, time: Any, region: Any) -> list[Path]:
    if not (isinstance(name, str) and name.isidentifier()):
        raise bad_argument(f"{name!r} is not the name of a dataset.")
    federation = catalog.federation
    words = command.flags(
        {"output": folder, "snapshot": catalog.snapshot, "timeout": f"{federation.timeout_seconds:.3f}s"}
    )
    if time is not None:
        calendar = catalog.describe(name).shape.calendar
        words += ["--time", *(times.iso(edge, calendar) for edge in _times(time, calendar))]
    if region is not None:
        words += ["--region", *map(str, _edges(region))]
    report = command.run("export", name, *words, environment=command.environment_of(federation))
    return [Path(file) for file in report["files"]]


def window(calendar: str, time: Any, region: Any) -> ExportWindow:
    """The cells that `write` would export."""
    start, end = ALWAYS if time is None else _times(time, calendar)
    if start >= end:
        raise bad_argument(f"time must end after it starts, and {time!r} does not.")
    if region is None:
        return window_of((start, end))
    if not all(abs(edge) <= 180 for edge in _edges(region)):
        raise bad_argument(f"The edges of a region lie from -180 to 180 degrees, and those of {region!r} do not.")
    return window_of((start, end), [round(edge * MICRO) for edge in _edges(region)])


def _times(time: Any, calendar: str) -> list[int]:
    if np.shape(time) != (2,):
        raise bad_argument(f"time must be (start, end), not {time!r}.")
    return [times.period_of(label, calendar)[0] for label in time]


def _edges(region: Any) -> list[float]:
    if np.shape(region) != (4,) or np.asarray(region).dtype.kind not in "iuf":
        raise bad_argument(f"region must be (south, north, west, east) in degrees, not {region!r}.")
    return [float(edge) for edge in region]
