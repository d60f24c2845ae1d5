"""Every way to fetch a result gives what the command writes, attributes included."""

import json

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import trixel as tx
from harness.cluster import eventually
from harness.notebook_data import BASINS, box
from trixel.boxes import hyperslabs
from trixel.rpc.fetch import Download


def clear_rain(store):
    rain = store["rain"].rate.sel(time=slice("2015-01-30", "2015-02-03"))
    return rain.where(store["cloud"].match_cell(rain, within="30min").mask == 0)


GROUPINGS = {
    "maps": lambda x: x.groupby(tx.degrees(1), time="1D"),
    "trixels": lambda x: x.groupby(tx.trixels(6), time="MS"),
    "no_trixels": lambda x: x.where(x < 0).groupby(tx.trixels(15), time="YS"),
    "regions": lambda x: x.groupby(tx.regions(BASINS), "time.hour"),
    "one_group": lambda x: x,
}


def as_in_a_file(result):
    result = result.rename({"hour": "hour_of_day"} if "hour" in result.dims else {})
    result.attrs = {name: value for name, value in result.attrs.items() if name not in ("job_id", "regions")}
    return result.drop_vars("region", errors="ignore")


@pytest.mark.parametrize("grouping", GROUPINGS)
def test_results_equal_the_commands_files(cluster, store, tmp_path, grouping):
    lazy = GROUPINGS[grouping](clear_rain(store)).agg(clear_rain="mean", samples="count")
    computed = lazy.compute()
    (job := tmp_path / "job.json").write_text(json.dumps(lazy.to_job(), ensure_ascii=False))
    report = cluster.json("run", job, "-o", tmp_path / "command.nc")
    expected = xr.load_dataset(tmp_path / "command.nc")
    if grouping == "one_group":
        # It has a shape, and so xarray's attributes. The rest is of its job.
        xr.testing.assert_equal(computed, expected)
        computed = (lazy := store.query(job)).compute()
    assert json.loads(computed.attrs["job"]) == lazy.to_job()
    submitted = lazy.submit()

    for result in (computed, lazy.open(), store.job(submitted.id).result(), store.query(job).compute()):
        xr.testing.assert_identical(as_in_a_file(result), as_in_a_file(expected))
    xr.testing.assert_identical(xr.load_dataset(lazy.download(tmp_path / "python.nc")), expected)
    xr.testing.assert_identical(
        xr.open_zarr(submitted.download(tmp_path / "python.zarr"), consolidated=False), expected
    )
    cluster.json("run", job, "-o", tmp_path / "command.csv")
    tables = [pd.read_csv(path) for path in (lazy.download(tmp_path / "python.csv"), tmp_path / "command.csv")]
    pd.testing.assert_frame_equal(*tables, check_exact=True)
    varying = dict.fromkeys(["job", "seconds", "bytes_read", "cells_reused"])
    assert submitted.report() | varying == report | varying
    assert lazy.explain() == cluster.json("explain", job)


def test_the_main_job_compiles_to_the_readmes_and_agrees_with_xarray(store, data):
    lazy = clear_rain(store).groupby(tx.degrees(1), time="1D").mean()
    assert lazy.to_job() == {
        "from": "rain",
        "join": {"cloud": {"match": "cell", "within": "30m"}},
        "time": ["2015-01-30", "2015-02-04"],
        "region": {"south": 40.25, "north": 49.750001, "west": -4.75, "east": 7.750001},
        "where": "cloud.mask == 0",
        "group": {"degrees": 1, "time": "day"},
        "compute": {"rate": "mean(rain.rate)"},
    }
    rain = data["rain"].rate.sel(time=slice("2015-01-30", "2015-02-03"))
    boxes = rain.where(data["cloud"].mask.reindex_like(rain, method="nearest") == 0).coarsen(lat=2, lon=2)
    expected = boxes.sum().resample(time="1D").sum() / boxes.count().resample(time="1D").sum()
    result = lazy.compute()
    xr.testing.assert_equal(result.drop_vars("crs"), expected)
    assert (result.name, result.attrs["units"], result.attrs["snapshot"]) == ("rate", "mm/h", store.version)


def test_open_fetches_only_the_chunks_that_are_read(store, random, monkeypatch):
    lazy = store["rain"].rate.groupby(tx.degrees(0.02), time="1D").agg(high="max", samples="count")
    whole, asked, run = lazy.compute(), [], Download.run
    monkeypatch.setattr(Download, "run", lambda self: asked.extend(self._only) or run(self))
    opened = lazy.open().copy(deep=True)
    assert (asked, dict(opened.sizes)) == ([], dict(whole.sizes))
    point = {"time": "2015-02-02", "lat": 49.25, "lon": 1.25}
    xr.testing.assert_equal(*(each.sel(point, method="nearest") for each in (opened, whole)))
    assert len(asked) == 1 and lazy.explain()["chunks"] > whole.sizes["time"]
    for _ in range(20):
        picks = {}
        for name, length in whole.high.sizes.items():
            some = random.integers(length, size=60)
            picks[name] = [some, some[0], slice(some[0], None, -2), slice(min(some[:2]), max(some[:2]))][
                random.integers(4)
            ]
        xr.testing.assert_equal(opened.isel(picks), whole.isel(picks))
    xr.testing.assert_equal(opened, whole)
    assert sorted(asked) == list(range(lazy.explain()["chunks"]))


def test_regions_take_their_labels_from_any_property(store, tmp_path):
    (path := tmp_path / "basins.geojson").write_text(json.dumps(BASINS), encoding="utf-8-sig")
    rate = store["rain"].rate
    by_name, by_code = (rate.groupby(tx.regions(path, name=name)).max("time").compute() for name in ("name", "code"))
    assert by_name.region.values.tolist() == ["Garonne", "=Rhône"]
    assert by_code.region.values.tolist() == [7, 3]
    assert json.loads(by_code.attrs["regions"])["features"][1]["geometry"] == BASINS["features"][1]["geometry"]
    with pytest.raises(tx.Refused, match="They have: code, name"):
        tx.regions(BASINS, name="river")


def test_regions_may_be_larger_than_a_jobs_text(store):
    many = {"type": "FeatureCollection", "features": [box(40, 50, -5, 8, name=f"r{i}") for i in range(2500)]}
    result = store["track"].wind.groupby(tx.regions(many)).count().compute()
    assert result.sel(region="r2499") == 400


def test_a_written_job_finds_its_regions_beside_it(store, tmp_path):
    (tmp_path / "b.geojson").write_text(json.dumps(BASINS))
    text = "from: track\ntime: [2015-01-01, 2016-01-01]\ngroup: {regions: b.geojson}\n"
    (tmp_path / "job.yaml").write_text(text := text + "compute: {no: count(track.wind), all: sum(track.wind)}\n")
    lazy = store.query(tmp_path / "job.yaml")
    result = lazy.compute()
    assert (result.attrs["job"], result.region.values.tolist()) == (text, ["Garonne", "=Rhône"])
    xr.testing.assert_equal((lazy["all"] / lazy.no).compute(), result["all"] / result.no)
    xr.testing.assert_equal(store.query(lazy.to_job()).compute(), result)


def test_a_job_that_finds_little_warns_at_the_callers_line(store, tmp_path):
    rain = store["rain"].rate
    with pytest.warns(tx.CoverageWarning, match="scanned no cell") as caught:
        rain.sel(time=slice("2016", None)).mean().compute()
    with pytest.warns(tx.CoverageWarning, match="no partner in 'cloud'"):
        store["cloud"].mask.match_cell(rain).mean().download(tmp_path / "out.nc")
    assert caught[0].filename == __file__


def test_jobs_are_listed_in_order_and_tell_how_they_ended(store):
    overlapping = {"type": "FeatureCollection", "features": [box(40, 50, -5, 8)] * 9000}
    rain = store["rain"].rate
    jobs = [rain.mean().submit(), rain.groupby(tx.regions(overlapping)).var("time").submit()]
    assert store.jobs()[-2:] == jobs and store.job(jobs[0].id).snapshot == store.version
    eventually(lambda: "running" not in [job.status() for job in jobs], "both have ended", seconds=120)
    assert [job.status() for job in jobs] == ["done", "failed"]
    with pytest.raises(tx.Refused, match="memory"):
        jobs[1].report()
    with pytest.raises(tx.Refused):
        store.job("123e4567-e89b-42d3-a456-426614174000")


def test_a_result_that_is_too_large_is_refused(store):
    lazy = store["rain"].rate.groupby(tx.degrees(1), time="1D").mean()
    for fetch in (lazy.compute, lazy.submit().result):
        with pytest.raises(tx.Refused, match="max_bytes is 100") as refusal:
            fetch(max_bytes=100)
        assert refusal.value.code == "LIMIT_EXCEEDED"


def test_a_failed_download_leaves_the_old_file(store, tmp_path):
    (path := tmp_path / "out.nc").write_text("old")
    (tmp_path / "papers.zarr").mkdir()
    rain = store["rain"].rate
    with pytest.raises(tx.Refused, match="halo"):
        store["cloud"].mask.match_nearest(rain, km=50).mean().download(path)
    for name in ("out.txt", "absent/out.nc", "papers.zarr"):
        with pytest.raises(tx.Refused):
            rain.mean().download(tmp_path / name)
    assert (path.read_text(), sorted(each.name for each in tmp_path.iterdir())) == ("old", ["out.nc", "papers.zarr"])


def test_hyperslabs_cover_any_run_in_order(random):
    for _ in range(300):
        shape = random.integers(1, 5, random.integers(0, 5)).tolist()
        groups = np.arange(np.prod(shape, dtype=int)).reshape(shape)
        first, last = sorted(random.integers(0, groups.size, 2).tolist())
        found = [np.ravel(groups[slab]) for slab in hyperslabs(shape, first, last - first + 1)]
        assert np.concatenate(found).tolist() == list(range(first, last + 1))


def test_a_view_without_reuse_says_so_in_every_job(store):
    written = clear_rain(store).mean().to_job()
    view = store.without_reuse()
    for lazy in (clear_rain(view).agg(mean="mean"), view.query(written)):
        assert json.loads(lazy.compute().attrs["job"])["reuse"] is False
