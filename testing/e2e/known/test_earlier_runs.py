"""Release 0.4 did not record which run each step of a file of several is of."""

import contextlib
import importlib

import numpy as np
import pandas as pd
import pytest

from harness.known import connect, known_bug, promise
from harness.notebook_data import grid

importlib.import_module("harness.protocol")
tx = importlib.import_module("trixel")


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1}


def runs(hour):
    starts = pd.date_range(f"2020-01-01 {hour:02}:00", periods=2).repeat(2)
    data = grid(1, ["x"], [0, 1], [0, 1], time=starts + pd.to_timedelta(np.tile([3, 15], 2), "h"))
    data.time.attrs["standard_name"] = "time"
    return data.assign_coords(run=("time", starts.values, {"standard_name": "forecast_reference_time"}))


@known_bug("B1327")
def test_other_runs_do_not_replace_the_steps_of_an_earlier_release(mirror, monkeypatch):
    with connect(mirror.cluster) as store:
        with monkeypatch.context() as as_release_04:
            as_release_04.setattr("trixel.ingest.runs.describe", lambda *_: "")
            store.ingest("runs", runs(0), create=True, time="time")
        replaced = 0
        with contextlib.suppress(tx.Refused):
            replaced = store.ingest("runs", runs(12), time="time")["replaced"]
    promise(replaced == 0, f"the noon runs replaced {replaced} steps")
