"""Data in memory is stored as its file would be, and each kind of ingest can follow the other."""

import os
from unittest.mock import ANY

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import trixel as tx
from harness.cluster import REPOSITORY
from harness.notebook_data import LATITUDE, LONGITUDE, datasets, grid, swath
from trixel.ingest import in_memory
from trixel.rpc import bulk_upload

DAYS = pd.date_range("2020-01-01", periods=3)


@pytest.fixture(scope="module")
def data():
    return {}


@pytest.fixture(autouse=True)
def command_on_path(monkeypatch):
    monkeypatch.setenv("PATH", str(REPOSITORY), prepend=os.pathsep)


def shuffled():
    data = grid(1, ["a"], [3.1, 1.7, 2.3], [359.9, 0.1, 359.7], time=DAYS[::-1]).transpose("lon", "time", "lat")
    data = data.assign_coords(lat=data.lat.astype("f4"), lon=data.lon.astype("f4"), height=((), 2.0, {"units": "m"}))
    return data.assign(a=data.a.astype("f4"), big=data.a.notnull() * (2**40 + 1))


def monthly_sums():
    edges = xr.date_range("2000-01-01", periods=4, freq="MS", calendar="noleap")
    data = grid(2, ["pr"], [0, 1], [0, 1], time=edges[1:])
    data.pr.attrs, data.time.attrs = {"cell_methods": "time: sum"}, {"bounds": "time_bnds"}
    data.time.encoding["units"] = "days since 2000-01-01"
    return data.assign(time_bnds=(("time", "bnds"), np.stack([edges[:-1], edges[1:]], 1)))


def monthly_means():
    data = monthly_sums()
    return data.assign(pr=data.pr.assign_attrs(cell_methods="time: mean"))


def curvilinear():
    y, x = np.mgrid[:5, :6]
    coords = {"lat": (("y", "x"), y + x / 7, LATITUDE), "lon": (("y", "x"), 178 + x - y / 9, LONGITUDE), "time": DAYS}
    return xr.Dataset({"sst": (("time", "y", "x"), np.arange(90).reshape(3, 5, 6) / 7)}, coords)


def holed_swath():
    data = swath(3)
    return data.assign_coords(lat=data.lat.where(data.wind != 1))


KINDS = {
    "shuffled": shuffled,
    "monthly_sums": monthly_sums,
    "curvilinear": curvilinear,
    "holed_swath": holed_swath,
    "one_step": lambda: grid(4, ["a"], [0, 1], [0, 1], time=DAYS).isel(time=1),
    "many_slabs": lambda: grid(5, ["a"], np.arange(300) / 4, np.arange(400) / 4, time=DAYS),
    **{name: lambda name=name: datasets()[name] for name in ("cloud", "model", "land", "d360")},
}


def fingerprint(dataset):
    """Tells any cell's value, place and time."""
    key = dataset.lat * 1000 + dataset.lon + (dataset.time * 7 if "time" in dataset.dims else 0)
    return (dataset * key).sum([name for name in ("time", "lat", "lon") if name in dataset.dims]).compute()


def attributes(dataset):
    return [dataset.attrs, *(array.attrs for array in dataset.data_vars.values())]


@pytest.mark.parametrize("kind", KINDS)
def test_memory_and_files_give_the_same_cells(store, tmp_path, kind):
    data = KINDS[kind]()
    data.to_netcdf(path := tmp_path / "a.nc")
    granule, options = "a.nc" if "swath" in kind else None, {"timeless": kind == "land", "create": True}
    of_file = store.ingest(f"{kind}_1", path, **options)
    of_memory = store.ingest(f"{kind}_2", data, granule=granule, **options)
    assert of_memory == of_file | {"version": store.version, "stored_bytes": ANY, "file_bytes": ANY}
    expected = fingerprint(store[f"{kind}_1"])
    xr.testing.assert_equal(fingerprint(store[f"{kind}_2"]), expected)
    assert attributes(store[f"{kind}_2"]) == attributes(store[f"{kind}_1"])

    crossed = store.ingest(f"{kind}_1", xr.open_dataset(path), granule=granule), store.ingest(f"{kind}_2", [path])
    assert crossed[0]["replaced"] == crossed[1]["replaced"] > 0
    xr.testing.assert_equal(fingerprint(store[f"{kind}_1"]), expected)


def test_refused_data_changes_nothing(store):
    data = shuffled()
    version = store.ingest("kept", data, create=True)["version"]
    ranged = data.assign(a=data.a.assign_attrs(valid_max=5))
    refused = {
        "outside its valid range": ("kept", ranged),
        "'a' has the value": ("never", ranged),
        "the units 'K'": ("kept", data.assign(a=data.a.assign_attrs(units="K"))),
        "height = 10": ("kept", data.assign_coords(height=10)),
        "grid": ("kept", data.assign_coords(lat=data.lat + 1)),
        "no variable 'big'": ("kept", data[["a"]]),
        "twice": ("never", data.isel(time=[0, 0])),
        "needs a granule": ("never", swath(1)),
        "timeless=True": ("never", datasets()["land"]),
        "sum without time bounds": ("never", monthly_sums().drop_vars("time_bnds")),
        "stamped at its end": ("never", monthly_means().drop_vars("time_bnds")),
        "does not exist": ("kept", "absent.nc"),
    }
    for message, (name, bad) in refused.items():
        with pytest.raises(tx.Refused, match=message):
            store.ingest(name, bad, create=True)
    assert (store.version, "never" in store) == (version, False)


def test_omitted_limits_are_the_coverage_at_the_jobs_snapshot(cluster, store):
    def days(first, last):
        return grid(1, ["a"], [0, 1], [0, 1], time=pd.date_range(f"{first}T12", f"{last}T12"))

    first = store.ingest("growing", days("2020-03-02", "2020-03-09"), create=True)["version"]
    lazy = store["growing"].a.count()
    snapshot_id = lazy.compute().attrs["snapshot_id"]
    second = store.ingest("growing", days("2020-02-20", "2020-03-20"))["version"]
    cluster.json("delete", "growing", "--time", "2020-01-01", "2020-03-05")
    assert lazy.to_job()["time"] == ["2020-03-05", "2020-03-20T12:00:00.001"]
    for snapshot, start, end in [
        (first, "03-02", "03-09"),
        (snapshot_id, "03-02", "03-09"),
        (second, "02-20", "03-20"),
    ]:
        assert store.at(snapshot)["growing"].a.count().to_job()["time"] == [f"2020-{start}", f"2020-{end}T12:00:00.001"]
    assert store.at(first).datasets().cells["growing"] == 8 * 4
    assert cluster.json("dataset", "show", "growing", snapshot=snapshot_id)["units"] == 8
    with pytest.raises(tx.Refused):
        store.at(f"{first}@{'0' * 16}")["growing"]


def test_sums_that_are_stamped_at_their_end_are_all_covered(store):
    store.ingest("stamped", data := monthly_sums(), create=True)
    result = store["stamped"].pr.resample(time="MS").sum(min_count=1).compute()
    assert result.time.dt.month.values.tolist() == [1, 2, 3]
    np.testing.assert_array_equal(result, data.pr)


def test_what_the_first_data_left_unsaid_is_asked_for(store):
    means = monthly_means()
    store.ingest("unsaid", means.assign(pr=means.pr.drop_attrs(deep=False)), create=True)
    with pytest.raises(tx.Refused, match="did not say"):
        store.ingest("unsaid", means)
    assert store.ingest("unsaid", means, stamps="as-given", replace=True)["replaced"] == 3
    totals = monthly_sums().drop_vars("time_bnds")
    with pytest.raises(tx.Refused, match="start again"):
        store.ingest("totals", totals, create=True, totals={"pr": "running"})
    store.ingest("totals", totals, create=True, totals={"pr": "running"}, restart="never")
    for total in store["totals"].pr.sum(), store["totals"].pr.max("lat").sum():
        with pytest.raises(tx.Refused, match="running totals"):
            total.compute()


def test_a_curvilinear_result_has_the_grids_own_positions(cluster, store, tmp_path):
    store.ingest("ocean", data := curvilinear(), create=True)
    lazy = store["ocean"].sst.resample(time="step").max()
    np.testing.assert_array_equal(lazy.open().sst[1:, ::2, 3], data.sst[1:, ::2, 3])
    cluster.json("result", lazy.submit().id, "-o", tmp_path / "command.nc")
    xr.testing.assert_identical(
        xr.load_dataset(lazy.download(tmp_path / "a.nc")), xr.load_dataset(tmp_path / "command.nc")
    )
    cluster.json("result", lazy.submit().id, "-o", tmp_path / "command.csv")
    pd.testing.assert_frame_equal(pd.read_csv(lazy.download(tmp_path / "a.csv")), pd.read_csv(tmp_path / "command.csv"))


def test_a_large_grid_goes_in_parts_as_one_version(store, monkeypatch):
    monkeypatch.setattr(bulk_upload, "MIN_PART_VALUES", 100)
    monkeypatch.setattr(in_memory, "Upload", None)
    times = pd.date_range("2020-01-01", periods=200, freq="6h")
    data = grid(3, ["a"], [1.0, 2.0], [3.0, 4.0, 5.0], time=times[::-1])

    first = store.ingest("in_parts", data, create=True)
    again = store.ingest("in_parts", data + 1)

    assert (first["cells"], again["version"], again["replaced"]) == (1200, first["version"] + 1, 200)
    np.testing.assert_array_equal(
        store["in_parts"].a.resample(time="step").max().compute(), (data + 1).a.sortby("time")
    )


@pytest.mark.parametrize("pooled", [[], ["lon"], ["lat", "lon"]])
def test_a_saved_result_is_a_dataset(store, pooled):
    name = f"source{len(pooled)}"
    source = datasets()["rain"]
    store.ingest(name, source, create=True)
    daily = store[name].resample(time="D").max(["time", *pooled])
    saved = daily.sel(time=slice("2015-01-30", "2015-02-04")).save(f"{name}_daily")
    xr.testing.assert_equal(saved.min("time").compute(), daily.min("time").compute())


def test_an_export_has_the_cells_that_were_ingested(store, tmp_path):
    name, source = "exported", datasets()["rain"]
    store.ingest(name, source, create=True)
    files = store.export(name, tmp_path, time=("2015-02-01", "2015-02-03"), region=(41, 43, -1, 2))
    found = xr.concat([xr.load_dataset(each) for each in files], "time")
    wanted = source.sel(time=slice("2015-02-01", "2015-02-02"), lat=slice(41, 43), lon=slice(-1, 2))
    xr.testing.assert_equal(found.rate, wanted.rate)


def test_data_in_memory_keeps_its_bounds_and_its_calendar(cluster, store):
    lat = np.array([60.0, 50, -50])
    data = monthly_sums().isel(lat=[0, 1, 1]).assign_coords(lat=("lat", lat, LATITUDE | {"bounds": "lat_bnds"}))
    store.ingest("caps", data.assign(lat_bnds=(("lat", "bnds"), np.c_[lat + 5, lat - 5])), create=True)
    assert cluster.json("dataset", "show", "caps")["calendar"] == "noleap"
    store.ingest("tropics", grid(1, ["a"], [0, 47], [0, 1], time=pd.to_datetime(["2000-02-01"])), create=True)
    job = {"from": "tropics", "time": ["2000-01-01", "2001-01-01"], "join": {"caps": {"match": "cell"}}}
    assert store.query(job | {"compute": {"south": "min(lat + caps.pr * 0)"}}).compute().south == 47
    with pytest.raises(tx.Refused, match="other extents"):
        store.ingest("caps", data.assign(lat_bnds=(("lat", "bnds"), np.c_[lat + 2, lat - 2])))


def test_data_in_memory_takes_a_pinned_tile_size(cluster, store):
    data = grid(6, ["a"], [0, 1], [0, 1], time=DAYS)
    store.ingest("pinned", data, create=True, tiles="longest")
    store.ingest("pinned", data, tiles="longest")
    assert cluster.json("dataset", "show", "pinned")["tiles"] == "longest"
