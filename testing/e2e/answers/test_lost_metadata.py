"""Tools lose some of a file's metadata, and leave other parts stale. The cells must come out as from the clean file."""

import json

import numpy as np
import pytest
import xarray as xr

from harness import grib
from harness.cluster import trixel
from harness.mirror import each_of
from harness.samples import CUBE, ask, grid, load, save

pytestmark = pytest.mark.usefixtures("one_jvm")

MEAN = {"cell_methods": "time: mean"}
MONTHS = {"time": ["2020-01-01", "2020-04-01"], "group": {"time": "month"}}
NORTH, EAST, HOURS = {"units": "degrees_north"}, {"units": "degrees_east"}, {"units": "hours since 2020-01-01"}


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1}


def steps(values, hours, bounds=None, time=(), **attributes):
    data = grid(np.multiply.outer(np.float64(values), np.ones((2, 2))), hours, **attributes)
    if bounds is not None:
        data["edges"], data.time.attrs["bounds"] = (("time", "end"), np.float64(bounds)), "edges"
    data.time.attrs.update(time)
    return data


def test_means_that_lost_their_bounds_are_asked_about(mirror, tmp_path):
    ends, lost = 24 * np.array([31, 60, 91]), {"bounds": "time_bnds"}
    cases = {
        "subset": steps([271, 274, 280], ends, time=lost, **MEAN),
        "noleap": steps([271, 274, 280], 24 * np.array([31, 59, 90]), time=lost | {"calendar": "noleap"}, **MEAN),
        "february": steps([271, 274, 280], ends, **MEAN),
        "cam": steps([269, 271, 274, 280], [0, *ends], **MEAN).assign_attrs(source="CAM"),
        "worded": steps([269, 271, 274, 280], [0, *ends], time={"long_name": "end of the month"}, **MEAN),
    }

    def check(name):
        file = save(cases[name], tmp_path / f"{name}.nc")
        assert "`--stamps end`" in trixel("inspect", file).failed()
        load(mirror, name, file, stamps="end")
        assert ask(mirror, name, "mean(@.v)", **MONTHS) == [271, 274, 280]

    each_of(cases, check)
    load(mirror, "starts", tmp_path / "subset.nc", stamps="as-given")
    assert ask(mirror, "starts", "mean(@.v)", **MONTHS)[1:] == [271, 274]

    lone = [save(cases["subset"].isel(time=[step]), tmp_path / f"{step}.nc") for step in range(3)]
    assert "`--stamps end --period month`" in trixel("inspect", lone[0]).failed()
    assert "`--period month`" in trixel("inspect", lone[0], stamps="end").failed()
    load(mirror, "lone", *lone, stamps="end", period="month")
    assert ask(mirror, "lone", "mean(@.v)", **MONTHS) == [271, 274, 280]

    middles = [steps([1, 2], hours, time=lost, **MEAN) for hours in ([12, 36], [372, 1092], [0.5, 1.5])]
    for data in [*middles, middles[0].isel(time=[0]), steps([1, 2], [0, 744], **MEAN), steps([1], [744], time=lost)]:
        trixel("inspect", save(data, tmp_path / "sound.nc")).succeeded()


def test_a_sample_that_did_not_say_mean_does_not_decide_for_files_that_do(mirror, tmp_path):
    silent = save(steps([4], [1], [[0, 1]]), tmp_path / "a.nc")
    stated = save(steps([6], [2], [[1, 2]], **MEAN), tmp_path / "b.nc")
    load(mirror, "silent", silent)
    assert "Create the dataset from this file" in mirror.cluster.call("ingest", "silent", stated).failed()
    assert "Create it again" in mirror.cluster.call("ingest", "silent", silent, stamps="end").failed()
    mirror.cluster.call("ingest", "silent", stated, stamps="as-given").succeeded()
    load(mirror, "stated", stated, silent)
    load(mirror, "declared", silent, stated, stamps="end")
    assert ask(mirror, "stated", "mean(@.v)", hours=2) == ask(mirror, "declared", "mean(@.v)", hours=2) == [4, 6]


def test_only_the_sums_of_a_file_without_methods_end_at_their_stamps(mirror, tmp_path):
    data = steps([4, 6], [1, 2], units="m", long_name="Total precipitation").assign(t=(CUBE, np.ones((2, 2, 2))))
    load(mirror, "era5", save(data, tmp_path / "a.nc"), totals="v=per-step", stamps="end")
    assert ask(mirror, "era5", "mean(@.v)", hours=2) == [4, 6]
    assert ask(mirror, "era5", "count(@.t)", hours=2) == [0, 4]


def test_a_sum_over_no_time_does_not_replace_the_run_before(mirror, tmp_path):
    first = steps([0, 4, 6], [0, 1, 2], [[0, 0], [0, 1], [1, 2]], cell_methods="time: sum")
    second = steps([0, 5], [2, 3], [[2, 2], [2, 3]], cell_methods="time: sum")
    load(mirror, "runs", save(first, tmp_path / "a.nc"), save(second, tmp_path / "b.nc"))
    assert ask(mirror, "runs", "mean(@.v)", hours=3) == [4, 6, 5]
    mixed = save(first.assign(t=(CUBE, np.ones((3, 2, 2)))), tmp_path / "c.nc")
    assert "`--variables v`" in trixel("inspect", mixed).failed()
    assert trixel("inspect", mixed, variables="v", json=True).json()["steps"] == 2


def track(longitudes, lon=(), time=(), **more):
    count = len(longitudes)
    coordinates = {
        "time": ("obs", np.arange(count) + 0.123, HOURS | dict(time)),
        "lat": ("obs", np.arange(count) * 1.0, NORTH),
        "lon": ("obs", longitudes, EAST | dict(lon)),
    }
    return xr.Dataset({"v": ("obs", np.ones(count))}, coordinates | more)


def test_a_valid_range_that_hides_sound_places_or_times_is_asked_about(mirror, tmp_path):
    crossing = [170.0, 179, 181, 200]
    ragged = track(crossing).drop_vars(["lat", "lon"]).assign(size=("station", [2, 2], {"sample_dimension": "obs"}))
    places = {"lat": ("station", [1.0, 2], NORTH), "lon": ("station", [170.0, 200], EAST | {"valid_max": 180.0})}
    cases = {
        "east": (track(crossing, {"valid_max": 180.0}), "lon"),
        "west": (track([-20.0, -10, 0, 10], {"valid_range": [0.0, 360]}), "lon"),
        "packed": (track(np.int32(crossing) * 100, {"scale_factor": 0.01, "valid_max": np.int32(18000)}), "lon"),
        "stations": (ragged.assign_coords(places), "lon"),
        "joined": (track(crossing, time={"valid_max": 1.5}), "time"),
    }

    def check(name):
        data, array = cases[name]
        file = save(data, tmp_path / f"{name}.nc")
        assert f"`--valid-range {array}=ignored`" in mirror.cluster.call("dataset", "create", name, like=file).failed()
        assert load(mirror, name, file, valid_range=f"{array}=ignored")["cells"] == 4
        assert trixel("inspect", file, valid_range=f"{array}=applied", json=True).json()["dropped"] == 2

    each_of(cases, check)
    flagged = save(track([1.0, 2, -999, 4], {"valid_range": [-180.0, 180]}), tmp_path / "flagged.nc")
    assert load(mirror, "later", flagged)["dropped"] == 1
    assert "`--valid-range lon=ignored`" in mirror.cluster.call("ingest", "later", tmp_path / "east.nc").failed()
    assert mirror.cluster.json("ingest", "later", tmp_path / "east.nc", valid_range="lon=ignored")["cells"] == 4

    shifted = steps([1, 2], [0, 9], time={"valid_max": 1.0})
    shifted["lon"] = "lon", [170.0, 190], EAST | {"valid_range": [-180.0, 180]}
    assert load(mirror, "axes", save(shifted, tmp_path / "axes.nc"))["cells"] == 8
    assert ask(mirror, "axes", "min(lon)") == [-170]


def test_a_grib_probability_does_not_pass_for_its_field(mirror, tmp_path):
    def file(name, kind, **keys):
        return grib.write(tmp_path / name, grib.message(np.ones((3, 4)), typeOfProcessedData=kind, **keys))

    load(mirror, "field", file("plain", 1))
    assert "typeOfProcessedData=1" in trixel("inspect", file("chance", 8)).failed()
    mirror.cluster.call("ingest", "field", tmp_path / "chance").failed()
    trixel("inspect", file("thunder", 8, parameterCategory=19, parameterNumber=2)).succeeded()


def test_models_own_clocks_and_bookkeeping_raise_no_question(tmp_path):
    declared = HOURS | {"standard_name": "time"}
    nemo = steps([1, 2], [12, 36], coordinates="time_centered", **MEAN)
    nemo = nemo.assign(time_centered=("time", [12, 36], declared), time_instant=("time", [24, 48], declared))
    mixed = nemo.assign(w=nemo.v, now=(CUBE, np.ones((2, 2, 2)), {"coordinates": "time_instant"}))
    roms = steps([1], [12]).assign(
        dstart=((), 0.0, {"units": "days since 2020-01-01", "long_name": "time stamp assigned to model initilization"}),
        dt=((), 300.0, {"units": "second", "long_name": "size of long time-steps"}),
        Znudg=((), 0.1, {"units": "day-1", "long_name": "free-surface nudging/relaxation inverse time scale"}),
    )
    roms.time.attrs = HOURS | {"long_name": "time since initialization"}
    names = {"N": 640, "lbproc": 128, "TIFFTAG_XRESOLUTION": 72, "is_tiled": 1, "serial_number": 1234}
    counts = grid(np.ones((1, 2, 2), "i2"), [12])
    labelled = [counts.assign(v=counts.v.assign_attrs(names)), counts.assign(names), counts.assign_attrs(names)]
    for data in [nemo, mixed, roms.rename(time="ocean_time"), *labelled]:
        read = trixel("inspect", save(data, tmp_path / "a.nc"), json=True).json()
        assert read["first_time"] == "2020-01-01T12:00:00Z" and "now" not in str(read["variables"])
    now = trixel("inspect", save(mixed, tmp_path / "a.nc"), variables="now", json=True).json()
    assert now["first_time"] == "2020-01-02T00:00:00Z"


def gdal_store(path, code, y, x, values, attributes):
    """As gdal_translate 3.12 writes it, which leaves out the fill value of several bands."""
    crs = {"_CRS": {"wkt": "...", "url": f"http://www.opengis.net/def/crs/EPSG/0/{code}"}, "AREA_OR_POINT": "Area"}
    names = ["Band", "Y", "X"][-np.ndim(values) :]
    for name, (numbers, along, given) in {"Y": (y, ["Y"], {}), "X": (x, ["X"], {}), "v": (values, names, crs)}.items():
        (path / name).mkdir(parents=True)
        shape = np.shape(numbers)
        layout = {"chunks": shape, "shape": shape, "dtype": "<f8", "order": "C", "zarr_format": 2, "fill_value": None}
        (path / name / ".zarray").write_text(json.dumps(layout | {"compressor": None, "filters": None}))
        (path / name / ".zattrs").write_text(json.dumps({"_ARRAY_DIMENSIONS": along} | (given and given | attributes)))
        (path / name / ".".join("0" * len(shape))).write_bytes(np.array(numbers, "<f8").tobytes())
    (path / ".zgroup").write_text('{"zarr_format": 2}')
    return path


def test_the_zarr_of_gdal_translate(mirror, tmp_path):
    source = {"NETCDF_DIM_EXTRA": "{time}", "NETCDF_DIM_time_VALUES": "{0,1}", "time#units": HOURS["units"]}
    source |= {"lat#units": "degrees_north", "lon#units": "degrees_east", "t#_FillValue": "-999", "t#units": "K"}
    values = [[[1, 2], [3, -999]], [[4, 4], [4, 4]]]
    load(mirror, "bands", gdal_store(tmp_path / "a", 4326, [46, 45], [7, 8], values, source))
    assert ask(mirror, "bands", "mean(@.v)", hours=2) == [2, 4]
    assert ask(mirror, "bands", "max(lat * (@.v == 1))") == [46]
    load(mirror, "utm", gdal_store(tmp_path / "b", 32733, [1e7, 9e6], [5e5, 6e5], values[1], {}), timeless=True)
    assert ask(mirror, "utm", "max(lat)") + ask(mirror, "utm", "min(lon)") == [0, 15]
    swiss = gdal_store(tmp_path / "c", 2056, [1, 2], [1, 2], values[1], {})
    assert "WRITE_LONLAT" in trixel("inspect", swiss, timeless=True).failed()
