"""Whole jobs, checked against the tools that scientists use for the same things."""

import cftime
import numpy as np
import pytest
import xarray as xr
from pyresample import SwathDefinition, kd_tree
from scipy import ndimage

from harness.files import write_grid, write_swath
from trixel_reference import Archive
from trixel_reference.calendars import DAY, decode_times

LAT, LON = np.arange(-85.0, 90, 10), np.arange(-175.0, 180, 10)
YEARS = ["2016-01-01", "2018-01-01"]


def archive_of(**files):
    archive = Archive()
    for name, file in files.items():
        archive.create(name, file, halo_km=5000)
        archive.ingest(name, file)
    return archive


def each_cell(archive, join):
    job = {"from": "grid", "join": {"p": join}, "time": YEARS, "group": {"degrees": 10}, "compute": {"x": "max(p.x)"}}
    return archive.run(job).values["x"]


def test_nearest_agrees_with_pyresample(tmp_path, random):
    lat, lon, x = random.uniform(-90, 90, 900).round(6), random.uniform(-180, 180, 900).round(6), random.random(900)
    archive = archive_of(
        grid=write_grid(tmp_path / "grid.nc", LAT, LON, [0], {"x": np.zeros((1, 18, 36))}),
        track=write_swath(tmp_path / "track.nc", lat, lon, np.zeros(900), {"x": x}),
    )
    chord_metres = 2 * 6370997 * np.sin(400 / 6371.0088 / 2)  # pyresample measures chords, on its own sphere
    target = SwathDefinition(*np.meshgrid(LON, LAT))
    expected = kd_tree.resample_nearest(SwathDefinition(lon, lat), x, target, chord_metres, fill_value=np.nan)
    assert 0.2 < np.isnan(expected).mean() < 0.8
    np.testing.assert_array_equal(each_cell(archive, {"dataset": "track", "match": "nearest", "km": 400}), expected)


@pytest.mark.parametrize(
    ("reduce", "other", "beyond"),
    [("sum", lambda *a, **k: ndimage.generic_filter(a[0], np.sum, a[1], **k), 0), ("min", ndimage.minimum_filter, 999)],
)
def test_window_agrees_with_ndimage(tmp_path, random, reduce, other, beyond):
    x = random.integers(0, 99, (18, 36)).astype(float)
    archive = archive_of(grid=write_grid(tmp_path / "grid.nc", LAT[::-1], LON, [0], {"x": x[None, ::-1]}))
    expected = other(np.pad(x, [(1, 1), (0, 0)], constant_values=beyond), (3, 5), mode="wrap")[1:-1]
    join = {"dataset": "grid", "match": "window", "rows": 1, "columns": 2, "reduce": reduce}
    np.testing.assert_array_equal(each_cell(archive, join), expected)


@pytest.mark.parametrize("calendar", ["standard", "360_day", "all_leap"])
@pytest.mark.parametrize(
    ("grouping", "other"),
    {
        "day": lambda x: x.resample(time="1D"),
        "month": lambda x: x.resample(time="MS"),
        "year": lambda x: x.resample(time="YS"),
        "hour_of_day": lambda x: x.groupby("time.hour"),
        "day_of_year": lambda x: x.groupby("time.dayofyear"),
        "month_of_year": lambda x: x.groupby("time.month"),
    }.items(),
)
def test_groups_agree_with_xarray(tmp_path, random, calendar, grouping, other):
    hours = np.arange(0, 24 * 400, 23)
    x = random.integers(0, 99, (len(hours), 18, 36)).astype(float)
    file = write_grid(tmp_path / "grid.nc", LAT, LON, hours, {"x": x}, calendar=calendar)
    job = {"from": "grid", "time": YEARS, "group": {"degrees": 30, "time": grouping}, "compute": {"x": "sum(grid.x)"}}
    result = archive_of(grid=file).run(job)
    expected = other(xr.load_dataset(file).x.coarsen(lat=3, lon=3).sum()).sum()
    np.testing.assert_array_equal(result.values["x"][: len(expected)], expected)
    assert np.isnan(result.values["x"][len(expected) :]).all()
    np.testing.assert_array_equal(result.dimensions["lon"], expected.lon)


@pytest.mark.parametrize("calendar", ["standard", "proleptic_gregorian", "noleap", "360_day", "all_leap"])
def test_dates_agree_with_cftime(random, calendar):
    days, units = random.integers(700_000, 760_000, 500), "days since 0001-01-01"
    times, kept = decode_times(days, units, calendar)
    expected = [(date.year, date.month, date.day) for date in cftime.num2date(days, units, calendar)]
    assert list(zip(*kept.date(times // DAY), strict=True)) == expected
