"""No job can be used to copy an archive across a link, and `explain` says beforehand what one would cost."""

import json

import numpy as np
import pytest

from harness.files import write_grid
from harness.mirror import each_of

MAX_RESULT_BYTES, MAX_CROSS_SITE_BYTES = 20_000_000, 400_000
JOB = {"from": "noise", "time": ["2016-01-01", "2016-01-09"], "compute": {"x": "sum(noise.x)"}}


@pytest.fixture(scope="module")
def cluster_options():
    limits = {"max_result_bytes": MAX_RESULT_BYTES, "max_cross_site_bytes": MAX_CROSS_SITE_BYTES}
    return {"sites": 3, "nodes_per_site": 2, **limits}


@pytest.fixture(scope="module", autouse=True)
def noise(mirror, seed):
    x = np.random.default_rng(seed).random((8, 180, 360))
    grid = np.arange(-89.5, 90), np.arange(0.5, 360), np.arange(8) * 24
    mirror.load("noise", write_grid(mirror.folder / "noise.nc", *grid, {"x": x}))


def attempt(mirror, job):
    path = mirror.write(job)
    return path, mirror.cluster.call("run", path, "-o", path.with_suffix(".nc"), json=True)


@pytest.mark.parametrize("group", [{"degrees": 0.1}, {"degrees": 1, "time": "hour"}, {"degrees": 0.000001}])
def test_too_large_a_result_is_refused(mirror, group):
    path, outcome = attempt(mirror, JOB | {"group": group})
    assert "limit" in outcome.failed()
    assert not path.with_suffix(".nc").exists()
    mirror.cluster.call("submit", path).failed()


def test_a_trixel_result_is_sized_by_its_cells(mirror):
    mirror.check(JOB | {"group": {"trixel": 20}, "region": {"south": 1, "north": 9, "west": 11, "east": 19}})


def test_a_job_stays_within_the_cross_site_limit_or_is_refused(mirror):
    """Either is right, since the system may be able to do all the work at one site."""

    def bounded(job):
        path, outcome = attempt(mirror, job)
        if outcome.status != 0:
            assert "limit" in outcome.failed()
            return
        report = outcome.json() | {"job_file": path, "output": path.with_suffix(".nc")}
        mirror.verify(report)
        assert sum(report["bytes"]["cross_site"].values()) <= MAX_CROSS_SITE_BYTES, report

    shifted = {"p": {"dataset": "noise", "match": "offset", "rows": 0, "columns": 180}}
    jobs = [
        JOB | {"group": {"degrees": 1, "time": "day"}},
        JOB | {"join": shifted, "halo": "exchange", "compute": {"x": "sum(p.x * noise.x)"}},
        JOB | {"group": {"degrees": 2}, "compute": {"x": "quantile(noise.x, 0.5)"}},
    ]
    each_of(jobs, bounded)
    mirror.check(JOB | {"group": {"degrees": 30}})


def test_explain_tells_the_cost(mirror):
    path = mirror.write(JOB | {"group": {"degrees": 30}})
    plan = json.dumps(mirror.cluster.json("explain", path))
    for text in (plan, mirror.cluster.call("explain", path).succeeded().stdout):
        assert all(word in text.lower() for word in ("tiles", "nodes", "cells", "result")), text
    assert str(8 * 180 * 360) in plan and "bytes" in plan.lower()
    mirror.cluster.call("explain", mirror.write(JOB | {"from": "absent"}), json=True).failed()
