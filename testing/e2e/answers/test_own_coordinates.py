"""A variable gets its own lead time, time and positions, or is refused. It never gets another variable's."""

import h5py
import numpy as np
import pytest
import xarray as xr

from harness.cluster import trixel
from trixel_reference.files.formats import LIBRARY_LOCK

pytestmark = pytest.mark.usefixtures("one_jvm")

ONES, HOURS = np.ones((2, 3)), {"units": "hours since 2020-01-01"}
NORTH, EAST, DEGREES = ({"units": units} for units in ("degrees_north", "degrees_east", "degrees"))
START = HOURS | {"standard_name": "forecast_reference_time"}
LEAD = {"units": "hours", "standard_name": "forecast_period"}
AXES = {"lat": ("lat", [49.0, 50], NORTH), "lon": ("lon", [1.0, 2, 3], EAST)}


def write(path, variables):
    with LIBRARY_LOCK:
        xr.Dataset(variables, attrs={"time_coverage_start": "2020-01-01"}).to_netcdf(path)
    return path


def inspect(path, **options):
    return trixel("inspect", path, json=True, **options)


def why_b_is_left_out(path, **options):
    return "".join(left["reason"] for left in inspect(path, **options).json()["left_out"] if left["name"].endswith("b"))


def test_a_lead_time_is_the_one_that_the_variable_lists(tmp_path):
    def field(coordinates):
        return ("lat", "lon"), ONES, {"coordinates": coordinates}

    other = AXES | {"start": ((), 0.0, START), "early": ((), 6.0, LEAD), "a": field("start early")}
    two = write(tmp_path / "a.nc", other | {"late": ((), 48.0, LEAD)} | dict.fromkeys("bc", field("start late")))
    assert inspect(two).json()["first_time"] == "2020-01-03T00:00:00Z"
    analysis = write(tmp_path / "b.nc", other | {"b": field("start")})
    assert "`--time start`" in why_b_is_left_out(analysis)
    assert inspect(analysis, time=["start"]).json()["first_time"] == "2020-01-01T00:00:00Z"


def test_a_time_is_that_of_the_variable_s_own_group(tmp_path):
    def group(names, hours, time):
        return xr.Dataset(
            dict.fromkeys(names, (("time", "lat", "lon"), [ONES])), AXES | {"time": ("time", [hours], time)}
        )

    groups = {"analysis": group("bc", 48.0, START), "observed": group("a", 0.0, HOURS)}
    xr.DataTree.from_dict(groups).to_zarr(tmp_path / "a.zarr", consolidated=False)
    assert "`--time analysis/time`" in inspect(tmp_path / "a.zarr").failed()
    assert inspect(tmp_path / "a.zarr", time=["analysis/time"]).json()["first_time"] == "2020-01-03T00:00:00Z"


def test_another_group_s_positions_do_not_win_by_their_units(tmp_path):
    with LIBRARY_LOCK, h5py.File(path := tmp_path / "a.h5", "w") as file:
        for group, name, north, east in [("S1", "a", NORTH, EAST), ("S2", "b", DEGREES, DEGREES)]:
            for array, attributes in {"Latitude": north, "Longitude": east, name: {}}.items():
                file.create_dataset(f"{group}/{array}", data=ONES).attrs.update(attributes)
    assert "option 'latitude'" in why_b_is_left_out(path, timeless=True)
    inspect(path, timeless=True, latitude="S2/Latitude", longitude="S2/Longitude").succeeded()


@pytest.mark.parametrize("along", [("y",), ("y", "x")])
def test_other_positions_do_not_win_by_their_units(tmp_path, along):
    cells, others = ("y", "x"), np.ones(ONES.shape[: len(along)])
    own = {"lat": (cells, ONES, DEGREES), "lon": (cells, ONES, DEGREES), "b": (cells, ONES)}
    path = write(tmp_path / "a.nc", own | {"p_lat": (along, others, NORTH), "p_lon": (along, others, EAST)})
    assert "could be p_lat or lat" in inspect(path).failed()
    inspect(path, latitude="lat", longitude="lon").succeeded()


def test_running_totals_are_known_by_the_bounds_of_their_lead_times(tmp_path):
    def forecast(*bounds):
        steps = {"step": ("step", [end for _, end in bounds], LEAD | {"bounds": "ends"})}
        steps |= {"ends": (("step", "end"), np.array(bounds)), "start": ((), 0.0, START)}
        rain = ("step", "lat", "lon"), [ONES] * len(bounds), {"cell_methods": "time: sum", "coordinates": "start"}
        return inspect(write(tmp_path / "a.nc", AXES | steps | {"rain": rain}))

    def scalars(*bounds):
        return forecast(*bounds).json()["variables"][0]["scalars"]

    assert "running totals" in forecast((0, 6), (0, 12), (0, 18)).failed()
    assert scalars((0, 6), (6, 12)) == scalars((12, 18)) != scalars((0, 18))


def test_a_valid_time_or_lead_time_that_is_not_the_variable_s_own_is_refused(tmp_path):
    def field(coordinates):
        return ("lat", "lon"), ONES, {"coordinates": coordinates}

    own = AXES | {"start": ((), 0.0, START), "early": ((), 6.0, LEAD), "b": field("start late")}
    other = {"time": ((), 6.0, HOURS | {"standard_name": "time"}), "a": field("start early time")}
    valid = write(tmp_path / "a.nc", own | other | {"late": ((), 48.0, LEAD)})
    assert "only other variables list" in why_b_is_left_out(valid)
    assert inspect(valid, time=["start,late"]).json()["first_time"] == "2020-01-03T00:00:00Z"
    bare = own | {"step": ((), 48.0, {"units": "hours"}), "b": field("start step")}
    assert "does not say whether" in inspect(write(tmp_path / "b.nc", bare)).failed()


def test_offsets_of_a_known_name_do_not_beat_listed_ones(tmp_path):
    cells, hours = ("y", "x"), {"units": "hours"}
    swath = {"lat": (cells, ONES, NORTH), "lon": (cells, ONES, EAST), "time": ((), 0.0, HOURS)}
    swath |= {"time_offset": (cells, 0 * ONES, hours), "time_offset_b": (cells, 48 * ONES, hours)}
    path = write(tmp_path / "a.nc", swath | {"b": (cells, ONES, {"coordinates": "lat lon time time_offset_b"})})
    assert "`--time time,time_offset_b`" in why_b_is_left_out(path)
    assert inspect(path, time=["time,time_offset_b"]).json()["first_time"] == "2020-01-03T00:00:00Z"


@pytest.mark.parametrize(("prefix", "units", "listed"), [("", "decimal degrees", ""), ("cell_", "degrees", "cell_lat")])
def test_positions_in_other_words_are_rivals_too(tmp_path, prefix, units, listed):
    cells, (north, east) = ("y", "x"), (prefix + "lat", prefix + "lon")
    own = dict.fromkeys((north, east), (cells, ONES, {"units": units})) | {"b": (cells, ONES, {"coordinates": listed})}
    path = write(tmp_path / "a.nc", own | {"p_lat": (cells, ONES, NORTH), "p_lon": (cells, ONES, EAST)})
    assert f"could be p_lat or {north}" in inspect(path).failed()
    inspect(path, latitude=north, longitude=east).succeeded()


@pytest.mark.parametrize(("valid", "over"), [(True, "time"), (False, "forecast_period")])
def test_bounds_of_lead_times_count_beside_a_valid_time_and_by_the_calendar(tmp_path, valid, over):
    def forecast(*days):
        bounds = 24.0 * np.array(days)
        steps = {"step": ("step", bounds[:, 1], LEAD | {"bounds": "ends"}), "ends": (("step", "end"), bounds)}
        steps |= {"start": ((), 0.0, START)} | ({"time": ("step", bounds[:, 1], HOURS)} if valid else {})
        attributes = {"cell_methods": f"{over}: sum", "coordinates": "start time" if valid else "start"}
        rain = ("step", "lat", "lon"), [ONES] * len(days), attributes
        return inspect(write(tmp_path / "a.nc", AXES | steps | {"rain": rain}))

    assert "running totals" in forecast((0, 1), (0, 2), (0, 3)).failed()
    assert forecast((0, 10), (10, 20), (20, 31)).json()["variables"][0]["scalars"] == ["accumulation = 10d"]


def write_swath(path, listed="", **own):
    cells = ("y", "x")
    declared = {"p_lat": (cells, ONES, NORTH), "p_lon": (cells, ONES, EAST)}
    others = {name: (cells, 2 * ONES, attributes) for name, attributes in own.items()}
    return write(path, declared | others | {"b": (cells, ONES, {"coordinates": listed})})


def test_unlisted_positions_of_an_odd_name_are_rivals_if_they_are_in_degrees(tmp_path):
    path = write_swath(tmp_path / "a.nc", lat_fov=DEGREES, lon_fov=DEGREES)
    assert "could be p_lat or lat_fov" in inspect(path).failed()
    inspect(path, latitude="lat_fov", longitude="lon_fov").succeeded()
    inspect(
        write_swath(tmp_path / "b.nc", lat_flag={}, long_wave={"units": "W m-2"}, long_t={"units": "degC"})
    ).succeeded()


def test_other_positions_do_not_stand_in_for_listed_ones_that_are_absent(tmp_path):
    path = write_swath(tmp_path / "a.nc", "XLONG XLAT")
    assert "lists XLAT, which the file lacks" in inspect(path).failed()
    inspect(path, latitude="p_lat", longitude="p_lon").succeeded()
    inspect(write_swath(tmp_path / "b.nc", "platform P_LAT P_LON")).succeeded()
    assert "which the file lacks" in inspect(write_swath(tmp_path / "c.nc", "/BAND2/p_lat /BAND2/p_lon")).failed()


@pytest.mark.parametrize(
    "methods", ["time: sum forecast_period: mean", "forecast_period: point", "time: point step: realization: sum"]
)
def test_a_method_over_lead_times_does_not_hide_running_totals(tmp_path, methods):
    ends = [[0.0, 6], [0, 12], [0, 18]]
    steps = {"time": ("time", [6.0, 12, 18], HOURS | {"bounds": "ends"}), "ends": (("time", "end"), ends)}
    rain = ("time", "lat", "lon"), [ONES] * 3, {"cell_methods": methods}
    assert "running totals" in inspect(write(tmp_path / "a.nc", AXES | steps | {"rainfall_amount": rain})).failed()


@pytest.mark.parametrize(("listed", "over"), [("step leadtime", "time"), ("", "time"), ("leadtime", "leadtime")])
def test_running_totals_are_known_by_any_lead_time_that_may_be_theirs(tmp_path, listed, over):
    hours, ends = [6.0, 12, 18], [[0.0, 6], [0, 12], [0, 18]]
    steps = {"time": ("time", hours, HOURS | {"standard_name": "time"}), "step": ("time", hours, {"units": "hours"})}
    steps |= {"leadtime": ("time", hours, LEAD | {"bounds": "ends"}), "ends": (("time", "end"), ends)}
    rain = ("time", "lat", "lon"), [ONES] * 3, {"cell_methods": f"{over}: sum", "coordinates": listed}
    assert "running totals" in inspect(write(tmp_path / "a.nc", AXES | steps | {"rain": rain})).failed()
