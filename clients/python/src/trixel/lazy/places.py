"""Where the values of a graph's node lie among the cells of a query."""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from trixel import times
from trixel.catalog import Catalog
from trixel.lazy import graph
from trixel.lazy.clocks import AS_STAMPED, Clock
from trixel.lazy.graph import Cellwise, Index, Node, Reduced, Scanned, Slice, Values, View
from trixel.query.area import HALF_TURN, TURN, Arc
from trixel.query.frames import MAP, Cells
from trixel.query.model import Query

GRID = ("time", *MAP)
# xarray's names for the axes of a curvilinear grid. A job calls them `lat` and `lon` too, but cannot select along them.
CURVED = {"lat": "y", "lon": "x"}


class Placed(NamedTuple):
    """A query of one variable, with its label along each of its dimensions, as a compact array over the node's axes.

    Labels are a job's: milliseconds, wrapped microdegrees, or the numbers of levels. NaN stands for no cell.
    On a curvilinear grid, those of `lat` and `lon` number its rows and columns, and `curves` gives its microdegrees.
    `domain` has all the query's own of time, `lat` and `lon`, in ascending or eastward order. If its steps are
    periods, the last of them ends at `end`. If it `may_move`, a job may take its steps as before their stamps.
    """

    query: Query
    labels: dict[str, Values]
    domain: dict[str, Values]
    end: float | None = None
    may_move: bool = False
    # Where the node has `fill`, whatever the labels say.
    gaps: Values | None = None
    fill: float = np.nan
    curves: Callable[[], Values] | None = None
    slices: frozenset[Slice] = frozenset()

    @property
    def is_curved(self) -> bool:
        return self.query.shape.is_curvilinear

    def seen_by(self, view: View) -> "Placed":
        ndim = len(view.shape)
        found = {name: graph.gathered(each, view.index, ndim, np.nan) for name, each in self.labels.items()}
        gaps = None if self.gaps is None else graph.gathered(self.gaps, view.index, ndim)
        labels = {name: _tight(each) for name, each in found.items()}
        return self._replace(labels=labels, gaps=gaps, slices=self.slices | view.slices)

    def positions(self, name: str, labels: Values | None = None) -> Values:
        """In its domain. NaN for a label that is not there."""
        return positions_in(self.domain[name], self.labels[name] if labels is None else labels)


@dataclass(frozen=True, eq=False)
class Source(Node):
    """Values that a query gives. `fetch` reads a stored variable's cells, as a compact array.

    `steps` gives that dataset's at a snapshot. `check` refuses a snapshot at which the source would be another.
    """

    catalog: Catalog
    placed: Placed | None
    name: str = ""
    fetch: Callable[[Catalog, Index], Values] | None = None
    check: Callable[[Catalog], object] = lambda _: None
    description: str = ""
    steps: Callable[[Catalog], Values] | None = None
    clock: Clock = AS_STAMPED
    # Whether its steps may hold the same amounts, which the nodes refuse to add up.
    may_overlap: bool = False


def reads_cells(node: Node) -> bool:
    """Whether it is worked out from stored cells, with no reduction between."""
    return any(isinstance(each, Source) for each in graph.walk(node, into=lambda each: not isinstance(each, Reduced)))


def limited(node: Node, axis: int, name: str, low: int | None, high: int | None) -> Node:
    """The same values, which remember that a slice with these ends has just selected them along an axis."""
    done: dict[tuple[Node, int], Node] = {}

    def marked(node: Node, axis: int) -> Node:
        if (node, axis) not in done:
            done[node, axis] = mark(node, axis)
        return done[node, axis]

    def mark(node: Node, axis: int) -> Node:
        if isinstance(node, Cellwise | Scanned):
            return replace(node, arguments=tuple(marked(each, axis) for each in node.arguments))
        if not isinstance(node, View):
            return node
        source = node.source
        moving = [own for own, each in enumerate(node.index) if each.shape[axis] == node.shape[axis]]
        if not moving:
            return node
        if isinstance(source, Reduced) and all(node.index[own].size == source.shape[own] for own in moving):
            # The slice takes all of this reduction, whose own job may then be the one that is saved.
            for each in [source.kept[own] for own in moving if own < len(source.kept)]:
                source = replace(source, arguments=tuple(marked(x, each) for x in source.arguments))
        return replace(node, source=source, slices=node.slices | {Slice(name, low, high)})

    return marked(node, axis)


def _tight(labels: Values) -> Values:
    """Compact along every axis on which it varies only by its gaps."""
    for axis in graph.varying(labels) if len(graph.varying(labels)) > 1 else ():
        least, greatest = np.fmin.reduce(labels, axis, keepdims=True), np.fmax.reduce(labels, axis, keepdims=True)
        labels = least if np.array_equal(least, greatest, equal_nan=True) else labels
    found = used(labels)
    return found.reshape((1,) * labels.ndim) if len(found) == 1 else labels


def used(labels: Values) -> Values:
    return np.unique(labels[~np.isnan(labels)])


def are_alike(one: Values, other: Values) -> bool:
    """Whether comparing them takes no more than their own room."""
    return math.prod(np.broadcast_shapes(one.shape, other.shape)) <= max(one.size, other.size)


def positions_in(domain: Values, labels: Values) -> Values:
    order = np.argsort(domain)
    found = order[domain[order].searchsorted(labels).clip(max=len(domain) - 1)]
    return np.where(domain[found] == labels, found, np.nan)


def wrapped(microdegrees: Values) -> Values:
    return np.asarray((microdegrees + HALF_TURN) % TURN - HALF_TURN)


def eastward(longitudes: Values) -> Values:
    """From the widest gap on."""
    ordered = np.sort(longitudes)
    return np.roll(ordered, -int(np.diff(ordered, prepend=ordered[-1] - TURN).argmax()))


def covering(
    placed: Placed, labels: dict[str, Values], lead_in: int, *, may_move: bool
) -> tuple[Cells, dict[str, Values]]:
    """The fewest cells that a job can visit to take in these labels and some earlier steps, and their own labels."""
    cells, domain = placed.query.on_cells()[0], {}
    for name, own in placed.domain.items():
        if name in MAP and placed.is_curved:
            domain[name] = own
            continue
        positions = used(placed.positions(name, labels[name])).astype(int)
        first, last = max(0, positions[0] - lead_in * (name == "time")), positions[-1]
        domain[name] = own[first : last + 1]
        if name == "lon" and len(own) > 2 and (gaps := np.diff(own, prepend=own[-1]) % TURN)[0] <= gaps[1:].max():
            # The grid closes round the globe, so any gap in the selection may be left out.
            skipped = np.diff(positions, prepend=last - len(own))
            domain[name] = np.roll(own, -positions[skipped.argmax()])[: len(own) - skipped.max() + 1]
        start, end = int(domain[name][0]), int(domain[name][-1])
        if name == "time":
            earliest = int(own[first - 1]) + 1 if first else start - 2 * times.DAY
            start = max(earliest, start - 2 * times.DAY) if may_move else start
            cells = replace(cells, start=start, end=end + 1, is_picked=False)
        elif len(domain[name]) < len(own):
            narrowed = cells.area.with_latitudes if name == "lat" else cells.area.with_longitudes
            cells = replace(cells, area=narrowed(start, end))
    return replace(cells, dropped=frozenset()), domain


def as_selected(placed: Placed, cells: Cells, domain: dict[str, Values], clock: Clock, *, scans: bool) -> Cells:
    """Those `covering` cells, between the ends that the user gave or left out, wherever these hold just the same.

    A save replaces all that lies between them. A job that `scans` must not begin at a stage's empty periods.
    """
    whole = placed.query.on_cells()[0]
    area = whole.area
    for name, own in placed.domain.items():
        if name in MAP and placed.is_curved:
            continue
        ends = [(each.low, each.high) for each in placed.slices if each.name == name]
        if name == "time":
            cells = _in_times(placed, cells, [*ends, (whole.start, whole.end)], domain[name], clock, scans=scans)
            continue
        if name == "lat":
            ends = [
                (low, high) if low is None or high is None else (min(low, high), max(low, high)) for low, high in ends
            ]
        is_inside = np.all([own == own, *(_is_between(name, own, *each) for each in ends)], axis=0)
        if (name == "lon" and (len(ends) > 1 or any(None in each for each in ends))) or {*own[is_inside]} != {
            *domain[name]
        }:
            # The ends of such longitudes go by the file's labels.
            ends = [(int(domain[name][0]), int(domain[name][-1]))] * (len(domain[name]) < len(own))
        for each in ends:
            area = area.with_latitudes(*each) if name == "lat" else area.with_longitudes(*each)
    return replace(cells, area=area)


def _is_between(name: str, labels: Values, low: int | None, high: int | None) -> Values:
    if name == "lon" and low is not None and high is not None:
        arc = Arc.between(low, high)
        return np.asarray((labels - arc.west) % TURN <= arc.width)
    return np.asarray((labels >= (-np.inf if low is None else low)) & (labels <= (np.inf if high is None else high)))


def _in_times(
    placed: Placed,
    cells: Cells,
    ends: list[tuple[int | None, int | None]],
    visited: Values,
    clock: Clock,
    *,
    scans: bool,
) -> Cells:
    own = placed.domain["time"]
    start = max((low for low, _ in ends if low is not None), default=None)
    end = min((high for _, high in ends if high is not None), default=None)
    is_selected = np.array_equal(own[_is_between("time", clock(own), start, None if end is None else end - 1)], visited)
    if placed.end is None:
        return replace(cells, start=start, end=end) if is_selected else cells
    # The stage's periods are whole, and it may have empty ones beyond these.
    cells = replace(cells, end=int(np.append(own, placed.end)[own.searchsorted(visited[-1]) + 1]))
    if is_selected and start is not None and not scans:
        cells = replace(cells, start=start)
    return replace(cells, end=end) if is_selected and end is not None else cells
