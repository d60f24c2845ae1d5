"""Stored cells as plain lazy xarray, compared with the datasets that were ingested."""

import os
import pickle

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import trixel as tx
from harness import notebook_data
from harness.notebook_data import LATITUDE, LONGITUDE, grid
from harness.users import User
from trixel.cells import grids
from trixel.cells.export import Export
from trixel.engine import Engine

SEED = int(os.environ.get("TRIXEL_TEST_SEED", "68"))
GRIDS = ["rain", "obs", "model", "land", "d360", "noleap", "ensemble", "backwards", "curved"]


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 3, "max_result_bytes": 1_000_000}


@pytest.fixture(scope="module")
def data():
    days = pd.date_range("2015-01-30", periods=9)
    no_leaps = xr.date_range("1968-02-26", periods=3, calendar="noleap").append(
        xr.date_range("2000-02-27", periods=4, calendar="noleap")
    )
    further = {"member": ["control", "warm", "cold"], "level": ("level", [850.0, 250.0], {"units": "hPa"})}
    ensemble = grid(11, ["t", "q"], np.arange(20, -20.1, -0.5), np.arange(0, 360, 2.5), time=days[:3], **further)
    ensemble["q"] = ensemble.q.isel(level=0, drop=True) / 7
    y, x = np.mgrid[:40, :70]
    places = {"lat": (("y", "x"), 30 + y / 2 + x / 8, LATITUDE), "lon": (("y", "x"), 170 + x / 2 - y / 8, LONGITUDE)}
    noise = np.random.default_rng(12).standard_normal((9, 40, 70))
    kept = {name: each for name, each in notebook_data.datasets().items() if name != "cloud"}
    return kept | {
        "obs": kept["obs"].isel(time=slice(70)),
        "noleap": grid(10, ["tas"], [0, 1], [-179, 0, 179], time=no_leaps),
        "ensemble": ensemble,
        "backwards": grid(13, ["v"], [3, 2, 1], [20, 10, 0, -10], time=days),
        "curved": xr.Dataset({"sst": (("time", "y", "x"), noise)}, {"time": days, **places}),
    }


@pytest.fixture
def opened(cluster):
    def opened(name, **options):
        place = {"url": cluster.env()["TRIXEL_URL"], "token": cluster.env()["TRIXEL_TOKEN"]}
        return xr.open_dataset(f"trixel://{name}", engine=Engine, **place, **options)

    return opened


@pytest.fixture
def fetched(monkeypatch):
    """The number of values in each reply."""
    counts, values = [], Export.values
    monkeypatch.setattr(Export, "values", lambda *asked: counts.append(len(found := values(*asked))) or found)
    return counts


def drawn_step(random, array):
    """Some selection of xarray's, as a function that can be printed."""
    dims = [name for name in array.dims if array.sizes[name]]
    chosen = [name for name in dims if random.random() < 0.6]
    keys = {}
    match random.integers(4) if dims else 0:
        case 0:
            return "transpose", list(map(str, random.permutation(array.dims)))
        case 1:
            for name in chosen:
                new = [f"p{array.ndim}{i}" for i in range(2) if random.random() < 0.8 - 0.5 * i]
                new = [each for each in new if each not in array.dims]
                shape = [5 if each.endswith("0") else 3 for each in new]
                keys[name] = xr.Variable(new, random.integers(-array.sizes[name], array.sizes[name], shape))
        case _:
            for name in chosen:
                length = array.sizes[name]
                start, end = sorted(random.integers(length + 1, size=2).tolist())
                kinds = [slice(start, end + 1, int(random.integers(1, 4))), slice(None, None, -1), start % length]
                kinds += [random.integers(length, size=4), random.random(length) < 0.7]
                keys[name] = kinds[random.integers(len(kinds))]
    return "isel", [keys]


@pytest.mark.parametrize("name", GRIDS)
def test_a_grid_is_what_its_file_was(opened, data, name):
    found = opened(name)
    xr.testing.assert_equal(found, data[name])
    assert all(found[key].dims == each.dims for key, each in data[name].items())


@pytest.mark.parametrize("name", ["model", "backwards", "noleap"])
def test_labels_are_kept_from_memory_too(store, data, name):
    store.ingest(f"{name}_again", data[name], create=True)
    xr.testing.assert_equal(store.cells(f"{name}_again"), data[name])


def test_attributes_are_kept(opened):
    rain = opened("rain")
    assert (rain.attrs, rain.rate.attrs) == ({"title": "Rain over France"}, {"units": "mm/h", "long_name": "Rain rate"})


@pytest.mark.parametrize("name", ["rain", "land", "ensemble", "curved", "track"])
def test_chains_of_selections_give_xarrays_values(store, data, name, monkeypatch):
    small = {
        kind: (3 if kind in ("points", "track") else least // 4 + 1, most)
        for kind, (least, most) in grids._SIDES.items()
    }
    monkeypatch.setattr(grids, "_SIDES", small)
    monkeypatch.setattr(grids, "_VALUES_A_REQUEST", 3000)
    random, whole = np.random.default_rng(SEED), store.cells(name)
    for _ in range(25):
        variable = random.choice(list(whole))
        found, wanted, steps = whole[variable].variable, data[name][variable].variable, []
        for _ in range(random.integers(1, 4)):
            steps.append(drawn_step(random, wanted))
            found, wanted = (getattr(each, steps[-1][0])(*steps[-1][1]) for each in (found, wanted))
        assert found.dims == wanted.dims, steps
        np.testing.assert_array_equal(found.values, wanted.values, str(steps), strict=True)


def test_only_the_selected_cells_move(store, data, fetched):
    t = store.cells("ensemble").t
    repr(t)
    assert not fetched
    random = np.random.default_rng(SEED)
    places = {name: xr.DataArray(random.permutation(t[name].values)[:60], dims="station") for name in ("lat", "lon")}
    moments = xr.DataArray(random.choice(t.time.values, 60), dims="station")
    for labels in {"lat": slice(5, -5), "lon": slice(170, 190), "member": "warm"}, places, places | {"time": moments}:
        fetched.clear()
        xr.testing.assert_equal(found := t.sel(labels).compute(), data["ensemble"].t.sel(labels))
        assert sum(fetched) == found.size


def test_minus_zero_and_the_last_bits_are_kept(store):
    odd = np.array([[-0.0, 0.1], [5e-324, 1e300]])
    for name, values in {"odd": odd, "narrow": np.array([[-0.0, 0.5], [np.nan, 2.0**-149]])}.items():
        given = xr.Dataset({"v": (("lat", "lon"), values)}, {"lat": [0, 1], "lon": [0, 1]})
        store.ingest(name, given, create=True, timeless=True)
        assert store.cells(name).v.values.tobytes() == values.tobytes()


def test_a_dataset_keeps_its_snapshot_and_dask_tells_two_apart(store, opened, data):
    first = data["backwards"]
    version = store.ingest("changing", first, create=True)["version"]
    before = opened("changing", chunks={})
    store.ingest("changing", first + 1)
    after = opened("changing", chunks={})
    xr.testing.assert_equal((after - before).compute(), first * 0 + 1)
    xr.testing.assert_equal(opened("changing", snapshot=version), first)


def test_a_namesake_is_not_read(store, cluster, data):
    store.ingest("gone", data["backwards"], create=True)
    catalog, description = store._catalog.pinned_at("gone")
    cluster.json("dataset", "drop", "gone", yes=True)
    store.ingest("gone", data["backwards"] + 1, create=True)
    with pytest.raises(tx.Refused, match="created again"):
        tx.cells.lazy(catalog, "gone", description).load()


def test_other_processes_run_a_function_on_whole_series(opened, data):
    def ranks(array):
        axes = {"input_core_dims": [["time"]], "output_core_dims": [["time"]]}
        return xr.apply_ufunc(np.argsort, array, **axes, dask="parallelized", kwargs={"kind": "stable"})

    found = ranks(opened("curved").sst.chunk(y=20)).compute(scheduler="processes", num_workers=2)
    xr.testing.assert_equal(found, ranks(data["curved"].sst))


@pytest.mark.parametrize("name", ["model", "curved", "track"])
def test_it_pickles_without_cells(store, data, name, fetched):
    pickled = pickle.dumps(store.cells(name))
    assert not fetched
    xr.testing.assert_equal(pickle.loads(pickled), data[name])


def test_a_swath_is_its_granules_in_order_of_name(store, opened, data):
    later, earlier = notebook_data.swath(1, "2015-02-10", 5000), notebook_data.swath(2, "2015-01-01", 300)
    for name, each in {"b": later, "a": earlier}.items():
        each["lon"] = each.lon % 360
        each["band"] = ("band", [4.0, 11.0])
        each["radiance"] = each.wind * each.band
        store.ingest("orbits", each, create=True, granule=name)
    whole = xr.concat([earlier, later], "obs")
    xr.testing.assert_equal(opened("orbits", chunks={}), whole)
    xr.testing.assert_equal(opened("orbits").isel(obs=[4000, 400], band=1), whole.isel(obs=[4000, 400], band=1))
    start, end = np.datetime64("2015-01-02"), np.datetime64("2015-02-20")
    inside = (start <= whole.time) & (whole.time < end) & (whole.lat >= 45) & ((whole.lon >= 358) | (whole.lon < 3))
    found = store.rows("orbits", "radiance", time=(start, end), region=(45, 90, -2, 3))
    xr.testing.assert_equal(found, whole[["radiance"]].isel(obs=inside))
    assert store.rows("orbits", time=("2001", "2002")).sizes == {"obs": 0, "band": 2}
    with pytest.raises(tx.Refused, match="max_bytes"):
        store.rows("orbits", max_bytes=1000)


def test_saved_results_and_empty_datasets_open(store, cluster, data, tmp_path):
    zonal = store["rain"].rate.resample(time="1D").max().max("lon")
    zonal.save("zonal")
    np.testing.assert_array_equal(store.cells("zonal").rate, data["rain"].rate.resample(time="1D").max().max("lon"))
    for name in ("rain", "curved", "track"):
        data[name].to_netcdf(tmp_path / "like.nc")
        cluster.json("dataset", "create", f"empty_{name}", like=tmp_path / "like.nc")
        assert store.cells(f"empty_{name}").load().time.size == 0


def test_mistakes_are_refused(store, opened):
    for mistake, words in [
        (lambda: opened("absent"), "absent"),
        (lambda: opened(""), "not the name"),
        (lambda: store.rows("rain"), "is a grid"),
        (lambda: store.rows("track", "speed"), "no variable 'speed'"),
        (lambda: store.rows("track", region=(10, 0, 0, 10)), "south below north"),
        (lambda: tx.connect(max_cell_bytes=-1), "max_cell_bytes"),
    ]:
        with pytest.raises(tx.Refused, match=words):
            mistake()


def test_a_reader_has_the_rights_and_the_limit_of_an_export(store, cluster, data):
    with User.add(cluster, "ada").store() as hers:
        t, track = hers.cells("ensemble").t, hers.cells("track")
        xr.testing.assert_equal(t.isel(time=0), data["ensemble"].t.isel(time=0))
        with pytest.raises(tx.Refused, match="1,000,000 bytes.* may not write"):
            t.load()
        for name in ("ensemble", "track"):
            store.restrict(name)
        for read in t.isel(time=1).load, track.load, lambda: hers.cells("ensemble"), lambda: hers.rows("track"):
            with pytest.raises(tx.Refused) as refusal:
                read()
            assert refusal.value.code == "FORBIDDEN"


def test_split_tiles_and_replaced_steps_give_the_same_cells(store, cluster, data):
    wanted = data["rain"].copy(deep=True)
    store.ingest("patched", wanted, create=True)
    wanted.rate[3:7] += 1
    store.ingest("patched", wanted.isel(time=slice(3, 7)))
    assert cluster.json("split", "--at=45,2", "--time", "2015-01-31", "2015-02-01", levels=2, parts=2)["split"]
    xr.testing.assert_equal(store.cells("patched"), wanted)
    track = {name: ("point", np.arange(500) * 7 % size) for name, size in wanted.sizes.items()}
    xr.testing.assert_equal(store.cells("patched").isel(track), wanted.isel(track))
