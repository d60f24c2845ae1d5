"""Random jobs in several stages, which drive each other and are joined in every way."""

import math
from random import Random

import yaml

from trixel_reference import Refused
from trixel_reference.jobs.job import parse_job
from trixel_reference.jobs.stages import Stage

from .fields import NAMES
from .random_analyses import AnalysisDrawing, with_running
from .random_expressions import Expressions
from .world import World

_MAX_VALUES = 40_000


def random_staged_jobs(world: World, archive, count: int) -> list[str]:
    return [_Stages(world, archive, f"{world.seed}-stages-{number}").text() for number in range(count)]


class _Stages:
    """Each stage has the same variables as the datasets, and reads the stage before it."""

    def __init__(self, world: World, archive, seed: str):
        self.archive, self.seed, self.random = archive, seed, Random(seed)
        self.pick = self.random.choice
        self.parts = AnalysisDrawing(world, archive, seed, (), ("degrees",), False)
        self.regions = self.parts._regions_file()
        self.stages: dict[str, Stage] = {}

    def text(self) -> str:
        written = {}
        for number in range(self.pick([2, 2, 3, 4])):
            written[f"s{number}"], self.stages[f"s{number}"] = self._stage()
        _, outer = written.popitem()
        return f"# seed {self.seed}\n" + yaml.safe_dump({"with": written} | outer, sort_keys=False, width=1000)

    def _find(self, name: str):
        return self.stages.get(name) or self.archive.dataset(name)

    def _stage(self) -> tuple[dict, Stage]:
        while True:
            job = self._job()
            try:
                stage = Stage(parse_job(job, self._find))
            except Refused:
                continue
            axes = stage.job.time_groups.dimensions | stage.job.space_groups.dimensions
            if math.prod(len(axis) or 15 for axis in axes.values()) * 2 ** len(stage.job.by) <= _MAX_VALUES:
                return job, stage

    def _job(self) -> dict:
        last = list(self.stages)[-1:]
        driver = self.pick([*sorted(self.archive.datasets), *last * 20, *self.stages])
        partners = [*last, *self.random.sample([*self.stages, "even", "land"], self.pick([0, 0, 1]))]
        joins = {f"p{number}": self._join(name) for number, name in enumerate(partners)}
        datasets = {driver: driver} | {alias: join["dataset"] for alias, join in joins.items()}
        expressions = Expressions(self.random, list(datasets), quantiles=False)
        plain = [f"sum({alias}.wide)" for alias in datasets] + [f"mean({alias}.packed)" for alias in reversed(datasets)]
        job = {
            "from": driver,
            "join": joins,
            "for_each": {"k": [1, 2]} if self.random.random() < 0.3 else None,
            "select": {alias: chosen for alias, name in datasets.items() if (chosen := self._select(name))},
            "time": self.pick([None, self.parts._time(), ["2015-12-30T05:00", "2016-03-03"]]),
            "region": self.parts._region() if self.random.random() < 0.2 else None,
            "group": self._group(),
            "compute": dict(
                zip(
                    NAMES,
                    [self.pick(plain), expressions.entry(), plain[len(datasets)], f"count({expressions.variable()})"],
                    strict=True,
                )
            ),
        }
        if self.random.random() < 0.4:
            job = with_running(job, self.random, expressions)
            job["compute"][NAMES[0]] += " + sum(a * b)"
        return {key: value for key, value in job.items() if value}

    def _join(self, name: str) -> dict:
        reduce = {"reduce": self.pick(["count", "sum", "mean", "min", "max"])}
        near = {"rows": self.pick([0, 0, 1]), "columns": self.pick([0, 1, 2])}
        matches = [{"match": "cell"}] * 4 + [{"match": "nearest", "km": self.pick([300, 3000])}]
        matches += [{"match": "radius", "km": 700} | reduce, {"match": "trixel", "level": 0} | reduce]
        matches += [{"match": "window"} | near | reduce, {"match": "offset"} | near] * 2
        join = {"dataset": name} | (self.pick(matches) if name in self.stages else matches[0])
        if join["match"] == "trixel" and len(self._find(name).schema.positions) > 200:
            return self._join(name)
        within = self.pick([None, "bounds", "bounds", "1h", "12h", "40d" if "reduce" not in join else "1d"])
        return join | ({"within": within} if within else {})

    def _select(self, name: str) -> dict:
        further = {
            key: values for each in self._find(name).schema.variables.values() for key, values in each.further.items()
        }
        formulas = {"month_of_year": "month", "hour_of_day": "hour", "day_of_year": "day_of_365", "region": "lat > 0"}
        return {
            key: self.pick([float(self.pick(values)), *[formulas.get(key, "k")] * 2]) for key, values in further.items()
        }

    def _group(self) -> dict:
        grid = {"grid": self.pick([self.parts._grid(), *list(self.stages)[-1:]])}
        keep = {"keep": self.pick(["lat", "lon"])}
        degrees = {"degrees": self.pick([5, 7.5, 30, 180])}
        regrid = {"regrid": self.pick(["nearest", "bilinear", "conservative"])}
        space = self.pick(
            [{}, grid, grid, grid | keep, grid | regrid, degrees, degrees | keep, {"regions": self.regions}]
        )
        time = self.pick(
            [None, "step", "step", "day", "month", "season", "5d", "month_of_year", "hour_of_day", "day_of_year"]
        )
        by = self.pick([None, None, None, {"k": "each"}, {"b": {"of": "1 + (lon > 0)", "values": [2, 1]}}])
        return space | {key: value for key, value in {"time": time, "by": by}.items() if value}
