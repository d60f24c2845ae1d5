"""WRF's shipped reading follows the run's settings, and asks where those leave a doubt."""

import numpy as np
import pytest

from harness.cells import load
from harness.cluster import trixel
from harness.samples import grid, save

pytestmark = pytest.mark.usefixtures("one_jvm")


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1}


def wrfout(path, name, hours, **settings):
    data = grid(np.ones((len(hours), 2, 2)), hours, units="mm").rename(v=name)
    run = {"TITLE": " OUTPUT FROM WRF V4.4 MODEL", "SIMULATION_START_DATE": "2020-01-01_00:00:00"}
    return save(data.assign_attrs(run | settings), path)


def reading(file, **options):
    return trixel("inspect", file, json=True, **options).json()["reading"]


def test_rain_is_per_step_only_if_each_step_empties_it(mirror, tmp_path):
    hourly = wrfout(tmp_path / "a", "PREC_ACC_NC", [0, 1, 2], PREC_ACC_DT=60.0)
    assert reading(hourly)["totals"] == "PREC_ACC_NC=per-step"
    daily = wrfout(tmp_path / "b", "PREC_ACC_NC", [3, 4], PREC_ACC_DT=1440.0)
    assert "--totals PREC_ACC_NC=running" in trixel("inspect", daily).failed()
    assert "--restart" in trixel("inspect", daily, totals="PREC_ACC_NC=running").failed()
    load(mirror, "daily", daily, totals="PREC_ACC_NC=running", restart="1d")
    assert "PREC_ACC_DT is 60" in mirror.cluster.call("ingest", "daily", hourly).failed()
    load(mirror, "first_step", wrfout(tmp_path / "c", "PREC_ACC_NC", [0], PREC_ACC_DT=1440.0))
    assert "PREC_ACC_DT is 1440" in mirror.cluster.call("ingest", "first_step", daily).failed()


def test_a_total_that_may_fall_runs_through_one_run(mirror, tmp_path):
    assert reading(wrfout(tmp_path / "a", "RAINNC", [0, 1]))["restart"] == "falls"
    assert reading(heat := wrfout(tmp_path / "b", "ACHFX", [0, 1]))["restart"] == "never"
    load(mirror, "heat", heat, wrfout(tmp_path / "c", "ACHFX", [2]))
    other = wrfout(tmp_path / "d", "ACHFX", [24], SIMULATION_START_DATE="2020-01-02_00:00:00")
    assert "another run" in mirror.cluster.call("ingest", "heat", other).failed()
    load(mirror, "runs", heat, other, restart="1d")


def test_what_is_left_in_a_bucket_is_not_taken_for_a_total(tmp_path):
    assert reading(wrfout(tmp_path / "a", "RAINNC", [0], BUCKET_MM=-1.0))["totals"] == "RAINNC=running"
    rest = wrfout(tmp_path / "b", "RAINNC", [0], BUCKET_MM=100.0)
    assert "RAINNC + BUCKET_MM * I_RAINNC" in trixel("inspect", rest).failed()
    assert reading(rest, totals="RAINNC=running")["totals"] == "RAINNC=running"
