"""Random jobs over a `World`, with their edges on its awkward places and times."""

import json
import math
from datetime import datetime, timedelta
from functools import cache
from random import Random

import numpy as np
import yaml

from trixel_reference import Refused
from trixel_reference.geometry.htm import clearance
from trixel_reference.jobs.job import parse_job

from .random_expressions import Expressions
from .world import MIDNIGHTS, MILLISECOND

MATCHES = ("cell", "nearest", "radius", "trixel", "window", "offset")
_TIME_GROUPS = ["hour", "day", "month", "year", "hour_of_day", "day_of_year", "month_of_year"]
_MAX_GROUPS = 200_000


def random_jobs(world, archive, count, *, matches=MATCHES, groups=("degrees", "trixel", "regions"), quantiles=True):
    """Returns the texts of jobs that the reference accepts. Each is drawn from a seed of its own."""
    seeds = (f"{world.seed}-{'-'.join([*matches, *groups])}-{number}" for number in range(count))
    return [_Drawing(world, archive, seed, matches, groups, quantiles).text() for seed in seeds]


def assert_telling(reports):
    """Jobs that found nothing would agree with any system."""
    results = [report["expected"] for report in reports]
    with_values = [any(np.nan_to_num(values).any() for values in result.values.values()) for result in results]
    with_partners = [n < result.cells_scanned for result in results for n in result.unmatched.values()]
    assert sum(with_values) >= len(results) / 4 and sum(with_partners) >= len(with_partners) / 4


class _Drawing:
    def __init__(self, world, archive, seed, matches, groups, quantiles):
        self.world, self.archive, self.seed = world, archive, seed
        self.matches, self.groups, self.quantiles = matches, groups, quantiles
        self.random = Random(seed)
        self.pick = self.random.choice

    def text(self):
        while True:
            job = self._job()
            for candidate in [job, job | {"halo": "exchange"}][: 1 + (self.random.random() < 0.5)]:
                if self._is_acceptable(candidate):
                    return f"# seed {self.seed}\n" + yaml.safe_dump(candidate, sort_keys=False, width=1000)

    def _is_acceptable(self, job):
        try:
            parsed = parse_job(job, self.archive.dataset)
        except Refused:
            return False
        axes = (parsed.time_groups.dimensions | parsed.space_groups.dimensions).values()
        by_trixel = [(job["from"], job["group"]["trixel"])] if "trixel" in job.get("group", {}) else []
        for join in job.get("join", {}).values():
            by_trixel += [(name, join["level"]) for name in (job["from"], join["dataset"]) if "level" in join]
        is_small = math.prod(2000 if axis is None else len(axis) for axis in axes) <= _MAX_GROUPS
        return is_small and all(_has_certain_ids(self.archive, *each) for each in by_trixel)

    def _job(self):
        driver = self.pick(sorted(self.archive.datasets))
        joins = {f"p{n}": self._join(driver) for n in range(self.pick([1, 1, 1, 2, 3]) if self.matches else 0)}
        expressions = Expressions(self.random, [driver, *joins], self.quantiles)
        compute = {f"{alias}_wide": f"sum({alias}.wide)" for alias in [driver, *joins]}
        compute |= {f"{alias}_packed": f"mean({alias}.packed, lat + 100)" for alias in joins}
        compute |= {f"e{n}": expressions.entry() for n in range(6)}
        job = {
            "from": driver,
            "join": joins,
            "time": self._time(),
            "region": self._region() if self.random.random() < 0.4 else None,
            "where": expressions.condition() if self.random.random() < 0.4 else None,
            "group": self._group(),
            "compute": compute,
        }
        return {key: value for key, value in job.items() if value}

    def _join(self, driver):
        match = self.pick(self.matches)
        partner = driver if match in ("window", "offset") else self.pick(sorted(self.archive.datasets))
        dataset = self.archive.dataset(partner)
        join = {"dataset": partner, "match": match}
        if match in ("nearest", "radius"):
            # 27.79877 km is a quarter of a degree, the lattice's step, to the millimetre.
            join["km"] = self.pick([dataset.halo_millimetres / 1e6 or 40, 0.001, 27.79877, 55.59754, 50, 130, 400])
        if match == "trixel":
            join["level"] = self.pick(
                [0, 1, 2, 3, 5, 7, 12, 20] if dataset.schema.geometry == "swath" else [3, 4, 6, 9]
            )
        if match in ("window", "offset"):
            join |= {side: self.random.randint(-3 if match == "offset" else 0, 2) for side in ("rows", "columns")}
        if match in ("radius", "trixel", "window"):
            join["reduce"] = self.pick(["count", "sum", "mean", "min", "max"])
        if match != "offset":
            within = self.pick([None, "0s", "1799s", "30m", "1h", "1h", "2h", "12h", "1d"] + ["bounds"] * 6)
            join |= {"within": within} if within and (within != "bounds" or dataset.has_bounds) else {}
            join |= {"direction": "backward"} if self.random.random() < 0.25 else {}
        return join

    def _time(self):
        edges = [float(hour + off) for hour in MIDNIGHTS for off in (-12, -1, -0.5, 0, MILLISECOND, 0.5, 12)]
        hours = self.pick([(-48, 1500), (1380, 1476), sorted(self.random.sample(edges, 2))])
        times = [datetime(2016, 1, 1) + timedelta(milliseconds=round(hour / MILLISECOND)) for hour in hours]
        return [time.isoformat().removesuffix("T00:00:00") for time in times]

    def _point(self):
        """Often just where cells are."""
        lat, lon = self.pick(self.world.spots).tolist()
        lat, lon = (x + self.pick([0, 0, 0.25, -0.5, 1, -2.5, 7.5, -30, 60.123456]) for x in (lat, lon))
        return round(min(90, max(-90, lat)), 6), round((lon + 180) % 360 - 180, 6)

    def _region(self):
        (south, west), (north, east) = sorted([self._point(), self._point()])
        west, east = self.pick([(west, east), (east, west)])
        return {"south": south, "north": self.pick([north, 90]), "west": west, "east": 180 if east == -180 else east}

    def _group(self):
        group = {"time": self.pick(_TIME_GROUPS)} if self.random.random() < 0.6 else {}
        match self.pick([*self.groups * 4, None]):
            case "degrees":
                group["degrees"] = self.pick([0.25, 0.7, 1, 2.5, 5, 7, 30, 50, 180])
            case "trixel":
                group["trixel"] = self.pick([0, 1, 2, 3, 6, 11, 20])
            case "regions":
                group["regions"] = self._regions_file()
        return group

    def _regions_file(self):
        features = [{"type": "Feature", "properties": {}, "geometry": self._shape()} for _ in range(5)]
        path = self.world.folder / f"regions-{self.random.getrandbits(48):x}.geojson"
        path.write_text(json.dumps({"type": "FeatureCollection", "features": features}))
        return str(path)

    def _shape(self):
        """A triangle, a box with a slanted hole, or two boxes; wound either way."""

        def ring(*points):
            points = [[round(min(180, max(-180, x)), 6), round(min(90, max(-90, y)), 6)] for y, x in points]
            return [*points, points[0]][:: self.pick([1, -1])]

        def box(y, x, half):
            return ring((y - half, x - half), (y - half, x + half), (y + half, x + half), (y + half, x - half))

        y, x = self._point()
        half = self.pick([0.5, 1, 15, 45])
        match self.random.randrange(3):
            case 0:
                return {"type": "Polygon", "coordinates": [ring((y, x), (-60, x / 2 - 70), (75, x / 2 + 80))]}
            case 1 if abs(y) + half < 90 and abs(x) + half < 180:
                hole = ring((y - half / 2, x), (y, x + half / 2), (y + half / 2, x), (y, x - half / 2))
                return {"type": "Polygon", "coordinates": [box(y, x, half), hole]}
        return {"type": "MultiPolygon", "coordinates": [[box(y, x, half)], [box(-y, x - math.copysign(180, x), 30)]]}


@cache
def _has_certain_ids(archive, name, level):
    units = archive.dataset(name).units_at(archive.version)
    distinct = {id(unit.positions): unit.positions for unit in units}.values()
    return all(clearance(positions, level).min() > 2e-12 for positions in distinct)
