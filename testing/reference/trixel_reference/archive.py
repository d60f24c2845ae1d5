"""Datasets and their versions, held in memory."""

import re
from dataclasses import dataclass, field, replace
from pathlib import Path

from .calendars import parse_duration, parse_instant
from .cells import Schema
from .errors import require
from .files.layout import Hints, read_contents
from .files.series import may_replace, require_length
from .geometry.sphere import millimetres
from .jobs.execution import execute
from .jobs.stages import parse_with_stages


@dataclass
class Dataset:
    schema: Schema
    hints: Hints
    has_bounds: bool
    accumulation: int | None
    halo_millimetres: int
    halo_milliseconds: int
    history: list = field(default_factory=list)  # (version, key, the unit or None for a deletion)

    def live_at(self, snapshot):
        """The units by their keys, even those without a cell."""
        latest = {key: unit for version, key, unit in self.history if version <= snapshot}
        return {key: unit for key, unit in latest.items() if unit}

    def units_at(self, snapshot):
        live = self.live_at(snapshot)
        return [live[key] for key in sorted(live) if len(live[key].positions)]


class Archive:
    """Mirrors the system's commands. Whatever the system must refuse raises `Refused` and changes nothing.

    Versions count up from 1, unless `ingest` and `delete` are told the `version` that the system gave.
    """

    def __init__(self):
        self.datasets = {}
        self.version = 0

    def create(self, name, like, *, halo_km=0, halo_time="1h", **hints):
        """The hints are those of `files.layout.Hints`, named as the options of `dataset create` are."""
        require(re.fullmatch(r"[A-Za-z_]\w*", name, re.ASCII), f"{name!r} is not a valid name")
        require(name not in self.datasets, f"dataset {name!r} exists")
        hints = Hints(**hints)
        contents = read_contents(Path(like), hints)
        hints.variables = hints.variables or list(contents.schema.variables)
        hints.positions = "moving" if contents.schema.geometry == "swath" else "fixed"
        has_bounds = any(unit.bounds for unit in contents.units)
        halo = millimetres(halo_km), parse_duration(halo_time)
        self.datasets[name] = Dataset(contents.schema, hints, has_bounds, contents.accumulation, *halo)

    def alter(self, name, *, halo_km=None, halo_time=None):
        dataset = self.dataset(name)
        distance = dataset.halo_millimetres if halo_km is None else millimetres(halo_km)
        duration = dataset.halo_milliseconds if halo_time is None else parse_duration(halo_time)
        require(distance >= dataset.halo_millimetres and duration >= dataset.halo_milliseconds, "halos never narrow")
        dataset.halo_millimetres, dataset.halo_milliseconds = distance, duration

    def ingest(self, name, *files, version=None, **hints):
        """Any hints override the dataset's, for these files. `replace=True` replaces namesakes and other runs."""
        replaces_namesakes = hints.pop("replace", False)
        dataset = self.dataset(name)
        hints = ({"time": None, "timeless": False} if {"time", "timeless"} & set(hints) else {}) | hints
        contents = [read_contents(Path(file), replace(dataset.hints, **hints)) for file in files]
        for file, content in zip(files, contents, strict=True):
            require(content.schema == dataset.schema, f"{file} has another geometry, grid, calendar, units or scalars")
            grid = dataset.schema.grid
            require(not (grid and grid.is_contradicted_by(content.schema.grid)), f"{file} has other bounds in space")
            for variable, own in dataset.schema.variables.items():
                require(not own.contradicts(content.schema.variables[variable]), f"{file} is of another series")
            require_length(dataset.accumulation, content.units, dataset.schema.calendar)
        units = [unit for content in contents for unit in content.units]
        require(len({unit.key for unit in units}) == len(units), "a unit is twice in one ingest")
        before = dataset.live_at(self.version if version is None else version - 1)
        for unit in units:
            older = before.get(unit.key, unit)
            require(
                replaces_namesakes or may_replace(unit.experiment, older.experiment),
                "a step is there already, of another experiment",
            )
            require(replaces_namesakes or not unit.is_namesake_of(older), "a granule of that name has other times")
        return {
            "version": self._commit(dataset, {unit.key: unit for unit in units}, version),
            "cells": sum(len(unit.positions) for unit in units),
            "dropped": sum(content.dropped for content in contents),
            "replaced": sum(unit.key in before for unit in units),
        }

    def delete(self, name, *, time=None, granule=None, version=None):
        dataset = self.dataset(name)
        if dataset.schema.geometry == "swath":
            require(granule and not time, "a swath is deleted by granule")
            keys = [granule]
        else:
            require(time and not granule and not dataset.schema.timeless, "a timed grid is deleted by time")
            start, end = (parse_instant(text, dataset.schema.calendar) for text in time)
            require(start < end, "the start must be before the end")
            keys = [key for key in dataset.live_at(self.version) if start <= key < end]
        return {"version": self._commit(dataset, dict.fromkeys(keys), version)}

    def run(self, job, snapshot=None):
        """The job is a mapping, YAML or JSON text, or the `Path` of a file."""
        snapshot = self.version if snapshot is None else snapshot
        require(0 <= snapshot <= self.version, f"there is no version {snapshot}")
        return execute(parse_with_stages(job, self.dataset), snapshot)

    def dataset(self, name):
        require(name in self.datasets, f"there is no dataset {name!r}")
        return self.datasets[name]

    def _commit(self, dataset, changes, version):
        version = self.version + 1 if version is None else version
        dataset.history = sorted(
            [*dataset.history, *((version, key, unit) for key, unit in changes.items())], key=lambda entry: entry[0]
        )
        self.version = max(self.version, version)
        return version
