"""A job that the user wrote, as a dict or a file. The nodes parse and check it; here it only serves as a stage."""

import json
import os
import re
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path
from typing import Any, Protocol

import numpy as np

from trixel.errors import bad_job
from trixel.labels import Meaning
from trixel.query import regions
from trixel.query.area import MICRO, POLE, TURN, Arc, Box
from trixel.query.expression import Level
from trixel.query.frames import CYCLES, MAP, Degrees, Shape, Stored, WrittenJob
from trixel.query.regions import Regions


class Schema(Protocol):
    @property
    def shape(self) -> Shape: ...

    @property
    def levels(self) -> Mapping[str, Level]: ...


class Described(Schema, Protocol):
    @property
    def source(self) -> Stored: ...


class Nodes(Protocol):
    def describe(self, name: str) -> Described: ...

    def parse(self, text: str) -> str:
        """A job as JSON, with every scalar as the string that was written."""


def parse(text: str, nodes: Nodes) -> dict[str, Any]:
    job: dict[str, Any] = _with_numbers(json.loads(nodes.parse(text)))
    for group in groups_of(job):
        if isinstance(source := group.get("regions"), str) and source.lstrip().startswith("{"):
            group["regions"] = regions.parse(source, "The regions")
    return job


def _with_numbers(value: Any) -> Any:
    """Only a number that would be written back the same becomes one."""
    if isinstance(value, dict):
        return {key: _with_numbers(each) for key, each in value.items()}
    if isinstance(value, list):
        return list(map(_with_numbers, value))
    for kind in (int, float):
        with suppress(ValueError):
            if json.dumps(kind(value), allow_nan=False) == value:
                return kind(value)
    return value


def groups_of(job: Any) -> list[dict[str, Any]]:
    """The `group` of a job, and then those of its stages."""
    stages = job.get("with")
    parts = [job, *(stages.values() if isinstance(stages, dict) else ())]
    return [part["group"] for part in parts if isinstance(part, dict) and isinstance(part.get("group"), dict)]


def box_of(job: Mapping[str, Any]) -> Box:
    """The `region` of a job or stage."""
    try:
        edges = {"south": -90, "north": 90, "west": -180, "east": 180} | job.get("region", {})
        south, north, west, east = (round(float(edge) * MICRO) for edge in edges.values())
    except (OverflowError, TypeError, ValueError):
        raise bad_job("The job's region is malformed. Its explain() says how.") from None
    return Box(south, north - (north < POLE), Arc() if east - west == TURN else Arc.between(west, east - 1))


def features_of(groups: list[dict[str, Any]]) -> Regions | None:
    """The labelled regions of these groups, if they stand in the job, and all are the same."""
    found = {
        None
        if isinstance(source := group["regions"], str)
        else regions.regions(source, name=str(group.get("label", "name")))
        for group in groups
        if "regions" in group
    }
    return found.pop() if len(found) == 1 else None


@dataclass(frozen=True)
class ParsedJob(WrittenJob):
    """`parsed` is the text as JSON. `files` has the name and content of each file of regions that it names.

    `described` has the datasets from which its dimensions have been taken.
    """

    text: str
    parsed: str
    files: tuple[tuple[str, str], ...]
    nodes: Nodes = field(compare=False)
    described: dict[str, Described] = field(compare=False, default_factory=dict)

    @classmethod
    def read(cls, job: Mapping[str, Any] | str | os.PathLike[str], nodes: Nodes) -> "ParsedJob":
        if isinstance(job, Mapping):
            text, folder = json.dumps(dict(job), default=_plain), Path()
            document = json.loads(text)
        else:
            text, folder = regions.read_text(Path(job)), Path(job).expanduser().parent
            document = parse(text, nodes)
        if not isinstance(document.get("compute"), dict):
            raise bad_job("A job needs at least 'from', a dataset, and 'compute', a mapping of names to formulas.")
        names = {group["regions"] for group in groups_of(document) if isinstance(group.get("regions"), str)}
        paths = {name: folder / name if (folder / name).exists() else Path(name) for name in sorted(names)}
        files = tuple((name, regions.read_text(path)) for name, path in paths.items())
        return cls(text, json.dumps(document), files, nodes)

    def document(self) -> dict[str, Any]:
        job: dict[str, Any] = json.loads(self.parsed)
        for group in groups_of(job):
            if isinstance(name := group.get("regions"), str):
                group["regions"] = regions.parse(dict(self.files)[name], name)
        return job

    def datasets(self) -> list[Stored]:
        return [each.source for each in self.described.values()]

    @property
    def shape(self) -> Shape:
        return self._schema().shape

    def box(self) -> Box:
        """Holds the centres of its groups. Those of the outer boxes of `degrees` may lie outside its `region`."""
        box = box_of(self.document())
        degrees = self._schema().degrees
        return box.group_centres(degrees.microdegrees) if degrees else box

    def levels(self, kept: tuple[Level, ...]) -> tuple[Level, ...]:
        return tuple(self._schema().levels.values())

    def _schema(self) -> "_Result":
        job = self.document()

        @cache
        def describe(name: str) -> Schema:
            if name in job.get("with", {}):
                return _Result(job["with"][name], describe)
            if name not in self.described:
                self.described[name] = self.nodes.describe(name)
            return self.described[name]

        try:
            return _Result(job, describe)
        except (AttributeError, KeyError, OverflowError, RecursionError, TypeError, ValueError):
            raise bad_job("The job is malformed. Its explain() says how.") from None


class _Result:
    """The dimensions of a job's result."""

    def __init__(self, job: dict[str, Any], describe: Callable[[str], Schema]) -> None:
        self._job, self._describe = job, describe
        group = job.get("group", {})
        time, grid = group.get("time"), group.get("grid")
        self.degrees = Degrees(round(float(group["degrees"]) * MICRO)) if "degrees" in group else None
        shape = Shape(describe(job["from"]).shape.calendar, time not in (None, *CYCLES), MAP if grid else ())
        if isinstance(grid, str):
            shape = describe(grid).shape._replace(calendar=shape.calendar, has_time=shape.has_time)
        elif self.degrees:
            shape = shape._replace(space=MAP, axes=self.degrees.axes())
        self.shape = shape._replace(space=(group["keep"],)) if "keep" in group else shape
        levels = [Level(time, CYCLES[time].values)] if time in CYCLES else []
        levels += [
            Level(
                name,
                self._labels(name, classes),
                self._kept_regions(classes) if name == "region" else None,
                self._meaning(name, classes),
            )
            for name, classes in group.get("by", {}).items()
        ]
        if "regions" in group:
            features = regions.regions(group["regions"], name=str(group.get("label", "name")))
            levels.append(Level("region", range(len(features.labels())), features))
        self.levels = {level.dimension: level for level in levels}

    def _kept_regions(self, classes: Any) -> Regions | None:
        """Those of the stages whose `region` is picked by the formula of these classes."""
        job = self._job
        key = "region" if classes == "each" else "values" in classes and classes["of"]
        joined = {alias: join.get("dataset", alias) for alias, join in job.get("join", {}).items()}
        picked = (
            self._describe(dataset).levels.get("region")
            for alias, dataset in ({job["from"]: job["from"]} | joined).items()
            if job.get("select", {}).get(alias, {}).get("region", "region") == key
        )
        found = {level.regions for level in picked if level and level.regions}
        members = set(self._labels("region", classes))
        return next((each for each in found if len(found) == 1 and members <= {*range(len(each.labels()))}), None)

    def _labels(self, name: str, classes: Any) -> tuple[float, ...] | range:
        if classes == "each":
            return self._members(self._job["for_each"][name])
        return self._members(classes["bins"][:-1] if "bins" in classes else classes["values"])

    def _meaning(self, name: str, classes: Any) -> Meaning:
        """That of its set; or else of its loop variable's set, or of the levels which that variable picks."""
        job, loop = self._job, name if classes == "each" else "values" in classes and str(classes["of"])
        sets = [] if classes == "each" or not loop else [classes["values"]]
        if loop in job.get("for_each", {}):
            sets.append(job["for_each"][loop])
            joined = {alias: join.get("dataset", alias) for alias, join in job.get("join", {}).items()}
            for alias, dataset in ({job["from"]: job["from"]} | joined).items():
                picks = job.get("select", {}).get(alias, {})
                sets += [f"{alias}.{each}" for each in self._describe(dataset).levels if picks.get(each, each) == loop]
        return next((found for each in sets if (found := self._meaning_of(each)) != Meaning()), Meaning())

    def _meaning_of(self, members: Any) -> Meaning:
        if isinstance(members, str):
            return Meaning() if ".." in members else self._level(members).meaning
        if labels := _texts_in(members):
            return Meaning(texts=tuple(zip(self._members(members), labels, strict=True)))
        return Meaning(str(members.get("units", "")) if isinstance(members, dict) else "")

    def _members(self, members: Any) -> tuple[float, ...] | range:
        if isinstance(members, dict) and "values" in members:
            members = members["values"]
        elif labels := _texts_in(members):
            return range(len(labels))
        if not isinstance(members, str):
            return tuple(map(float, members))
        if ".." in members:
            first, last = members.split("..")
            return range(int(first), int(last) + 1)
        return self._level(members).values

    def _level(self, named: str) -> Level:
        alias, dimension = named.split(".", 1)
        dataset = self._job.get("join", {}).get(alias, {}).get("dataset", alias)
        return self._describe(dataset).levels[dimension]


def _texts_in(members: Any) -> list[str]:
    """The labels that a set lists, if it has any of text."""
    if isinstance(members, dict):
        return [str(each) for each in members.get("labels", ())]
    texts = [] if isinstance(members, str) else [str(each) for each in members]
    return [] if all(re.fullmatch(r"[+-]?[\d.]+([eE][+-]?\d+)?", each) for each in texts) else texts


def _plain(value: Any) -> Any:
    """What JSON has no form of its own for."""
    if isinstance(value, np.datetime64 | os.PathLike):
        return str(value)
    if isinstance(value, np.generic | np.ndarray | range):
        return np.asarray(value).tolist()
    if hasattr(value, "isoformat"):
        return value.isoformat()
    raise bad_job(f"A job cannot hold a {type(value).__name__}.")
