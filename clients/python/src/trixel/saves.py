"""What a saved dataset's job says, and its schema does not: its regions' labels, its variables' own dimensions, and
the edges of its map.
"""

import json
import re
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace
from functools import cached_property, partial
from typing import Any

from trixel import times
from trixel.catalog import Catalog, Description, PinnedCoverage
from trixel.errors import Refused
from trixel.query import compiler, empty_boxes, empty_periods, written
from trixel.query.area import MICRO, TURN, Area, Box
from trixel.query.as_in_xarray import lacking_in
from trixel.query.expression import substitute
from trixel.query.frames import TWIN_SUFFIX, Reduction, SavedPeriods, Stored
from trixel.query.grouping import as_reduction
from trixel.query.model import Query
from trixel.query.regions import Regions
from trixel.v1.datasets_pb2 import DescribeRequest

_LABELS = "\n# The regions' labels: "
_LACKING = "\n# The dimensions that some entries lack: "
_MAX_JOB_CHARACTERS = 256 * 1024
# A stage's empty boxes take temporary space, so its margin is the lesser of these.
_MARGIN, _MARGIN_BOXES = 10 * MICRO, 100


def with_labels_noted(text: str, regions: Regions) -> str:
    """For a job whose own regions do not stand in its text. A comment makes it no other job."""
    noted = text + _LABELS + json.dumps(regions.labels(), separators=(",", ":"))
    return noted if len(noted.encode()) <= _MAX_JOB_CHARACTERS else text


def note_of_lacking(query: Query) -> str:
    """A saved variable has every dimension of the result, and repeats its values along those that are not its own."""
    return _LACKING + json.dumps(found) if (found := lacking_in(query)) else ""


def lacking(catalog: Catalog, description: Description) -> dict[str, list[str]]:
    """Those that `note_of_lacking` has named for a dataset, by a job's names."""
    source = description.source
    if not (source.may_be_saved and description.levels and len(description.query().entries) > 1):
        return {}
    notes = (re.search(f"{_LACKING}(.*)", each.job) for each in catalog.saves(source))
    return next((json.loads(each[1]) for each in notes if each), {})


def as_variables(catalog: Catalog, description: Description) -> Query:
    """As `labelled`, and each with only its own dimensions."""
    query, levels = labelled(catalog, description.name, description.query()), description.levels
    entries = dict(query.entries)
    for name, dimensions in lacking(catalog, description).items():
        for each in (levels[each] for each in dimensions if each in levels and name in entries):
            entries[name] = substitute(entries[name], each.dimension, each.single(each.values[0]))
    return replace(query, entries=entries)


def labelled(catalog: Catalog, name: str, query: Query) -> Query:
    """A dataset's variables, whose `region` goes by its labels if a save made it, and those are known."""
    if not (level := query.levels().get("region")) or not (text := _first_job(catalog, name)):
        return query
    if noted := re.search(f"{_LABELS}(.*)$", text):
        features = [
            {"type": "Feature", "properties": {"name": each}, "geometry": None} for each in json.loads(noted[1])
        ]
        regions: Regions | None = Regions(json.dumps({"type": "FeatureCollection", "features": features}))
    else:
        regions = written.features_of([written.parse(text, catalog).get("group", {})])
    return query.map(partial(substitute, dimension="region", pick=replace(level, regions=regions)))


def _first_job(catalog: Catalog, name: str) -> str:
    (dataset,) = catalog.page(DescribeRequest(dataset=name, wants_coverage=True, saves_after=0)).datasets
    return next((each.job for each in dataset.made_by), "")


def _formulas(job: dict[str, Any]) -> list[tuple[str | None, dict[str, str]]]:
    return [(part.get("where"), part["compute"]) for part in (job, *job.get("with", {}).values())]


class SavedCoverage(PinnedCoverage):
    """A further save must have the first one's region. So a swath's omitted edges leave room, and then stay."""

    def __init__(self, catalog: Catalog, name: str, query: Query) -> None:
        super().__init__(catalog)
        self._name = name
        self._query = query
        self._heeds_notes = True
        self.has_changed_formulas = False

    def to_job(self) -> compiler.Compiled:
        """A dataset keeps its formulas, if they give the same values, or date from before its inputs had notes."""
        compiled = compiler.to_job(self._query, self, is_saved=True, expects_gaps=True)
        if not self._parts or _formulas(self._as_first_saved(compiled.job)) == _formulas(self._parts[0]):
            return compiled
        for self._heeds_notes, expects_gaps in (True, False), (False, True), (False, False):
            other = compiler.to_job(self._query, self, is_saved=True, expects_gaps=expects_gaps)
            if _formulas(other.job) == _formulas(self._parts[0]):
                return other
        return compiled

    def _as_first_saved(self, job: dict[str, Any]) -> dict[str, Any]:
        """Changes the job to write a variable's twin too, and to keep the gaps that `to_job` need not have."""
        first, is_written = self._parts[0]["compute"], isinstance(self._query.frame, written.ParsedJob)
        for name, formula in list(job["compute"].items()):
            own = {key: first[key] for key in (name, name + TWIN_SUFFIX) if key in first}
            read = own.get(name + TWIN_SUFFIX, own.get(name))
            if read in (formula, is_written and f"if(count(1) > 0, {formula}, null)") and own != {name: formula}:
                job["compute"] |= own
                self.has_changed_formulas = True
        return job

    def saved_periods(self, dataset: Stored) -> SavedPeriods | None:
        return super().saved_periods(dataset) if self._heeds_notes else None

    def saved_origin(self, reduction: Reduction) -> int | None:
        frame = as_reduction(self._query).frame
        if not isinstance(frame, Reduction) or not frame.shape.has_time:
            return None
        if isinstance(origin := empty_periods.origin_of_steps(frame), Reduction) and origin.time == reduction.time:
            for part in self._parts:
                if part.get("group", {}).get("time") == reduction.time and "time" in part:
                    return times.period_of(str(part["time"][0]), reduction.shape.calendar)[0]
        return None

    def widened(self, swath: Stored, area: Area, box: Box, size: int | None) -> Box:
        if all(None not in each for each in area.latitudes | area.longitudes) or (covered := self.box(swath)) is None:
            return box
        widest = area.widened(box, covered.arc)
        for saved in self._saved_boxes(swath, size):
            if widest.encloses(saved) and saved.encloses(box):
                has_more_boxes = size and saved.group_centres(size) != box.group_centres(size)
                if not (has_more_boxes and empty_boxes.are_pooled(self._query)):
                    return saved
        if size is None:
            return area.widened(box, covered.arc, covered.with_margin(TURN))
        margin = min(_MARGIN, _MARGIN_BOXES * size) if empty_boxes.are_unseen(self._query) else 0
        return area.widened(box, covered.arc, covered.with_margin(margin).whole_groups(size))

    def _saved_boxes(self, swath: Stored, size: int | None) -> Iterator[Box]:
        for part in self._parts:
            degrees = float(part.get("group", {}).get("degrees", 0))
            if part["from"] == swath.name and round(degrees * MICRO) == (size or 0):
                yield written.box_of(part)

    @cached_property
    def _parts(self) -> list[dict[str, Any]]:
        # The save itself says what is wrong with the name.
        with suppress(Refused):
            if text := _first_job(self.catalog, self._name):
                job = written.parse(text, self.catalog)
                return [job, *job.get("with", {}).values()]
        return []
