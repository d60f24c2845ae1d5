"""Whatever may be a time or a level, and is not the one used, refuses the file until the user says which is meant.

The names here are on purpose none that a convention gives.
"""

import netCDF4
import numpy as np
import pytest

from harness.cluster import trixel
from harness.mirror import each_of
from trixel_reference import Archive, Refused
from trixel_reference.files.formats import LIBRARY_LOCK

pytestmark = pytest.mark.usefixtures("one_jvm")

HOURS = "hours since 2020-01-01"
PLANE = ("lat", "lon")
AXES = {
    "lat": (("lat",), [10.5, 20.5], {"units": "degrees_north"}),
    "lon": (("lon",), [30.5, 40.5, 50.5], {"units": "degrees_east"}),
}
LINES = {
    "lat": (("time", "line", "pixel"), np.arange(6.0).reshape(1, 2, 3), {"units": "degrees_north"}),
    "lon": (("time", "line", "pixel"), np.arange(6.0).reshape(1, 2, 3), {"units": "degrees_east"}),
    "time": (("time",), [0], {"units": HOURS, "standard_name": "time"}),
}


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1}


def write(path, variables=None, along=PLANE, own=None, of_file=None):
    """Each variable is (dimensions, values, attributes). `v` is added `along` those, with its `own` attributes."""
    path.parent.mkdir(exist_ok=True)
    with LIBRARY_LOCK, netCDF4.Dataset(path, "w") as file:
        file.setncatts(of_file or {})
        for name, (dimensions, values, attributes) in (AXES | (variables or {})).items():
            values = np.frombuffer(values.encode(), "S1") if isinstance(values, str) else np.asarray(values)
            for dimension, length in zip(dimensions, values.shape, strict=True):
                if dimension not in file.dimensions:
                    file.createDimension(dimension, length)
            file.createVariable(name, values.dtype, dimensions)[...] = values
            file[name].setncatts(attributes)
        file.createVariable("v", "f8", along)[...] = np.ones([len(file.dimensions[name]) for name in along])
        file["v"].setncatts(own or {})
    return path


def check_refused(path, remedy):
    assert remedy in trixel("inspect", path).failed(), path.name


def check_hours(path, hours, **options):
    """The first and last time, as the system and the reference read them."""
    expected = [np.datetime64("2020-01-01", "ms") + np.timedelta64(hour, "h") for hour in hours]
    read = trixel("inspect", path, json=True, **options).json()
    assert [np.datetime64(read[end].rstrip("Z")) for end in ("first_time", "last_time")] == expected, path.name
    reference = Archive()
    reference.create("read", path, **options)
    times = np.concatenate(
        [unit.times for unit in reference.dataset("read").units_at(reference.ingest("read", path)["version"])]
    )
    assert [times.min(), times.max()] == [each.astype(np.int64) for each in expected], path.name


def steps(name, hours, **attributes):
    return {name: ((name,), hours, {"units": HOURS} | attributes)}


def test_a_second_time_is_refused_and_the_remedy_gives_the_one_that_is_meant(tmp_path):
    def beside(dimensions, values, units=HOURS, **attributes):
        return {"other": (dimensions, values, {"units": units} | attributes)}

    declared, cells = {"standard_name": "time"}, ("time", "line", "pixel")
    # The variables, those dimensions of `v`, whether it lists the other, the remedy, and the hours that it gives.
    cases = {
        "lines": (LINES | beside(cells[:2], [[11, 12]], **declared), cells, True, "other", [11, 12]),
        "line_offsets": (LINES | beside(cells[:2], [[11, 12]], "hours"), cells, False, "time,other", [11, 12]),
        "forecast": (steps("run", [0, 24]) | beside(("run",), [120, 144]), ("run", *PLANE), True, "other", [120, 144]),
        "instant": (
            steps("t", [12], **declared) | beside(("t",), [24], **declared),
            ("t", *PLANE),
            True,
            "other",
            [24, 24],
        ),
        "misnamed": (
            steps("t", [0]) | beside(("t",), [6], long_name="time in run"),
            ("t", *PLANE),
            False,
            "other",
            [6, 6],
        ),
        "lead": (steps("time", [0]) | beside((), 6, "hours"), ("time", *PLANE), True, "time,other", [6, 6]),
        "leads": (
            steps("time", [0]) | beside(("other",), [6, 9], "h"),
            ("time", "other", *PLANE),
            False,
            "time,other",
            [6, 9],
        ),
    }

    def check(name):
        variables, along, is_listed, remedy, hours = cases[name]
        path = write(tmp_path / f"{name}.nc", variables, along, {"coordinates": "other"} if is_listed else {})
        check_refused(path, f"`--time {remedy}`")
        check_hours(path, hours, time=remedy.split(","))

    each_of(cases, check)


def test_times_that_agree_or_only_describe_the_step_need_no_option(tmp_path):
    others = {
        "same": (("time",), [0.5, 1.5], {"units": "days since 2020-01-01"}),
        "average_T1": (("time",), [0, 24], {"units": HOURS, "long_name": "Start time for average period"}),
        "average_DT": (("time",), [1, 1], {"units": "days"}),
        "date": (("time",), [20200101, 20200102], {}),
    }
    path = write(tmp_path / "a.nc", steps("time", [12, 36]) | others, ("time", *PLANE), {"coordinates": "same"})
    check_hours(path, [12, 36])


def test_the_length_of_a_month_is_not_a_lead(tmp_path):
    variables = steps("time", [0, 744]) | {"days_in_month": (("time",), [31, 29], {"units": "days"})}
    check_hours(write(tmp_path / "a.nc", variables, ("time", *PLANE), {"coordinates": "days_in_month"}), [0, 744])


def test_a_date_a_lead_or_a_zone_beside_the_time_is_refused(tmp_path):
    bare, declared = steps("time", [0, 6]), steps("time", [0, 6], standard_name="time")
    cases = {
        "text": (declared | {"valid_date": (("letters",), "2020-03-05", {})}, {}),
        "number": (declared | {"obs_date": (("time",), [20200305, 20200305], {})}, {}),
        "made": (bare | {"processed": (("time",), [9, 15], {"units": HOURS})}, {"coordinates": "processed"}),
        "coarser": (bare | {"valid": ((), 120, {"units": HOURS})}, {"coordinates": "valid"}),
        "unitless": (bare | {"lead": ((), 120, {})}, {"coordinates": "lead"}),
        "unlisted": (bare | {"fcst_hour": ((), 120, {})}, {}),
        "lead_attribute": (bare, {"forecast_hour": 120}),
        "valid_attribute": (bare, {"valid_time": "2020-01-06T00:00Z"}),
        "zone": (steps("time", [0, 6], time_zone="UTC+10"), {}),
        "zone_of_variable": (bare, {"utc_offset": -7}),
    }

    def check(name):
        path = write(tmp_path / f"{name}.nc", cases[name][0], ("time", *PLANE), cases[name][1])
        check_refused(path, "`--time time`")
        check_hours(path, [0, 6], time=["time"])

    each_of(cases, check)
    check_refused(write(tmp_path / "local.nc", bare, ("time", *PLANE), of_file={"tz": "AEST"}), "`--time time`")
    harmless = {"zone": 33, "time_zone": "Coordinated Universal Time (UTC)"}
    check_hours(write(tmp_path / "utm.nc", bare, ("time", *PLANE), {"zone": "tropics"}, harmless), [0, 6])
    agreeing = steps("time", [0, 6], standard_name="time", time_zone="UTC") | {"obs_date": ((), 20200101, {})}
    check_hours(write(tmp_path / "agreeing.nc", agreeing, ("time", *PLANE)), [0, 6])


def test_a_lead_time_passes_in_the_file_s_own_calendar(tmp_path):
    start = steps("start", [50 * 24], standard_name="forecast_reference_time", calendar="noleap")
    lead = {"lead": (("lead",), [9, 20], {"units": "days", "standard_name": "forecast_period"})}
    check_hours(write(tmp_path / "a.nc", start | lead, ("start", "lead", *PLANE)), [60 * 24, 71 * 24])


def test_a_period_in_attributes_that_something_else_contests_is_refused(tmp_path):
    period = {"time_coverage_start": "2020-01-01T00:00Z", "time_coverage_end": "2020-01-01T12:00Z"}
    for path in (
        write(tmp_path / "a.nc", of_file=period | {"datadate": "2020-03-05"}),
        write(tmp_path / "b.nc", {"t0": ((), 2000, {"units": HOURS})}, of_file=period),
    ):
        check_refused(path, "`--time attributes`")
        check_hours(path, [6, 6], time=["attributes"])


def test_an_ingest_takes_the_remedy_too(mirror, tmp_path):
    mirror.load("mask", write(tmp_path / "a.nc"), timeless=True)
    mirror.ingest("mask", write(tmp_path / "remade.nc", of_file={"date_created": "2021-03-02"}))
    dated = write(tmp_path / "b.nc", of_file={"time_coverage_start": "2020-01-15"})
    assert "--timeless" in mirror.cluster.call("ingest", "mask", dated).failed()
    mirror.ingest("mask", dated, timeless=True)

    def forecast(hour):
        variables = steps("run", [0]) | {"due": (("run",), [hour], {"units": HOURS})}
        return write(tmp_path / f"{hour}.nc", variables, ("run", *PLANE), {"coordinates": "due"})

    mirror.load("forecast", forecast(0))
    assert "`--time due`" in mirror.cluster.call("ingest", "forecast", forecast(6)).failed()
    mirror.ingest("forecast", forecast(6), time=["due"])
    job = {"from": "forecast", "time": ["2020-01-01T06:00", "2020-01-02"], "compute": {"n": "count(forecast.v)"}}
    assert mirror.check(job)["cells_scanned"] == 6


def test_other_levels_are_refused_wherever_the_file_keeps_them(mirror, tmp_path):
    def column(dimensions=("k",), listed="", index=None):
        return lambda levels: {
            "variables": {"q": (dimensions, np.reshape(levels, (1, 2)[-len(dimensions) :]), {"units": "hPa"})}
            | (index or {}),
            "along": ("time", "k", *PLANE),
            "own": {"coordinates": listed},
        }

    cases = {
        "listed": column(listed="q"),
        "unlisted": column(),
        "beside_an_index": column(index={"k": (("k",), [1, 2], {})}),
        "of_each_step": column(("time", "k"), "q"),
        "scalar": lambda levels: {"variables": {"q": ((), levels[0], {"units": "mb"})}, "along": ("time", *PLANE)},
        "unlisted_of_each_step": lambda levels: {
            "variables": {"lev": (("time",), levels[:1], {})},
            "along": ("time", *PLANE),
        },
        "prose": lambda levels: {
            "variables": {},
            "along": ("time", *PLANE),
            "own": {"long_name": f"wind at {levels[0]:.5g} hPa"},
        },
        "attribute": lambda levels: {"variables": {}, "along": ("time", *PLANE), "own": {"z_t": levels[0]}},
    }

    def file(name, hour, levels):
        made = cases[name](levels)
        return write(tmp_path / f"{name}{hour}.nc", made.pop("variables") | steps("time", [hour]), **made)

    def check(name):
        mirror.load(name, file(name, 0, [1000.0, 100.1]), file(name, 1, np.float32([1000, 100.1])))
        stranger = file(name, 2, [100.1, 1000.0])
        message = mirror.cluster.call("ingest", name, stranger).failed()
        assert "1000" in message and "100.1" in message and "--ignore-levels" in message, message
        with pytest.raises(Refused):
            mirror.reference.ingest(name, stranger)

    each_of(cases, check)
    mirror.load("by_index", tmp_path / "listed0.nc", tmp_path / "listed2.nc", ignore_levels=True)
    moving = steps("time", [0, 1]) | {"q": (("time", "k"), [[1000, 100], [850, 700]], {"units": "hPa"})}
    check_refused(write(tmp_path / "moving.nc", moving, ("time", "k", *PLANE)), "--ignore-levels")


def test_a_statistic_of_the_scene_is_not_a_level(mirror, tmp_path):
    def scene(hour):
        variables = steps("time", [hour]) | {"mean_cloud_top_height": ((), 4000.0 + hour, {"units": "m"})}
        return write(tmp_path / f"{hour}.nc", variables, ("time", *PLANE))

    mirror.load("scenes", scene(0), scene(1))


def test_two_granules_of_one_name_are_told_to_be_renamed(mirror, tmp_path):
    files = [write(tmp_path / folder / "a.nc", LINES, ("time", "line", "pixel")) for folder in "ab"]
    mirror.create("granules", files[0])
    assert "rename one" in mirror.cluster.call("ingest", "granules", *files).failed()
    mirror.ingest("granules", files[0], files[1].rename(tmp_path / "b.nc"))
