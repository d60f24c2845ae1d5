"""Steps of different experiments, periods or methods do not pass for one series, nor a swath's granule for a step."""

import shutil

import netCDF4
import numpy as np
import pytest

from harness.files import Stored, write_grid
from harness.mirror import each_of
from trixel_reference import Refused
from trixel_reference.files.formats import LIBRARY_LOCK

pytestmark = pytest.mark.usefixtures("one_jvm")

LAT, LON = [10.5, 20.5], [30.5, 40.5, 50.5]
SWATH_LON, SWATH_LAT = np.meshgrid(LON, LAT)
X = np.arange(6.0).reshape(2, 3)
DAYS = "days since 2016-01-01"
MEAN, POINT = "area: mean time: mean", "area: mean time: point"


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1}


def with_attributes(path, **attributes):
    with LIBRARY_LOCK, netCDF4.Dataset(path, "a") as file:
        file.setncatts(attributes)
    return path


def steps(path, days, methods="", value=1, calendar="standard", **attributes):
    """`days` are instants, or pairs of bounds."""
    bounds = np.array(days, float) if np.ndim(days) == 2 else None
    x = Stored(np.full((len(days), 2, 3), float(value)), {"cell_methods": methods} if methods else {})
    times = days if bounds is None else bounds.mean(axis=1)
    write_grid(path, LAT, LON, times, {"x": x}, units=DAYS, calendar=calendar, bounds=bounds)
    return with_attributes(path, **attributes)


def composite(path, start, end, **attributes):
    write_grid(path, LAT, LON, None, {"x": np.ones((2, 3))})
    return with_attributes(path, time_coverage_start=start, time_coverage_end=end, **attributes)


def total(mirror, name, time=("2015-01-01", "2018-01-01"), variable="x"):
    job = {"from": name, "time": list(time), "group": {"degrees": 10}, "compute": {"x": f"sum({name}.{variable})"}}
    return np.nansum(mirror.check(job)["expected"].values["x"])


def refused(mirror, name, *files, **options):
    with pytest.raises(Refused):
        mirror.reference.ingest(name, *files)
    return mirror.cluster.call("ingest", name, *files, **options).failed()


def test_a_scenario_continues_the_historical_run_but_does_not_replace_another(mirror, tmp_path):
    def run(experiment, days, value):
        return steps(tmp_path / f"{experiment}-{value}.nc", days, value=value, experiment_id=experiment)

    mirror.load("cmip", run("historical", [0, 1], 1), run("ssp126", [2, 3], 10))
    later, other = run("ssp585", [4], 1000), run("ssp585", [3], 100)
    message = refused(mirror, "cmip", later, other)
    assert all(part in message for part in ("'ssp585'", "'ssp126'", "2016-01-04", "--replace")), message
    assert total(mirror, "cmip") == 6 * (1 + 1 + 10 + 10)

    mirror.ingest("cmip", run("ssp126", [1, 2], 20), replace=True)  # reprocessed, and overlapping the historical run
    mirror.delete("cmip", time=("2016-01-04", "2016-01-05"))
    mirror.ingest("cmip", other)
    assert total(mirror, "cmip") == 6 * (1 + 20 + 20 + 100)


def test_other_runs_that_only_global_attributes_name_are_refused(mirror, tmp_path):
    # The attribute, its two values, and the attributes beside it.
    cases = {
        "control": ("experiment_id", "historical", "picontrol", {}),
        "decadal": ("sub_experiment_id", "s1960", "s1961", {"experiment_id": "dcppA-hindcast"}),
        "cordex": ("driving_experiment_id", "ssp126", "ssp370", {}),
        "downscaled": ("cmip6_source_id", "CanESM5", "MIROC6", {"scenario": "ssp245"}),
        "model": ("source_id", "CanESM5", "MIROC6", {"experiment_id": "ssp245"}),
        "forcing": ("forcing_index", 101, 102, {"realization_index": 1}),
        "member": ("member_id", "r1i1p1f1", "r2i1p1f1", {}),
    }

    def check(name):
        attribute, *values, others = cases[name]
        own, other = (steps(tmp_path / f"{name}{each}.nc", [0], **others, **{attribute: each}) for each in values)
        mirror.load(name, own)
        message = refused(mirror, name, other)
        assert all(str(value) in message for value in values), message

    each_of(cases, check)


def test_a_new_version_of_a_product_replaces_the_old_if_asked(mirror, tmp_path):
    cases = {
        "observed": ({"source_id": "GPCP-2-3"}, {"source_id": "GPCP-3-1"}),
        "unnamed": ({"experiment_id": "ssp126"}, {}),
        "respelt": ({"experiment_id": "RCP85"}, {"experiment_id": "rcp85", "sub_experiment_id": "none"}),
    }

    def check(name):
        old, new = (steps(tmp_path / f"{name}{i}.nc", [0], value=i, **cases[name][i]) for i in (0, 1))
        mirror.load(name, old)
        assert "--replace" in mirror.cluster.call("ingest", name, new).failed()
        mirror.ingest(name, new, replace=True)

    each_of(cases, check)


def test_a_real_scenario_is_not_replaced_by_another(mirror, real_files, tmp_path):
    own = next(real_files.glob("tos_Omon*"))
    mirror.load("fgoals", own)
    other = with_attributes(shutil.copyfile(own, tmp_path / "a.nc"), experiment_id="ssp585")
    assert "'ssp126'" in refused(mirror, "fgoals", other)


def test_steps_of_another_period_or_method_are_refused(mirror, tmp_path):
    def daily(extreme):
        return f"time: {extreme} within days time: mean over days"

    months, days = [[0, 31], [31, 60]], [[60, 61], [61, 62]]
    # How to write a file; the arguments for the dataset's and for the stranger; and what the refusal says of each.
    cases = {
        "days": (steps, (months, MEAN), (days, MEAN), "mean over 1 month", "mean over 1d"),
        "maxima": (steps, (days, "time: maximum"), ([[0, 366]], "time: maximum"), "over 1d", "over 12 months"),
        "instants": (steps, ([0], MEAN), ([1], POINT), "time: mean", "time: point"),
        "sums": (steps, (days, MEAN), (days, "time: sum"), "time: mean", "time: sum"),
        "extremes": (steps, (months, daily("maximum")), (months, daily("minimum")), "maximum then", "minimum then"),
        "frequency": (lambda path, word: steps(path, [0], frequency=word), ["mon"], ["day"], "1 month", "1d"),
        "dated": (composite, ("2016-01-01", "2016-01-31"), ("2016-02-01", "2016-02-01"), "1 month", "1d"),
        "ocean_colour": (
            lambda path, end, word: composite(path, "2015-12-31T18:00Z", end, temporal_range=word),
            ("2016-02-01T02:00Z", "month"),
            ("2016-01-02T02:00Z", "day"),
            "1 month",
            "1d",
        ),
    }

    def check(name):
        write, own, other, *wording = cases[name]
        mirror.load(name, write(tmp_path / f"{name}.nc", *own))
        stranger = write(tmp_path / f"{name}-other.nc", *other)
        message = refused(mirror, name, stranger)
        assert all(part in message for part in [*wording, "--like"]), message

    each_of(cases, check)
    assert "time: mean over 1 month" in mirror.cluster.call("dataset", "show", "days").succeeded().stdout


def test_periods_and_methods_that_may_be_one_series_are_accepted(mirror, tmp_path):
    cases = {
        "month_lengths": [([[0, 31]], MEAN, {}), ([[31, 60]], MEAN, {}), ([[91, 121]], MEAN, {})],
        "part_of_a_month": [([[0, 31]], MEAN, {}), ([[31, 40]], MEAN, {})],
        "leap_day": [([[day, day + 1]], MEAN, {"calendar": "noleap"}) for day in (57, 58)],
        "unstated": [([[0, 31]], MEAN, {}), ([[31, 32]], "", {})],
        "stale_frequency": [([[0, 31]], MEAN, {"frequency": "mon"}), ([[31, 60]], MEAN, {"frequency": "day"})],
        "spacings": [([0], POINT, {"frequency": "6hr"}), ([1], POINT, {"frequency": "1hr"})],
        "mean_of_means": [([0], MEAN, {}), ([31], "time: mean within days time: mean over days", {})],
    }

    def check(name):
        files = [
            steps(tmp_path / f"{name}{index}.nc", days, methods, **more)
            for index, (days, methods, more) in enumerate(cases[name])
        ]
        mirror.load(name, *files)

    each_of(cases, check)


def granule(folder, name, hour, times=None, **attributes):
    """Each hour's lies elsewhere. One cell has no position."""
    lat = np.where(X == 1, np.nan, SWATH_LAT + 10 * hour)
    path = write_grid(folder / f"{name}{hour}.nc", lat, SWATH_LON, times, {"v": X[None] if times else X})
    start, end = (f"2016-01-01T0{hour}:{minute}Z" for minute in ("00", "06"))
    return with_attributes(path, time_coverage_start=start, time_coverage_end=end, **attributes)


def test_granules_with_one_time_each_are_a_swath_if_they_or_the_user_say_so(mirror, tmp_path):
    cases = {
        "acdd": ({"cdm_data_type": "Swath"}, {}),
        "trajectory": ({"featureType": "trajectory"}, {}),
        "told": ({}, {"swath": True}),
        "told_with_time": ({}, {"swath": True}),
    }

    def check(name):
        attributes, options = cases[name]
        files = [granule(tmp_path, name, h, [h + 0.05] if "time" in name else None, **attributes) for h in (1, 2)]
        mirror.load(name, *files, **options)
        assert total(mirror, name, variable="v") == 2 * 14
        mirror.delete(name, granule=files[0].name)
        assert total(mirror, name, ("2016-01-01T01:03", "2016-01-01T02:03"), "v") == 0
        assert total(mirror, name, ("2016-01-01T02:03", "2016-01-01T02:03:00.001"), "v") == 14

    each_of(cases, check)


def test_what_is_not_said_to_be_a_swath_or_cannot_be_one_stays_a_grid(mirror, tmp_path):
    mirror.load("undeclared", granule(tmp_path, "undeclared", 1))
    assert "--swath" in refused(mirror, "undeclared", granule(tmp_path, "undeclared", 2))
    gridded = composite(tmp_path / "gridded.nc", "2016-01-01", "2016-01-01", cdm_data_type="swath")
    assert mirror.cluster.json("inspect", gridded)["geometry"] == "rectilinear"
    remedies = {
        gridded: "Leave out --swath",
        write_grid(tmp_path / "steps.nc", SWATH_LAT, SWATH_LON, [0, 1], {"v": np.stack([X, X])}): "Leave out --swath",
        write_grid(tmp_path / "undated.nc", SWATH_LAT, SWATH_LON, None, {"v": X}): "time_coverage_start",
    }
    for file, remedy in remedies.items():
        assert remedy in mirror.cluster.call("inspect", file, swath=True).failed()
        with pytest.raises(Refused):
            mirror.reference.create("refused", file, swath=True)
