"""Neither reader drops a cell or a step that has a value on a guess, and `dropped` counts what they do drop."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import trixel as tx
from harness import both_readers
from harness.samples import CUBE, grid

ingest, quick_command = both_readers.ingest, both_readers.quick_command
NORTH, EAST = {"units": "degrees_north"}, {"units": "degrees_east"}


@pytest.fixture(scope="module")
def data():
    return {}


def result(first, values, **attributes):
    """Daily steps, as a `noleap` job's result has them."""
    days = ("time", pd.date_range(first, periods=len(values)), {"source_calendar": "noleap"})
    return grid(np.float64(values)[:, None, None] * np.ones((2, 2)), **attributes).assign_coords(time=days)


def with_bounds(data, starts, ends):
    data = data.assign(time_bnds=(("time", "ends"), np.stack([starts, ends], 1)))
    data.time.attrs["bounds"] = "time_bnds"
    if "units" not in data.time.attrs:
        data.time.encoding["units"] = "hours since 2020-01-01"
    return data


@pytest.mark.parametrize("kind", ["instants", "bounded", "ending", "zero"])
def test_a_leap_day_with_values_is_stored(ingest, cluster, kind):
    data, day = result("2020-02-28", [1, 0 if kind == "zero" else 2, 3]), np.timedelta64(1, "D")
    data = with_bounds(data, data.time.values, data.time.values + day) if kind == "bounded" else data
    options = {"stamps": "end"} if kind == "ending" else {}
    report = ingest(data, **options)
    assert (report["cells"], report["dropped"]) == (12, 0)
    assert cluster.json("dataset", "show", ingest.name)["calendar"] != "noleap"
    if kind != "bounded":
        assert ingest(result("2021-02-27", [1, 2, 3]))["cells"] == 12


@pytest.mark.parametrize(("empty", "title"), [(np.nan, "mean(model.v)"), (0, "count(model.v)")])
def test_an_empty_leap_day_is_dropped_and_counted(ingest, cluster, empty, title):
    report = ingest(result("2020-02-28", [1, empty, 3], long_name=title))
    assert (report["cells"], report["dropped"]) == (8, 4)
    assert cluster.json("dataset", "show", ingest.name)["calendar"] == "noleap"
    with pytest.raises(tx.Refused, match="values on 2024-02-29"):
        ingest(result("2024-02-28", [1, 2, 3], long_name=title))


def test_a_noleap_time_is_not_rounded_into_the_leap_day(ingest, store):
    days = ("time", [58.5, 58.9999], {"units": "days since 2020-01-01", "calendar": "noleap"})
    assert ingest(grid(np.ones((2, 2, 2))).assign_coords(time=days), round_times="1h")["cells"] == 8
    assert str(store.cells(ingest.name).time.values[-1]) == "2020-03-01 00:00:00"


def test_a_sum_over_no_time_is_dropped_only_if_it_is_zero(ingest):
    def run(first, **others):
        data = grid(np.float64([first, 1, 2])[:, None, None] * np.ones((2, 2)), [0, 6, 12], cell_methods="time: sum")
        return with_bounds(data, [0.0, 0, 6], [0.0, 6, 12]).assign(others)

    with pytest.raises(tx.Refused, match="covers no time by its bounds, yet v has values"):
        ingest(run(5))
    with pytest.raises(tx.Refused, match="other variables have values"):
        ingest(run(0, t=(CUBE, np.full((3, 2, 2), 280.0), {"cell_methods": "time: mean"})))
    report = ingest(run(0))
    assert (report["cells"], report["dropped"]) == (8, 4)


def entries(day, values, **labels):
    """Four, of which the first two share a position."""
    places = {"lat": ("n", [50.0, 50, 51, 52], NORTH), "lon": ("n", [10.0, 10, 11, 12], EAST)}
    times = pd.date_range(f"2020-01-{day:02}", periods=len(values))
    return xr.Dataset({"v": (("time", "n"), np.float32(values))}, places | labels | {"time": times})


AGREEING = [[1.5, 1.5, 3, 4], [2.5, 2.5, 3, 4]]
TWINS = {
    "dry": ([[0, 0, 3, 5]], {}),
    "missing": ([[np.nan, np.nan, 3, 5]], {}),
    "chance": ([[0.2, 0.2, 3, 5]], {}),
    "ids": (AGREEING, {"code": ("n", [7, 8, 9, 10], {"cf_role": "timeseries_id"})}),
    "names": (AGREEING, {"place": ("n", np.array(["a", "b", "c", "d"], object))}),
    "plants": (AGREEING, {"vegetation": ("n", [1, 2, 1, 1], {"long_name": "type of plant"})}),
}


@pytest.mark.parametrize("name", TWINS)
def test_entries_of_a_list_that_share_a_position_all_stay(ingest, name):
    values, labels = TWINS[name]
    report = ingest(entries(1, values, **labels))
    assert (report["cells"], report["dropped"]) == (4 * len(values), 0)
    assert ingest(entries(9, [[1, 2, 3, 5]], **labels))["cells"] == 4


@pytest.mark.parametrize("name", ["dry", "missing", "ids", "names"])
def test_such_entries_need_no_command(store, monkeypatch, name):
    monkeypatch.setenv("PATH", "")
    values, labels = TWINS[name]
    assert store.ingest(f"bare_{name}", entries(1, values, **labels), create=True)["dropped"] == 0


def test_a_proven_copy_in_a_list_counts_once(ingest):
    report = ingest(entries(1, AGREEING))
    assert (report["cells"], report["dropped"]) == (6, 2)


def test_a_grid_whose_shared_places_agree_only_in_zeros_is_asked_about(ingest):
    def sheet(values):
        places = {"lat": (("y", "x"), [[50.0, 50], [51, 52]], NORTH), "lon": (("y", "x"), [[10.0, 10], [11, 12]], EAST)}
        return xr.Dataset({"v": (("time", "y", "x"), [values])}, places | {"time": pd.to_datetime(["2020-01-01"])})

    with pytest.raises(tx.Refused, match="`--repeated 'others'`; if not, `--repeated none`"):
        ingest(sheet([[0.0, 0], [3, 5]]))
    assert ingest(sheet([[0.0, 0], [3, 5]]), "all", repeated="none")["dropped"] == 0
    assert ingest(sheet([[0.0, 0], [3, 5]]), "copies", repeated="others")["dropped"] == 1
