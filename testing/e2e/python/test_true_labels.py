"""Axes have the labels of their file, and labels that mean the same pair, however they are written."""

import json
import os

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import trixel as tx
from harness.cluster import REPOSITORY
from harness.notebook_data import LATITUDE, LONGITUDE, grid, swath
from trixel.catalog import Description
from trixel.labelled import pairing
from trixel.labels import Meaning

DAYS = pd.date_range("2020-01-01", periods=4)
GLOBE = np.arange(0.0, 360, 30)
AXES = {
    "narrow": ((50 + np.arange(7) / 10).astype("f4"), (200 + np.arange(5) / 10).astype("f4")),
    "gaussian": (np.rad2deg(np.arcsin(np.polynomial.legendre.leggauss(9)[0]))[::-1], GLOBE),
    "narrow_gaussian": (np.rad2deg(np.arcsin(np.polynomial.legendre.leggauss(12)[0])).astype("f4"), GLOBE),
    "summed": (np.arange(30, 31, 0.1), np.roll(GLOBE, 5)),
}


def field(lat, lon, seed=1, **others):
    return grid(seed, ["v"], lat, lon, time=DAYS, **others).assign_coords(
        lat=("lat", lat, LATITUDE), lon=("lon", lon, LONGITUDE)
    )


@pytest.fixture(scope="module")
def data():
    east, rows = field([10.0, 20, 30], GLOBE), [10.0, 20, 30]
    found = {name: field(*axes) for name, axes in AXES.items()}
    found |= {"east": east, "west": field(rows, GLOBE - 180, 2)}
    found["wide"] = field(*(each.astype(str).astype(float) for each in AXES["narrow"]), 3)
    found["layers"] = field(rows, GLOBE, z=range(4)).drop_vars("z")
    found["members"] = field(rows, GLOBE, z=range(4))
    for name, levels, units in ("hpa", [1000.0, 500, 10], "hPa"), ("pa", [50000.0, 1000, 700], "Pa"):
        found[name] = field(rows, GLOBE, len(name), lev=levels).assign_coords(lev=("lev", levels, {"units": units}))
    return found


@pytest.fixture(params=["command", "memory"])
def load(request, store, data):
    """Each reader of files makes its own dataset."""

    def loaded(name):
        if request.param == "memory" and f"{name}_sent" not in store:
            store.ingest(f"{name}_sent", data[name], create=True)
        return store[name if request.param == "command" else f"{name}_sent"].v

    return loaded


def assert_same(found, wanted):
    found, wanted = (each.reset_coords(drop=True) for each in (found.compute(), wanted))
    xr.testing.assert_allclose(found, wanted, check_dim_order=False)
    assert all(found.indexes[name].equals(each) for name, each in wanted.indexes.items())


@pytest.mark.parametrize("name", AXES)
def test_axes_have_their_files_values_through_selections_and_saves(load, store, data, name, request):
    x, file = load(name), data[name].v
    part = {"lat": slice(1, 6)}
    saved = x.isel(part).mean("time").save(f"mean_{request.node.callspec.id}".replace("-", "_")).v
    for axis in "lat", "lon":
        assert x[axis].dtype == file[axis].dtype == saved[axis].dtype
        np.testing.assert_array_equal(x[axis].values, file[axis].values)
        np.testing.assert_array_equal(store.cells(name)[axis].values, file[axis].values)
        np.testing.assert_array_equal(saved[axis].values, file.isel(part)[axis].values)
    assert_same(x - saved, file - file.isel(part).mean("time"))
    assert_same(xr.where(file > 5, x, 0).sum("time"), xr.where(file > 5, file, 0).sum("time"))
    ends = slice(file.lat.values[2], float(file.lat[4]))
    assert_same(x.sel(lat=ends).max("time"), file.isel(lat=slice(2, 5)).max("time"))
    assert {*x.regrid(x, "nearest").compute().lat.values} == {*file.lat.values}


@pytest.mark.parametrize(
    ("name", "step"),
    [
        ("wrapped", lambda x: x.assign_coords(lon=(x.lon + 180) % 360 - 180).sortby("lon")),
        ("falling", lambda x: x.sortby("lat", ascending=False)),
        ("seam", lambda x: x.sel(lon=slice(300, 40))),
    ],
)
def test_a_save_has_the_labels_that_it_was_given(store, name, step):
    mean = step(store["east"].v).mean("time")
    assert_same(mean.save(name).v, mean.compute())


def test_a_saved_variable_has_only_its_own_dimensions(store, data):
    file = xr.Dataset({"v": data["hpa"].v, "pr": data["east"].v})
    store.ingest("both", file, create=True)
    saved = store["both"].mean("time").save("both_means")
    assert_same(saved, file.mean("time"))
    assert_same(saved.pr.sum(), file.pr.mean("time").sum())
    assert_same(store.cells("both_means").pr, file.pr.mean("time"))


def test_a_save_by_the_command_has_its_sources_labels(store, cluster, data, tmp_path):
    (path := tmp_path / "job.yaml").write_text(json.dumps(store["gaussian"].v.mean("time").to_job()))
    cluster.json("run", path, save="by_command")
    assert_same(store["by_command"].v, data["gaussian"].v.mean("time"))


@pytest.mark.parametrize("way", ["memory", "files"])
@pytest.mark.parametrize("wests", [(10, 176, 200, 20), (10, 176, -160, 20)])
def test_a_swath_takes_its_labels_from_the_first_granule_that_shows_them(store, tmp_path, monkeypatch, way, wests):
    monkeypatch.setenv("PATH", str(REPOSITORY), prepend=os.pathsep)
    name, granules = f"track_{way}_{abs(wests[2])}", []
    for day, west in enumerate(wests, 1):
        granules.append(each := swath(day, f"2020-01-0{day}", 5))
        each["lon"] = each.lon.copy(data=np.arange(5.0) + west)
        each.to_netcdf(path := tmp_path / f"{day}.nc")
        store.ingest(name, create=True, **{"data": each, "granule": str(day)} if way == "memory" else {"data": [path]})
    x, file = store[name].wind, xr.concat(granules, "obs").wind
    assert x.where(abs(x.lon + 35) < 135).count().compute() == file.where(abs(file.lon + 35) < 135).count()


@pytest.mark.parametrize(("name", "west", "east"), [("east", 330, 40), ("east", -30, 40), ("west", 120, 220)])
def test_a_slice_across_the_seam_keeps_its_labels(store, data, name, west, east):
    x, file = store[name].v, data[name].v
    eastward = (file.lon.values - west) % 360
    box = file.isel(lon=np.argsort(eastward)[: (eastward <= (east - west) % 360).sum()])
    assert_same(x.sel(lon=slice(west, east)) - x.mean("time"), box - file.mean("time"))
    assert_same(x.sel(lon=slice(west, east)).sel(lon=slice(west + 1, None)), box.isel(lon=slice(1, None)))
    assert_same(x.sel(lon=west - 360), box.isel(lon=0))


def test_labels_that_differ_by_rounding_or_a_turn_pair(store, data):
    narrow, wide, east, west = (data[name].v for name in ("narrow", "wide", "east", "west"))
    wanted = narrow - wide.assign_coords(narrow.coords)
    assert_same(store["narrow"].v - store["wide"].v, wanted)
    assert_same(narrow - store["wide"].v, wanted)
    assert_same(store["wide"].v.reindex_like(narrow), wide.assign_coords(narrow.coords))
    turned = west.assign_coords(lon=west.lon % 360).sortby("lon")
    assert_same(store["east"].v.where(store["west"].v > 5, 0), east.where(turned > 5, 0))
    weights = west.mean("time").fillna(0)
    assert_same(store["east"].v.weighted(weights).mean(), east.weighted(turned.mean("time").fillna(0)).mean())
    normal = store["west"].v.groupby("time.month").mean()
    assert_same(
        store["east"].v.groupby("time.month") - normal, east.groupby("time.month") - turned.groupby("time.month").mean()
    )


def test_labels_with_too_few_digits_are_refused(store, data):
    file = data["gaussian"].v
    with pytest.raises(tx.Refused, match="last digits"):
        store["gaussian"].v - file.assign_coords(lat=file.lat.round(3))


def test_xarrays_functions_refuse_labels_that_they_would_mispair(store, data):
    for function in (
        xr.corr,
        xr.align,
        lambda *both: xr.concat(both, "member", join="inner"),
        lambda a, b: xr.merge([a, b.rename("w")], join="inner"),
    ):
        with pytest.raises(tx.Refused, match="reindex_like"):
            function(store["east"].v, store["west"].v)
    assert xr.concat([store["east"].v, store["west"].v], "lon").sizes["lon"] == 24


def test_levels_pair_by_their_units(store, data):
    wanted = data["hpa"].v - data["pa"].v.assign_coords(lev=data["pa"].lev / 100)
    assert_same(store["hpa"].v - store["pa"].v, wanted)
    by_hand = store["pa"].v.assign_coords(lev=store["pa"].lev / 100)
    assert_same(store["hpa"].v - by_hand, wanted)


def test_a_dimension_without_a_coordinate_pairs_by_position(load, data):
    for name in "layers", "members":
        x, file = load(name), data[name].v
        assert_same(x[:, 1:] - x[:, :-1], file[:, 1:] - file[:, :-1])
        assert_same(x.match_cell(x)[:, 1:] - x[:, :-1], file[:, 1:] - file[:, :-1])
        assert ("z" in x.groupby(tx.degrees(90)).mean().compute().indexes) == ("z" in file.indexes)


def test_a_part_of_a_dimension_without_a_coordinate_is_saved(store, data):
    x, file = (each["layers"].v for each in (store, data))
    assert_same((x[:, 1:] - x[:, :-1]).mean("time").save("thickness").v, (file[:, 1:] - file[:, :-1]).mean("time"))


def test_weights_from_a_long_float32_axis_stay_a_formula(store):
    file = field((np.arange(1801) / 10 - 90).astype("f4"), np.float32([3.1, 4.1]))
    store.ingest("fine", file, create=True)
    found, wanted = (x.weighted(np.cos(np.deg2rad(x.lat))).mean() for x in (store["fine"].v, file.v))
    assert len(json.dumps(found.to_job())) < 1000
    assert_same(found, wanted)


def test_a_dataset_that_did_not_record_its_labels_pairs_rightly_or_is_refused(store, data, monkeypatch):
    monkeypatch.setattr(Description, "coordinate_attributes", lambda *_: {})
    for name in AXES:
        file = data[name].v
        assert (store[name].v - file.mean("time")).count().compute() == file.count()
    x = store["layers"].v
    assert (x - x.mean("time")).sizes["z"] == 4
    with pytest.raises(tx.Refused, match="drop_vars"):
        x[:, 1:] - x[:, :-1]


def levels(meaning, values):
    return xr.DataArray(np.arange(len(values)), {"k": meaning.coordinate("k", values)}, "k")


def test_members_and_leads_of_release_0_3_pair_by_what_is_known_of_them():
    one, other = (levels(Meaning(digest=f"r1, r2... #{each}"), [0, 1]) for each in "ab")
    assert pairing.paired([one, one[::-1]])[1].equals(one[::-1])
    for unlike in (one, other), (levels(Meaning("x"), [0]), levels(Meaning("y"), [0])):
        with pytest.raises(tx.Refused, match="assign_coords"):
            pairing.paired(unlike)
    days = levels(Meaning("days"), [0.5, 12])
    for hours in levels(Meaning("hours"), [12, 24]), levels(Meaning("hours", "timedelta"), [12, 24]):
        assert [each.item() for each in xr.align(*pairing.paired([hours, days]))] == [0, 0]
