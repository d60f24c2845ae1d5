"""A label, a handle or a written job means the same cells all the way to the result, or is refused."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from xarray.backends.netCDF4_ import NETCDF4_PYTHON_LOCK

import trixel as tx
from harness.notebook_data import box, grid

DAYS = pd.date_range("2020-01-01", periods=60)
JOB = "from: europe\ntime: [2020-01-01, 2020-02-01]\ncompute: {n: count(europe.pr), most: max(europe.pr)}\n"


@pytest.fixture(scope="module")
def data():
    lat, lon = [40, 50], np.arange(-20, 41, 10)
    europe = grid(1, ["v"], lat, lon, time=DAYS, plev=[1000.0, 700, 500, 200])
    return {
        "europe": europe.assign(grid(2, ["pr"], lat, lon, time=DAYS)),
        "america": grid(3, ["v"], lat, np.arange(200, 301, 20), time=DAYS[:2]),
        "globe": grid(4, ["v"], np.arange(-89, 90, 2), np.arange(1, 360, 2), time=DAYS[:2]),
        "soil": grid(5, ["v"], lat, lon, time=DAYS[:2], depth=np.float32([0.05, 0.1, 0.3, 0.7, 1.5])),
    }


def standardized(x):
    anomaly = x.groupby("time.month") - x.groupby("time.month").mean()
    return anomaly.groupby("time.month") / anomaly.groupby("time.month").std()


@pytest.mark.parametrize(
    ("name", "formula"),
    [
        ("europe", "x.resample(time='MS').sum().sel(time='2020').pr.sum()"),
        ("europe", "(x.v.mean('time').sel(plev=500) - x.pr.mean('time')).sum()"),
        ("europe", "(x.v.mean('time').sel(plev=500) - x.v.mean(['time', 'plev'])).sum()"),
        ("europe", "x.pr.where(x.v > 8).sum()"),
        ("europe", "standardized(x.pr).max()"),
        ("europe", "x.v.sel(plev=slice(500, None)).sum()"),
        ("soil", "x.v.sel(depth=slice(0.1, 0.3)).sum()"),
        ("soil", "x.v.sel(depth=slice(0.7, 1.5)).sum()"),
        ("globe", "x.v.sel(lon=slice(120, 280)).sel(lon=slice(None, 240)).sum()"),
        ("globe", "x.v.sel(lon=slice(120, 280)).max('time').sel(lon=slice(160, None)).sum()"),
        ("globe", "x.v.sel(lon=slice(None, 360)).sum()"),
        ("globe", "x.v.sel(lon=slice(None, 240)).sum()"),
        ("america", "x.v.sel(lon=slice(None, 240)).sum()"),
        ("america", "x.v.sel(lon=slice(190, None)).sum()"),
    ],
)
def test_a_formula_agrees_with_xarray(store, data, name, formula):
    lazy, wanted = (eval(formula, {"x": x, "standardized": standardized}) for x in (store[name], data[name]))
    assert lazy.compute().item() == pytest.approx(wanted.item())


@pytest.mark.parametrize(
    ("name", "formula", "message"),
    [
        ("europe", "x.v.sel(lon=slice(60, None)).groupby(tx.degrees(10))", "run from -20 to 40"),
        ("globe", "x.v.groupby(tx.degrees(10)).max().sel(lon=slice(None, 240))", "Give both ends"),
    ],
)
def test_a_slice_of_nothing_or_of_two_meanings_is_refused(store, name, formula, message):
    with pytest.raises(tx.Refused, match=message):
        eval(formula, {"x": store[name], "tx": tx}).count().compute()


@pytest.fixture(scope="module")
def projected(store):
    lat, lon = np.float32(np.meshgrid([40.1, 40.25, 40.4], [179.0, 180, 181, 182], indexing="ij"))
    places = {"time": DAYS[:2], "lat": (("y", "x"), lat), "lon": (("y", "x"), lon + (lat - 40))}
    store.ingest("projected", xr.Dataset({"v": (("time", "y", "x"), np.ones((2, 3, 4)))}, places), create=True)
    return store["projected"].v


def test_a_curvilinear_grid_is_cut_at_its_own_float32_positions(projected):
    assert projected.sel(lat=slice(np.float32(40.1), np.float32(40.4))).count().compute() == 24


def test_a_curvilinear_selection_holds_through_stages(projected):
    counts = projected.sel(lat=slice(40.2, None), lon=slice(179, 181)).count("time")
    assert counts.match_cell(projected.max("time")).count().compute() == 4
    assert counts.min().compute() == 2
    assert counts.count([]).count().compute() == 4


def test_steps_stamped_at_their_end_are_listed_as_they_are_read(store):
    edges = pd.date_range("2020-01-01", periods=13, freq="MS")
    means = grid(1, ["v", "instant"], [0, 1], [0, 1], time=edges[1:]).fillna(1)
    means["time_bnds"] = ("time", "ends"), np.stack([edges[:-1], edges[1:]], 1)
    means.time.attrs["bounds"] = "time_bnds"
    means.v.attrs["cell_methods"], means.instant.attrs["cell_methods"] = "time: mean", "time: point"
    store.ingest("means", means, create=True)
    stored = store["means"]
    assert stored.instant.count().to_job()["time"][0] == "2020-02-01"
    for x, march in ((stored.v, edges[3]), (stored.instant, edges[2])):
        for label, stamp, shape in (
            (slice("2020-03", "2020-03"), march, (1,)),
            ("2020-03", march, (1,)),
            (edges[5], edges[5], ()),
        ):
            for picked in (
                x.sel(time=label),
                x.sel(time=label).max("lat").compute(),
                x.max("lat").sel(time=label).compute(),
            ):
                assert picked.coords["time"].shape == shape and picked.coords["time"] == stamp


def test_a_handle_does_not_pass_to_a_new_dataset_of_its_name(cluster, store, data):
    store.ingest("again", data["europe"].isel(plev=[0]), create=True)
    old = store["again"].v
    levels = {"for_each": {"plev": "again.plev"}, "group": {"by": {"plev": "each"}}, "compute": {"n": "count(again.v)"}}
    written = store.query({"from": "again", "time": ["2020-01-01", "2021-01-01"], **levels}).sum()
    cluster.json("dataset", "drop", "again", yes=True)
    store.ingest("again", data["europe"], create=True)
    new, dated = store["again"].v, old.sel(time="2020").count()

    def mixed():
        return old.match_cell(new).sel(time="2020").count().compute()

    for use in (old.count().compute, dated.compute, dated.explain, mixed, written.compute, old.compute):
        with pytest.raises(tx.Refused, match="another has its name|created again"):
            use()
    assert new.count().compute() == data["europe"].v.count()


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (JOB + "where: ! europe.pr > 1", "tags are not accepted"),
        (JOB + "where: europe.pr > 1\nwhere: europe.pr < 4", "given twice"),
        (
            '{"from": "europe", "time": ["2020-01-01", "2020-02-01"], "compute": {"n": "sum(1)", "n": "sum(2)"}}',
            "twice",
        ),
    ],
)
def test_a_file_that_the_command_refuses_is_refused(store, tmp_path, text, message):
    (path := tmp_path / "job.yaml").write_text(text)
    with pytest.raises(tx.Refused, match=message):
        (store.query(path).n + 1).compute()


@pytest.mark.parametrize("edges", [(36, 72, -12, 42), (-12, 12, 163, -118)])
def test_a_written_job_keeps_its_outer_boxes_as_a_stage(store, edges):
    region = dict(zip(("south", "north", "west", "east"), edges, strict=True))
    job = {"from": "globe", "time": ["2020-01-01", "2020-01-03"], "compute": {"n": "count(globe.v)"}}
    n = store.query(job | {"region": region, "group": {"degrees": 10, "time": "day"}}).n
    monthly = n.resample(time="MS").sum().sel(time="2020")
    for further in (monthly, n.sel(lat=slice(-80, None)), n.groupby(tx.degrees(30)).sum(), n.sum("time")):
        assert further.sum().compute() == n.compute().sum()


def basins(*names):
    features = [box(30, 60, 10 * i - 1, 10 * i + 1, name=name) for i, name in enumerate(names)]
    return tx.regions({"type": "FeatureCollection", "features": features})


def test_selected_regions_keep_their_names_in_every_file(cluster, store, tmp_path):
    sums = store["europe"][["pr", "v"]].groupby(basins(1, 2, 3), time="YS").sum().sel(region=[3, 2])
    job = sums.submit()
    assert store.job(job.id).result().region.values.tolist() == [3, 2]
    assert store.query(sums.to_job()).sel(region=[2]).compute().region.values.tolist() == [2]
    for ending in ("csv", "nc"):
        cluster.json("result", job.id, "-o", tmp_path / f"command.{ending}")
        sums.download(tmp_path / f"python.{ending}")
    for client in ("command", "python"):
        assert xr.load_dataset(tmp_path / f"{client}.nc").region_name.values.tolist() == ["3", "2"]
        rows = pd.read_csv(tmp_path / f"{client}.csv")
        assert rows.groupby("region_name").pr.max().to_dict() == sums.pr.max("time").compute().to_series().to_dict()


def test_regions_take_no_names_from_another_stage(store):
    saved = store["europe"].pr.groupby(basins("Nile", "Congo")).mean().save("basins").pr
    other = store["europe"].pr.groupby(basins("Chad", "Mali", "Peru")).mean().mean("region")
    job = (saved - other.match_cell(saved)).mean("time").submit()
    assert job.result().region.values.tolist() == ["Nile", "Congo"]
    assert store.job(job.id).result().region.values.tolist() == [0, 1]


def test_a_download_holds_xarrays_lock_while_it_is_in_the_netcdf_library(store, tmp_path, monkeypatch):
    held, write = [], tx.result.netcdf.NetcdfTable._write_header

    def note_and_write(*arguments):
        held.append(NETCDF4_PYTHON_LOCK.locked())
        write(*arguments)

    monkeypatch.setattr(tx.result.netcdf.NetcdfTable, "_write_header", note_and_write)
    store["europe"].pr.mean("time").download(tmp_path / "mean.nc")
    assert held == [True]
