"""Turns a query, with all the stages behind it, into one job."""

import re
from collections.abc import Collection, Mapping
from dataclasses import replace
from functools import partial, reduce
from typing import Any, NamedTuple

from trixel import times
from trixel.errors import bad_job
from trixel.query import cycles, empty_periods, limits, regions
from trixel.query.area import MICRO
from trixel.query.expression import NULL, Aggregate, Expression, Level, Number, Text, all_levels, call, rewrite
from trixel.query.formulas import Formulas, counted_once, members, plain, shared_masks, unmasked, unused
from trixel.query.frames import (
    TWIN_SUFFIX,
    Cells,
    Degrees,
    EachCell,
    Grid,
    NewGrid,
    Reduction,
    SavedPeriods,
    Shape,
    Source,
    Stage,
    Stored,
    Trixels,
    Variable,
    WrittenJob,
)
from trixel.query.grouping import as_reduction
from trixel.query.model import Query
from trixel.query.parts import Parts
from trixel.query.regions import Regions


class Compiled(NamedTuple):
    """`generations` are those of the datasets that the job was written for. Only a save has `periods`."""

    job: dict[str, Any]
    generations: dict[str, int]
    periods: SavedPeriods | None


def to_job(query: Query, coverage: limits.Coverage, *, is_saved: bool = False, expects_gaps: bool = False) -> Compiled:
    """A job that `expects_gaps` tells empty periods from others even if it has none, since a further save may."""
    query = as_reduction(query)
    entries = named_entries(query)
    compiler = _Compiler(coverage, {}, is_saved=is_saved, expects_gaps=expects_gaps)
    if not is_saved and isinstance(query.frame, Reduction):
        query = replace(query, frame=empty_periods.within_data(query.frame, entries.values(), coverage))
    job = compiler.whole_job(query, entries)
    if not is_saved or not isinstance(query.frame, Reduction):
        return Compiled(job, compiler.generations, None)
    if compiler.spans:
        # A further save may differ only in its times, so those must say where the data ends, and no `where`.
        job = _Compiler(coverage, compiler.spans, is_saved=True, expects_gaps=expects_gaps).whole_job(query, entries)
    return Compiled(job, compiler.generations, empty_periods.to_be_saved(query.frame, entries, coverage))


def named_entries(query: Query) -> dict[str, Expression]:
    """By the names that they have in a job and in its result."""
    named: dict[str, Expression] = {}
    for name, entry in query.entries.items():
        named[unused(re.sub(r"[^\w.+@%()-]|^\W", "_", name), named)] = entry
    return named


def entries_of(job: WrittenJob) -> dict[str, Expression]:
    return {str(name): Text(f"({formula})") for name, formula in job.document()["compute"].items()}


class _Compiler:
    def __init__(
        self, coverage: limits.Coverage, shortened: empty_periods.Spans, *, is_saved: bool, expects_gaps: bool
    ) -> None:
        self._expects_gaps = expects_gaps
        self._is_saved = is_saved
        self.spans: empty_periods.Spans = {}
        self._shortened = shortened
        self.generations: dict[str, int] = {}
        self._coverage = coverage
        self._parts = Parts()
        self._datasets: set[str] = set()
        self._names: dict[Stage, str] = {}
        self._variables: dict[Stage, dict[Expression, str]] = {}
        self._readers: dict[Source, Cells] = {}
        self._outdated: dict[Stage, None] = {}
        self._with: dict[str, Any] = {}

    def whole_job(self, query: Query, entries: Mapping[str, Expression]) -> dict[str, Any]:
        assert not isinstance(query.frame, Cells)
        job = self._job(query.frame, query.kept(), entries)
        # A stage is written again whenever another asks it for a further variable.
        while self._outdated:
            stage, _ = self._outdated.popitem()
            variables = {name: formula for formula, name in self._variables[stage].items()}
            variables = variables or {"cells": Aggregate((Number(1),), "count")}
            frame = stage.reduction
            if isinstance(frame, Reduction) and stage in self._readers and frame not in self._shortened:
                frame = limits.in_whole_periods(frame, self._readers[stage], self._coverage)
            self._with[self._names[stage]] = self._job(frame, stage.kept, variables)
        if hidden := self._datasets & self._with.keys():
            raise bad_job(f"A stage would hide the dataset '{hidden.pop()}'. Write this job for store.query.")
        return ({"with": self._with} if self._with else {}) | job

    def _source_name(self, source: Source) -> str:
        if isinstance(source, Stored):
            self._datasets.add(source.name)
            if self.generations.setdefault(source.name, source.generation) != source.generation:
                raise source.replaced()
            return source.name
        if source not in self._names:
            if isinstance(source.reduction, WrittenJob):
                self._take_stages(source.reduction.document())
                for dataset in source.reduction.datasets():
                    self._source_name(dataset)
            name = self._names[source] = unused("_stage", self._with)
            self._with[name], self._variables[source], self._outdated[source] = None, {}, None
        return self._names[source]

    def _variable_name(self, source: Source, content: str | Expression) -> str:
        if isinstance(content, str):
            return content + TWIN_SUFFIX * (isinstance(source, Stored) and content in source.twinned)
        assert isinstance(source, Stage)
        variables = self._variables[source]
        if content not in variables:
            variables[content], self._outdated[source] = unused("value", variables.values()), None
        return variables[content]

    def _job(
        self, frame: Reduction | WrittenJob, kept: tuple[Level, ...], entries: Mapping[str, Expression]
    ) -> dict[str, Any]:
        if isinstance(frame, WrittenJob):
            return self._rewritten(frame, entries)
        entries = {name: rewrite(entry, self._masked_partner) for name, entry in entries.items()}
        span, original = self._shortened.get(frame), frame
        frame, entries = self._parts.assign(frame, entries)
        if (frame.cells.start, frame.cells.end) != (None, None):
            self._readers.setdefault(frame.cells.source, frame.cells)
        levels = all_levels(*kept, *entries.values(), *(classes.of for classes in frame.classes))
        visited = self._visited(levels.values(), frame, entries.values())
        pooled = [each for level, each in zip(levels.values(), visited, strict=True) if level not in kept]
        formulas = Formulas(frame.cells.source, visited, self._source_name, self._variable_name)
        skipping = [level for level in kept if levels[level.dimension] not in visited]
        may_be_empty = bool(skipping) or self._may_be_empty(frame, entries.values())
        entries = {name: empty_periods.with_gaps(each, may_be_empty=may_be_empty) for name, each in entries.items()}
        masks = shared_masks(entries.values())
        compute = {name: formulas.write(unmasked(counted_once(each, pooled), masks)) for name, each in entries.items()}
        masks += limits.earlier_selections(frame.cells.source, self._coverage)
        masks += self._within_data(frame.cells.source, entries.values(), frame.cells)
        uses = [*entries.values(), *(classes.of for classes in frame.classes)]
        read = limits.variables_read(frame.cells, *uses)
        cells, before_start = self._from_origin(self._cells(frame, span, read), frame, original, uses)
        masks += before_start
        where = formulas.write(reduce(partial(call, "and"), masks)) if masks else None
        group = self._group(frame, kept, skipping, formulas)
        return _without_empty(
            {
                "from": self._source_name(frame.cells.source),
                "join": formulas.joins(),
                "time": limits.time_of(cells, self._coverage, read),
                "region": limits.region_of(frame, self._coverage),
                "for_each": formulas.for_each,
                "running": formulas.running,
                "select": formulas.select(),
                "where": where,
                "group": group,
                "compute": compute,
            }
        )

    def _visited(self, levels: Collection[Level], frame: Reduction, formulas: Collection[Expression]) -> list[Level]:
        """The loops, less the members of a cycle that do not occur, if those could change a value."""
        if empty_periods.noticing(formulas) or empty_periods.has_totals(formulas):
            return [cycles.occurring(level, frame, formulas, self._coverage) for level in levels]
        return list(levels)

    def _may_be_empty(self, frame: Reduction, formulas: Collection[Expression]) -> bool:
        """Whether it has a count or sum, and a group in time without cells."""
        if not (frame.has_periods or frame.has_cycles) or not empty_periods.has_totals(formulas):
            return False
        return self._expects_gaps or not empty_periods.are_all_held(frame, formulas, self._coverage)

    def _from_origin(
        self, cells: Cells, frame: Reduction, original: Reduction, formulas: Collection[Expression]
    ) -> tuple[Cells, list[Expression]]:
        """A job counts multiples from its start. If that must move back, a condition leaves out what it passes."""
        if not frame.has_multiples:
            return cells, []
        if (edges := limits.period_edges(original, formulas, self._coverage)) is None or not len(edges):
            return cells, []
        start, end = limits.range_of(cells, self._coverage, limits.variables_read(cells, *formulas))
        if (first := int(edges[0])) >= start:
            edges = limits.even_edges(frame, first, start, start)
            return replace(cells, start=int(edges[edges >= start][0]), end=end, is_picked=False), []
        moved = replace(cells, start=first, end=end, is_picked=False)
        own, all_steps = (limits.steps_in(each, formulas, self._coverage) for each in (cells, moved))
        assert own is not None and all_steps is not None
        if self._is_saved and (own[0] != all_steps[0] or self._coverage.saved_origin(original) is not None):
            edge = times.iso(first, frame.shape.calendar)
            raise bad_job(f"The range starts inside a period. Give whole periods, counted from {edge}.")
        earliest = Text(f'date("{times.iso(int(own[0]), frame.shape.calendar)}")')
        return moved, [call(">=", Text("time"), earliest)] if own[0] != all_steps[0] else []

    def _within_data(self, source: Source, formulas: Collection[Expression], cells: Cells | None) -> list[Expression]:
        spans = empty_periods.noticed_spans(source, formulas, self._coverage)
        if self._is_saved and isinstance(dataset := next(iter(spans), None), Stored):
            return [empty_periods.within_saved(dataset, spans[dataset], cells)]
        self.spans |= spans
        return [] if spans.keys() <= self._shortened.keys() else empty_periods.within(spans)

    def _cells(self, frame: Reduction, span: tuple[int, int] | None, read: Collection[str]) -> Cells:
        """Those of a shortened stage. Its readers keep the range that they would inherit, which a save replaces."""
        may_inherit = frame.time != "step" or empty_periods.origin_of_steps(frame) in self._shortened
        first, last = self._shortened.get(empty_periods.origin_of(frame.cells.source), (0, 1))
        if not (first >= last or (self._shortened and frame.shape.has_time and may_inherit)):
            return frame.cells
        start, end = limits.range_of(frame.cells, self._coverage, read)
        first, last = span or (start, end)
        if first >= last:
            first, last = limits.period_long_before(start, frame)
            return replace(frame.cells, start=first, end=last, is_picked=False)
        return replace(frame.cells, start=max(start, first), end=min(end, last), is_picked=False)

    def _masked_partner(self, node: Expression) -> Expression:
        """A partner is missing where it was not selected or had no data."""
        if not (isinstance(node, Variable) and node.join):
            return node
        source, options = node.join.source, dict(node.join.options)
        conditions = limits.earlier_selections(source, self._coverage) if options.get("match") == "cell" else []
        is_at_once = options.get("within", "0s") in ("0s", "bounds")
        if options.get("match") != "cell" and limits.earlier_selections(source, self._coverage):
            node = empty_periods.only_with_cells(node)
        if not is_at_once and (inside := empty_periods.partner_within_data(node, self._coverage)):
            node = inside
        else:
            as_driver = Aggregate((replace(node, join=None),), "max")
            conditions += self._within_data(source, [as_driver], None)
        for condition in conditions:
            node = call("if", condition, node, NULL)
        return node

    def _group(
        self, reduction: Reduction, kept: tuple[Level, ...], skipping: Collection[Level], formulas: Formulas
    ) -> dict[str, Any]:
        by: dict[str, Any] = {}
        for level in kept:
            loop = formulas.write(level)
            is_each = loop == level.dimension and level not in skipping
            by[level.dimension] = "each" if is_each else {"of": loop, "values": members(level.values)}
        for classes in reduction.classes:
            if classes.name in by:
                raise bad_job(f"The result would have two dimensions called '{classes.name}'.")
            by[classes.name] = {"of": formulas.write(classes.of), classes.kind: members(classes.members)}
        rest = {"keep": reduction.keep, "regrid": reduction.regrid, "time": reduction.time, "by": by}
        return self._space(reduction) | _without_empty(rest)

    def _space(self, reduction: Reduction) -> dict[str, Any]:
        match reduction.space:
            case NewGrid(latitudes=rows, longitudes=columns):
                return {"grid": {"lat": _even_axis(rows), "lon": _even_axis(columns)}}
            case Degrees(microdegrees=size):
                return {"degrees": plain(size / MICRO)}
            case Trixels(level=level):
                return {"trixel": level}
            case EachCell():
                return {"cells": "each"}
            case Grid(source=source):
                return {"grid": self._source_name(source)}
            case Regions(text=text):
                return {"regions": regions.parse(text, "The regions")}
            case None:
                return {}

    def _rewritten(self, written: WrittenJob, entries: Mapping[str, Expression]) -> dict[str, Any]:
        """Its entries are made of its own formulas, as text, so they name no variable or level here."""
        job = written.document()
        self._take_stages(job)
        own = dict(zip(entries_of(written).values(), job["compute"].values(), strict=True))
        formulas = Formulas(Stored("", Shape("", has_time=False)), (), lambda _: "", self._variable_name)
        return job | {"compute": {name: own.get(entry) or formulas.write(entry) for name, entry in entries.items()}}

    def _take_stages(self, job: dict[str, Any]) -> None:
        """A stage cannot have stages, so those of a written job move to the outer one."""
        stages = job.pop("with", {})
        for name, stage in stages.items():
            if self._with.setdefault(name, stage) != stage:
                raise bad_job(f"Two different stages are called '{name}'. Rename one.")
        for part in (job, *stages.values()):
            read = [part.get("from"), part.get("group", {}).get("grid")]
            read += [join.get("dataset", alias) for alias, join in part.get("join", {}).items()]
            self._datasets.update(name for name in read if isinstance(name, str) and name not in stages)


def _even_axis(centres: range) -> dict[str, float]:
    return {"start": plain(centres.start / MICRO), "step": plain(centres.step / MICRO), "count": len(centres)}


def _without_empty(mapping: dict[str, Any]) -> dict[str, Any]:
    return {key: value for key, value in mapping.items() if value}
