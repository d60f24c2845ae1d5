"""What the catalog says of datasets, at the newest version or at a snapshot."""

import json
import math
import uuid
from collections.abc import Collection, Iterator
from contextlib import contextmanager, nullcontext
from contextvars import ContextVar
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr
from numpy.typing import NDArray

from trixel import period_notes, times, warning_filters
from trixel.labels import COORDINATE, Meaning
from trixel.query.area import FIRST_LONGITUDE, MICRO, Arc, Area, Axes, Box
from trixel.query.expression import Level
from trixel.query.frames import MAP, TWIN_SUFFIX, Cells, Reduction, SavedPeriods, Shape, Stored, variable
from trixel.query.model import Query
from trixel.result.assembly import Assembly, MemoryTable
from trixel.result.header import attributes_of
from trixel.rpc.failover import Federation
from trixel.rpc.fetch import Download
from trixel.v1.coverage_pb2 import CoverageProto
from trixel.v1.datasets_pb2 import DatasetDescription, DatasetList, DescribeRequest, MadeBy
from trixel.v1.job_pb2 import Explanation, SubmitRequest
from trixel.v1.model_pb2 import DatasetProto

_CALENDARS = {"STANDARD": times.STANDARD, "DAY_360": "360_day", "ALL_LEAP": "all_leap"}

MAX_CELL_BYTES = 2**28
_NO_SAVES = 2**63 - 1
_FIRST_STEPS = -(2**63)

# By each federation's token.
_settled: ContextVar[dict[str, str] | None] = ContextVar("settled", default=None)


@contextmanager
def one_version() -> Iterator[None]:
    """Within it, the newest version stays the one that the first question found."""
    token = _settled.set({} if (outer := _settled.get()) is None else outer)
    try:
        # Every step and every run begins here.
        with warning_filters.kept() if outer is None else nullcontext():
            yield
    finally:
        _settled.reset(token)


class Description:
    """One dataset's schema and coverage."""

    def __init__(self, message: DatasetDescription) -> None:
        self.message = message
        self.name = message.dataset.name
        self.geometry = str(message.dataset.WhichOneof("geometry"))
        self._variables = {each.name: each for each in message.dataset.variables}
        self._may_be_saved = bool(message.dataset.rectilinear.south_edges) or (
            self.geometry == "curvilinear" and not message.dataset.reader_options
        )
        names = list(self._variables) if self._may_be_saved else []
        self._twinned = frozenset(name for name in names if name + TWIN_SUFFIX in self._variables)
        for name in self._twinned:
            del self._variables[name + TWIN_SUFFIX]

    @cached_property
    def shape(self) -> Shape:
        dataset, grid = self.message.dataset, self.message.dataset.rectilinear
        axes = Axes(tuple(grid.latitudes), tuple(grid.longitudes)) if self.geometry == "rectilinear" else None
        has_time = dataset.timing != "TIMELESS"
        space = tuple(grid.grouped_axes) if grid.south_edges else MAP
        is_swath, is_curvilinear = self.geometry == "swath", self.geometry == "curvilinear"
        first = attributes_of(dataset.metadata.attributes).get(FIRST_LONGITUDE)
        first = None if first is None else round(first * MICRO)
        return Shape(
            _CALENDARS[dataset.calendar], has_time, space, axes, is_swath, is_curvilinear, first, dataset.is_noleap
        )

    @property
    def levels(self) -> dict[str, Level]:
        return {level.dimension: level for name in self._variables for level in self._levels_of(name)}

    def box(self) -> Box | None:
        box = self.message.coverage.box
        return (
            Box(box.south, box.north, Arc.between(box.west, box.east))
            if self.message.coverage.HasField("box")
            else None
        )

    @property
    def source(self) -> Stored:
        dataset, box = self.message.dataset, self.box() if self.shape.axes else None
        has_bounds = dataset.timing == "BOUNDED"
        grid = dataset.rectilinear
        is_midway = bool(self.shape.axes) and not (grid.south_edges or grid.row_bounds or grid.column_bounds)
        return Stored(
            self.name, self.shape, box, has_bounds, dataset.generation, self._may_be_saved, self._twinned, is_midway
        )

    def query(self) -> Query:
        return Query(Cells(self.source), {name: variable(name, self._levels_of(name)) for name in self._variables})

    def steps(self, read: Collection[str] = ()) -> np.ndarray[Any, np.dtype[np.int64]]:
        """The stamps; or the times by which a job that reads those variables selects them. Empty unless asked for."""
        coverage = self.message.coverage
        runs = (set(read) & set(coverage.moved_variables) and coverage.moved_steps) or coverage.steps
        return np.concatenate(
            [np.empty(0, np.int64), *(run.first + run.interval * np.arange(run.count) for run in runs)]
        )

    def first_layer(self, name: str) -> int:
        """Layers are numbered through all stored variables. One that has a twin is read from that."""
        variables = self.message.dataset.variables
        index = [each.name for each in variables].index(name + TWIN_SUFFIX * (name in self._twinned))
        return sum(math.prod(len(level.values) for level in each.dimensions) for each in variables[:index])

    def step(self, stamp: int) -> tuple[int, int]:
        moved = self.message.coverage.moved_variables
        time = int(self.steps(moved)[self.steps() == stamp].min(initial=stamp))
        return time, 1 + (time if len(moved) == len(self._variables) else stamp)

    def row(self) -> dict[str, Any]:
        covered, has_times = self.message.times, self.message.HasField("times")
        box = self.message.coverage.box
        return {
            "geometry": self.geometry,
            "variables": list(self._variables),
            "start": self._date(covered.start) if has_times else pd.NaT,
            "end": self._date(covered.end - 1) if has_times else pd.NaT,
            **{edge: getattr(box, edge) / MICRO if self.box() else np.nan for edge in EDGES},
            "cells": self.message.cells,
        }

    def attributes(self) -> dict[str, Any]:
        """Those of its first file, and what it covers."""
        coverage, covered, calendar = self.message.coverage, self.message.times, self.shape.calendar
        found: dict[str, Any] = {"geometry": self.geometry}
        if self.box():
            found |= {edge: getattr(coverage.box, edge) / MICRO for edge in EDGES}
        if coverage.row_spacing:
            found["resolution"] = {"lat": coverage.row_spacing / MICRO, "lon": coverage.column_spacing / MICRO}
        elif millimetres := self.message.dataset.metadata.spacing_millimetres:
            found["resolution"] = {"km": millimetres / 1e6}
        if self.message.HasField("times"):
            found |= {"start": times.iso(covered.start, calendar), "end": times.iso(covered.end - 1, calendar)}
            found["calendar"] = "noleap" if self.shape.is_noleap else calendar
        if coverage.time_step:
            found |= {"time_step": coverage.time_step, "gap_count": coverage.gap_count}
            found["gaps"] = [(times.iso(gap.after, calendar), times.iso(gap.before, calendar)) for gap in coverage.gaps]
        return attributes_of(self.message.dataset.metadata.attributes) | found | {"cells": self.message.cells}

    def may_overlap(self, name: str) -> bool:
        """Whether it holds running totals or sums. Only the nodes know whether the bounds of the latter overlap."""
        own = self._variables[name]
        is_a_sum = own.time_method.endswith("sum") or own.time_period.startswith("overlapping")
        return is_a_sum or own.time_method == "running total"

    def variable_attributes(self, name: str) -> dict[str, Any]:
        units = self._variables[name].units
        described = {each.name: each.attributes for each in self.message.dataset.metadata.variables}
        return attributes_of(described.get(name, ())) | ({"units": units} if units else {})

    def coordinate_attributes(self, dimension: str) -> dict[str, Any]:
        """How its first file labelled a dimension. A dataset from before release 0.5.0 does not say."""
        described = self.message.dataset.metadata.variables
        return attributes_of(next((each.attributes for each in described if each.name == COORDINATE + dimension), ()))

    def _levels_of(self, name: str) -> list[Level]:
        def meaning(dimension: DatasetProto.Dimension) -> Meaning:
            index = self.coordinate_attributes(dimension.name).get("index", "file" * self._may_be_saved)
            return replace(Meaning.of(dimension), index=index)

        return [
            Level(each.name, tuple(each.values), meaning=meaning(each)) for each in self._variables[name].dimensions
        ]

    def _date(self, millis: int) -> Any:
        is_standard = self.shape.calendar == times.STANDARD
        return pd.Timestamp(np.datetime64(millis, "ms")) if is_standard else times.date_of(millis, self.shape.calendar)


EDGES = ("south", "north", "west", "east")


@dataclass(frozen=True)
class Catalog:
    """A federation at one snapshot; or, if that is None, at whichever is the newest when it is asked.

    Only if it `is_view` has the user named that snapshot.
    """

    federation: Federation
    snapshot: str | None = None
    may_reuse: bool = True
    max_cell_bytes: int = MAX_CELL_BYTES
    is_view: bool = False

    @property
    def version(self) -> int | None:
        return None if self.snapshot is None else int(self.snapshot.partition("@")[0])

    def is_same_view(self, other: "Catalog") -> bool:
        return (self.federation.trust.token, self.snapshot) == (other.federation.trust.token, other.snapshot)

    def describe(self, name: str, *, wants_coverage: bool = False, wants_steps: bool = False) -> Description:
        """The coverage may take the node a walk over all the dataset's batches. Its times never do."""
        page = self.page(DescribeRequest(dataset=name, wants_coverage=wants_coverage, wants_steps=wants_steps))
        return Description(page.datasets[0])

    def pinned_at(self, name: str) -> tuple["Catalog", Description]:
        """This view at a fixed snapshot, and a dataset's description there, with its steps."""
        page = self.page(DescribeRequest(dataset=name, wants_steps=True))
        return replace(self, snapshot=self.snapshot or str(page.snapshot)), Description(page.datasets[0])

    def newest(self, dataset: str) -> "Catalog":
        """At the snapshot that a result which is asked for now must read. The dataset is any that it reads."""
        if self.is_view:
            return self
        live = replace(self, snapshot=None)
        return replace(self, snapshot=live._snapshot() or str(live.page(DescribeRequest(dataset=dataset)).snapshot))

    def _snapshot(self) -> str | None:
        return self.snapshot or (_settled.get() or {}).get(self.federation.trust.token)

    def describe_again(self, source: Stored, **wants: bool) -> Description:
        return _checked(self.describe(source.name, **wants), source)

    def saves(self, source: Stored) -> Iterator[MadeBy]:
        """Those that made a dataset, oldest first. Their pages agree only at a fixed snapshot."""
        after: int | None = 0
        while after is not None:
            page = self.page(DescribeRequest(dataset=source.name, wants_coverage=True, saves_after=after))
            message = _checked(Description(page.datasets[0]), source).message
            yield from message.made_by
            after = message.next_saves_after if message.HasField("next_saves_after") else None

    def submission(self, generations: dict[str, int]) -> SubmitRequest:
        """The request for a new job at this snapshot, without its text."""
        if self.snapshot is None and generations and _settled.get() is not None:
            return self.newest(next(iter(generations))).submission(generations)
        return SubmitRequest(
            id=str(uuid.uuid4()),
            snapshot=self.version,
            snapshot_id=self.snapshot,
            user=self.federation.user,
            generations=generations,
        )

    def parse(self, text: str) -> str:
        def request(millis: int) -> SubmitRequest:
            user = self.federation.user
            return SubmitRequest(id=str(uuid.uuid4()), text=text, user=user, timeout_millis=millis, wants_document=True)

        return self.federation.call("Explain", request, Explanation).document

    def rows(self) -> dict[str, dict[str, Any]]:
        """By name, in order. That of a dataset which the user may not read is empty."""
        rows: dict[str, dict[str, Any]] = {}
        page = DatasetList(has_more=True)
        while page.has_more:
            after = page.datasets[-1].dataset.name if page.datasets else ""
            page = self.page(DescribeRequest(after=after, wants_coverage=True))
            rows |= {name: {} for name in page.unreadable}
            rows |= {each.name: each.row() for each in map(Description, page.datasets)}
        return {name: rows[name] for name in sorted(rows)}

    def page(self, request: DescribeRequest) -> DatasetList:
        """With all the steps, if it wants them. They come in pages of their own, at one snapshot."""
        page = self._ask(request)
        coverage = page.datasets[0].coverage if request.wants_steps else CoverageProto()
        pinned = replace(self, snapshot=self.snapshot or str(page.snapshot))
        while coverage.HasField("next_steps_from"):
            further = DescribeRequest(dataset=request.dataset, wants_steps=True, steps_from=coverage.next_steps_from)
            _add_steps(coverage, pinned._ask(further).datasets[0].coverage)
        return page

    def _ask(self, request: DescribeRequest) -> DatasetList:
        def timed(millis: int) -> DescribeRequest:
            whole = DescribeRequest(
                timeout_millis=millis, snapshot=self._snapshot(), saves_after=_NO_SAVES, steps_from=_FIRST_STEPS
            )
            whole.MergeFrom(request)
            return whole

        page = self.federation.call("DescribeDatasets", timed, DatasetList)
        if self.snapshot is None and (settled := _settled.get()) is not None:
            settled.setdefault(self.federation.trust.token, str(page.snapshot))
        return page


def _add_steps(coverage: CoverageProto, page: CoverageProto) -> None:
    if page.moved_steps and not coverage.moved_steps:
        coverage.moved_steps.extend(coverage.steps)
    if page.moved_steps or coverage.moved_steps:
        coverage.moved_steps.extend(page.moved_steps or page.steps)
    coverage.steps.extend(page.steps)
    coverage.ClearField("next_steps_from")
    if page.HasField("next_steps_from"):
        coverage.next_steps_from = page.next_steps_from


def _checked(description: Description, source: Stored) -> Description:
    if description.message.dataset.generation != source.generation:
        raise source.replaced()
    return description


class PinnedCoverage:
    """Answers the compiler of one job. Its first question fixes the snapshot, which the job must then read."""

    def __init__(self, catalog: Catalog) -> None:
        self.catalog = catalog
        self._known: dict[tuple[str, ...], Description] = {}
        self._probes: dict[tuple[Stored, str], xr.Dataset] = {}
        self._periods: dict[Stored, SavedPeriods | None] = {}

    def times(self, dataset: Stored, read: Collection[str]) -> tuple[int, int] | None:
        message = self.described(dataset).message
        moved = set(message.coverage.moved_variables)
        covered = message.times if read and moved and moved.isdisjoint(read) else message.coverage.job_times
        return (covered.start, covered.end) if message.coverage.HasField("job_times") else None

    def steps(self, grid: Stored, read: Collection[str]) -> NDArray[np.int64]:
        return self.described(grid, wants_steps=True).steps(read)

    def extremes(self, swath: Stored, start: int, end: int, box: Box) -> list[int]:
        found = self._probe(swath, start, end, box, compute={"first": "min(time)", "last": "max(time)"})
        days = found.to_dataarray().values
        return [round(each * times.DAY) for each in days[~np.isnan(days)]]

    def counts(self, swath: Stored, start: int, end: int, box: Box, by: str) -> NDArray[np.float64]:
        return np.asarray(self._probe(swath, start, end, box, group={"time": by}, compute={"cells": "count(1)"}).cells)

    def saved_origin(self, reduction: Reduction) -> int | None:
        return None

    def _probe(self, swath: Stored, start: int, end: int, box: Box, **parts: Any) -> xr.Dataset:
        """The catalog knows only where granules begin and end, so a small job finds out when a swath has cells."""
        time = [times.iso(edge, swath.shape.calendar) for edge in (start, end)]
        job = {"from": swath.name, "time": time, "region": box.region(None), "reuse": self.catalog.may_reuse, **parts}
        if (key := (swath, json.dumps(job))) not in self._probes:
            self.described(swath)
            request = self.catalog.submission({swath.name: swath.generation})
            request.text, request.may_record_later = key[1], True
            with Assembly(table := MemoryTable(2**26)) as assembly:
                Download(self.catalog.federation, request, on_layout=assembly.begin, on_blocks=assembly.accept).run()
                assembly.finish()
            self._probes[key] = table.header.decoded(table.values)
        return self._probes[key]

    def levels(self, dataset: Stored) -> dict[str, Level]:
        return self.described(dataset).levels

    def box(self, dataset: Stored) -> Box | None:
        return self.described(dataset, wants_coverage=True).box()

    def widened(self, swath: Stored, area: Area, box: Box, size: int | None) -> Box:
        return box

    def step(self, dataset: Stored, stamp: int) -> tuple[int, int]:
        return self.described(dataset, wants_steps=True).step(stamp)

    def saved_periods(self, dataset: Stored) -> SavedPeriods | None:
        if dataset.may_be_saved and dataset.has_bounds and dataset not in self._periods:
            self.described(dataset)
            self._periods[dataset] = period_notes.combined(self.catalog.saves(dataset))
        return self._periods.get(dataset)

    def described(self, dataset: Stored, **wants: Any) -> Description:
        if (key := (dataset.name, *wants)) not in self._known:
            page = self.catalog.page(DescribeRequest(dataset=dataset.name, **wants))
            self._known[key] = Description(page.datasets[0])
            if self.catalog.snapshot is None:
                self.catalog = replace(self.catalog, snapshot=str(page.snapshot))
        return _checked(self._known[key], dataset)
