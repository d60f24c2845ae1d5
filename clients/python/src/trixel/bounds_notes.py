"""A dataset's coordinates come without their bounds, so each notes where those are, for an ingest to fetch them."""

import re
from typing import NamedTuple

import xarray as xr

from trixel.v1.datasets_pb2 import DatasetDescription

ATTRIBUTE = "trixel_bounds"
# The command's reader knows these two, and asks about a file that has them.
_ENDING, _GAPS = ", ending at the stamps", ", with gaps"
_NOTE = re.compile(rf"as in dataset (\w+)#(\d+)({_ENDING}|{_GAPS})?")
# In microdegrees, as in the class AxisBounds.
MAX_ROUNDING = 120


class Note(NamedTuple):
    dataset: str
    generation: int
    ends_at_stamps: bool
    has_gaps: bool


def note(description: DatasetDescription, coordinate: str) -> dict[str, str]:
    """The attributes of a grid's "time", "lat" or "lon". The description must have the steps."""
    dataset, grid = description.dataset, description.dataset.rectilinear
    if coordinate == "time":
        has_bounds, trait = dataset.timing == "BOUNDED", _ENDING * bool(description.coverage.moved_steps)
    else:
        centres, offsets, ends = {
            "lat": (grid.latitudes, grid.row_bounds, grid.north_edges),
            "lon": (grid.longitudes, grid.column_bounds, grid.east_edges),
        }[coordinate]
        gaps = (
            (centres[line] - centres[line - 1]) % 360_000_000 + offsets[2 * line] - offsets[2 * line - 1]
            for line in range(1, len(offsets) // 2)
        )
        has_bounds, trait = bool(offsets or ends), _GAPS * (bool(ends) or any(gap > MAX_ROUNDING for gap in gaps))
    return {ATTRIBUTE: f"as in dataset {dataset.name}#{dataset.generation}{trait}"} if has_bounds else {}


def note_of(coordinate: xr.Variable) -> Note | None:
    found = _NOTE.fullmatch(str(coordinate.attrs.get(ATTRIBUTE)))
    return Note(found[1], int(found[2]), found[3] == _ENDING, found[3] == _GAPS) if found else None
