"""Checks a stored variable against cells that a test has worked out, for formats that the reference does not read."""

import csv
import math

import numpy as np
import pytest

ALWAYS = ["1900-01-01", "2100-01-01"]
DAY = np.timedelta64(1, "D")


def load(mirror, name, *files, **options):
    mirror.cluster.call("dataset", "create", name, like=files[0], **options).succeeded()
    return mirror.cluster.json("ingest", name, *files)


def expect_cells(mirror, variable, values, lat, lon, times=None, *, degrees=1e-6, **job):
    """The values must be exact, and each within so many degrees of its own position. They should all differ."""
    name = variable.partition(".")[0]
    sums = {"x": variable, "north": f"{variable} * lat", "east": f"{variable} * lon"}
    sums |= {} if times is None else {"when": f"{variable} * time"}
    compute = {"n": f"count({variable})"} | {key: f"sum({formula})" for key, formula in sums.items()}
    with mirror.run({"from": name, "time": ALWAYS, "compute": compute} | job, ".csv")["output"].open() as file:
        got = {key: float(value) for key, value in next(csv.DictReader(file)).items()}
    days = (np.array("1970" if times is None else times, "M8[us]") - np.datetime64(0, "D")) / DAY
    cells = np.broadcast_arrays(np.asarray(values, np.float64), lat, (np.round(lon, 6) + 180) % 360 - 180, days)
    x, north, east, days = (each[np.isfinite(cells[0]) & np.isfinite(cells[1])] for each in cells)
    assert (got["n"], got["x"]) == (x.size, math.fsum(x)), f"{variable}: {got}, not {x.size} and {x.sum()}"
    slack = degrees * np.abs(x).sum()
    assert (got["north"], got["east"]) == pytest.approx((x @ north, x @ east), rel=0, abs=slack), (
        f"{variable} is misplaced"
    )
    if times is not None:
        assert got["when"] == pytest.approx(x @ days, rel=0, abs=np.abs(x).sum() / 86_400_000), (
            f"{variable} is misdated"
        )
