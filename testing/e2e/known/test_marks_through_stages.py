"""Sums that overlap stay marked through any stage."""

import numpy as np

from harness.files import Stored, write_grid
from harness.known import known_bug, load, promise, total_of


@known_bug("B433")
def test_an_hourly_stage_of_daily_sums_is_not_added_up(federation, tmp_path):
    mirror, hours = federation(1, 1), np.arange(1, 25)
    sums, bounds = Stored(np.ones((24, 2, 2)), {"cell_methods": "time: sum"}), np.stack([hours - 24, hours], 1)
    load(mirror.cluster, "rain", write_grid(tmp_path / "rain.nc", [0, 1], [0, 1], hours, {"v": sums}, bounds=bounds))
    hourly = total_of("rain") | {"group": {"time": "hour"}, "compute": {"v": "mean(rain.v)"}}
    job = mirror.write({"with": {"hourly": hourly}} | total_of("hourly"))

    outcome = mirror.cluster.call("run", job, "-o", tmp_path / "out.csv")
    promise(outcome.status == 2, outcome)
