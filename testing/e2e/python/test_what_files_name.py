"""Both readers take in, or ask about, the bounds, flags, periods and grid mappings that data names."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pandas as pd
import pyproj
import pytest
import xarray as xr

import trixel as tx
from harness import both_readers
from harness.samples import CUBE, grid, save

ingest, quick_command = both_readers.ingest, both_readers.quick_command
NORTH, EAST = {"units": "degrees_north"}, {"units": "degrees_east"}
DAY = {"time": ["2020-01-01", "2020-01-02"]}


@pytest.fixture(scope="module")
def data():
    return {}


def field(lat, lon, reach=None, days=1):
    """Ones, in cells that reach so far along each axis that `reach` names."""
    axes = {"time": pd.date_range("2020-01-01", periods=days), "lat": ("lat", lat, NORTH), "lon": ("lon", lon, EAST)}
    data = xr.Dataset({"v": (CUBE, np.ones((days, len(lat), len(lon))))}, axes)
    for name, half in (reach or {}).items():
        data[f"{name}_bnds"] = ((name, "sides"), data[name].values[:, None] + [-half, half])
        data[name].attrs = data[name].attrs | {"bounds": f"{name}_bnds"}
    return data


@pytest.fixture(scope="module")
def partners(store):
    """How many of a meridian's 180 degrees lie in a dataset's cells."""
    store.ingest("meridian", field(np.arange(-89.5, 90), [2.4, 90]), create=True)
    job = DAY | {"from": "meridian", "region": {"south": -90, "north": 90, "west": 2, "east": 3}}
    return lambda name: int(
        store.query(job | {"join": {name: {"match": "cell"}}, "compute": {"n": f"count({name}.v)"}}).compute().n
    )


BANDS = field([-60.0, 0, 60], [0.0, 10], {"lat": 10}, days=2)


def test_bounds_that_were_repeated_along_time_are_read(ingest, partners):
    joined = BANDS.assign(lat_bnds=BANDS.lat_bnds.expand_dims(time=2).copy())
    ingest(joined)
    assert partners(ingest.name) == 60
    assert ingest(BANDS)["replaced"] == 2
    joined.lat_bnds[1] += 1
    for unfit in joined, BANDS.assign(lat_bnds=("edge", [-70.0, -30, 30, 70])):
        with pytest.raises(tx.Refused, match="not the same two numbers .* `--ignore lat_bnds`"):
            ingest(unfit, "unfit")


@pytest.mark.parametrize("how", ["interp", "coarsen"])
def test_bounds_that_are_left_over_from_a_finer_grid_are_asked_about(ingest, partners, store, how):
    fine = field(np.arange(0.5, 12), np.arange(1.0, 13), {"lat": 0.5, "lon": 0.5})
    coarse = fine.interp(lat=np.arange(1.5, 11, 1.5)) if how == "interp" else fine.coarsen(lat=2, lon=2).mean()
    with pytest.raises(tx.Refused, match="a gap lies between all its cells.*`--gaps real`"):
        ingest(coarse)
    ingest(coarse, "midway", ignore="lat_bnds,lon_bnds")
    assert partners(ingest.name) in (10, 12)
    assert ingest(coarse, "midway")["replaced"] == 1
    ingest(coarse, "real", gaps="real")
    assert partners(ingest.name) < 10


@pytest.mark.parametrize(("stride", "history"), [(2, "ncks -d lat,,,2 -d lon,,,2 in.nc"), (100, "")])
def test_a_grid_that_was_plainly_thinned_keeps_its_gaps_unasked(ingest, store, stride, history):
    lines = np.arange(4) * stride / 4
    ingest(field(lines, lines, {"lat": 0.125, "lon": 0.125}).assign_attrs(history=history))
    assert store.cells(ingest.name).lat.trixel_bounds.endswith("with gaps")


def test_data_that_has_only_flags_is_asked_about(ingest):
    def snow(hour, values, flags=(211, 239, 250)):
        return grid(np.uint8(values).reshape(1, 2, 2), [hour], units="percent", flag_values=np.uint8(flags))

    ingest(snow(0, [10, 20, 30, 40]))
    for key in "", "sample":
        with pytest.raises(tx.Refused, match="flag_values"):
            ingest(snow(1, [250, 250, 250, 239]), key)
    assert ingest(snow(0, [1, 2, 2, 3], flags=(1, 2, 3)), "classes")["cells"] == 4


def means(first, days, count=1):
    edges = 24.0 * (first + days * np.arange(count + 1))
    data = grid(np.ones((count, 2, 2)), edges[:-1] + 12 * days, cell_methods="time: mean")
    data.time.attrs["bounds"] = "time_bnds"
    return data.assign(time_bnds=(("time", "sides"), np.c_[edges[:-1], edges[1:]]))


def test_means_of_unlike_periods_are_kept_apart(ingest):
    ingest(means(0, 1, 16), "daily")
    with pytest.raises(tx.Refused, match="a step over 8d"):
        ingest(means(100, 8), "daily")
    ingest(means(0, 8, 2), "eights")
    with pytest.raises(tx.Refused, match="mean over 1d"):
        ingest(means(100, 1), "eights")
    for key, first, then in ("long", means(0, 8), means(3, 1)), ("short", means(8, 8), means(0, 31)):
        ingest(first, key)
        with pytest.raises(tx.Refused, match="would count twice"):
            ingest(then, key, replace=True)
    # The first month of a mission is short, and so are the last eight days of a year.
    assert ingest(means(31, 29), "short")["cells"] == ingest(means(360, 6), "long")["cells"] == 4


def test_unlike_periods_do_not_share_one_ingest(store, tmp_path, quick_command):
    files = [save(each, tmp_path / f"{number}.nc") for number, each in enumerate([means(0, 8), means(0, 1, 16)])]
    with pytest.raises(tx.Refused, match="would count twice"):
        store.ingest("side_by_side", files, create=True)


def mapped(mapping, x, y, units=None):
    attributes = {"units": units} if units else {}
    axes = {"x": ("x", x, attributes), "y": ("y", y, attributes), "spatial_ref": ((), 0, mapping)}
    return xr.Dataset({"v": (("y", "x"), np.ones((3, 3)), {"grid_mapping": "spatial_ref"})}, axes)


STEPS = np.arange(3.0)
UTM = 500015 + 30 * STEPS, 4999985 - 30 * STEPS
LAMBERT = {"grid_mapping_name": "lambert_conformal_conic", "standard_parallel": 49.5, "earth_radius": 6371229.0}
LAMBERT |= {"longitude_of_central_meridian": 10.5, "latitude_of_projection_origin": 49.5}
KILOMETRES = 2825 + 12.5 * STEPS, 2825 - 12.5 * STEPS, "km"
FEET = pyproj.Transformer.from_crs(4326, 2263).transform(40.7, -74)
MAPS = {
    "metres": (mapped(pyproj.CRS(32633).to_cf(), *UTM), 45.153, 15),
    "feet": (mapped(pyproj.CRS(2263).to_cf(), FEET[0] + STEPS, FEET[1] - STEPS), 40.7, -74),
    "degrees": (mapped(pyproj.CRS(4326).to_cf(), 10.5 + STEPS, 50.5 - STEPS), 50.5, 10.5),
    "code": (mapped({"epsg_code": "EPSG:32633"}, *UTM, "m"), 45.153, 15),
    "string": (mapped({"proj4": "+proj=utm +zone=33 +datum=WGS84"}, *UTM, "m"), 45.153, 15),
    "origin in km": (mapped(LAMBERT | {"false_easting": 2825.0, "false_northing": 2825.0}, *KILOMETRES), 49.5, 10.5),
    "origin in m": (mapped(LAMBERT | {"false_easting": 2825e3, "false_northing": 2825e3}, *KILOMETRES), 49.5, 10.5),
}


@pytest.mark.parametrize("name", MAPS)
def test_a_grid_mapping_places_bare_axes(ingest, store, name):
    data, north, west = MAPS[name]
    ingest(data, timeless=True)
    cells = store.cells(ingest.name)
    assert (float(cells.lat.max()), float(cells.lon.min())) == pytest.approx((north, west), abs=1e-3)


@pytest.mark.parametrize("code", [32633, 4326])
def test_axes_that_only_count_are_no_positions(ingest, code):
    with pytest.raises(tx.Refused):
        ingest(mapped(pyproj.CRS(code).to_cf(), STEPS, STEPS), timeless=True)


def test_a_computed_array_and_a_result_with_clipped_boxes_are_stored(ingest, store, partners):
    ingest(store["meridian"].v.resample(time="MS").mean().compute().to_dataset(name="v"))
    job = DAY | {"from": "meridian", "group": {"degrees": 11, "time": "day"}, "compute": {"v": "count(1)"}}
    assert ingest(store.query(job).compute(), "boxes")["cells"] == 17 * 33
    assert partners(ingest.name) == 180
    assert float(store.cells(ingest.name).lon.max()) == 177.5


def test_a_noleap_series_has_no_gap_on_the_leap_day(store, cluster):
    days = xr.date_range("2020-02-25", periods=10, calendar="noleap", use_cftime=True).delete(7)
    store.ingest("model", grid(np.ones((9, 2, 2))).assign_coords(time=days), create=True)
    shown = cluster.json("dataset", "show", "model")
    assert shown["gap_count"] == 1 and "02-28" not in str(shown["gaps"])


@pytest.mark.parametrize("road", ["file", "memory"])
def test_threads_that_all_create_a_dataset_all_store_their_part(store, tmp_path, quick_command, road):
    parts = [grid(np.ones((1, 2, 2)), [hour]) for hour in range(4)]
    parts = [save(each, tmp_path / f"{at}.nc") for at, each in enumerate(parts)] if road == "file" else parts
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda part: store.ingest(f"raced_{road}", part, create=True), parts))
    assert store.cells(f"raced_{road}").sizes["time"] == 4


def stepped(store, name, stamps):
    """Four monthly means, with their stamps at one end of their bounds."""
    edges = 24.0 * np.array([0, 31, 60, 91, 121])
    data = grid(np.arange(1.0, 5)[:, None, None] * np.ones((2, 2)), edges[stamps], cell_methods="time: mean")
    data.time.attrs["bounds"] = "time_bnds"
    store.ingest(name, data.assign(time_bnds=(("time", "sides"), np.c_[edges[:-1], edges[1:]])), create=True)


def by_step(store, name, variable="v"):
    job = {"from": name, "time": ["2020-02-01", "2020-04-01"], "group": {"time": "step"}}
    return store.query(job | {"compute": {"x": f"mean({name}.{variable})"}}).compute()


COPIES = {
    "selected": lambda store, name: store[name].isel(time=slice(1, None)),
    "computed": lambda store, name: (store[name].isel(time=slice(1, None)) * 1).compute(),
    "cells": lambda store, name: store.cells(name).isel(time=slice(1, None)),
    "bare": lambda store, name: store.cells(name).v.drop_attrs(deep=False).to_dataset(name="w"),
}


@pytest.mark.parametrize("how", COPIES)
@pytest.mark.parametrize("stamps", ["start", "end"])
def test_a_copy_through_python_keeps_its_time_bounds(store, monkeypatch, how, stamps):
    monkeypatch.setenv("PATH", "")
    stepped(store, stamps, slice(1, None) if stamps == "end" else slice(-1))
    store.ingest(copy := f"{stamps}_{how}", COPIES[how](store, stamps), create=True)
    xr.testing.assert_equal(by_step(store, copy, "w" if how == "bare" else "v"), by_step(store, stamps))
    assert store.ingest(copy, COPIES[how](store, stamps).isel(time=[0]), replace=True)["replaced"] == 1


def test_end_stamps_whose_bounds_cannot_be_had_are_asked_about(ingest, store):
    stepped(store, "ending", slice(1, None))
    part = store.cells("ending").isel(time=[1, 3]).load()
    with pytest.raises(tx.Refused, match="ends (its|the) period.*as-given"):
        ingest(part)
    ingest(part, stamps="end", period="month")
    assert by_step(store, ingest.name).x.values.tolist() == [2]


def test_a_copy_through_python_keeps_its_gaps(store, tmp_path, quick_command, partners):
    store.ingest("bands", BANDS, create=True)
    for how, rows in ("selected", 60), ("computed", 60), ("cells", 40):
        part = COPIES[how](store, "bands").assign_coords(time=BANDS.time[:1].values)
        store.ingest(f"bands_{how}", part.isel(lat=[0, 2]) if how == "cells" else part, create=True)
        assert partners(f"bands_{how}") == rows
    with pytest.raises(tx.Refused, match="gaps between its cells"):
        store.ingest("bands_file", save(store.cells("bands").load(), tmp_path / "a.nc"), create=True)


def test_an_export_with_dropped_cells_makes_a_dataset_that_takes_the_original(store, tmp_path, quick_command):
    places = {"lat": (("y", "x"), [[50.0, 50], [51, 52]], NORTH), "lon": (("y", "x"), [[10.0, 10], [11, 12]], EAST)}
    data = xr.Dataset({"v": (("time", "y", "x"), [[[1.0, 1], [3, 5]]])}, places | {"time": BANDS.time[:1].values})
    store.ingest("folded", original := save(data, tmp_path / "a.nc"), create=True)
    (export,) = store.export("folded", tmp_path / "out")
    for name, source in ("by_path", export), ("opened", xr.load_dataset(export)):
        assert store.ingest(name, source, create=True)["dropped"] == 1
        assert store.ingest(name, original, replace=True)["replaced"] == 1


@pytest.mark.parametrize("shift", [0, 4])
def test_exports_of_two_members_that_were_joined_along_space_are_refused(store, tmp_path, quick_command, shift):
    opened = []
    for member in 1, 2:
        data = field([0.0, 1], np.arange(4.0) + shift * (member - 1), days=2).assign_coords(realization=member)
        store.ingest(name := f"member_{member}_{shift}", data * member, create=True)
        opened.append(xr.load_dataset(store.export(name, tmp_path / name)[0]))
    joined = xr.concat([opened[0].isel(lon=[0, 1]), opened[1].isel(lon=[2, 3])], "lon", data_vars="minimal")
    with pytest.raises(tx.Refused, match="joined from several exports"):
        store.ingest("both_members", joined, create=True)
    assert store.ingest(f"half_{shift}", opened[0].isel(lon=[0, 1]), create=True)["cells"] == 8
