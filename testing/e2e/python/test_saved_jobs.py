"""A saved result keeps its regions' labels, and the expression that saved it can refresh it."""

import json
from random import Random

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import trixel as tx
from harness.notebook_data import grid, swath
from trixel import period_notes
from trixel.query.area import MICRO, TURN, Arc, Area, Box
from trixel.query.frames import SavedPeriods
from trixel.v1.datasets_pb2 import MadeBy

pytestmark = pytest.mark.filterwarnings("ignore::trixel.CoverageWarning")


@pytest.fixture(scope="module")
def data():
    return {"wide": grid(1, ["v"], [0, 1], [0, 10, 20], time=pd.date_range("2020-01-01", periods=9))}


@pytest.mark.parametrize("corners", [4, 3000])
def test_a_region_keeps_its_label(store, corners):
    turn = np.linspace(0, 2 * np.pi, corners, endpoint=False)[[*range(corners), 0]]
    rings = [np.stack([east + 4 * np.cos(turn), 4 * np.sin(turn)], 1).tolist() for east in (0, 10, 20)]
    features = [
        {"type": "Feature", "properties": {"basin": label}, "geometry": {"type": "Polygon", "coordinates": [ring]}}
        for label, ring in enumerate(rings, 1)
    ]
    basins = tx.regions({"type": "FeatureCollection", "features": features}, name="basin")
    means = store["wide"].v.sel(time="2020-01").groupby(basins, time="1D").mean()
    saved = means.save(f"basins_{corners}").v
    again = saved.sel(region=[3, 1]).max("time").save(f"peaks_{corners}").v
    xr.testing.assert_equal(saved.mean("time").compute(), means.mean("time").compute().drop_vars("region_name"))
    assert saved.sel(region=1).mean().compute() == means.sel(region=1).mean().compute()
    assert again.sel(region=3).max().compute() == means.sel(region=3).max().compute()


SAVED = {
    "fraction": lambda x: (x.sum() / x.count()).mean(["lat", "lon"]),
    "samples": lambda x: x.count().sum(["lat", "lon"]),
    "seasons": lambda x: x.max().isnull().resample(time="YS").mean(),
    "lengths": lambda x: x.max().time.dt.days_in_month.sum("time"),
}


@pytest.mark.parametrize("name", SAVED)
def test_a_reduction_of_periods_is_refreshed_when_more_has_come(store, name):
    rain = grid(1, ["v"], [0, 1], [0, 1], time=pd.date_range("2020-02-27", "2020-03-02"))
    for month in "2020-02", "2020-03":
        store.ingest(f"for_{name}", rain.sel(time=month), create=True)
        x = SAVED[name](store[f"for_{name}"].v.sel(time="2020").resample(time="MS"))
        assert x.save(name).mean().compute().to_dataarray().item() == x.mean().compute().item()


def test_a_swaths_map_is_refreshed_while_its_cells_lie_in_the_saved_boxes(store):
    def add(month, northward):
        granule = swath(1, f"{month}-02")
        store.ingest("track", granule.assign_coords(lat=granule.lat + northward), create=True, granule=month)
        return store["track"].wind.sel(time=month).groupby(tx.degrees(90), time="MS").count().save("map")

    add("2020-01", 0)
    assert add("2020-02", 35).wind.sum().compute() == 800
    with pytest.raises(tx.Refused, match="differs"):
        add("2020-03", -80)


def test_a_further_save_removes_the_periods_whose_data_has_been_deleted(store, cluster):
    store.ingest("thinned", grid(1, ["v"], [0, 1], [0, 1], time=pd.date_range("2020-01-30", "2020-03-02")), create=True)
    samples = store["thinned"].v.sel(time="2020").resample(time="MS").count().sum(["lat", "lon"])
    samples.save("thinned_samples")
    for start, end in ("2020-03-01", "2020-04-01"), ("2020-01-01", "2020-02-01"):
        cluster.json("delete", "thinned", "--time", start, end)
        assert samples.save("thinned_samples").v.sum().compute() == samples.compute().sum()


@pytest.mark.parametrize("kind", ["grid", "swath"])
def test_a_saved_series_ends_with_its_data_when_an_end_is_saved_again_without_any(store, cluster, kind):
    for day in "2020-01-15", "2020-03-15", "2020-04-15", "2020-07-15":
        cells = swath(1, day, 9) if kind == "swath" else grid(1, ["wind"], [0, 1], [0, 1], time=pd.to_datetime([day]))
        store.ingest(kind, cells, create=True, granule=day if kind == "swath" else None)

    def counts(months):
        return store[kind].wind.sel(time=slice(months, months)).resample(time="MS").count(["time", "lat", "lon"])

    saved = counts("2020").save(f"{kind}_counts").wind
    for month, start, end, gaps in (
        ("2020-07", "2020-07-01", "2020-08-01", 1),
        ("2020-01", "2020-01-01", "2020-02-01", 0),
    ):
        cluster.json("delete", kind, *(["--granule", f"{month}-15"] if kind == "swath" else ["--time", start, end]))
        counts(month).save(f"{kind}_counts")
        assert saved.isnull().sum().compute() == counts("2020").isnull().sum().compute() == gaps


@pytest.mark.parametrize("period", ["1D", "6h"])
def test_a_month_that_has_lost_its_cells_is_saved_again(store, cluster, period):
    name, days = f"emptied_{period}", pd.to_datetime(["2020-01-15", "2020-02-15", "2020-03-15"])
    store.ingest(name, grid(1, ["v"], [0, 1], [0, 1], time=days).fillna(0), create=True)

    def sums(months):
        return store[name].v.sel(time=months).resample(time=period).count().resample(time="MS").sum()

    sums(slice("2020-01", "2020-03")).save(f"{name}_sums")
    cluster.json("delete", name, "--time", "2020-02-01", "2020-03-01")
    assert sums("2020-02").save(f"{name}_sums").v.sum().compute() == 8


def test_periods_of_five_days_keep_the_first_saves_origin(store):
    days = grid(1, ["v"], [0, 1], [0, 1], time=pd.date_range("2020-01-01", periods=15).delete([5, 6]))
    store.ingest("pentads", days, create=True)
    for first, last in ("2020-01-01", "2020-01-05"), ("2020-01-06", "2020-01-15"):
        saved = store["pentads"].v.sel(time=slice(first, last)).resample(time="5D").max().save("pentad_peaks")
    xr.testing.assert_equal(saved.v.max([]).compute().reset_coords(drop=True), days.v.resample(time="5D").max())


def test_what_the_last_release_saved_is_refreshed_in_its_own_meaning_or_not_at_all(store, cluster, tmp_path):
    def save_as_before(name, **compute):
        job = store["wide"].v.sel(time="2020-01").resample(time="1D").max().to_job()
        (tmp_path / "job.yaml").write_text(json.dumps(job | {"compute": compute}))
        cluster.json("run", tmp_path / "job.yaml", save=name)

    days = store["wide"].v.sel(time="2020-01").resample(time="1D")
    save_as_before("old_counts", v="count(wide.v)", v__or_gap="if(count(1) > 0, count(wide.v), null)")
    xr.testing.assert_equal(days.count().save("old_counts").v.max([]).compute(), days.count().compute())
    save_as_before("old_sums", v="sum(wide.v)")
    with pytest.raises(tx.Refused, match="differs"):
        days.sum().save("old_sums")
    assert days.sum(min_count=1).save("old_sums").v.count().compute() == store["wide"].v.count().compute()


@pytest.mark.parametrize("reduction", ["count", "sum"])
def test_the_command_refreshes_a_saved_total_by_its_own_job(store, cluster, tmp_path, reduction):
    name, path = f"monthly_{reduction}", tmp_path / "job.yaml"
    days = grid(1, ["v"], [0, 1], [0, 1], time=pd.date_range("2020-01-01", periods=9))
    store.ingest(f"for_{name}", days, create=True)
    totals = getattr(store[f"for_{name}"].v.sel(time="2020").resample(time="MS"), reduction)()
    totals.save(name)
    store.ingest(f"for_{name}", later := days.where(days.v > 8))
    path.write_text(json.dumps(job := totals.to_job()))
    for _ in range(2):
        cluster.json("run", path, save=name)
    np.testing.assert_array_equal(store[name].v.values, getattr(later.v.resample(time="MS"), reduction)().values)
    totals.save(name)
    path.write_text(json.dumps(job | {"compute": {"v": f"if(count(1) > 0, {job['compute']['v']}, 1)"}}))
    assert "differs" in cluster.call("run", path, save=name).stderr


def test_a_span_whose_end_was_cut_off_is_not_taken_for_the_datas():
    def save(start, end, span, runs):
        note = period_notes.note("{}", 1, SavedPeriods(span, frozenset(), runs))
        return MadeBy(job="{}" + note, snapshot=1, time={"start": start, "end": end})

    emptied = save(5, 6, (6, 5), ())
    assert period_notes.combined([save(0, 6, (0, 6), ((0, 2), (5, 6))), emptied])[::3] == ((0, 2), True)
    assert not period_notes.combined([save(0, 6, (0, 6), None), emptied]).is_sure
    assert period_notes.combined([save(0, 6, (0, 6), None), save(5, 6, (5, 6), ((5, 6),))]).is_sure


def test_a_save_keeps_the_selected_latitudes_of_a_swaths_map(store):
    counts = add_track(store, "banded", 2).sel(lat=slice(20, 70)).groupby(tx.degrees(1)).count()
    np.testing.assert_array_equal(counts.save("band_map").coords["lat"], counts.compute().lat)
    assert_saved_as_computed((counts > 0).mean(), "band_share")


def boxes(x):
    return x.groupby(tx.degrees(0.5), time="1D")


SERIES = {
    "north": lambda x, lon: x.sel(lat=slice(44, None)).resample(time="1D").mean(),
    "east": lambda x, lon: x.sel(lon=slice(lon, None)).resample(time="1D").mean(),
    "west": lambda x, lon: x.sel(lon=slice(None, lon)).resample(time="1D").mean(),
    "means": lambda x, lon: boxes(x).mean().mean(["lat", "lon"]),
    "counts": lambda x, lon: boxes(x.sel(lon=slice(lon, None))).count().sum(["lat", "lon"]),
}


def add_track(store, name, day, eastward=0, spread=1):
    granule = swath(day, f"2020-01-{day:02}")
    moved = {"lat": (granule.lat - 45) * spread + 45, "lon": granule.lon * spread + eastward}
    store.ingest(name, granule.assign_coords(moved), create=True, granule=f"day{day}", replace=True)
    return store[name].wind.sel(time="2020-01")


def assert_saved_as_computed(x, name):
    assert x.save(name).wind.sum().compute().item() == pytest.approx(x.compute().sum().item())


@pytest.mark.parametrize("eastward", [0, 180])
def test_a_swaths_series_is_refreshed_when_its_cells_reach_further(store, eastward):
    for day, spread in (2, 1), (3, 1.5):
        x = add_track(store, f"spreading_{eastward}", day, eastward, spread)
        for name, series in SERIES.items():
            assert_saved_as_computed(series(x, eastward - 1), f"{name}_{eastward}")


def test_a_save_pools_no_more_empty_boxes_than_compute(store):
    x = boxes(add_track(store, "shrinking", 2))
    assert_saved_as_computed(x.mean().isnull().mean(["lat", "lon"]), "unseen")
    assert_saved_as_computed(x.count().sum("time").mean(["lat", "lon"]), "totals")
    assert_saved_as_computed(x.count().mean(["lat", "lon"]), "density")
    add_track(store, "shrinking", 2, spread=0.5)
    with pytest.raises(tx.Refused, match="differs"):
        x.count().mean(["lat", "lon"]).save("density")


def test_a_widened_box_holds_the_same_cells():
    random = Random(1)
    for _ in range(3000):
        covered = Box(0, 40 * MICRO, Arc(random.randrange(-180, 180, 10) * MICRO, random.randrange(0, 361, 10) * MICRO))
        edges = [None, None, random.randrange(-180, 361, 10) * MICRO, random.randrange(-180, 361, 10) * MICRO]
        try:
            area = Area().with_latitudes(20 * MICRO, None).with_longitudes(*random.sample(edges, 2))
            area = area.with_longitudes(*random.sample(edges, 2)).bounded()
            box = area.box(lambda covered=covered: covered, None)
        except tx.Refused:
            continue
        cells = range(covered.arc.west, covered.arc.east + 1, 5 * MICRO)
        for target in None, covered.with_margin(TURN), covered.with_margin(10 * MICRO).whole_groups(30 * MICRO):
            wide = area.widened(box, covered.arc, target)
            assert wide.south == box.south and wide.north >= box.north
            assert [*map(wide.arc.holds, cells)] == [*map(box.arc.holds, cells)], (covered, area, target)
