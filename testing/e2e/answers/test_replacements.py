"""A file replaces stored cells only if it is another edition of them."""

import numpy as np
import pytest

from harness import grib
from harness.files import write_grid, write_swath
from harness.mirror import each_of
from trixel_reference import Refused

pytestmark = pytest.mark.usefixtures("one_jvm")

MILLISECONDS = "milliseconds since 2016-01-01"


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1}


def total(mirror, name, variable):
    job = {"from": name, "time": ["2016-01-01", "2017-01-01"], "compute": {"x": f"sum({name}.{variable})"}}
    return mirror.check(job)["expected"].values["x"]


def refusal(mirror, name, *files):
    with pytest.raises(Refused):
        mirror.reference.ingest(name, *files)
    return mirror.cluster.call("ingest", name, *files, json=True).failed()


def test_a_granule_replaces_only_one_whose_times_it_meets(mirror, tmp_path):
    def granule(value, first, last, name="pass.nc", lat=1):
        path, values = tmp_path / str(value) / name, {"v": np.full(2, value / 2)}
        return write_swath(path, [lat, lat + 1], [1, 2], [first, last], values, units=MILLISECONDS)

    mirror.load("track", granule(1, 0, 10**9, "long.nc"), granule(2, 100, 200))
    sharing_an_end = granule(5, 200, 300), granule(6, 0, 105), granule(7, 200, 200)
    for namesake in granule(4, 201, 300), granule(8, 0, 99), granule(16, 100, 200, lat=np.nan), *sharing_an_end:
        assert "--replace" in refusal(mirror, "track", granule(32, 0, 1, "other.nc"), namesake)
    assert total(mirror, "track", "v") == 3

    mirror.ingest("track", granule(64, 180, 300))
    mirror.ingest("track", granule(128, 150, 200))
    later = granule(256, 201, 300)
    assert "--replace" in refusal(mirror, "track", later)
    (link := tmp_path / "later.nc").symlink_to(later)
    mirror.ingest("track", link)
    assert total(mirror, "track", "v") == 1 + 128 + 256
    mirror.ingest("track", later, replace=True)
    assert total(mirror, "track", "v") == 1 + 256 + 256


def test_a_month_and_its_first_day_do_not_replace_each_other(mirror, tmp_path):
    def steps(value, *days):
        hours = 24 * np.array(days)
        values, bounds = {"v": np.full((len(days) - 1, 2, 2), value / 4)}, np.c_[hours[:-1], hours[1:]]
        return write_grid(tmp_path / f"{value}.nc", [0, 1], [0, 1], hours[:-1], values, bounds=bounds)

    days, month = steps(1, 0, 1, 2, 3), steps(8, 0, 31)
    for name, own, other, expected in ("daily", days, month, 3), ("monthly", month, days, 8):
        mirror.load(name, own)
        assert "--replace" in mirror.cluster.call("ingest", name, other).failed()
        assert total(mirror, name, "v") == expected
    day_before = write_grid(tmp_path / "before.nc", [0, 1], [0, 1], [0], {"v": np.ones((1, 2, 2))}, bounds=[[-24, 0]])
    assert "--replace" in mirror.cluster.call("ingest", "daily", day_before).failed()
    mirror.cluster.json("dataset", "create", "both", like=days)
    assert "two series" in str(mirror.cluster.call("ingest", "both", days, month, keep_last=True))
    mirror.ingest("monthly", steps(16, 0, 10))
    assert total(mirror, "monthly", "v") == 16
    mirror.ingest("daily", month, replace=True)
    assert total(mirror, "daily", "v") == 8 + 2


def test_a_grib_field_is_replaced_only_by_the_same_quantity(mirror, tmp_path):
    def field(process, value=1.5):
        message = grib.message(np.full((3, 4), value), typeOfGeneratingProcess=process)
        return grib.write(tmp_path / f"{process}.grib2", message)

    def check_unknown(process):
        path = field(process)
        refusal(mirror, "air", path)
        outcome = mirror.cluster.call("dataset", "create", "unknown", like=path, json=True)
        assert f"generating process is {process}" in outcome.failed()

    mirror.load("air", field(2, 280.0))
    each_of([5, 24, 100, 194], check_unknown)
    assert "temperature_anomaly" in refusal(mirror, "air", field(23))
    assert total(mirror, "air", "temperature") == 12 * 280
    mirror.load("departure", field(23))
    assert total(mirror, "departure", "temperature_anomaly") == 12 * 1.5
    assert "typeOfGeneratingProcess" in mirror.cluster.call("ingest", "air", field(0, 281.0)).failed()
    mirror.ingest("air", field(0, 281.0), replace=True)
    assert total(mirror, "air", "temperature") == 12 * 281
