"""Data in memory that follows a rarer convention, or comes with an option for one, means what its file does."""

import os
from unittest.mock import ANY

import numpy as np
import pandas as pd
import pyproj
import pytest
import xarray as xr

import trixel as tx
from harness.cluster import REPOSITORY
from harness.notebook_data import LATITUDE, LONGITUDE, grid, swath
from trixel.rpc import bulk_upload

DAYS = pd.date_range("2020-01-01", periods=4)


@pytest.fixture(scope="module")
def data():
    return {}


@pytest.fixture
def command_on_path(monkeypatch):
    monkeypatch.setenv("PATH", str(REPOSITORY), prepend=os.pathsep)


def days(**attributes):
    data = grid(1, ["a"], [0, 1], [-0.5, 1], time=DAYS)
    for name, own in attributes.items():
        data[name].attrs = own
    return data


def rotated():
    axes = {name: {"units": "degrees", "standard_name": f"grid_{name}{end}"} for name, end in ENDINGS.items()}
    pole = {"grid_north_pole_latitude": 39.25, "grid_north_pole_longitude": -162.0}
    pole["grid_mapping_name"] = "rotated_latitude_longitude"
    return days(a={"grid_mapping": "pole"}, **axes).assign(pole=((), 0, pole))


def flagged_track():
    data = swath(1)
    return data.assign_coords(lon=data.lon.where(data.wind > 2, -999).assign_attrs(valid_range=[-180.0, 180.0]))


def stamped(**attributes):
    data = days(a=attributes, time={"bounds": "time_bnds"})
    data.time.encoding["units"] = "days since 2020-01-01"
    return data.assign(time_bnds=(("time", "ends"), np.stack([DAYS.shift(-1), DAYS], 1)))


ENDINGS = {"lat": "itude", "lon": "gitude"}
RADIANS = {name: {"units": "radian", "standard_name": name + end} for name, end in ENDINGS.items()}
CASES = {
    "radians": (days(**RADIANS), {}),
    "rotated": (rotated(), {}),
    "flagged": (flagged_track(), {}),
    "no_space": (stamped(cell_methods="time:mean"), {}),
    "capital": (stamped(cell_methods="Time:  mean"), {}),
    "averaging_type": (stamped().assign_attrs(averaging_type="AVERAGE"), {}),
    "nodata": (days(a={"nodata": -9999.0}).fillna(-9999), {}),
    "packing": (days(a={"Slope": 2.0, "Intercept": 1.0}), {"packing": "Slope,Intercept"}),
    "overlap": (days().isel(lon=[0, 1, 0]).assign_coords(lon=[-0.5, 1, 359.5]), {}),
    "stamps": (days(), {"totals": {"a": "per-step"}, "stamps": "end"}),
}


def fingerprint(dataset):
    return (dataset * (dataset.lat * 1000 + dataset.lon + dataset.time * 7)).resample(time="D").sum(...).compute()


@pytest.mark.usefixtures("command_on_path")
@pytest.mark.parametrize("name", CASES)
def test_memory_and_files_give_the_same_cells(store, tmp_path, name):
    data, options = CASES[name]
    data.to_netcdf(path := tmp_path / "a.nc")
    of_file = store.ingest(f"{name}_1", path, create=True, **options)
    of_memory = store.ingest(f"{name}_2", data, create=True, granule="a.nc" if "obs" in data.dims else None, **options)
    assert of_memory == of_file | {"version": store.version, "stored_bytes": ANY, "file_bytes": ANY}
    xr.testing.assert_equal(fingerprint(store[f"{name}_2"]), fingerprint(store[f"{name}_1"]))


@pytest.mark.usefixtures("command_on_path")
def test_totals_are_never_passed_over(store):
    store.ingest("bare", days(), create=True, totals="running", restart="never")
    with pytest.raises(tx.Refused, match="running totals"):
        store["bare"].a.sum().compute()
    with pytest.raises(tx.Refused, match="misspelt"):
        store.ingest("never", days(), create=True, totals={"misspelt": "running"}, restart="never")


def test_without_the_command_such_data_is_refused(store, monkeypatch):
    monkeypatch.setenv("PATH", "")
    with pytest.raises(tx.Refused, match="'lat' has the units 'radian'"):
        store.ingest("never", CASES["radians"][0], create=True)
    assert "never" not in store


@pytest.mark.parametrize("kind", [object, bytes])
def test_a_member_s_name_may_have_any_type(store, kind):
    ensemble = days().expand_dims(member=np.array(["r1", "r2"], kind))
    store.ingest(kind.__name__, ensemble.isel(member=0, time=[0]), create=True)
    store.ingest(kind.__name__, ensemble.isel(member=0, time=[1]))
    with pytest.raises(tx.Refused, match="member = r2"):
        store.ingest(kind.__name__, ensemble.isel(member=1, time=[2]))


@pytest.mark.usefixtures("command_on_path")
def test_memory_describes_itself_as_its_file_does(store, tmp_path):
    data = days(a={"note": "é" * 300, "range": np.float32([0.1, 1e20])}).assign_coords(reftime=DAYS[0], model="m")
    data.assign_attrs(case="one", seed=123456789).to_netcdf(path := tmp_path / "a.nc")
    store.ingest("said", path, create=True, time="time")
    assert store.ingest("said", xr.load_dataset(path))["replaced"] == len(DAYS)
    with pytest.raises(tx.Refused, match="case was 'one', and is now 'two'"):
        store.ingest("said", xr.load_dataset(path).assign_attrs(case="two"))


@pytest.mark.parametrize("key", ["driving_experiment_id", "realization", "model_id"])
def test_another_run_replaces_nothing(store, key):
    store.ingest(key, days().assign_attrs({key: "one"}), create=True)
    with pytest.raises(tx.Refused, match="two"):
        store.ingest(key, days().assign_attrs({key: "two"}))


def test_later_data_follows_the_chosen_positions(store):
    data = swath(1).assign_coords(corrected=("obs", np.full(400, 7.0)))
    store.ingest("parallax", data, create=True, granule="a", latitude="corrected")
    store.ingest("parallax", data, granule="b")
    assert store["parallax"].lat.max().compute() == 7


def test_parts_replace_another_case_only_if_asked(store, monkeypatch):
    monkeypatch.setattr(bulk_upload, "MIN_PART_VALUES", 100)
    data = grid(3, ["a"], [1.0, 2.0], [3.0, 4.0], time=pd.date_range("2020-01-01", periods=200))
    store.ingest("parts", data.assign_attrs(case="one"), create=True)
    with pytest.raises(tx.Refused, match="case was 'one'"):
        store.ingest("parts", data.assign_attrs(case="two"))
    assert store.ingest("parts", data.assign_attrs(case="two"), replace=True)["replaced"] == 200


@pytest.mark.usefixtures("command_on_path")
def test_memory_is_asked_what_its_file_would_be(store):
    data = days(a={"pas": 0.1}).assign_attrs(tuned=True, options={"a": None})
    with pytest.raises(tx.Refused, match="nothing explains the attribute pas"):
        store.ingest("asked", data, create=True)
    assert store.ingest("asked", data, create=True, ignore="pas")["cells"] == data.a.size


DOUBTED = {
    "attribute": days(a={"pas": 0.1}),
    "position": days(lat={"pas": 0.1}).pipe(lambda data: data.assign_coords(lat=data.lat.astype(int))),
    "array": days().assign(echeance=6.0),
    "lead": days().assign_attrs(lead_time=6),
    "accumulated": days(a={"long_name": "accumulated rain"}),
    "absent": days(a={"coordinates": "true_lat"}),
    "packing": days().assign_attrs(a_scale=0.1),
}


@pytest.mark.parametrize(("name", "has_command"), [("attribute", True), *((name, False) for name in DOUBTED)])
def test_memory_is_doubted_at_every_ingest_and_without_the_command(store, tmp_path, monkeypatch, name, has_command):
    monkeypatch.setenv("PATH", f"{REPOSITORY}{os.pathsep}{os.environ['PATH']}" if has_command else "")
    if (later := f"later_{has_command}") not in store:
        store.ingest(later, days(), create=True)
    DOUBTED[name].to_netcdf(path := tmp_path / "a.nc")
    version = store.version
    for dataset, data in [(later, DOUBTED[name]), (later, path) if has_command else ("never", DOUBTED[name])]:
        with pytest.raises(tx.Refused, match="Cannot read" if has_command else "only the trixel command"):
            store.ingest(dataset, data, create=True, replace=True)
    assert store.version == version and "never" not in store


def image(**axis):
    cells = ("time", "y", "x"), np.ones((4, 2, 2))
    return xr.Dataset(
        {"a": cells, "lat": ((), 50.0, LATITUDE), "lon": ((), 8.0, LONGITUDE)},
        {"time": DAYS, "x": ("x", [0, 9e4], axis)},
    )


MISPLACED = {
    "westward": days(lon={"units": "degrees", "positive": "west"}),
    "projected": image(standard_name="projection_x_coordinate").set_coords(["lat", "lon"]),
    "image": image(),
    "scans": swath(1).assign(wind=lambda data: data.wind.expand_dims(pixel=3)).rename(lat="sc_lat", lon="sc_lon"),
}


@pytest.mark.parametrize("name", MISPLACED)
def test_positions_that_the_reader_refuses_are_refused_without_it(store, monkeypatch, name):
    monkeypatch.setenv("PATH", "")
    with pytest.raises(tx.Refused, match=r"westward|spread along|platform"):
        store.ingest(f"misplaced_{name}", MISPLACED[name], create=True, granule="one" if name == "scans" else None)


def test_answers_and_constants_hold_for_later_data_without_the_command(store, monkeypatch):
    monkeypatch.setenv("PATH", "")
    data = DOUBTED["accumulated"].assign_attrs(niveau=850)
    store.ingest("answered", data.isel(time=[0]), create=True, totals={"a": "per-step"})
    store.ingest("answered", data.isel(time=[1]))
    with pytest.raises(tx.Refused, match="niveau is 500, but the dataset's is 850"):
        store.ingest("answered", data.isel(time=[2]).assign_attrs(niveau=500))


def test_times_may_have_a_zone(store):
    store.ingest("zoned", days().assign_coords(time=DAYS.tz_localize("Asia/Tokyo")), create=True)
    np.testing.assert_array_equal(store["zoned"].coords["time"], DAYS - pd.Timedelta("9h"))
    assert store["zoned"].sel(time=DAYS.tz_localize("Asia/Tokyo")[1]).coords["time"].size == 1
    second = DAYS.tz_localize("Asia/Tokyo")[1]
    for text in second.isoformat(timespec="minutes"), second.tz_convert("UTC").strftime("%Y-%m-%dT%H:%MZ"):
        assert store["zoned"].sel(time=slice(text, second)).coords["time"].size == 1
        assert store["zoned"].sel(time=text, method="nearest").coords["time"] == second.tz_convert(None)


@pytest.mark.usefixtures("command_on_path")
def test_an_incremental_load_names_what_it_refused(store, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / ".state"))
    days().to_netcdf(tmp_path / "a.nc")
    (tmp_path / "broken.nc").touch()
    with pytest.raises(tx.Refused, match=r"broken\.nc: it is empty"):
        store.ingest("named", tmp_path, create=True, like=tmp_path / "a.nc", incremental=True)


@pytest.mark.parametrize("period", ["MS", "1D", "2D"])
def test_periods_beyond_the_data_count_in_no_later_reduction(store, period):
    plain = grid(1, ["a"], [0, 1], [0, 1], time=pd.date_range("2020-03-11", periods=50))
    store.ingest("spring", plain, create=True)
    lazy, wanted = (x.a.sel(time="2020").resample(time=period).count().mean() for x in (store["spring"], plain))
    assert lazy.compute().item() == pytest.approx(wanted.item())


@pytest.mark.parametrize("period", ["MS", "QS-DEC", "1D"])
def test_steps_outside_a_slice_give_it_no_periods(store, period):
    time = pd.date_range("2019-06-01", "2021-08-31")
    plain = grid(1, ["a"], [0, 1], [0, 1], time=time[time.month.isin([6, 7, 8])])
    store.ingest("summers", plain, create=True)
    for selected in "2020", slice("2020", None), slice(None, "2020"):
        lazy, wanted = (x.a.sel(time=selected).resample(time=period).count() for x in (store["summers"], plain))
        assert lazy.mean().compute().item() == pytest.approx(wanted.mean().item())


def test_periods_beyond_the_data_are_no_partners(store):
    for name, days in ("january", 31), ("winter", 91):
        data = grid(1, ["a"], [0, 1], [0, 1], time=pd.date_range("2020-01-01", periods=days))
        store.ingest(name, data.fillna(1), create=True)
    counts = store["january"].a.sel(time="2020").resample(time="MS").count()
    partners = counts.match_cell(store["winter"].a, within="bounds")
    assert (partners.count().compute().item(), partners.min().compute().item()) == (4 * 31, 31)


def mapped(**mapping: object) -> xr.Dataset:
    data = grid(1, ["a"], [35, 36], [139, 140], time=DAYS)
    return data.assign(a=data.a.assign_attrs(grid_mapping="crs"), crs=((), 0, mapping))


@pytest.mark.usefixtures("command_on_path")
@pytest.mark.parametrize(("key", "form"), [("crs_wkt", "WKT2_2019"), ("spatial_ref", "WKT1_GDAL")])
@pytest.mark.parametrize("epsg", [4301, 4326])
def test_wkt_alone_names_a_datum(store, tmp_path, epsg, key, form):
    (data := mapped(**{key: pyproj.CRS(epsg).to_wkt(form)})).to_netcdf(path := tmp_path / "a.nc")
    _, east = pyproj.Transformer.from_crs(epsg, 4326).transform([35, 36], [140, 140])
    for name, source in (f"{key}_{epsg}_file", path), (f"{key}_{epsg}_memory", data):
        store.ingest(name, source, create=True)
        assert (store[name].a * 0 + store[name].lon).max().compute().item() == pytest.approx(max(east), abs=2e-5)


UNPLACED = {
    "paris": pyproj.CRS(4807),
    "unnamed_paris": pyproj.CRS("+proj=longlat +ellps=WGS84 +pm=paris"),
    "rotated": pyproj.CRS.from_cf(rotated().pole.attrs),
}


@pytest.mark.usefixtures("command_on_path")
@pytest.mark.parametrize("name", UNPLACED)
def test_wkt_alone_names_a_meridian_or_pole(store, tmp_path, name):
    (data := mapped(crs_wkt=UNPLACED[name].to_wkt())).to_netcdf(path := tmp_path / "a.nc")
    for source in data, path:
        with pytest.raises(tx.Refused, match=r"meridian of its own|may be rotated"):
            store.ingest(f"wkt_{name}", source, create=True)


@pytest.mark.parametrize("has_command", [False, True])
@pytest.mark.parametrize(("name", "title"), [("ensemble_size", ""), ("number", "number of observations")])
def test_a_count_for_each_step_is_no_member(store, monkeypatch, name, title, has_command):
    monkeypatch.setenv("PATH", f"{REPOSITORY}{os.pathsep}{os.environ['PATH']}" if has_command else "")
    data = days().assign_coords({name: ("time", [50, 50, 51, 51], {"long_name": title})})
    for steps in [0, 1], [2, 3]:
        store.ingest(f"{name}_{has_command}", data.isel(time=steps), create=True)
    assert store[f"{name}_{has_command}"].coords["time"].size == len(DAYS)


def test_a_saved_count_is_refreshed_by_its_own_job(store):
    data = days().fillna(1)
    store.ingest("growing", data.isel(time=[0, 1]), create=True)
    months = store["growing"].a.sel(time="2020").resample(time="MS")
    months.count().save("counted")
    store.ingest("growing", data.isel(time=[2, 3]))
    store.query(months.count().to_job()).save("counted")
    assert store["counted"].a.max().compute().item() == len(DAYS)
    with pytest.raises(tx.Refused, match="differs"):
        store.query(months.max().to_job()).save("counted")
