"""Cells get the time that their file's producer meant, and pass as timeless only if it gives none or the user says so.

Each expected time is written out here, since the reference follows the same rules as the system.
"""

import h5py
import netCDF4
import numpy as np
import pytest
import xarray as xr

from harness.cluster import trixel
from harness.files import Stored, write_grid, write_swath
from harness.mirror import each_of
from trixel_reference.files.formats import LIBRARY_LOCK

pytestmark = pytest.mark.usefixtures("one_jvm")

LAT, LON = [10.5, 20.5], [30.5, 40.5, 50.5]
SWATH_LON, SWATH_LAT = np.meshgrid(LON, LAT)
X = np.arange(6.0).reshape(2, 3)
GHRSST_EPOCH = "seconds since 1981-01-01"


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1}


def edit(path, groups=None, **variables):
    """Adds attributes to groups, by their paths, and variables to the root."""
    with LIBRARY_LOCK, netCDF4.Dataset(path, "a") as file:
        for group, attributes in (groups or {}).items():
            (file if group == "/" else file.createGroup(group)).setncatts(attributes)
        for name, stored in variables.items():
            values = np.asarray(stored.values)
            for dimension, length in zip(stored.dimensions, values.shape, strict=True):
                if dimension not in file.dimensions:
                    file.createDimension(dimension, length)
            variable = file.createVariable(name, values.dtype, stored.dimensions)
            variable.setncatts(stored.attributes)
            variable[...] = values
    return path


def undated_grid(path, groups=None, **variables):
    return edit(write_grid(path, LAT, LON, None, {"x": X}), groups, **variables)


def undated_swath(path, groups=None, **variables):
    """Its lines are along y."""
    return edit(write_grid(path, SWATH_LAT, SWATH_LON, None, {"x_": X}), groups, **variables)


def referenced_swath(path, **variables):
    """Like TROPOMI's: one reference time, 2019-03-11, for the granule."""
    path = write_grid(path, SWATH_LAT, SWATH_LON, [0], {"x_": X[None]}, units="seconds since 2019-03-11")
    return edit(path, **variables)


def per_line(values, **attributes):
    return Stored(values, attributes, ("y",))


def milliseconds(text):
    return int(np.datetime64(text, "ms").astype(np.int64))


def check_times(mirror, name, path, first, last=None, **options):
    """The cells are within those two times, to the millisecond, and some are at each."""
    mirror.load(name, path, **options)
    start, end = np.datetime64(first, "ms"), np.datetime64(last or first, "ms")
    cells = sum(len(unit.positions) for unit in mirror.reference.dataset(name).units_at(mirror.reference.version))

    def count(start, end):
        job = {"from": name, "time": [str(start), str(end + 1)], "compute": {"n": "count(lat)"}}
        return mirror.check(job)["cells_scanned"]

    assert count(start, end) == cells, name
    assert start == end or (count(start, start) > 0 and count(end, end) > 0), name


def check_refused(path, remedy, **options):
    assert remedy in trixel("inspect", path, **options).failed(), path.name


def coverage(start, end):
    return {"/": {"time_coverage_start": start, "time_coverage_end": end}}


ODL = "".join(
    f'OBJECT = RANGE{name}\n NUM_VAL = 1\n VALUE = "{value}"\nEND_OBJECT = RANGE{name}\n'
    for name, value in {
        "ENDINGDATE": "2020-01-02",
        "ENDINGTIME": "00:00:00.000000",
        "BEGINNINGDATE": "2020-01-01",
        "BEGINNINGTIME": "00:00:00.000000",
    }.items()
)
HEADER = "DOI=x;\nStartGranuleDateTime=2020-01-01T12:00:00.000Z;\nStopGranuleDateTime=2020-01-01T12:29:59.999Z;\n"
SPLIT = {"start_date": "2020-01-01 UTC", "start_time": "08:00:00 UTC", "stop_date": "2020-01-01", "stop_time": "100000"}
EOS = {"HDFEOS/ADDITIONAL/FILE_ATTRIBUTES": {"StartUTC": "2020-01-01T00:00:00Z", "EndUTC": "2020-01-01T02:00:00Z"}}
JANUARY = coverage("2019-12-31T18:00:00Z", "2020-02-01T02:00:00Z")
ZONES = coverage("20200101T000000+0200", "2020-01-01 04:00:00 UTC")
# The attributes of each group, and the step's time and bounds.
DATED = {
    "acdd": (JANUARY, "2020-01-16T10 2019-12-31T18 2020-02-01T02"),
    "zones": (ZONES, "2020-01-01T01 2019-12-31T22 2020-01-01T04"),
    "whole_days": (coverage("2020-01-01", "2020-01-31"), "2020-01-16T12 2020-01-01 2020-02-01"),
    "one_day": (coverage("20200101", "20200101"), "2020-01-01T12 2020-01-01 2020-01-02"),
    "start_alone": ({"/": {"time_coverage_start": "2020-01-01T03:00Z"}}, "2020-01-01T03"),
    "odl": ({"/": {"CoreMetadata.0": ODL}}, "2020-01-01T12 2020-01-01 2020-01-02"),
    "gpm": ({"/": {"HDF5_GLOBAL.FileHeader": HEADER}}, "2020-01-01T12:14:59.999 2020-01-01T12 2020-01-01T12:29:59.999"),
    "split": ({"/": SPLIT}, "2020-01-01T09 2020-01-01T08 2020-01-01T10"),
    "hdf_eos": (EOS, "2020-01-01T01 2020-01-01 2020-01-01T02"),
    "saf": ({"/": {"IMAGE_ACQUISITION_TIME": "201304290415"}}, "2013-04-29T04:15"),
    "odim": ({"what": {"date": "20130429", "time": "043000"}}, "2013-04-29T04:30"),
}


def test_a_date_in_attributes_makes_a_step(mirror, tmp_path):
    def check(name):
        groups, (time, *bounds) = DATED[name][0], DATED[name][1].split()
        check_times(mirror, name, undated_grid(tmp_path / f"{name}.nc", groups), time)
        (unit,) = mirror.reference.dataset(name).units_at(mirror.reference.version)
        assert unit.bounds == (tuple(map(milliseconds, bounds)) or None), name

    each_of(DATED, check)


def test_the_next_days_file_is_another_step_and_each_matches_within_its_bounds(mirror, tmp_path):
    days = [("2016-01-01T00:00Z", "2016-01-02T00:00Z"), ("2016-01-02T00:00Z", "2016-01-02T23:00Z")]
    files = [
        write_grid(tmp_path / f"{n}.nc", LAT, LON, None, {"x": X * 0 + n}, format="NETCDF3_CLASSIC") for n in (1, 2)
    ]
    mirror.load("daily", edit(files[0], coverage(*days[0])))
    mirror.ingest("daily", edit(files[1], coverage(*days[1])))
    mirror.load(
        "hourly",
        write_grid(tmp_path / "h.nc", LAT, LON, [-0.001, 0, 23.999, 24, 46.999, 47], {"x": np.ones((6, 2, 3))}),
    )
    job = {
        "from": "hourly",
        "join": {"daily": {"match": "cell", "within": "bounds"}},
        "time": ["2015-12-31", "2016-01-04"],
    }
    report = mirror.check(job | {"compute": {"x": "sum(daily.x)"}})
    assert (report["unmatched"]["daily"], report["expected"].values["x"]) == (2 * 6, (1 + 1 + 2 + 2) * 6)


def test_a_time_dimension_without_a_variable_is_dated_by_the_attributes(mirror, tmp_path):
    path = undated_grid(tmp_path / "a.nc", JANUARY, y=Stored(X[None], {}, ("time", "lat", "lon")))
    check_times(mirror, "bare", path, "2020-01-16T10")
    mirror.check({"from": "bare", "time": ["2020-01-01", "2020-02-01"], "compute": {"x": "sum(bare.x * bare.y)"}})


def test_a_zarr_store_is_dated_by_its_attributes(mirror, tmp_path):
    with LIBRARY_LOCK, xr.open_dataset(undated_grid(tmp_path / "a.nc", DATED["one_day"][0])) as data:
        for version in (2, 3):
            data.to_zarr(tmp_path / f"{version}.zarr", zarr_format=version, consolidated=False)
    each_of(
        (2, 3), lambda version: check_times(mirror, f"zarr{version}", tmp_path / f"{version}.zarr", "2020-01-01T12")
    )


def test_what_may_be_a_date_is_refused_and_timeless_is_a_remedy(tmp_path):
    cases = {
        "open_ended": (coverage("2002-01-01T00:00:00Z", "present"), {}),
        "backwards": (coverage("2002-01-02T00:00:00Z", "2002-01-01T00:00:00Z"), {}),
        "last_day_in_doubt": (coverage("2002-01-01", "2002-02-01"), {}),
        "unknown_name": ({"/": {"acquisition": "12 March 2002"}}, {}),
        "in_a_group": ({"meta/data": {"GranuleYear": 2007}}, {}),
        "start_of_a_run": ({"/": {"START_DATE": "2000-01-24_12:00:00"}}, {}),
        "bare_dimension": (None, {"y": Stored(X[None], {}, ("time", "lat", "lon"))}),
        "scalar": (None, {"date": Stored(20020101, {}, ())}),
        "unused_time": (
            coverage("2002-01-01", "2002-12-31"),
            {"time": Stored([0, 1], {"units": GHRSST_EPOCH}, ("time",))},
        ),
    }

    def check(name):
        path = undated_grid(tmp_path / f"{name}.nc", cases[name][0], **cases[name][1])
        check_refused(path, "--timeless")
        assert trixel("inspect", path, timeless=True, json=True).json()["time"] == ""

    each_of(cases, check)


def test_timeless_cells_match_at_every_time(mirror, tmp_path):
    housekeeping = {"/": {"date_created": "2020-01-01", "history": "2020-01-01: made", "altimeter": "2008"}}
    mirror.load(
        "undated",
        undated_grid(tmp_path / "a.nc", housekeeping, travel_time=Stored(X, {"units": "min"}, ("lat", "lon"))),
        timeless=True,
    )
    mirror.load("dated", undated_grid(tmp_path / "b.nc", JANUARY), timeless=True)
    mirror.load("one_step", write_grid(tmp_path / "c.nc", LAT, LON, [5], {"x": X[None]}), timeless=True)
    steps = write_grid(tmp_path / "d.nc", LAT, LON, [0, 1], {"x": np.stack([X, X])})
    check_refused(steps, "2 time steps", timeless=True)
    edit(steps, land=Stored(X, {}, ("lat", "lon")))
    assert "--timeless" in mirror.cluster.call("dataset", "create", "land", like=steps, variables="land").failed()
    mirror.load("land", steps, variables=["land"], timeless=True)
    mirror.load("steps", steps)
    job = {"from": "steps", "join": {name: {"match": "cell"} for name in ("undated", "dated", "one_step", "land")}}
    report = mirror.check(
        job
        | {"time": ["2016-01-01", "2016-01-02"], "compute": {"x": "sum(undated.x + dated.x + one_step.x + land.land)"}}
    )
    assert report["expected"].values["x"] == 2 * 4 * X.sum()


def fields(group, **values):
    return {f"{group}/{name}": per_line(np.resize(value, 2)) for name, value in values.items()}


def test_each_line_has_its_own_time(mirror, tmp_path):
    offsets = [40359323, 40360403]
    scan_time = fields(
        "ScanTime", Year=2019, Month=3, DayOfMonth=11, Hour=11, Minute=12, Second=[39, 40], MilliSecond=[323, 403]
    )
    cases = {
        "offsets": (referenced_swath, {"delta_time": per_line(offsets, units="milliseconds")}, {}),
        "offsets_with_epoch": (
            referenced_swath,
            {"delta_time": per_line(offsets, units="milliseconds since 2019-03-11 00:00:00")},
            {},
        ),
        "named_offsets": (
            referenced_swath,
            {"line_time": per_line(offsets, units="ms")},
            {"time": ["time", "line_time"]},
        ),
        "fields": (undated_swath, scan_time, {}),
        "fields_and_reference": (referenced_swath, scan_time, {}),
        "day_of_year": (undated_swath, fields("scan_line_attributes", year=2019, day=70, msec=offsets), {}),
    }

    def check(name):
        write, variables, options = cases[name]
        path = write(tmp_path / f"{name}.nc", **variables)
        check_times(mirror, name, path, "2019-03-11T11:12:39.323", "2019-03-11T11:12:40.403", **options)

    each_of(cases, check)


def test_times_of_lines_that_are_not_understood_are_refused(tmp_path):
    check_refused(referenced_swath(tmp_path / "a.nc", line_time=per_line([1, 2], units="s")), "--time time,line_time")
    check_refused(referenced_swath(tmp_path / "b.nc", delta_time=per_line([1, 2])), "units like 'seconds'")
    check_refused(undated_swath(tmp_path / "c.nc", JANUARY, scan_time=per_line([1, 2], units="s")), "--time")
    bare = write_swath(tmp_path / "e.nc", SWATH_LAT[:1], SWATH_LON[:1], [0], {"x": X[:1]})
    with LIBRARY_LOCK, netCDF4.Dataset(bare, "a") as file:
        file["time"].long_name = "reference time for the measurements"
    check_refused(bare, "offsets from it are absent")
    absolute = write_grid(tmp_path / "d.nc", LAT, LON, np.float32([19790130]), {"x": X[None]}, units="day as %Y%m%d.%f")
    check_refused(edit(absolute, JANUARY), "cdo -r copy")


def test_a_forecast_is_placed_at_its_valid_time(mirror, tmp_path):
    path = undated_grid(
        tmp_path / "a.nc",
        time=Stored(0, {"units": "hours since 2020-01-01", "standard_name": "forecast_reference_time"}, ()),
        step=Stored([6, 30], {"units": "hours", "standard_name": "forecast_period"}, ("step",)),
        rain=Stored(np.stack([X, X]), {"coordinates": "time"}, ("step", "lat", "lon")),
    )
    check_times(mirror, "forecast", path, "2020-01-01T06", "2020-01-02T06", variables=["rain"])


def test_leap_seconds_are_taken_out_where_they_were_counted(mirror, tmp_path):
    # 757382410 s after 1993 and 1167264018 s after the GPS epoch is 2017-01-01, which followed a leap second.
    def track(name, units, times, **attributes):
        return undated_swath(tmp_path / f"{name}.nc", time=per_line(times, units=units, **attributes))

    tai93, around = "seconds since 1993-01-01 00:00:00", np.array([-2, 1])
    silent = track("silent", tai93, 757382410 + around)
    check_refused(silent, "--leap-seconds counted")
    check_refused(track("other", "seconds since 2000-01-01", [1, 2], long_name="time in TAI"), "--leap-seconds")
    cases = {
        "tai93": (track("tai93", tai93, 757382410 + around, long_name="TAI93 time"), {}),
        "gps": (track("gps", "seconds since 1980-01-06", 1167264018 + around, long_name="GPS time"), {}),
        "before_epoch": (track("before", "seconds since 2017-01-01", around), {"leap_seconds": "counted"}),
        "counted": (silent, {"leap_seconds": "counted"}),
        "ignored": (track("ignored", tai93, [757382399, 757382401]), {"leap_seconds": "ignored"}),
        "cf": (write_swath(tmp_path / "cf.nc", LAT, LAT, [757382399, 757382401], {"x": X[:, 0]}, units=tai93), {}),
    }
    each_of(
        cases,
        lambda name: check_times(
            mirror, name, cases[name][0], "2016-12-31T23:59:59", "2017-01-01T00:00:01", **cases[name][1]
        ),
    )


def test_an_hdf_eos_swath_is_in_tai93(mirror, tmp_path):
    with h5py.File(tmp_path / "a.he5", "w") as file:
        for swath, start in {"A": 0, "B": 757382410}.items():
            group = file.create_group(f"HDFEOS/SWATHS/{swath}")
            group["Geolocation Fields/Latitude"] = group["Geolocation Fields/Longitude"] = LAT
            group["Geolocation Fields/Time"] = [start, start + 1.5]
            group["Data Fields/Value"] = [1.0, 2.0]
    check_times(mirror, "eos", tmp_path / "a.he5", "2017-01-01", "2017-01-01T00:00:01.5", **hdf_eos("B", "Value"))


def hdf_eos(swath, variable):
    group = f"HDFEOS/SWATHS/{swath}"
    positions = {name.lower(): f"{group}/Geolocation Fields/{name}" for name in ("Latitude", "Longitude")}
    return positions | {"variables": [f"{group}/Data Fields/{variable}"]}


# The first and last times are from TROPOMI's `time_utc`, GPM's `FileHeader`, MLS's `TAI93At0zOfGranule`, and the
# others' `time_coverage_start` and `time_coverage_end`.
REAL = {
    "tropomi": (
        "real-hard/S5P_*",
        ["2019-03-11T11:12:39.323", "2019-03-11T11:17:54.676"],
        {
            "latitude": "PRODUCT/latitude",
            "longitude": "PRODUCT/longitude",
            "variables": ["methane_mixing_ratio", "qa_value"],
        },
    ),
    "orbit": (
        "real/2A-CS*",
        ["2014-12-06T09:50:02.5", "2014-12-06T09:51:37"],
        {"latitude": "NS/Latitude", "longitude": "NS/Longitude", "variables": ["precipRateNearSurface"]},
    ),
    "mls": ("real-hard/MLS-*", ["2007-07-29T00:00:01.335", "2007-07-29T23:59:38.632"], hdf_eos("IWC", "Quality")),
    "atl16": (
        "real-hard/ATL16*",
        ["2020-03-27T00:31:38.5"],
        {"latitude": "global_grid_lat", "longitude": "global_grid_lon"},
    ),
    "seawifs": ("real-hard/S2008*", ["2008-01-01T05:59:07"], {}),
}


@pytest.mark.parametrize("name", REAL)
def test_real_products_have_their_producers_times(mirror, real_files, name):
    pattern, times, options = REAL[name]
    path = next(real_files.parent.glob(pattern), None) or pytest.skip(f"TRIXEL_REAL_FILES lacks {pattern}")
    check_times(mirror, name, path, *times, **options)
    compute = {variable: f"sum({name}.{variable})" for variable in mirror.reference.dataset(name).schema.variables}
    job = {"from": name, "time": ["2007-01-01", "2021-01-01"], "group": {"degrees": 10, "time": "year"}}
    mirror.check(job | {"compute": compute})


def plain_step(path, time, time_attributes, listed=None, **global_attributes):
    """Its time has no attributes but those given."""
    axes = {"lat": ("lat", LAT, {"units": "degrees_north"}), "lon": ("lon", LON, {"units": "degrees_east"})}
    axes["time"] = ("time", [time], {"units": "days since 2020-01-01"} | time_attributes)
    with LIBRARY_LOCK:
        xr.Dataset({"x": (("time", "lat", "lon"), X[None])}, axes | (listed or {}), global_attributes).to_netcdf(path)
    return path


def test_calendars_and_epochs_as_other_software_writes_them(mirror, tmp_path):
    cases = {
        "gfdl": ({"calendar_type": "NOLEAP"}, {}, "2020-03-02"),
        "for_the_file": ({}, {"calendar": "noleap"}, "2020-03-02"),
        "own_calendar": ({"calendar": "standard"}, {"calendar": "noleap"}, "2020-03-01"),
        "wgrib2": ({"units": "days since 2020-01-01 00:00:00.0 0:00"}, {}, "2020-03-01"),
        "rss": ({"units": "days since 2020-1-1 0:0:0 0"}, {}, "2020-03-01"),
    }

    def check(name):
        own, of_file, expected = cases[name]
        check_times(mirror, name, plain_step(tmp_path / f"{name}.nc", 60, own, **of_file), expected)

    each_of(cases, check)


def test_a_lead_time_beside_a_bare_time_is_refused_until_an_option_decides(mirror, tmp_path):
    def forecast(hours, **time):
        lead = {"prediction_timedelta": ((), hours, {"units": "hours"})}
        return plain_step(tmp_path / f"{hours}-{len(time)}.nc", 0, time, lead)

    file = forecast(24)
    check_refused(file, "--time time,prediction_timedelta")
    check_times(mirror, "lead_added", file, "2020-01-02", time=["time", "prediction_timedelta"])
    assert len(mirror.reference.dataset("lead_added").units_at(mirror.ingest("lead_added", forecast(48)))) == 2
    check_times(mirror, "lead_ignored", file, "2020-01-01", time=["time"])
    check_times(mirror, "already_valid", forecast(24, standard_name="time"), "2020-01-01")


def test_a_scalar_day_or_a_cut_band_s_time_does_not_pass_as_timeless(tmp_path):
    check_refused(undated_grid(tmp_path / "day.nc", day=Stored(20200101, {}, ())), "--timeless")
    band = write_grid(tmp_path / "band.nc", LAT, LON, None, {"x": Stored(X, {"NETCDF_DIM_time": 10.0})})
    check_refused(band, "--timeless")


def test_the_remedy_for_granules_with_one_time_each_can_be_followed(mirror, tmp_path):
    def granule(hour):
        path = write_grid(tmp_path / f"{hour}.nc", SWATH_LAT + hour, SWATH_LON, None, {"x_": X})
        return edit(path, coverage(f"2020-01-01T0{hour}:00Z", f"2020-01-01T0{hour}:06Z"))

    files = {hour: granule(hour) for hour in (1, 2)}
    mirror.load("as_grid", files[1])
    assert "time variable along its rows" in mirror.cluster.call("ingest", "as_grid", files[2]).failed()
    for hour, file in files.items():
        edit(file, time=per_line([hour, hour], units="hours since 2020-01-01"))
    mirror.load("as_swath", *files.values())
