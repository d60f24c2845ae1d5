"""Chooses the cells that a job visits, and how each other view is joined to them."""

import math
from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np

from trixel.lazy import graph, nearest
from trixel.lazy.clocks import Clock
from trixel.lazy.graph import Cellwise, Key, Local, Node, Reduced, Values, View, varying
from trixel.lazy.places import GRID, Placed, Source, are_alike, positions_in, used
from trixel.query.area import TURN
from trixel.query.frames import MAP, SAME_CELL, Join, Stored, Variable
from trixel.query.limits import Coverage

# A job has 64 running values, and a lag takes one for each step and one more.
_MAX_LAG = 60
AS_LEVELS = {"as_levels": True}


class Driver(NamedTuple):
    """`labels` are those of the cell that is visited for each place. `unfit` dimensions must first become levels."""

    placed: Placed
    labels: dict[str, Values]
    unfit: frozenset[str]
    rank: tuple[float, ...]


def as_driver(placed: Placed, argument: Node, pooled: Collection[int]) -> Driver:
    """No cell may be visited for two places along the `pooled` axes."""
    labels = {name: placed.labels[name] for name in placed.domain}
    unfit, taken = set(), dict[int, str]()
    for name, own in labels.items():
        if not (axes := varying(own)):
            continue
        if len(axes) == 2 and name == "time":
            # Of windows, the visits follow the place that has the most cells.
            short = min(axes, key=lambda each: labels[name].shape[each])
            labels[name] = own = own.take([np.isnan(own).sum(sum(axes) - short).argmin()], short)
            axes.remove(short)
        if len(axes) == 1 and np.isnan(own).any():
            labels[name] = own = _completed(placed._replace(labels={name: own}), name, argument, axes[0])
        is_repeated = len(used(own)) < np.count_nonzero(~np.isnan(own))
        # Points that are only kept can be picked from the result's map.
        are_points = axes[0] not in pooled and {name, taken.get(axes[0], name)} == {*MAP}
        if len(axes) > 1 or not len(used(own)) or (axes[0] in taken and not are_points):
            unfit.add(name)
        elif is_repeated and axes[0] in pooled:
            unfit.add(name)
        else:
            taken[axes[0]] = name
    cells = math.prod(len(used(own)) + np.isnan(own).sum() for name, own in labels.items() if name not in unfit)
    source = placed.query.on_cells()[0].source
    # The view that is furthest ahead drives, since a job can look only back.
    latest = np.nanmin(labels["time"], initial=np.inf) if "time" in labels and "time" not in unfit else -np.inf
    is_whole = not any(np.isnan(each).any() for each in placed.labels.values())
    # What is itself read by a join can be another's partner only as a stage.
    is_joined = any(isinstance(each, Variable) and each.join for each in placed.query.entries.values())
    rank = cells, -len(unfit), isinstance(source, Stored), latest, is_whole, is_joined
    return Driver(placed, labels, frozenset(unfit), rank)


def _completed(placed: Placed, name: str, argument: Node, axis: int) -> Values:
    """A shifted view has no cell at one end. The visits go on in step with it, or as near as the domain allows."""
    domain, shape = placed.domain[name], placed.labels[name].shape
    positions = placed.positions(name).ravel()
    places = np.arange(len(positions))
    rise = -1 if len(known := positions[~np.isnan(positions)]) > 1 and known[1] < known[0] else 1
    if len(offsets := used(positions - rise * places)) != 1:
        return placed.labels[name] if _is_void(argument, np.isnan(positions), axis) else np.full(shape, np.nan)
    wanted = int(offsets[0]) + rise * places
    outside = (wanted < 0) | (wanted >= len(domain))
    if (
        outside.any()
        and len(places) <= len(domain)
        and not (name == "time" and wanted.min() >= 0 and _is_void(argument, outside, axis))
    ):
        wanted, outside = wanted - min(wanted.min(), 0) - max(wanted.max() + 1 - len(domain), 0), outside & False
    if outside.any() and not _is_void(argument, outside, axis):
        return np.full(shape, np.nan)
    return np.where(outside, np.nan, domain[wanted.clip(0, len(domain) - 1)]).reshape(shape)


def _is_void(argument: Node, places: Values, axis: int) -> bool:
    """Whether it is surely NaN at those places."""

    def is_void(node: Node) -> bool:
        match node:
            case Local():
                return node.dtype.kind == "f" and bool(np.isnan(node.values).all())
            case Cellwise(function=np.where, arguments=[test, value, other]):
                may_be = (test.values.any(), not test.values.all()) if isinstance(test, Local) else (True, True)
                return all(is_void(each) for each, counts in zip((value, other), may_be, strict=True) if counts)
            case Cellwise(function=function) if node.dtype.kind == "f":
                return function not in (np.fmin, np.fmax, np.power) and any(map(is_void, node.arguments))
        return False

    return is_void(graph.take_along(argument, np.flatnonzero(places), axis))


class Link(NamedTuple):
    """How a view is read: by a join, at the step so many before the driver's. Or what must first be restaged."""

    join: Join | None = None
    lag: int = 0
    unfit: frozenset[str] | None = None


def link(placed: Placed, driver: Driver, coverage: Coverage, clock: Clock, *, is_apart: bool) -> Link:
    """`clock` is the job's. A view that `is_apart` has another, which reading it from the driver would mix in."""
    cells, query = placed.query.on_cells()
    home, (entry,) = driver.placed, query.entries.values()
    own = home.query.on_cells()[0].source
    offsets: dict[str, int] = {}
    unfit, within = set(), False
    for name in placed.domain:
        if name not in driver.labels or (name in MAP and placed.is_curved != home.is_curved):
            unfit.add(name)
        elif _agree(placed.labels[name], driver.labels[name]):
            pass
        elif name == "time" and _holds(placed, clock(driver.labels[name])):
            within = True
        elif (offset := _offset(placed, driver, name)) is not None:
            offsets[name] = offset
        else:
            unfit.add(name)
    lag = -offsets.pop("time", 0)
    if not 0 <= lag <= _MAX_LAG:
        unfit.add("time")
    is_same_grid = cells.source == own or (
        isinstance(own, Stored) and isinstance(cells.source, Stored) and own.shape.axes == cells.source.shape.axes
    )
    if offsets and (within or not is_same_grid or len(placed.domain) != len(home.domain)):
        unfit |= offsets.keys()
    if unfit:
        join = nearest.join_of(placed, home, driver.labels, coverage)
        return Link(join) if join else Link(unfit=frozenset(unfit))
    is_joined = isinstance(entry, Variable) and entry.join
    if cells.source == own and not offsets and not within and (is_joined or not is_apart):
        return Link(None, lag)
    if not isinstance(entry, Variable) or entry.join:
        return Link(unfit=frozenset())
    options: tuple[tuple[str, str | float], ...] = (*SAME_CELL, *[("within", "bounds")] * within)
    if offsets:
        options = ("match", "offset"), ("rows", offsets.get("lat", 0)), ("columns", offsets.get("lon", 0))
        options += (("halo", "exchange"),) * isinstance(cells.source, Stored)
    return Link(Join(cells.source, options), lag)


def _agree(one: Values, other: Values) -> bool:
    return are_alike(one, other) and bool(((one == other) | np.isnan(one) | np.isnan(other)).all())


def _holds(placed: Placed, times: Values) -> bool:
    """Whether the partner of the visit at each of these times is the period that holds it."""
    starts = placed.domain["time"]
    if placed.end is None or not starts[0] <= np.nanmin(times) <= np.nanmax(times) < placed.end:
        return False
    return _agree(
        placed.labels["time"], np.where(np.isnan(times), np.nan, starts[starts.searchsorted(times, "right") - 1])
    )


def _offset(placed: Placed, driver: Driver, name: str) -> int | None:
    own, visited, domain = placed.labels[name], driver.labels[name], driver.placed.domain[name]
    if (
        (name in MAP and placed.is_curved)
        or not are_alike(own, visited)
        or np.isnan(positions_in(domain, used(own))).any()
    ):
        return None
    found = positions_in(domain, own) - positions_in(domain, visited)
    if name == "lon" and len(domain) > 2 and len({*(np.diff(domain, prepend=domain[-1]) % TURN).tolist()}) == 1:
        found = (found + len(domain) // 2) % len(domain) - len(domain) // 2
    return int(offsets[0]) if len(offsets := used(found)) == 1 else None


def restaged(placed: Placed, names: Collection[str], view: Node, origin: Source) -> View:
    """The same values from a stage in which some dimensions are levels. Any cell can then read any of those."""
    dimensions: Sequence[str] = sorted(placed.labels, key=lambda name: name not in GRID)
    labels = {name: used(placed.labels[name]) for name in dimensions}
    shape = tuple(map(len, labels.values()))
    own = {name: graph.along(each, axis, len(shape)) for axis, (name, each) in enumerate(labels.items())}
    source = Source(shape, np.dtype(float), origin.catalog, placed._replace(labels=own, gaps=None))
    axes = tuple(axis for axis, name in enumerate(dimensions) if name in names)
    keyed = [axis for axis in axes if shape[axis] > 1]
    keys = tuple(Key(Local(shape, np.dtype(int), graph.identity(shape)[axis]), shape[axis]) for axis in keyed)
    order = [*(axis for axis in range(len(shape)) if axis not in axes), *keyed]
    stage = Reduced(
        tuple(shape[axis] for axis in order), source.dtype, (graph.whole(source),), "max", axes, keys, AS_LEVELS
    )
    found = (positions_in(labels[dimensions[axis]], placed.labels[dimensions[axis]]) for axis in order)
    return View(
        view.shape, view.dtype, stage, tuple(np.nan_to_num(each, nan=graph.UNUSED).astype(np.intp) for each in found)
    )
