"""A job that the user wrote, as a dict or a file. The nodes check it; it is read here only to serve as a stage."""

import json
import os
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Protocol

import numpy as np
import yaml

from trixel.errors import bad_job
from trixel.query import regions
from trixel.query.area import MICRO, POLE, TURN, Arc, Box
from trixel.query.expression import Level
from trixel.query.frames import CYCLES, MAP, Shape, Stage
from trixel.query.regions import Regions


class Schema(Protocol):
    @property
    def shape(self) -> Shape: ...

    @property
    def levels(self) -> Mapping[str, Level]: ...


class _JobLoader(yaml.BaseLoader):
    """Keeps scalars as text, as the nodes do. YAML 1.1 would take an entry called `no` for False, and 010 for 8."""

    def construct_mapping(self, node: yaml.MappingNode, deep: bool = False) -> dict[Any, Any]:
        mapping = super().construct_mapping(node, deep)
        for key, value in node.value:
            if key.value == "regions" and isinstance(value, yaml.MappingNode):
                mapping["regions"] = yaml.safe_load(yaml.serialize(value))
        return mapping

    def construct_scalar(self, node: yaml.ScalarNode | yaml.MappingNode) -> Any:
        """Only a number that would be written back the same becomes one."""
        for kind in (int, float):
            try:
                if json.dumps(kind(node.value), allow_nan=False) == node.value:
                    return kind(node.value)
            except ValueError:
                continue
        return node.value


def parse(text: str) -> Any:
    try:
        return json.loads(text.removeprefix("\ufeff"))
    except ValueError:
        pass
    try:
        return yaml.load(text, _JobLoader)
    except yaml.YAMLError as error:
        raise bad_job(f"The job is not valid YAML or JSON: {error}") from None


def groups_of(job: Any) -> list[dict[str, Any]]:
    """The `group` of a job, and then those of its stages."""
    stages = job.get("with")
    parts = [job, *(stages.values() if isinstance(stages, dict) else ())]
    return [part["group"] for part in parts if isinstance(part, dict) and isinstance(part.get("group"), dict)]


@dataclass(frozen=True)
class WrittenJob:
    """`files` has the name and content of each file of regions that the text names."""

    text: str
    files: tuple[tuple[str, str], ...]
    describe: Callable[[str], Schema] = field(compare=False)

    @classmethod
    def read(cls, job: Mapping[str, Any] | str | os.PathLike[str], describe: Callable[[str], Schema]) -> "WrittenJob":
        if isinstance(job, Mapping):
            text, folder = json.dumps(dict(job), default=_plain), Path()
        else:
            text, folder = regions.read_text(Path(job)), Path(job).expanduser().parent
        document = parse(text)
        if not isinstance(document, dict) or not isinstance(document.get("compute"), dict):
            raise bad_job("A job needs at least 'from', a dataset, and 'compute', a mapping of names to formulas.")
        names = {group["regions"] for group in groups_of(document) if isinstance(group.get("regions"), str)}
        paths = {name: folder / name if (folder / name).exists() else Path(name) for name in sorted(names)}
        return cls(text, tuple((name, regions.read_text(path)) for name, path in paths.items()), describe)

    def document(self) -> dict[str, Any]:
        """A fresh copy, with the GeoJSON in place of the names of its files."""
        job: dict[str, Any] = parse(self.text)
        for group in groups_of(job):
            if isinstance(name := group.get("regions"), str):
                group["regions"] = regions.parse(dict(self.files)[name], name)
        return job

    def stage(self, kept: tuple[Level, ...]) -> Stage:
        return Stage(self, kept)

    @property
    def shape(self) -> Shape:
        return self._schema().shape

    def box(self) -> Box:
        """Its `region`."""
        try:
            edges = {"south": -90, "north": 90, "west": -180, "east": 180} | self.document().get("region", {})
            south, north, west, east = (round(float(edge) * MICRO) for edge in edges.values())
        except (OverflowError, TypeError, ValueError):
            raise bad_job("The job's region is malformed. Its explain() says how.") from None
        return Box(south, north - (north < POLE), Arc() if east - west == TURN else Arc.between(west, east - 1))

    def levels(self, kept: tuple[Level, ...]) -> tuple[Level, ...]:
        return tuple(self._schema().levels.values())

    def _schema(self) -> Schema:
        job = self.document()

        def describe(name: str) -> Schema:
            return _Result(job["with"][name], describe) if name in job.get("with", {}) else self.describe(name)

        try:
            return _Result(job, describe)
        except (AttributeError, KeyError, RecursionError, TypeError, ValueError):
            raise bad_job("The job is malformed. Its explain() says how.") from None


class _Result:
    """The dimensions of a job's result."""

    def __init__(self, job: dict[str, Any], describe: Callable[[str], Schema]) -> None:
        self._job, self._describe = job, describe
        group = job.get("group", {})
        time, grid = group.get("time"), group.get("grid")
        space = describe(grid).shape.space if isinstance(grid, str) else MAP if grid or "degrees" in group else ()
        calendar = describe(job["from"]).shape.calendar
        self.shape = Shape(calendar, time not in (None, *CYCLES), (group["keep"],) if "keep" in group else space)
        levels = [Level(time, CYCLES[time].values)] if time in CYCLES else []
        levels += [Level(name, self._labels(name, classes)) for name, classes in group.get("by", {}).items()]
        if "regions" in group:
            features = Regions(json.dumps(group["regions"]))
            levels.append(Level("region", range(len(features.labels())), features))
        self.levels = {level.dimension: level for level in levels}

    def _labels(self, name: str, classes: Any) -> tuple[float, ...] | range:
        if classes == "each":
            return self._members(self._job["for_each"][name])
        return self._members(classes["bins"][:-1] if "bins" in classes else classes["values"])

    def _members(self, members: Any) -> tuple[float, ...] | range:
        if not isinstance(members, str):
            return tuple(map(float, members))
        if ".." in members:
            first, last = members.split("..")
            return range(int(first), int(last) + 1)
        alias, dimension = members.split(".", 1)
        dataset = self._job.get("join", {}).get(alias, {}).get("dataset", alias)
        return self._describe(dataset).levels[dimension].values


def _plain(value: Any) -> Any:
    """What JSON has no form of its own for."""
    if isinstance(value, np.datetime64 | os.PathLike):
        return str(value)
    if isinstance(value, np.generic | np.ndarray | range):
        return np.asarray(value).tolist()
    if hasattr(value, "isoformat"):
        return value.isoformat()
    raise bad_job(f"A job cannot hold a {type(value).__name__}.")
