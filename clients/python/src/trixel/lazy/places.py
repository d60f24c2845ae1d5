"""Where the values of a graph's node lie among the cells of a query."""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from trixel import times
from trixel.catalog import Catalog
from trixel.lazy import graph
from trixel.lazy.graph import Index, Node, Reduced, Values, View
from trixel.query.area import HALF_TURN, TURN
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

    @property
    def is_curved(self) -> bool:
        return self.query.shape.is_curvilinear

    def seen_by(self, view: View) -> "Placed":
        ndim = len(view.shape)
        found = {name: graph.gathered(each, view.index, ndim, np.nan) for name, each in self.labels.items()}
        gaps = None if self.gaps is None else graph.gathered(self.gaps, view.index, ndim)
        return self._replace(labels={name: _tight(each) for name, each in found.items()}, gaps=gaps)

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
    is_of_a_view: bool = False
    fetch: Callable[[Catalog, Index], Values] | None = None
    check: Callable[[Catalog], object] = lambda _: None
    description: str = ""
    steps: Callable[[Catalog], Values] | None = None


def reads_cells(node: Node) -> bool:
    """Whether it is worked out from stored cells, with no reduction between."""
    return any(isinstance(each, Source) for each in graph.walk(node, into=lambda each: not isinstance(each, Reduced)))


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


def covering(placed: Placed, labels: dict[str, Values], lead_in: int = 0) -> tuple[Cells, dict[str, Values]]:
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
            start = max(earliest, start - 2 * times.DAY) if placed.may_move else start
            cells = replace(cells, start=start, end=end + 1, is_picked=False)
        elif len(domain[name]) < len(own):
            narrowed = cells.area.with_latitudes if name == "lat" else cells.area.with_longitudes
            cells = replace(cells, area=narrowed(start, end))
    return replace(cells, dropped=frozenset()), domain
