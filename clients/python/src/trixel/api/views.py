"""What can be told of lazy values from the catalog alone: coordinates, attributes, and views for a notebook."""

import html
from functools import cache
from typing import Any, NamedTuple

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from trixel import times
from trixel.catalog import Catalog, PinnedCoverage
from trixel.query import as_in_xarray, limits
from trixel.query.area import MICRO
from trixel.query.expression import Expression, all_levels
from trixel.query.formulas import Formulas, plain
from trixel.query.frames import Cells, Degrees, Reduction, Shape, Source, Stored, Trixels, Variable
from trixel.query.model import Query
from trixel.query.selection import labels_of

_MAX_LISTED = 12
_MAX_TEXT = 300


class Summary(NamedTuple):
    title: str
    sections: dict[str, dict[str, str]]


def level_coordinates(catalog: Catalog, query: Query) -> dict[str, xr.Variable]:
    return {
        name: xr.Variable(name, labels_of(level)) if level.regions else level.meaning.coordinate(name, level.values)
        for name, level in as_in_xarray.levels_of(query, PinnedCoverage(catalog)).items()
    }


def coordinates(catalog: Catalog, query: Query) -> xr.Coordinates:
    found: dict[str, Any] = dict(level_coordinates(catalog, query))
    if "trixel" in query.dimensions():
        return xr.Coordinates(found)
    cells, shape = query.on_cells()[0], query.shape
    if isinstance(cells.source, Stored) and shape.has_time and not shape.is_swath:
        encoding = {"units": "milliseconds since 1970-01-01", "calendar": shape.calendar}
        found = {"time": ("time", _selected_steps(cells, query, PinnedCoverage(catalog)), encoding)} | found
    found |= {name: labels / MICRO for name, labels in axes_of(catalog, query, with_dropped=True).items()}
    coordinates = xr.decode_cf(xr.Dataset(coords=found))
    return coordinates.squeeze([name for name in query.dropped() if coordinates.sizes.get(name) == 1]).coords


def axes_of(catalog: Catalog, query: Query, *, with_dropped: bool = False) -> dict[str, NDArray[np.int64]]:
    """The selected centres of a rectilinear grid, in microdegrees."""
    cells, shape = query.on_cells()[0], query.shape
    if not shape.axes:
        return {}
    south, north, arc = limits.box_of(cells.source, cells.area.bounded(), PinnedCoverage(catalog))
    latitudes, eastward = np.array(shape.axes.latitudes), (np.array(shape.axes.longitudes) - arc.west) % (360 * MICRO)
    axes = {
        "lat": latitudes[(south <= latitudes) & (latitudes <= north)],
        "lon": arc.west + np.sort(eastward[eastward <= arc.width]),
    }
    return {name: axes[name] for name in shape.space if with_dropped or name not in query.dropped()}


def _selected_steps(cells: Cells, query: Query, coverage: PinnedCoverage) -> np.ndarray[Any, np.dtype[np.int64]]:
    assert isinstance(cells.source, Stored)
    dataset = coverage.described(cells.source, wants_steps=True)
    if not len(stamps := dataset.steps()):
        return stamps
    read = limits.variables_read(cells, *query.entries.values())
    taken_as = dataset.steps(read or dataset.message.coverage.moved_variables)
    start, end = limits.range_of(cells, coverage, read)
    return stamps[(start <= taken_as) & (taken_as < end)]


def dataset_attributes(catalog: Catalog, query: Query) -> dict[str, Any]:
    if isinstance(query.frame, Cells) and isinstance(query.frame.source, Stored):
        return catalog.describe_again(query.frame.source, wants_coverage=True).attributes()
    return {}


def variable_attributes(catalog: Catalog, query: Query) -> dict[str, dict[str, Any]]:
    describe = cache(catalog.describe_again)

    def attributes(entry: Expression) -> dict[str, Any]:
        if isinstance(query.frame, Cells) and isinstance(entry, Variable) and isinstance(entry.content, str):
            source = entry.join.source if entry.join else query.frame.source
            if isinstance(source, Stored) and not (entry.join and ("reduce", "count") in entry.join.options):
                return describe(source).variable_attributes(entry.content)
        return {}

    return {name: attributes(entry) for name, entry in query.entries.items()}


def summary(kind: str, catalog: Catalog, query: Query) -> Summary:
    frame = query.frame
    cells = frame if isinstance(frame, Cells) else frame.cells if isinstance(frame, Reduction) else None
    source = cells.source if cells else Stored("job", Shape("", has_time=False))
    formulas = Formulas(source, all_levels(*query.entries.values()).values(), _source_name, _variable_name)
    attributes = variable_attributes(catalog, query)
    sections = {
        "Variables": {
            name: described(attributes[name]) or formulas.write(entry) for name, entry in query.entries.items()
        },
        "Selection": _selection(cells) if cells else {},
        "Groups": _groups(frame) if isinstance(frame, Reduction) else {},
        "Coordinates": {name: _listed(labels_of(level)) for name, level in query.levels().items()},
        "Dataset": {name: _listed(value) for name, value in dataset_attributes(catalog, query).items()},
    }
    title = f"trixel.{kind} of {_source_name(source)} ({', '.join(query.dimensions())})"
    return Summary(title, {heading: rows for heading, rows in sections.items() if rows})


def as_text(view: Summary) -> str:
    lines = [f"<{view.title}>"]
    width = max(len(name) for rows in view.sections.values() for name in rows)
    for heading, rows in view.sections.items():
        lines += [f"{heading}:", *(f"    {name:{width}}  {text}" for name, text in rows.items())]
    # Names and attributes come from files, and must not steer the terminal.
    return "\n".join("".join(c if c.isprintable() else " " for c in line) for line in lines)


def as_html(view: Summary) -> str:
    def cell(tag: str, text: str, span: int = 1) -> str:
        return f'<{tag} colspan="{span}" style="text-align: left">{html.escape(text)}</{tag}>'

    lines = []
    for heading, rows in view.sections.items():
        lines += [cell("th", heading, 2), *(cell("td", name) + cell("td", text) for name, text in rows.items())]
    table = "".join(f"<tr>{line}</tr>" for line in lines)
    return (
        f'<div class="tex2jax_ignore mathjax_ignore"><code>{html.escape(view.title)}</code><table>{table}</table></div>'
    )


def _source_name(source: Source) -> str:
    return source.name if isinstance(source, Stored) else "stage"


def _variable_name(_: Source, content: str | Expression) -> str:
    return content if isinstance(content, str) else "value"


def described(attributes: dict[str, Any]) -> str:
    codes = np.atleast_1d(attributes.get("flag_values", attributes.get("flag_masks", []))).tolist()
    meanings = str(attributes.get("flag_meanings", "")).split()
    flags = [f"{code} = {meaning}" for code, meaning in zip(codes, meanings, strict=False)] or meanings
    parts = (
        attributes.get("long_name") or attributes.get("standard_name"),
        "units" in attributes and f"[{attributes['units']}]",
        flags and f"({', '.join(flags)})",
    )
    return " ".join(str(part) for part in parts if part)


def _selection(cells: Cells) -> dict[str, str]:
    rows = {}
    if (cells.start, cells.end) != (None, None):
        start, end = (
            "..." if t is None else times.iso(t, cells.source.shape.calendar) for t in (cells.start, cells.end)
        )
        rows["time"] = f"from {start} to before {end}"
    for name, slices in (("lat", cells.area.latitudes), ("lon", cells.area.longitudes)):
        texts = [" to ".join("..." if edge is None else str(plain(edge / MICRO)) for edge in each) for each in slices]
        rows |= {name: " and ".join(sorted(texts))} if texts else {}
    return rows


def _groups(reduction: Reduction) -> dict[str, str]:
    rows = {"time": reduction.time} if reduction.time else {}
    if isinstance(reduction.space, Degrees):
        rows["degrees"] = str(plain(reduction.space.microdegrees / MICRO))
    elif isinstance(reduction.space, Trixels):
        rows["trixels"] = f"of level {reduction.space.level}"
    return rows


def _listed(value: Any) -> str:
    if isinstance(value, dict):
        return ", ".join(f"{name} {_listed(each)}" for name, each in value.items())
    if isinstance(value, tuple):
        return " to ".join(value)
    if isinstance(value, list):
        more = f", ... ({len(value)} in all)" if len(value) > _MAX_LISTED else ""
        return ", ".join(map(_listed, value[:_MAX_LISTED])) + more or "none"
    text = str(value).removesuffix(".0") if isinstance(value, float) else str(value)
    return text if len(text) <= _MAX_TEXT else text[:_MAX_TEXT] + "..."
