"""A place counts once, though a file repeats its position for each step, or in the outer rows and columns."""

import numpy as np
import pytest
import xarray as xr

from harness.cluster import trixel
from harness.samples import ask, load, save

pytestmark = pytest.mark.usefixtures("one_jvm")

NORTH, EAST = {"units": "degrees_north"}, {"units": "degrees_east"}
HOURS = {"units": "hours since 2020-01-01"}


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1}


def wrfout(path, hours, drift=0, name="T2", **attributes):
    step, row, column = np.indices((len(hours), 3, 4))
    cube = ("Time", "south_north", "west_east")
    coordinates = {"XLAT": (cube, 39.0 + row + drift * step, NORTH), "XLONG": (cube, column - 0.1 * row, EAST)}
    values = {name: (cube, 290.0 + np.take(hours, step))}
    return save(xr.Dataset(values, coordinates | {"XTIME": ("Time", hours, HOURS)}, attributes), path)


def test_the_hour_of_a_restart_counts_once(mirror, tmp_path):
    mirror.load("wrf", wrfout(tmp_path / "a", [0, 1, 2]))
    mirror.ingest("wrf", wrfout(tmp_path / "b", [2, 3]))
    mirror.ingest("wrf", wrfout(tmp_path / "c", [4]))
    assert ask(mirror, "wrf", "count(@.T2)") + ask(mirror, "wrf", "mean(@.T2)") == [60, 292]
    moving = wrfout(tmp_path / "d", [5, 6], drift=1)
    moved = save(xr.load_dataset(moving, decode_times=False).isel(Time=[1]), tmp_path / "e")
    for file in (moving, moved):
        assert "`--positions moving`" in mirror.cluster.call("ingest", "wrf", file).failed()
    assert load(mirror, "moved", tmp_path / "a", moving, moved, positions="moving")["cells"] == 12


def test_a_nest_that_moves_is_a_swath_even_while_it_rests(mirror, tmp_path):
    moving, resting = wrfout(tmp_path / "a", [0, 1], drift=1), wrfout(tmp_path / "b", [2, 3])
    mirror.load("nest", moving, resting)
    mirror.load("told", resting, moving, positions="moving")
    assert ask(mirror, "nest", "max(lat)") == ask(mirror, "told", "max(lat)") == [42]
    assert "change with time" in trixel("inspect", moving, positions="fixed").failed()


def test_wrf_s_shipped_reading_knows_its_grid_and_its_running_totals(tmp_path):
    file = wrfout(tmp_path / "a", [6], name="RAINNC", TITLE=" OUTPUT FROM WRF V4.5 MODEL")
    read = trixel("inspect", file, json=True).json()
    assert (read["geometry"], read["reading"]["totals"]) == ("curvilinear", "RAINNC=running")


@pytest.mark.parametrize("form", ["NETCDF3_64BIT", "NETCDF4"])
def test_wrf_s_times_may_be_text_alone(mirror, tmp_path, form):
    data = xr.load_dataset(wrfout(tmp_path / "a", [1, 2], TITLE="OUTPUT FROM WRF V3.4 MODEL")).drop_encoding()
    data = data.drop_vars("XTIME").assign(Times=("Time", [b"2020-01-01_00:00:00", b"2020-01-01_01:00:00"]))
    load(mirror, form, save(data, tmp_path / "b", format=form, unlimited_dims=["Time"]))
    assert ask(mirror, form, "mean(@.T2)", hours=2) == [291, 292]
    unknown = save(data.drop_attrs(deep=False), tmp_path / "c", format=form)
    assert trixel("inspect", unknown, time="Times", json=True).json()["last_time"] == "2020-01-01T01:00:00Z"


def test_stations_that_were_concatenated_in_time_are_a_grid(mirror, tmp_path):
    def file(*hours):
        places = {"lat": ("station", [1.0, 2, 3], NORTH), "lon": ("station", [4.0, 5, 6], EAST)}
        data = xr.Dataset(places | {"v": ("station", np.ones(3))}).expand_dims(time=list(hours))
        data.time.attrs = HOURS
        return save(data, tmp_path / f"{hours[0]}.nc")

    load(mirror, "stations", file(0, 1), file(1, 2))
    assert ask(mirror, "stations", "count(@.v)") == [9]


def ocean(path, hour, change=None):
    """Like ORCA's: 4 x 6 cells, a row that folds back on the last, and a column at each side that wraps round."""
    row, column = np.indices((4, 6), float)
    folded = (np.vstack([each, each[-1, ::-1]]) for each in (10 * row + column / 8, 60 * column, 6 * row + column))
    lat, lon, values = (np.pad(each, [(0, 0), (1, 1)], "wrap") for each in folded)
    values[1, [1, -1]] = np.nan
    if change:
        values[change] += 100
    coordinates = {"lat": (("y", "x"), lat, NORTH), "lon": (("y", "x"), lon, EAST), "time": ("time", [hour], HOURS)}
    return save(xr.Dataset({"v": (("time", "y", "x"), [values])}, coordinates), path)


def test_an_ocean_s_wrap_and_fold_are_dropped(mirror, tmp_path):
    mirror.load("ocean", ocean(tmp_path / "a.nc", 0))
    assert mirror.cluster.json("dataset", "show", "ocean")["reader_options"]["repeated"] == "row 4,column 7,column 0"
    report = mirror.cluster.json("ingest", "ocean", ocean(tmp_path / "b.nc", 1))
    assert (report["cells"], report["dropped"]) == (24, 16)
    assert ask(mirror, "ocean", "sum(@.v)") == [2 * (sum(range(24)) - 6)]

    own = ocean(tmp_path / "c.nc", 2, change=(2, 0))
    assert "`--repeated none`" in mirror.cluster.call("ingest", "ocean", own).failed()
    assert load(mirror, "whole", tmp_path / "a.nc", own, repeated="none")["cells"] == 40
    mirror.load("partly", own)
    assert mirror.cluster.json("dataset", "show", "partly")["reader_options"]["repeated"].startswith(
        "row 4,column 7,others "
    )


def test_longitudes_that_overlap_count_once(mirror, tmp_path):
    def file(hour, first=0.0):
        lon = np.arange(20.0, 421, 10)
        axes = {"time": ("time", [hour], HOURS), "lat": ("lat", [0.0, 1], NORTH), "lon": ("lon", lon, EAST)}
        values = np.ones((1, 2, 1)) * (lon % 360)
        values[..., 2] += first
        return save(xr.Dataset({"v": (("time", "lat", "lon"), values)}, axes), tmp_path / f"{hour}.nc")

    mirror.load("overlap", file(0), file(1))
    assert ask(mirror, "overlap", "count(@.v)") + ask(mirror, "overlap", "mean(@.v)") == [2 * 2 * 36, 175]
    assert "`--repeated none`" in mirror.cluster.call("ingest", "overlap", file(2, first=1)).failed()


def test_any_cell_that_repeats_a_position_and_its_values_counts_once(mirror, tmp_path):
    random = np.random.default_rng(1)
    place, value = random.integers(300, size=(20, 30)), random.integers(2, size=(20, 30))
    coordinates = {"lat": (("y", "x"), place / 8, NORTH), "lon": (("y", "x"), place % 7.0, EAST)}
    data = xr.Dataset({"v": (("y", "x"), np.where(value, place, np.nan))}, coordinates).expand_dims(time=[0.0, 1])
    data.time.attrs = HOURS
    mirror.load("scattered", *(save(data.isel(time=[step]), tmp_path / f"{step}.nc") for step in (0, 1)))
    job = {"from": "scattered", "time": ["2020-01-01", "2020-01-02"], "compute": {"x": "count(lat)"}}
    assert mirror.check(job)["expected"].values["x"] == 2 * len(np.unique(2 * place + value))
