"""Members, leads and levels keep their labels, and a matched partner has its own position and time."""

import os

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import trixel as tx
from harness.cluster import REPOSITORY
from trixel import command

MEMBERS = ["r1i1p1f1", "r2i1p1f1", "r10i1p1f1"]
MANY = [f"r{number}i1p1f1" for number in range(40)]
DAY = np.timedelta64(1, "D").astype("timedelta64[ns]")


def cube(labels, values, day="2020-01-01", **attributes):
    coords = {"time": pd.to_datetime([day]), "k": ("k", labels, attributes), "lat": [10.0, 20], "lon": [10.0, 20]}
    return xr.Dataset({"v": (tuple(coords), np.ones((1, 1, 2, 2)) * np.float64(values)[:, None, None])}, coords)


def track(north, minutes):
    lat, time = np.arange(4.0) + north, pd.Timestamp("2020-01-01") + pd.to_timedelta(np.arange(4) + minutes, "min")
    return xr.Dataset({"v": ("n", lat)}, {"time": ("n", time), "lat": ("n", lat), "lon": ("n", np.full(4, north))})


CUBES = {
    "members": cube(MEMBERS, [1, 2, 10]),
    "shuffled": cube(MEMBERS[::-1], [10, 2, 1]),
    "digits": cube(["1", "2", "0"], [1, 2, 0]),
    "numbered": cube([0, 1, 2], [0, 1, 2]),
    "days": cube(pd.to_timedelta([0, 1, 2], "D"), [0, 24, 48]),
    "hours": cube(pd.to_timedelta([48, 24, 1], "h"), [48, 24, 1]),
    "runs": cube(pd.to_datetime(["2019-12-01", "2019-12-15"]), [1, 15]),
    "hectopascals": cube(np.float32([850, 0.1]), [850, 0.1], units="hPa"),
    "pascals": cube([10, 85000], [0.1, 850], units="Pa"),
}


@pytest.fixture(scope="module")
def data():
    return {}


@pytest.fixture(scope="module")
def stored(store):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(command, "is_installed", lambda: False)
        for name, each in CUBES.items():
            store.ingest(name, each, create=True, time="time")
        store.ingest("ship", track(0, 0), create=True, granule="a")
        store.ingest("satellite", track(0.05, 20), create=True, granule="a")
    return {name: store[name].v for name in [*CUBES, "ship", "satellite"]}


def by_label(x):
    found = x.max(["time", "lat", "lon"])
    found = found.compute() if isinstance(found, tx.Array) else found
    return dict(zip(found.k.to_index(), found.values, strict=True))


@pytest.mark.parametrize("name", CUBES)
def test_labels_come_back_as_they_went_in(store, stored, name, tmp_path):
    x, plain = stored[name], CUBES[name].v
    assert list(x.coords["k"].to_index()) == list(plain.k.to_index())
    assert by_label(x) == by_label(plain)
    assert x.mean("time").open().k.attrs.get("units") == x.coords["k"].attrs.get("units") == plain.k.attrs.get("units")
    assert by_label(x.resample(time="step").max().save(f"saved_{name}").v) == by_label(plain)
    assert len(x.max(["time", "lat", "lon"]).download(tmp_path / "a.csv").read_text().splitlines()) == 1 + plain.k.size


@pytest.mark.parametrize(
    ("name", "label"),
    [
        ("members", MEMBERS[:0:-1]),
        ("members", slice(MEMBERS[1], None)),
        ("members", MEMBERS[2]),
        ("digits", "1"),
        ("days", slice(None, DAY)),
        ("days", "48h"),
        ("hours", [pd.Timedelta(days=1)]),
        ("runs", "2019-12-15"),
        ("runs", np.datetime64("2019-12-15")),
        ("runs", slice("2019-12-10", None)),
    ],
)
def test_labels_select_as_in_xarray(stored, name, label):
    assert stored[name].sel(k=label).sum().compute() == CUBES[name].v.sel(k=label).sum()


@pytest.mark.parametrize(
    ("one", "other", "labels"),
    [("members", "shuffled", MEMBERS), ("days", "hours", [DAY, 2 * DAY]), ("hectopascals", "pascals", None)],
)
def test_operands_pair_by_what_their_labels_mean(store, stored, one, other, labels):
    a, b = (stored[name].sel(k=labels) if labels else stored[name] for name in (one, other))
    twice = a + b.match_cell(a)
    expected = {label: 2 * value for label, value in by_label(a).items()}
    assert by_label(twice) == expected
    assert by_label(a + b.mean("time").match_cell(a)) == expected
    assert by_label(store.query(twice.resample(time="step").max().to_job()).v + 0) == expected
    first, *_, last = expected
    assert by_label(twice.sel(k=[last, first])) == {last: expected[last], first: expected[first]}
    assert twice.sel(k=last).max().compute() == twice.max("time").sel(k=last).max().compute() == expected[last]


@pytest.mark.parametrize(("one", "other"), [("members", "numbered"), ("numbered", "days")])
def test_operands_of_other_labels_are_refused(stored, one, other):
    with pytest.raises(tx.Refused, match="differ along 'k'"):
        stored[one] - stored[other].match_cell(stored[one])


def test_operands_that_share_some_labels_meet_at_those(stored):
    found = stored["days"] + stored["hours"].match_cell(stored["days"])
    assert by_label(found) == by_label(CUBES["days"].v + CUBES["hours"].v)
    assert list(by_label(found).values()) == [48, 96]


def test_a_duration_is_no_label_of_bare_numbers(stored):
    for label in np.timedelta64(1, "ns"), slice(None, DAY):
        with pytest.raises(tx.Refused):
            stored["numbered"].sel(k=label)


def test_later_data_must_have_the_same_labels(store, stored, tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(REPOSITORY), prepend=os.pathsep)
    cube(MANY, range(40)).to_netcdf(tmp_path / "many.nc")
    store.ingest("many", tmp_path / "many.nc", create=True)
    store.ingest("many", cube(MANY, range(40), "2020-01-02"))
    store.ingest("leads", cube(pd.to_timedelta([0, 1], "D"), [0, 1]), create=True, time="time")
    later = cube(pd.to_timedelta([0, 1], "D"), [0, 1], "2020-01-02")
    later.k.encoding["units"] = "hours"
    store.ingest("leads", later, time="time")
    for name, labels in ("many", MANY[:-2] + MANY[:-3:-1]), ("leads", pd.to_timedelta([0, 1], "h")):
        with pytest.raises(tx.Refused, match="k = "):
            store.ingest(name, cube(labels, range(len(labels)), "2020-01-03"), time="time")


def test_a_partner_has_its_own_position_and_time(stored):
    x, reach = stored["ship"], {"km": 10, "within": "30min", "exchange": True}
    p = stored["satellite"].match_nearest(x, **reach)
    apart = [p.lat - x.lat, (2 * p).where(x > 0).lon - x.lon, 1440 * (p.time - x.time), (p - x).lat - x.lat]
    np.testing.assert_allclose([each.mean().compute() for each in apart], [0.05, 0.05, 20, 0], atol=1e-6)
    assert (p.time > np.datetime64("2020-01-01T00:21:30")).sum().compute() == 2
    for unknown in lambda: p.time.dt.hour, lambda: stored["satellite"].match_radius(x, reduce="mean", **reach).lat:
        with pytest.raises(tx.Refused, match="driver's"):
            unknown()


def test_a_partner_with_levels_or_from_a_reduction_has_its_own_position(stored):
    x, grid = stored["ship"], stored["members"].sel(lat=slice(10, 20))
    near = stored["members"].match_nearest(x, km=2000, within="1h", exchange=True)
    assert near.lat.dims == x.dims and near.lat.min().compute() == 10
    coarse = grid.groupby(tx.degrees(30)).max()
    assert coarse.match_cell(grid).lat.min().compute() == 15
    assert grid.mean(["time", "lon"]).match_cell(grid).lon.min().compute() == 10
