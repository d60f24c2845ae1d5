"""Random jobs with loops, time fields, groups by grid and by value, and aggregates of pairs."""

import math
from random import Random

import numpy as np

from trixel_reference import Refused
from trixel_reference.jobs.job import parse_job

from .fields import random_fields
from .files import Stored, write_grid, write_swath
from .random_expressions import Expressions
from .random_jobs import MATCHES, _Drawing, _has_certain_ids
from .world import MIDNIGHTS, World

LEVELS = {"plev": [850.0, 200.0, 500.0], "slot": [0, 1, 2, 12]}
LAYERED = ("model", "normal", "sounder")

_TIME_VALUES = ["year", "month", "day", "hour", "minute", "day_of_year", "days_in_month", "day_of_365", "time"]
_TIME_VALUES += ['(time - date("2016-02-28T23:30"))', "mod(hour + minute / 60 + lon / 15, 24)"]
_AGGREGATES = [f"{name}({{}}, {{}})" for name in ("cov", "slope", "corr", "at_max", "at_min")] * 2
_AGGREGATES += [
    f'quantile({{}}, {q}, "{method}")'
    for q, method in [(0.5, "linear"), (0.95, "median_unbiased"), (0.3, "hazen"), (0.01, "weibull"), (1, "linear")]
]


def with_levels(world: World) -> World:
    """Adds a grid, a timeless grid and a swath, whose variables `rate` and `wide` have further dimensions."""

    def fields(shape: tuple, names: tuple) -> dict:
        found = random_fields(world.random, shape)
        for name, further in (("rate", ("plev",)), ("wide", ("slot", "plev"))):
            stored = random_fields(world.random, (*shape, *(len(LEVELS[each]) for each in further)))[name]
            found[name] = Stored(stored.values, stored.attributes, (*names, *further))
        return found

    lat, lon, hours = np.arange(-88.0, 90, 8), np.arange(0.0, 360, 5), (MIDNIGHTS[:, None] + [-1, 0, 1.5]).ravel()
    shape, path = (len(hours), len(lat), len(lon)), {name: world.folder / f"{name}.nc" for name in LAYERED}
    write_grid(path["model"], lat, lon, hours, fields(shape, ("time", "lat", "lon")), levels=LEVELS)
    write_grid(path["normal"], lat + 1, lon - 2, None, fields(shape[1:], ("lat", "lon")), levels=LEVELS)
    places, times = world._off_inner_edges(*world._scatter((400,))), np.sort(world.random.choice(hours, 400))
    write_swath(path["sounder"], *places, times, fields((400,), ("scan",)), levels=LEVELS)
    world._add("model", [path["model"]], halo_km=900, halo_time="2h")
    world._add("normal", [path["normal"]], halo_km=500, timeless=True)
    world._add("sounder", [path["sounder"]], halo_km=100, halo_time="2h")
    return world


def random_analyses(world: World, archive, count: int, *, matches: tuple = MATCHES) -> list[str]:
    """Returns the texts of jobs that the reference accepts."""
    seeds = (f"{world.seed}-analysis-{'-'.join(matches)}-{number}" for number in range(count))
    groups = ("degrees", "trixel", "regions")
    return [AnalysisDrawing(world, archive, seed, matches, groups, True).text() for seed in seeds]


def random_running_jobs(world: World, archive, count: int) -> list[str]:
    seeds = (f"{world.seed}-running-{number}" for number in range(count))
    return [
        _RunningDrawing(world, archive, seed, MATCHES, ("degrees", "trixel", "regions"), True).text() for seed in seeds
    ]


def with_running(job: dict, random: Random, expressions: Expressions) -> dict:
    """Adds the running values a, b and c. The first two tell if any step comes out of its order, twice, or never."""
    x = expressions.variable()
    running = {
        "a": {
            "start": f"lat + hour + {random.choice([1, *(job.get('for_each') or ())])}",
            "next": f"b / 3 + if(missing({x}), lon, atan2({x}, 1))",
        },
        "b": {"start": 1, "next": "a - b / 7 + time"},
        "c": {"start": expressions.value(1), "next": f"if({expressions.condition()}, c + a, {expressions.value(1)})"},
    }
    return job | {"running": running, "restart": random.choice([None] * 4 + "hour day month season year 7h 5d".split())}


class _Expressions(Expressions):
    def __init__(self, random, aliases: list[str], names: list[str]):
        super().__init__(random, aliases, quantiles=False)
        self.names, self.aggregates = names, self.aggregates + _AGGREGATES

    def value(self, depth: int) -> str:
        if self.random.random() > 0.25:
            return super().value(depth)
        if depth == 0:
            return self.random.choice([*self.names, "null"])
        return f"{self.random.choice(['mod', 'atan2'])}({self.value(depth - 1)}, {self.value(depth - 1)})"


class AnalysisDrawing(_Drawing):
    def _is_acceptable(self, job: dict) -> bool:
        try:
            parsed = parse_job(job, self.archive.dataset)
        except Refused:
            return False
        axes = parsed.time_groups.dimensions | parsed.space_groups.dimensions
        lengths = [2000 if axis is None else len(axis) or 15 for axis in axes.values()]
        by_trixel = [(job["from"], job["group"]["trixel"])] if "trixel" in job.get("group", {}) else []
        for join in job.get("join", {}).values():
            by_trixel += [(name, join["level"]) for name in (job["from"], join["dataset"]) if "level" in join]
        is_small = math.prod([*lengths, *(len(by.labels) for by in parsed.by.values())]) <= 100_000
        return is_small and all(_has_certain_ids(self.archive, *each) for each in by_trixel)

    def _job(self) -> dict:
        driver = self.pick([*sorted(self.archive.datasets), *LAYERED, "model", "model", "model"])
        joins = {f"p{n}": self._join(driver) for n in range(self.pick([1, 1, 2]) if self.matches else 0)}
        for join in joins.values():
            if join["match"] in ("cell", "nearest", "radius") and self.random.random() < 0.5:
                join["dataset"] = self.pick(LAYERED)
        datasets = {driver: driver} | {alias: join["dataset"] for alias, join in joins.items()}
        layered = [alias for alias, name in datasets.items() if name in LAYERED]
        loops = self._loops(layered)
        names = [*loops, *loops, *([] if self.archive.dataset(driver).schema.timeless else _TIME_VALUES)]
        expressions = _Expressions(self.random, list(datasets), names)
        compute = {f"{alias}_{name}": f"sum({alias}.{name})" for alias in datasets for name in ("wide", "rate")}
        job = {
            "from": driver,
            "join": joins,
            "for_each": loops,
            "select": {alias: self._select(loops) for alias in layered},
            "time": self._time(),
            "region": self._region() if self.random.random() < 0.4 else None,
            "where": expressions.condition() if self.random.random() < 0.4 else None,
            "group": self._group() | self._by(loops, expressions),
            "compute": compute | {f"e{n}": expressions.entry() for n in range(4)},
        }
        job = self._regridded(job, expressions) if self.random.random() < 0.4 else job
        return {key: value for key, value in job.items() if value}

    def _regridded(self, job: dict, expressions: _Expressions) -> dict:
        group = {key: value for key, value in job["group"].items() if key in ("time", "by")}
        group["regrid"] = self.pick(["nearest", "bilinear", "conservative"])
        if self.random.random() < 0.7:
            group["grid"] = self._grid()
        else:
            places = [{"type": "Point", "coordinates": list(self._point())[::-1]} for _ in range(12)]
            group["regions"] = {
                "type": "FeatureCollection",
                "features": [{"type": "Feature", "geometry": each} for each in places],
            }
        expressions.names = [*expressions.names, "weight"]
        compute = {"w": "sum(weight)", "m": f"mean({expressions.variable()}, weight)", "e0": expressions.entry()}
        return job | {"group": group, "compute": job["compute"] | compute}

    def _loops(self, layered: list[str]) -> dict:
        levels = [f"{alias}.plev" for alias in layered] * 3 + [[500, 850], [200, 7]] * len(layered)
        loops = {"plev": self.pick([*levels, None]), "k": self.pick(["0..2", "-1..1", [12, 0.5], None, None])}
        return {name: members for name, members in loops.items() if members}

    def _select(self, loops: dict) -> dict:
        slots = [12, "1 + 1", "month", "hour", "mod(day, 3)", "floor(lat / 30)", "lon > 0", "k", "k", "k + hour"]
        select = {"slot": self.pick(slots)}
        if "plev" not in loops or self.random.random() < 0.2:
            select["plev"] = self.pick([200, 500, "if(hour < 1, 850, 200)", "plev + 300"])
        return select

    def _group(self) -> dict:
        group = super()._group()
        if self.random.random() < 0.5:
            group["time"] = self.pick(["step", "step", "season", "1h", "6h", "5d", "1000d"])
        if self.random.random() < 0.6:
            group = {key: value for key, value in group.items() if key == "time"} | {"grid": self._grid()}
        return group | ({"keep": self.pick(["lat", "lon"])} if self.random.random() < 0.3 else {})

    def _grid(self) -> str | dict:
        if self.random.random() < 0.6:
            return self.pick(sorted(self.archive.datasets))
        lat = self.pick([(-90, 10, 19), (-85, 10, 18), (-1.000001, 0.250001, 9), (30, 45, 2), (-90, 7.5, 20)])
        lon = self.pick(
            [(0, 10, 36), (-177.5, 5, 72), (170, 0.750001, 30), (0, 100, 4), (350, 2.5, 12), (-180, 30, 11)]
        )
        keys = ("start", "step", "count")
        return {"lat": dict(zip(keys, lat, strict=True)), "lon": dict(zip(keys, lon, strict=True))}

    def _by(self, loops: dict, expressions: _Expressions) -> dict:
        by = {name: "each" for name in loops if self.random.random() < 0.6}
        for name in ("b0", "b1")[: self.pick([0, 0, 1, 1, 2])]:
            of = self.pick([expressions.variable(), expressions.value(1), *expressions.names[:1], "hour", "lat"])
            groups = [{"values": "0..2"}, {"values": [23, 0, 1, 500]}, {"bins": [-1, 0, 1, 280]}, {"bins": [0, 0.5]}]
            by[name] = {"of": of} | self.pick(groups)
        return {"by": dict(self.random.sample(list(by.items()), len(by)))} if by else {}


class _RunningDrawing(AnalysisDrawing):
    def _job(self) -> dict:
        job = super()._job()
        aliases, names = [job["from"], *job["join"]], [*job.get("for_each", ()), *_TIME_VALUES]
        job = with_running(job, self.random, _Expressions(self.random, aliases, names))
        using = _Expressions(self.random, aliases, list("abc"))
        job["compute"] = {"ab": "sum(a * b)", "c": "mean(c)", "e0": using.entry(), "e1": using.entry()}
        job["where"] = self.pick([None, None, "a > 0", using.condition()])
        if self.random.random() < 0.2:
            job["group"] = job.get("group", {}) | {"by": {"odd": {"of": "floor(mod(b, 3))", "values": "0..1"}}}
        return {key: value for key, value in job.items() if value}
