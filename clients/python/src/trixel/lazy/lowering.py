"""Turns a graph into a query, and so into one job.

A reduction becomes a job that visits the cells of one of its views, the *driver*. Its axes along which the driver has
no time, `lat` or `lon` are loops. Other reductions are stages, and local arrays are formulas of the coordinates.
"""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from functools import partial, reduce
from typing import TypeVar

import numpy as np

from trixel import times
from trixel.catalog import PinnedCoverage
from trixel.errors import Refused
from trixel.lazy import arithmetic, clocks, drivers, fusion, graph, groupings, in_numpy, rewrites, shortcuts, tables
from trixel.lazy.graph import Cellwise, Key, Local, Node, Reduced, Scanned, Values, View, Windowed, along, varying
from trixel.lazy.places import Placed, Source, as_selected, covering, used, wrapped
from trixel.lazy.tables import Dates, Field
from trixel.query import aggregates, grouping, logic
from trixel.query.area import Area
from trixel.query.expression import (
    EARLIER,
    HOLDS,
    NULL,
    SO_FAR,
    Expression,
    Level,
    Number,
    Running,
    all_levels,
    call,
    number,
    rewrite,
)
from trixel.query.frames import MAP, Cells, Classes, Grid, Join, NewGrid, Reduction, Stored, Variable
from trixel.query.model import Pooling, Query

T = TypeVar("T")

_ZERO = Number(0)
_SHORT_AXIS, _MAX_VISITS = 64, 10**10
_MAX_STAGE_LEVELS = 1_000_000


class LackingError(Exception):
    """The nodes cannot take some step."""

    def __init__(self, node: Node) -> None:
        named = getattr(node, "function", None)
        self.operation = node.operation or str(getattr(named, "__name__", named) or "this selection")


class _NotAlongTimeError(LackingError):
    def __init__(self, node: Scanned) -> None:
        super().__init__(node)
        self.scan = node


class _LocalFormulaError(LackingError):
    """The nodes lack a function of small local arrays, whose values may yet be a table."""

    def __init__(self, step: Node) -> None:
        super().__init__(step)
        self.step = step


class _SharedVisitError(Exception):
    """One cell is visited for several places of the result, at which something else differs."""


class _LargeArrayError(LackingError):
    def __init__(self, values: Values, user: Node) -> None:
        super().__init__(user)
        self.operation += f" with a local array of {values.size:,} values, which store.ingest could send them"


class _LargeTableError(_LargeArrayError):
    def __init__(self, table: Local, user: Node, driver: drivers.Driver) -> None:
        super().__init__(table.values, user)
        self.table, self.user, self.driver = table, user, driver


def _is_of_cells(node: Node) -> bool:
    return isinstance(node, View) and not isinstance(node.source, Local)


class Lowering:
    """If it `is_last_resort`, it also writes jobs whose work grows as the square of a long axis.

    A compact array cannot show along which axis of length 1 a label lies. So `singles` has the label of each dimension
    that is to be kept, wherever a job visits no other. If it `keeps_slices`, jobs have the user's own limits.
    """

    def __init__(
        self,
        coverage: PinnedCoverage,
        *,
        is_last_resort: bool = False,
        singles: Mapping[str, float] | None = None,
        keeps_slices: bool = False,
    ) -> None:
        self.keeps_slices = keeps_slices
        self.coverage, self._is_last_resort, self.singles = coverage, is_last_resort, singles or {}
        self._known: dict[Node, Placed | LackingError] = {}
        self._fused: dict[Node, Placed | None] = {}

    def placed(self, node: Node) -> Placed:
        if node not in self._known:
            try:
                self._known[node] = self._placed(node)
            except LackingError as lacking:
                self._known[node] = lacking
            except (tables.TooLargeError, RecursionError):
                self._known[node] = LackingError(node)
            except Refused as refusal:
                if refusal.code not in ("BAD_JOB", "LIMIT_EXCEEDED"):
                    raise
                self._known[node] = LackingError(node)
        if isinstance(found := self._known[node], LackingError):
            raise found
        return found

    def _placed(self, node: Node) -> Placed:
        match node:
            case Source(placed=Placed() as placed):
                return placed
            case View():
                return self.placed(node.source).seen_by(node)
            case Reduced():
                return self._of_job(node, _Job.placed)
            case Windowed():
                return self._windowed(node)
            case Cellwise() | Scanned():
                return self.fused(node) or self.placed(graph.each_alone(node))
        raise LackingError(node)

    def fused(self, node: Node) -> Placed | None:
        """A formula of several reductions that share one scan, as one entry of their job."""
        if node not in self._fused:
            try:
                self._fused[node] = fusion.fused(node, self.placed)
            except (LackingError, Refused):
                self._fused[node] = None
        return self._fused[node]

    def on_cells(self, nodes: Sequence[Node], *, may_leave_area: bool = False) -> list[Placed] | None:
        """Values of one shape as formulas on the same cells, with no stage. None unless they have just those.

        A reduction to another grid `may_leave_area`, since its region picks the cells of that grid.
        """
        every = Reduced(nodes[0].shape, np.dtype(float), tuple(nodes), "max", (), (), {})
        try:
            return self._of_job(every, partial(_Job.on_cells, may_leave_area=may_leave_area))
        except (LackingError, tables.TooLargeError, RecursionError):
            return None

    def _of_job(self, node: Reduced, wanted: Callable[["_Job"], T]) -> T:
        staged: dict[Node, Node] = {}
        node, shares_visits = rewrites.with_levels_unrolled(node), True
        while True:
            try:
                return wanted(_Job(self, node, staged, shares_visits=shares_visits))
            except _SharedVisitError:
                shares_visits = False
            except _LocalFormulaError as error:
                node, staged = rewrites.substituted(node, {error.step: in_numpy.as_local(error.step)}), {}
            except _NotAlongTimeError as error:
                scan = error.scan
                length = scan.shape[scan.axis]
                is_affordable = length <= _SHORT_AXIS or (self._is_last_resort and length * scan.size <= _MAX_VISITS)
                if not is_affordable or scan.restarts or scan.function == "cumprod":
                    raise LackingError(scan) from None
                with graph.named(scan.operation):
                    staged[scan] = rewrites.over_earlier_places(scan)
            except _LargeTableError as error:
                origin = next(each for each in graph.walk(node) if isinstance(each, Source))
                parts = (
                    rewrites.in_stages(error.table, error.driver, origin)
                    if origin.name and error.user is node
                    else None
                )
                if parts is None:
                    raise
                node = rewrites.substituted(node, {error.table: parts})
                staged = {}

    def _windowed(self, node: Windowed) -> Placed:
        """A join with all the steps within some time, which must be just so many for each."""
        (x,) = node.arguments
        placed = self.placed(x)
        cells, query = placed.query.on_cells()
        (entry,), stamps = query.entries.values(), placed.labels.get("time", np.zeros(0))
        if (
            "time" not in placed.domain
            or varying(stamps) != [node.axis]
            or not (np.diff(placed.positions("time").ravel()) == 1).all()
            or placed.gaps is not None
        ):
            raise LackingError(node)
        has_others = node.needs_ends and (
            stamps.size < len(placed.domain["time"])
            or cells != Cells(cells.source)
            or isinstance(cells.source, Stored)
            or (self.keeps_slices and placed.end is not None and any(each.name == "time" for each in placed.slices))
        )
        if isinstance(x, View) and (has_others or not isinstance(entry, Variable) or entry.join):
            return self._windowed(replace(node, arguments=(Cellwise(x.shape, np.dtype(float), (x,), np.positive),)))
        clock = stamps.ravel().astype(np.int64)
        clock = times.in_noleap_calendar(clock) if cells.source.shape.is_noleap else clock
        count = min(node.before, len(clock) - 1)
        reach = int((clock[count:] - clock[: len(clock) - count]).max())
        if node.after not in (0, node.before) or (clock[count + 1 :] - clock[: -count - 1] <= reach).any():
            raise LackingError(node)
        options: dict[str, str | float] = {"match": "window", "rows": 0, "columns": 0, "reduce": node.function}
        options |= {"within": times.duration_text(reach)} | ({} if node.after else {"direction": "backward"})
        options |= {"halo": "exchange"} if isinstance(cells.source, Stored) else {}
        assert isinstance(entry, Variable)
        return placed._replace(
            query=Query(cells, {"value": replace(entry, join=Join(cells.source, tuple(options.items())))})
        )


class _Job:
    """`staged` has steps that it is to read from a stage, each with the node that gives the same values.

    If it `shares_visits`, a label that the result has twice is computed once.
    """

    def __init__(self, lowering: Lowering, node: Reduced, staged: dict[Node, Node], *, shares_visits: bool) -> None:
        self._distinct_axes = node.axes if shares_visits else range(len(node.arguments[0].shape))
        self._shares_visits = shares_visits
        self._lowering, self._node, argument = lowering, node, node.arguments[0]
        self._shape, self._formulas = argument.shape, dict[Node, Expression]()
        if not argument.size:
            raise LackingError(node)
        staged = rewrites.too_large(node.inputs) | staged

        def is_written_out(step: Node) -> bool:
            if step not in staged and lowering.fused(step):
                staged[step] = step
            return isinstance(step, Cellwise | Scanned) and step not in staged

        steps = list(graph.walk(*node.inputs, into=is_written_out))
        if lacking := next((each for each in steps if not isinstance(each, Cellwise | Scanned | View | Local)), None):
            raise LackingError(lacking)
        views = {x: lowering.placed(staged.get(x, x)) for x in steps if _is_of_cells(x) or x in staged}
        self._read_whole = views.keys()
        # A view that is nowhere used, such as a shift past the whole axis, has no cells.
        self._views = {view: each for view, each in views.items() if all(len(used(x)) for x in each.labels.values())}
        self._gaps = {view: (each.gaps, each.fill) for view, each in views.items() if each.gaps is not None}
        if not self._views:
            raise LackingError(node)
        self._driver = self._best_driver()
        home = self._driver.placed
        # A match reads nothing of the cells that it lies on, so any other view of them sets the clock.
        self._timed = next((each for each in (home, *self._views.values()) if self._is_of_driver(each)), home)
        self._clock = self._clock_of(self._timed)
        self._links = {view: self._link(view) for view in self._views}
        lead_in = max(each.lag for each in self._links.values())
        # Variables with different clocks are saved together, but must not otherwise share a scan.
        may_move = home.may_move and (bool(self._clock) or lowering.keeps_slices)
        self._cells, self._domain = covering(home, self._driver.labels, lead_in, may_move=may_move)
        self._scans = lead_in > 0 or any(isinstance(each, Scanned) and each not in staged for each in steps)
        self._as_selected = self._cells
        if lowering.keeps_slices:
            self._as_selected = as_selected(home, self._cells, self._domain, self._clock, scans=self._scans)
            # A reduction's groups do not depend on the ends of its area, and a further save must repeat the first's.
            self._cells = replace(self._as_selected, area=self._cells.area)
        # For each axis, the driver's dimensions along it, or else its loop.
        self._dimensions: dict[int, list[str]] = {}
        for name, labels in self._driver.labels.items():
            for axis in varying(labels):
                self._dimensions.setdefault(axis, []).append(name)
        loops = (axis for axis, length in enumerate(self._shape) if length > 1 and axis not in self._dimensions)
        self._loops = {axis: self._loop(axis) for axis in loops}
        self._fields: dict[int, list[Field]] = {}

    def _best_driver(self) -> drivers.Driver:
        def candidate(view: Node) -> drivers.Driver:
            return drivers.as_driver(self._views[view], self._node.arguments[0], self._distinct_axes)

        view, best = max(((view, candidate(view)) for view in self._views), key=lambda each: each[1].rank)
        if best.unfit:
            self._restage(view, best.unfit)
            best = candidate(view)
        if best.unfit:
            raise LackingError(self._node)
        return best

    def _is_of_driver(self, placed: Placed) -> bool:
        cells, query = placed.query.on_cells()
        is_joined = any(isinstance(each, Variable) and each.join for each in query.entries.values())
        return cells.source == self._driver.placed.query.on_cells()[0].source and not is_joined

    def _clock_of(self, placed: Placed) -> clocks.Clock:
        if not placed.may_move:
            return clocks.AS_STAMPED
        cells, query = placed.query.on_cells()
        return clocks.of_job(cells.source, query.entries.values(), self._lowering.coverage)

    def _check_clock(self, *formulas: Expression) -> None:
        """The nodes choose it by what the job reads."""
        if self._driver.placed.may_move:
            if bool(clocks.of_job(self._cells.source, formulas, self._lowering.coverage)) != bool(self._clock):
                raise LackingError(self._node)

    def _link(self, view: Node) -> drivers.Link:
        def linked() -> drivers.Link:
            placed = self._views[view]
            is_apart = self._is_of_driver(placed) and bool(self._clock_of(placed)) != bool(self._clock)
            return drivers.link(placed, self._driver, self._lowering.coverage, self._clock, is_apart=is_apart)

        if (link := linked()).unfit is not None:
            self._restage(view, link.unfit)
            # As a stage it may have lost the grid that an offset needs.
            if (link := linked()).unfit:
                self._restage(view, link.unfit)
                link = linked()
        if link.unfit is not None:
            raise LackingError(self._node)
        return link

    def _restage(self, view: Node, names: frozenset[str]) -> None:
        origin = next(each for each in graph.walk(view) if isinstance(each, Source))
        again = drivers.restaged(self._views[view], names, view, origin)
        assert isinstance(again.source, Reduced)
        if (
            np.prod([key.groups for key in again.source.keys]) > _MAX_STAGE_LEVELS
            or self._node.options == drivers.AS_LEVELS
        ):
            raise LackingError(self._node)
        try:
            self._views[view] = self._lowering.placed(again)
        except LackingError:
            raise LackingError(self._node) from None

    def _loop(self, axis: int) -> Level:
        """Over the labels of some view's levels, if it has one for each place."""
        own = (
            each for placed in self._views.values() for name, each in placed.labels.items() if name not in placed.domain
        )
        found = next((each for each in own if varying(each) == [axis] and len(used(each)) == each.size), None)
        values = range(self._shape[axis])
        return Level(
            f"axis{axis}",
            values if found is None or found.ravel().tolist() == [*values] else tuple(found.ravel().tolist()),
        )

    def _fields_of(self, name: str, labels: Values) -> list[Field]:
        shape = self._cells.source.shape
        if name == "time":
            return list(Dates(self._clock(labels), shape.calendar, is_noleap=shape.is_noleap).fields())
        if shape.is_curvilinear:
            raise LackingError(self._node)
        return tables.place_fields(name, labels)

    def _table(self, values: Values, known: Values | None = None) -> Expression:
        if self._driver.placed.is_curved and any(
            {*self._dimensions.get(axis, ())} & {*MAP} for axis in varying(values)
        ):
            return self._table_on_curves(values, known)
        try:
            fields = [self._fields_along(axis) if axis in varying(values) else [] for axis in range(values.ndim)]
            return tables.table(values, fields, known)
        except tables.TooLargeError:
            visited = (
                self._driver.labels[name]
                for axis in varying(values)
                for name in self._dimensions.get(axis, ())
                if name == "time" or len(self._dimensions[axis]) == 1
            )
            if self._shares_visits and any(len(used(each)) < np.count_nonzero(~np.isnan(each)) for each in visited):
                raise _SharedVisitError from None
            raise

    def _fields_along(self, axis: int) -> list[Field]:
        if axis not in self._fields:
            labels = self._driver.labels
            self._fields[axis] = (
                [Field(self._loops[axis], np.array(self._loops[axis].values, float))]
                if axis in self._loops
                else [each for name in self._dimensions[axis] for each in self._fields_of(name, labels[name].ravel())]
            )
        return self._fields[axis]

    def _looked_up(self, view: View, values: Values) -> Expression:
        """A local array that is too large to be written out for each place, by the formulas of its own positions."""
        fields: list[list[Field]] = []
        for length, positions in zip(values.shape, view.index, strict=True):
            axes, is_used = varying(positions), positions != graph.UNUSED
            if length == 1:
                fields.append([])
            elif len(axes) == 1 and np.array_equal(np.sort(positions, None), np.arange(length)):
                if self._driver.placed.is_curved and {*self._dimensions.get(axes[0], ())} & {*MAP}:
                    raise tables.TooLargeError
                order = positions.ravel().argsort()
                fields.append([each._replace(values=each.values[order]) for each in self._fields_along(axes[0])])
            else:
                own = np.where(np.isin(np.arange(length), positions), np.arange(length), np.nan)
                fields.append([Field(self._table(positions, is_used), own)])
        return tables.table(values, fields)

    def _table_on_curves(self, values: Values, known: Values | None) -> Expression:
        """It must depend on the latitude alone, or on the longitude."""
        placed, (rows, columns) = self._driver.placed, (self._driver.labels[name] for name in MAP)
        shape = np.broadcast_shapes(rows.shape, columns.shape)
        if (
            not placed.curves
            or known is not None
            or np.broadcast_shapes(shape, values.shape) != shape
            or np.isnan(rows + columns).any()
        ):
            raise LackingError(self._node)
        north, east = placed.curves()[:, rows.astype(int), columns.astype(int)].reshape(2, -1).astype(float)
        fields = tables.place_fields("lat", north) + tables.place_fields("lon", wrapped(east))
        try:
            return tables.table(np.broadcast_to(values, shape).ravel(), [fields])
        except tables.TooLargeError:
            raise LackingError(self._node) from None

    def _is_selected(self, name: str) -> Expression | None:
        """A test of the job's cells along one dimension, unless all of them are wanted."""
        domain = self._domain[name]
        wanted = np.isin(domain, self._driver.labels[name])
        return None if wanted.all() else tables.table(wanted, [self._fields_of(name, domain)])

    def _formula(self, node: Node) -> Expression:
        if node not in self._formulas:
            found = None
            match node:
                case Local() if node.dtype.kind == "f" and np.isinf(node.values).any():
                    raise LackingError(replace(node, operation="an infinity"))
                case Local() if node.dtype.kind in "biuf":
                    try:
                        found = self._table(node.values)
                        found = call(HOLDS, found) if node.dtype == bool and node.values.size > 1 else found
                    except tables.TooLargeError:
                        raise _LargeTableError(node, self._node, self._driver) from None
                case _ if node in self._read_whole:
                    found = self._read(node) if node in self._views else NULL
                case View(source=Local(values=values)) if node.dtype.kind in "biuf":
                    try:
                        found = self._looked_up(node, values)
                        found = call(HOLDS, found) if node.dtype == bool else found
                    except tables.TooLargeError:
                        raise _LargeArrayError(values, self._node) from None
                case Cellwise():
                    found = arithmetic.formula(
                        node, [self._formula(each) for each in arithmetic.finite_arguments(node)]
                    )
                case Scanned():
                    found = self._scan(node)
            if found is None and isinstance(node, Cellwise) and in_numpy.is_small_and_local(node):
                raise _LocalFormulaError(node)
            if found is None:
                raise LackingError(node if not isinstance(node, Local) else self._node)
            self._formulas[node] = found
        return self._formulas[node]

    def _read(self, view: Node) -> Expression:
        placed, link = self._views[view], self._links[view]
        (entry,) = placed.query.on_cells()[1].entries.values()

        def pick(node: Expression) -> Expression:
            if not isinstance(node, Level):
                return node
            labels = placed.labels[node.dimension]
            found = self._table(labels, ~np.isnan(labels))
            if isinstance(found, Number):
                is_kept = self._lowering.singles.get(node.dimension) == found.value and not link.join
                return replace(node, values=(found.value,)) if is_kept else node.single(found.value)
            # A bare loop picks by what its numbers mean in every dataset that it is used for.
            is_plain = not isinstance(found, Level) or (
                not link.join and placed.query.frame == self._driver.placed.query.frame
            )
            return found if is_plain else call("+", found, _ZERO)

        entry = rewrite(entry, pick)
        if link.join:
            assert isinstance(entry, Variable)
            entry = replace(entry, join=link.join)
        if link.lag:
            entry = Running((entry,), NULL)
            for _ in range(link.lag):
                entry = Running((call(EARLIER, entry),), NULL)
        if view in self._gaps:
            gaps, fill = self._gaps[view]
            entry = call("if", self._table(gaps), self._table(np.full((), fill)), entry)
        return entry

    def _scan(self, node: Scanned) -> Expression | None:
        x, (function, start) = self._formula(node.arguments[0]), graph.SCANS[node.function]
        if self._shape[node.axis] == 1:
            return x
        if self._dimensions.get(node.axis) != ["time"] or not (np.diff(self._driver.labels["time"].ravel()) > 0).all():
            raise _NotAlongTimeError(node)
        so_far: Expression = SO_FAR
        if node.restarts:
            is_first = along(np.isin(np.arange(self._shape[node.axis]), node.restarts), node.axis, len(self._shape))
            so_far = call("if", self._table(is_first), number(start), SO_FAR)
        is_fill = node.function == "ffill"
        step = call("if", call("missing", x), so_far, x) if is_fill else arithmetic.of_numbers(function, so_far, x)
        selected = self._is_selected("time")
        return Running((step if selected is None else call("if", selected, step, SO_FAR),), number(start))

    def placed(self) -> Placed:
        node, driver, source = self._node, self._driver, self._cells.source
        kept = [name for axis in node.kept for name in self._dimensions.get(axis, [])]
        singles = [name for name, each in driver.labels.items() if self._is_single(name, each) and name not in kept]
        kept += singles
        space = [name for name in MAP if name in kept]
        if len(space) == 1 and source.shape.is_curvilinear:
            raise LackingError(node)
        keep = space[0] if len(space) == 1 and source.shape.space == MAP else None
        frame = Reduction(self._cells, "step" if "time" in kept else None, Grid(source) if space else None, keep)
        ndim = len(node.shape)
        labels = {
            name: along(driver.labels[name], own, ndim)
            for own, axis in enumerate(node.kept)
            for name in self._dimensions.get(axis, [])
        }
        labels |= {name: driver.labels[name].reshape((1,) * ndim) for name in singles}
        placed = driver.placed._replace(labels=labels, domain={name: self._domain[name] for name in kept}, gaps=None)
        placed = placed if "time" in kept else placed._replace(end=None, may_move=False)

        gridded = self._on_new_grid()
        if gridded:
            rows, columns = (gridded[name][1] for name in MAP)
            # A new grid has its own extent, so the masks below pick the cells.
            cells, space = replace(self._cells, area=Area()), []
            frame = replace(frame, cells=cells, space=NewGrid(rows, columns), keep=None)
            for name, (place, centres, each) in gridded.items():
                as_labels = wrapped if name == "lon" else np.asarray
                labels[name], self._domain[name] = along(as_labels(each), place, ndim), driver.placed.domain[name]
                placed.domain[name] = as_labels(np.array(centres, float))

        # Steps that are kept but not wanted are left empty too, since a window of this stage would take them in.
        masks = [test for name in self._domain if name not in space and (test := self._is_selected(name))]
        for place, key in enumerate(node.keys):
            if any(own == len(node.kept) + place for own, _, _ in gridded.values()):
                masks += self._is_in_a_group(key)
                continue
            if (frame.time is None or (key.period and "time" in singles and frame.time == "step")) and (
                found := self._in_time(frame, key)
            ):
                frame, name, own, edges = found
                labels.pop("time", None)
                placed.domain.pop("time", None)
                placed = (
                    placed
                    if edges is None
                    else placed._replace(domain={**placed.domain, name: edges[:-1]}, end=edges[-1], may_move=False)
                )
                masks += self._is_in_a_group(key)
            else:
                name, own = f"key{place}", np.arange(key.groups, dtype=float)
                classes = Classes(name, self._formula(key.codes), "values", range(key.groups))
                frame = replace(frame, classes=(*frame.classes, classes))
            labels[name] = along(own, len(node.kept) + place, ndim)

        if holes := [np.isnan(each) for each in labels.values() if np.isnan(each).any()]:
            fill = 0 if node.function in ("count", "sum") else np.nan
            placed = placed._replace(gaps=reduce(np.logical_or, holes), fill=fill)

        x, *others = map(self._formula, node.arguments)
        self._check_clock(x, *others, *(each.of for each in frame.classes))
        levels = all_levels(x, *others)
        looped = {axis: loop for axis, loop in self._loops.items() if axis in node.axes or loop.dimension in levels}
        # Each place along a pooled axis counts, even if the values are the same at all.
        masks += [call("==", loop, loop) for loop in looped.values() if loop.dimension not in levels]
        pooled = frozenset(loop.dimension for axis, loop in looped.items() if axis in node.axes)
        pooling = Pooling(frame, pooled)
        query = grouping.reduced(pooling, {"value": self._aggregate(x, masks, pooling)})
        for axis, loop in self._loops.items():
            if loop in query.kept():
                labels[loop.dimension] = along(np.array(loop.values, float), node.kept.index(axis), ndim)
        for level in query.kept():
            labels.setdefault(level.dimension, np.full((1,) * ndim, level.values[0], float))
        return placed._replace(query=query)

    def on_cells(self, *, may_leave_area: bool) -> list[Placed]:
        node, driver = self._node, self._driver
        # A mask of the other cells would not do, since a later `fillna` would take them in again.
        is_each_once = all(
            len(used(each)) == each.size == len(self._domain[name]) for name, each in driver.labels.items()
        )
        if not is_each_once or self._scans or any(len(names) > 1 for names in self._dimensions.values()):
            raise LackingError(node)
        formulas = [self._formula(each) for each in node.arguments]
        self._check_clock(formulas[0])
        has_tables = any({*self._dimensions.get(axis, ())} & {*MAP} for axis in self._fields)
        if may_leave_area and has_tables and self._as_selected.area != Area():
            raise LackingError(node)
        dropped = {
            name: int(each.item())
            for name, each in driver.labels.items()
            if each.size == 1 and not self._is_single(name, each)
        }
        cells, ndim = replace(self._as_selected, dropped=frozenset(dropped.items())), len(node.shape)
        labels = {name: each for name, each in driver.labels.items() if name not in dropped}
        domain = {name: self._domain[name] for name in labels}
        for axis, loop in self._loops.items():
            labels[loop.dimension] = along(np.array(loop.values, float), axis, ndim)
            if loop.dimension not in all_levels(formulas[0]):
                formulas[0] = call("if", call("==", loop, loop), formulas[0], formulas[0])
        found = []
        for formula in formulas:
            levels = all_levels(formula)
            own = {name: np.full((1,) * ndim, level.values[0], float) for name, level in levels.items()}
            own |= {name: each for name, each in labels.items() if name in domain or name in levels}
            query = Query(cells, {"value": formula})
            found.append(driver.placed._replace(query=query, labels=own, domain=domain, gaps=None))
        return found

    def _is_single(self, name: str, labels: Values) -> bool:
        is_curved = name in MAP and self._driver.placed.is_curved
        return labels.size == 1 and labels.item() == self._lowering.singles.get(name) and not is_curved

    def _is_in_a_group(self, key: Key) -> list[Expression]:
        assert isinstance(key.codes, Local)
        is_in = (key.codes.values >= 0) & (key.codes.values < key.groups)
        return [] if is_in.all() else [self._table(is_in)]

    def _on_new_grid(self) -> dict[str, tuple[int, range, Values]]:
        """If keys make even blocks of the map: for `lat` and `lon`, the result's axis, the centres and each group's."""
        node, found = self._node, {}
        if (
            self._driver.placed.is_curved
            or not node.keys
            or node.options == drivers.AS_LEVELS
            or self._driver.placed.query.on_cells()[0].area != Area()
        ):
            return {}
        for axis, names in self._dimensions.items():
            if names not in (["lat"], ["lon"]):
                continue
            choices = (
                [(node.kept.index(axis), np.arange(self._shape[axis]), self._shape[axis])] if axis in node.kept else []
            )
            choices += [
                (len(node.kept) + place, key.codes.values.ravel(), key.groups)
                for place, key in enumerate(node.keys)
                if isinstance(key.codes, Local) and varying(key.codes.values) == [axis]
            ]
            labels = self._driver.labels[names[0]].ravel()
            if len(choices) == 1 and (even := groupings.even_centres(names[0], labels, *choices[0][1:])):
                found[names[0]] = (choices[0][0], *even)
        return found if len(found) == 2 and any(own >= len(node.kept) for own, _, _ in found.values()) else {}

    def _aggregate(self, x: Expression, masks: list[Expression], pooling: Pooling) -> Expression:
        def masked(x: Expression) -> Expression:
            return reduce(lambda value, mask: call("if", mask, value, NULL), masks, x)

        function, options = self._node.function, self._node.options
        if len(self._node.arguments) == 1 and (found := shortcuts.quicker(function, x, masked, pooling)):
            return found
        x = masked(logic.unless_missing(x) if function == "sum" else x)
        match function:
            case "sum":
                total = aggregates.aggregate("sum")(x)
                return call("if", call("missing", total), _ZERO, total)
            case "var":
                return aggregates.moment("var", options.get("ddof", 0))(x)
            case "std":
                return aggregates.deviation(options.get("ddof", 0))(x)
            case "cov":
                return aggregates.moment("cov", options["ddof"])(x, self._formula(self._node.arguments[1]))
            case "quantile":
                return aggregates.quantile(**options)(x)
            case "argmin" | "argmax":
                places = self._table(graph.identity(self._shape)[self._node.axes[0]])
                return aggregates.aggregate(f"at_{function[3:]}")(places, x)
        return aggregates.aggregate(function)(x, *map(self._formula, self._node.arguments[1:]))

    def _in_time(self, frame: Reduction, key: Key) -> tuple[Reduction, str, Values, Values | None] | None:
        """A job's own periods or cycle, if those are this key's groups: with the label of each, and any edges."""
        stamps = self._driver.labels.get("time")
        if not isinstance(key.codes, Local) or stamps is None or self._node.options == drivers.AS_LEVELS:
            return None
        axes = varying(key.codes.values)
        if [self._dimensions.get(axis) for axis in axes] != [["time"]] and (axes or not key.period):
            return None
        read = self._timed.query.on_cells()[1].entries.values() if self._clock else ()
        return groupings.in_time(self._lowering.coverage, frame, read, self._clock(stamps.ravel()), key)
