"""Valid jobs that would take more than a node's heap. Each gives the reference's bits or is refused; no node dies."""

import json

import numpy as np
import pytest

from harness.bare import error_code, grpc, new_id
from harness.cluster import PATIENCE_SECONDS, concurrently
from harness.costly import (
    BY_REGIONS,
    RAIN,
    SMALL_BOX,
    fetch,
    load_rain,
    overlapping,
    quantiles,
    regions,
    submission,
    zigzag,
)
from harness.files import Stored, write_grid

TWO_DAYS = ["2016-01-03", "2016-01-05"]


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 3, "nodes_per_site": 1, "heap": "512m"}


@pytest.fixture(scope="module", autouse=True)
def rain(mirror, seed):
    load_rain(mirror, seed)


def by_regions(mirror, text, compute=None):
    path = mirror.folder / f"{new_id()}.geojson"
    path.write_text(text)
    return RAIN | {"group": {"regions": path.name}, "compute": compute or {"m": "mean(rain.v)"}}


def assert_too_large(mirror, job, cause):
    path = mirror.write(job)
    outcome = mirror.cluster.call("run", path, "-o", path.with_suffix(".nc"), json=True)
    message = outcome.failed()
    assert json.loads(outcome.stdout)["error"]["code"] == "LIMIT_EXCEEDED" and cause in message, message


def test_overlapping_regions_are_refused_only_when_they_cannot_fit(mirror, assert_healthy):
    assert_too_large(mirror, by_regions(mirror, overlapping(100_000)), "regions")
    assert_too_large(mirror, by_regions(mirror, overlapping(20_000)), "regions that overlap")
    mirror.check(by_regions(mirror, overlapping(1000)) | {"region": SMALL_BOX})
    assert_healthy()


def test_a_submitted_job_that_cannot_fit_says_so_when_it_is_fetched(mirror):
    job = mirror.cluster.json("submit", mirror.write(by_regions(mirror, overlapping(20_000))))["job"]
    assert "regions that overlap" in mirror.cluster.call("result", job, "-o", mirror.folder / "none.nc").failed()


def test_a_lone_job_with_long_axes_runs_or_is_refused_at_once(mirror):
    def on_grid(columns):
        axes = {"lat": {"start": 44, "step": 2, "count": 2}, "lon": {"start": -30, "step": 0.0001, "count": columns}}
        return RAIN | {"group": {"grid": axes}, "compute": {"n": "count(rain.v)"}}

    mirror.check(on_grid(350_000))
    assert_too_large(mirror, on_grid(900_000), "memory")


def test_900_quantiles_of_a_thousand_groups_are_computed(mirror, assert_healthy):
    region = {"south": 0, "north": 24, "west": 0, "east": 42}
    mirror.check(RAIN | {"region": region, "group": {"degrees": 1}, "compute": quantiles(900)})
    assert_healthy()


def test_many_aggregates_of_many_regions_are_refused(mirror):
    """A chunk holds all regions, however much each needs."""
    triangles = [[[x, y], [x + 1, y], [x, y + 1]] for x in range(-100, 100) for y in range(-50, 50)]
    assert_too_large(mirror, by_regions(mirror, regions(triangles), quantiles(1000)), "fewer aggregates")


def test_sums_that_span_all_of_float64_are_refused(mirror, seed):
    """The steps lie in two buckets. A holder would finish a group that lies in one, and so keep no sums for it."""
    values = np.random.default_rng(seed).gamma(1, 2, (24, 180, 360)).astype(np.float32)
    grid = np.arange(-89.5, 90), np.arange(-179.5, 180), np.arange(60, 84)
    mirror.load("later", write_grid(mirror.folder / "later.nc", *grid, {"v": values}))
    wide = "if(rain.v > 2, 1e300, if(rain.v > 1, 1, 1e-300)) * rain.v"
    job = RAIN | {"group": {"degrees": 1}, "compute": {f"s{i}": f"sum({wide} * {i + 1})" for i in range(12)}}
    later = {name: formula.replace("rain.", "later.") for name, formula in job["compute"].items()}
    assert_too_large(mirror, job | {"from": "later", "time": TWO_DAYS, "compute": later}, "exact sums")
    mirror.check(job | {"region": SMALL_BOX})


def test_a_filter_of_thousands_of_parts_is_refused(mirror):
    """Each part has arrays of its own, though the job has few different steps."""
    parts = " and ".join(["(" + " and ".join(["lon < rain.v"] * 50) + ")"] * 48)
    assert_too_large(mirror, RAIN | {"where": parts, "compute": {"n": "count(rain.v)"}}, "formulas")


def test_64_joins_are_computed(mirror, assert_healthy):
    joins = {f"p{i}": {"dataset": "rain", "match": "cell", "within": "1h"} for i in range(64)}
    total = " + ".join(f"{alias}.v" for alias in joins)
    mirror.check(RAIN | {"join": joins, "region": SMALL_BOX, "compute": {"s": f"sum({total})"}})
    assert_healthy()


def test_a_small_job_on_a_very_fine_timeless_grid_is_computed(mirror, assert_healthy):
    """The grid has 40,500 patches, all in one tile. A job on all of them fits, unless it has many joins."""
    lat, lon = 10 + 2e-6 * np.arange(40), 10 + 2e-6 * np.arange(1_296_000)
    values = np.broadcast_to((np.arange(len(lon)) // 7 % 2).astype(np.int8), (len(lat), len(lon)))
    path = write_grid(mirror.folder / "fine.nc", lat, lon, None, {"v": Stored(values)})
    mirror.cluster.call("dataset", "create", "fine", like=path, timeless=True).succeeded()
    mirror.cluster.call("ingest", "fine", path).succeeded()

    region = {"south": 10, "north": 10.00005, "west": 11, "east": 11.0002}
    job = {"from": "fine", "join": {"p": {"dataset": "fine", "match": "cell"}}, "compute": {"s": "sum(fine.v + p.v)"}}
    for report in concurrently(lambda _: mirror.run(job | {"region": region}, ".csv"), range(3)):
        assert report["cells_scanned"] == 2500
        assert float(report["output"].read_text().split()[-1]) == 2 * values[:25, 500_000:500_100].sum()
    whole = mirror.run(job, ".csv")
    assert whole["cells_scanned"] == values.size
    assert float(whole["output"].read_text().split()[-1]) == 2 * values.sum()
    joins = {f"p{i}": {"dataset": "fine", "match": "cell"} for i in range(64)}
    total = " + ".join(f"{alias}.v" for alias in joins)
    assert_too_large(mirror, job | {"join": joins, "compute": {"s": f"sum({total})"}}, "'region'")
    assert_healthy()


def outcome_of(call, finish):
    try:
        finish(call)
    except grpc.RpcError as error:
        return error_code(error)
    return "OK"


@pytest.mark.parametrize(
    ("job", "text", "expected"),
    [
        (BY_REGIONS, lambda: zigzag(2_000_000), "LIMIT_EXCEEDED"),
        (BY_REGIONS, lambda: zigzag(200_000), "OK"),
        (RAIN | {"compute": {"n": "count(least(" + "1," * 125_000 + "1))"}}, str, "LIMIT_EXCEEDED"),
    ],
    ids=["long outline", "outline that fits", "long formula"],
)
def test_many_explanations_at_once(bare, assert_healthy, job, text, expected):
    request = submission(job, text())
    calls = [bare.clients.Explain.future(request, timeout=PATIENCE_SECONDS) for _ in range(24)]
    outcomes = {outcome_of(call, lambda future: future.result()) for call in calls}
    assert expected in outcomes and outcomes <= {expected, "OVERLOADED"}
    assert_healthy()


def test_jobs_that_each_outgrow_half_the_budget_take_turns_and_count_each_cell_once(bare, assert_healthy):
    job, text = BY_REGIONS | {"time": ["2016-01-01", "2016-01-01T01:00"]}, overlapping(2000)
    calls = [fetch(bare, submission(job, text)) for _ in range(20)]

    def counts_of(call):
        blocks = [frame.block.values[0] for frame in call if frame.HasField("block")]
        return np.frombuffer(b"".join(blocks)).tolist()

    assert concurrently(counts_of, calls, len(calls)) == [[200] * 2000] * len(calls)
    assert_healthy()


def test_many_results_with_long_axes_that_nobody_reads(bare, assert_healthy):
    job = {
        "from": "rain",
        "time": ["1900-01-01", "2060-01-01"],
        "group": {"time": "hour"},
        "compute": {"n": "count(rain.v)"},
    }
    calls = [fetch(bare, submission(job)) for _ in range(60)]
    try:
        outcomes = set(concurrently(lambda call: outcome_of(call, next), calls, len(calls)))
        assert "OK" in outcomes and outcomes <= {"OK", "OVERLOADED"}
    finally:
        for call in calls:
            call.cancel()
    assert_healthy()
