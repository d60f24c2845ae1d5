"""Rectilinear grids and `match: cell`: every expression, grouping and aggregate, bit for bit."""

import numpy as np
import pytest

from harness.files import Stored, write_grid
from harness.random_jobs import assert_telling, random_jobs
from harness.world import World

pytestmark = pytest.mark.usefixtures("one_jvm")
TILE_SIZE = "base"  # Larger and older datasets have these, and the jobs cross more edges.

ALWAYS = ["2015-12-01", "2016-04-01"]


@pytest.fixture(scope="module")
def world(mirror, seed):
    return World(seed, mirror.folder).with_grids().load(mirror)


@pytest.mark.parametrize("matches", [(), ("cell",)], ids=["alone", "joined"])
def test_random_jobs(mirror, world, job_count, matches):
    jobs = random_jobs(world, mirror.reference, job_count, matches=matches, groups=("degrees",), quantiles=False)
    assert_telling(mirror.check_all(jobs))


def test_sums_are_exact_where_doubles_would_be_wrong(mirror, world):
    compute = {name: f"{name}(even.wide)" for name in ("sum", "mean", "var", "std")}
    report = mirror.check({"from": "even", "time": ALWAYS, "group": {"degrees": 10}, "compute": compute})
    steps = [unit.values["wide"] for unit in mirror.reference.dataset("even").units_at(report["snapshot"])]
    in_doubles = np.nansum(np.reshape(steps, (-1, 18, 2, 36, 2)), axis=(0, 2, 4))
    exact = report["expected"].values["sum"]
    assert np.isclose(in_doubles, exact).mean() > 0.5 and (in_doubles != exact).mean() > 0.1


def test_every_time_grouping(mirror, world):
    groupings = ["hour", "day", "month", "year", "hour_of_day", "day_of_year", "month_of_year"]
    mirror.check_all(
        {
            "from": name,
            "time": ["2015-12-31T11:30:00Z", "2016-03-01T12:00:01Z"],
            "group": {"time": grouping},
            "compute": {"n": f"count({name}.rate)", "x": f"sum({name}.wide)"},
        }
        for name, grouping in zip(["arctic", "daily"] * 4, [*groupings, "day"], strict=True)
    )


def test_every_function_on_extreme_numbers(mirror, tmp_path, random):
    """One cell to a group, so that no wrong bit can hide in an aggregate."""
    edges = [0, -0.0, 1, -1, 2, 0.5, 3, 63, 64, 2.0**53, -(2.0**63), 1e22, 1e308, -1e308, 5e-324, 709.9, -745, np.nan]
    wild = random.normal(size=42) * 10.0 ** random.integers(-4, 12, 42)
    x, y = np.meshgrid([*edges, *wild], [*edges, *random.normal(0, 5, 42)])
    file = write_grid(tmp_path / "f.nc", np.arange(60) - 30, np.arange(60) * 6, None, {"x": x, "y": y})
    mirror.load("f", file, timeless=True)
    forms = [f"f.x {operator} f.y" for operator in "+ - * / == != < <= > >= and or".split()]
    forms += [f"{name}(f.x)" for name in "abs sqrt floor missing radians exp log sin cos - not".split()]
    forms += [f"{name}(f.x, f.y)" for name in ("least", "greatest", "pow")]
    forms += ["bits(f.x, f.y, 1)", "bits(floor(f.x), 0, f.y)", "bits(f.x, 1, 63)", "if(f.x, f.y, 1 / 0)"]
    forms += ["f.x * f.y + f.x", "f.x - f.y - 1", "f.x / f.y * f.x", "1 / (f.x * f.y)", "0 <= f.x < f.y", "-f.x * -2"]
    forms += ["not f.x == f.y", "f.x or f.y and 0", "missing(f.x * f.y)", "pow(f.y, f.x)", "lat * lon", "f.x + 1e-320"]
    compute = {f"e{number}": f"max({form})" for number, form in enumerate(forms)}
    mirror.check({"from": "f", "group": {"degrees": 1}, "compute": compute})


def test_aggregates_at_the_ends_of_the_range(mirror, tmp_path):
    """Each group's cells are far apart in time, so they meet only when partial results are merged."""
    groups = [
        [1e308, 1e308, -1e308],
        [1e308, 1e308, 1],
        [2.0**53, 1, 5e-324],
        [2.0**53, 1, 0],
        [1e300, 1e-300, -1e300],
        [5e-324, 1e-323, 5e-324],
        [1e-160, 2e-160, 4e-160],
        [1e200, 1e200, 1e200],
        [1e155, -1e155, 0],
        [1e15 + 1, 1e15 + 2, 1e15 + 4],
        [-0.0, -0.0, np.nan],
        [np.nan, np.inf, -np.inf],
    ]
    x = Stored(np.transpose(groups).reshape(3, 2, 6))
    mirror.load("ends", write_grid(tmp_path / "ends.nc", [-45, 45], np.arange(6) * 60, [0, 700, 1400], {"x": x}))
    compute = {name: f"{name}(ends.x)" for name in ("count", "min", "max", "sum", "mean", "var", "std")}
    compute |= {"weighted": "mean(ends.x, ends.x)", "negated": "-sum(ends.x)", "empty": "missing(sum(ends.x)) + 1"}
    mirror.check({"from": "ends", "time": ALWAYS, "group": {"degrees": 60}, "compute": compute})


EXTENTS = {
    "short_of_the_poles": ([-80, -70, 70, 80], [-120, -40, 0, 40, 120]),
    "reaching_the_poles": ([-80.000001, -70, 70, 80.000001], [-120, -40.000001, 0, 40.000001, 120]),
    "on_the_poles": ([90, 0.000001, -90], [0, 90, 180, 270]),
    "two_columns": ([-1, 2], [-90, 90]),
    "equal_seams": ([-30, 0.000003], [-170, -160, 10, 20]),
    "across_the_antimeridian": ([10, 20], [165, -175, 175]),
}


@pytest.mark.parametrize("name", EXTENTS)
def test_extents_end_at_the_right_microdegree(mirror, tmp_path, name):
    def round_edges(centres, *others):
        centres = np.sort(centres)
        ends = 1.5 * centres[[0, -1]] - 0.5 * centres[[1, -2]]
        edges = np.concatenate([(centres[1:] + centres[:-1]) / 2, ends, others])
        return np.unique(np.rint(edges[:, None] * 1e6) + [-1, 0, 1])

    lat, lon = EXTENTS[name]
    numbers = np.arange(len(lat) * len(lon), dtype=float).reshape(len(lat), -1)
    mirror.load(name, write_grid(tmp_path / "grid.nc", lat, lon, None, {"number": numbers}), timeless=True)
    rows = np.unique(round_edges(lat, -90, 90).clip(-90e6, 90e6)) / 1e6
    columns = np.unique(round_edges(lon, 180, -45, 170, -170, 25, 5) % 360e6) / 1e6
    weights = np.random.default_rng(0).random((len(rows), len(columns)))
    mirror.load(
        f"{name}_probe", write_grid(tmp_path / "probe.nc", rows, columns, None, {"weight": weights}), timeless=True
    )
    compute = {"x": f"sum({name}.number * {name}_probe.weight)", "n": f"count({name}.number)"}
    job = {"from": f"{name}_probe", "join": {name: {"match": "cell"}}, "group": {"degrees": 5}, "compute": compute}
    mirror.check(job)
