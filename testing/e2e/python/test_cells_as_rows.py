"""The cells of swaths and curvilinear grids, with formulas and partners, against xarray on what was ingested."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import trixel as tx
from harness import notebook_data
from harness.notebook_data import LATITUDE, LONGITUDE
from trixel.labelled import rows


@pytest.fixture(scope="module")
def data():
    track = notebook_data.swath(7).assign_coords(band=["red", "blue", "green"])
    track = track.assign(glow=track.wind * xr.DataArray([1, 2, 0.5], dims="band")).assign_coords(lon=track.lon % 360)
    track["wind"] = track.wind.where(track.wind != 3).assign_attrs(units="m/s")
    y, x = np.mgrid[:6, :7]
    places = {"lat": (("y", "x"), 42 + y + x / 8, LATITUDE), "lon": (("y", "x"), (x - y / 8 - 3) % 360, LONGITUDE)}
    rain = notebook_data.datasets()["rain"]
    heat = np.random.default_rng(3).integers(0, 64, (3, 2, 6, 7)) / 4
    curved = xr.Dataset(
        {"heat": (("time", "depth", "y", "x"), heat)}, {"time": rain.time[:3], "depth": [5.0, 9], **places}
    )
    return {"track": track, "rain": rain, "curved": curved}


@pytest.fixture(scope="module")
def strict(cluster):
    with tx.connect(cluster.env()["TRIXEL_URL"], cluster.env()["TRIXEL_TOKEN"], max_cell_bytes=0) as store:
        yield store


SPELLINGS = {
    "whole": ("track", lambda d: d),
    "formula": ("track", lambda d: d.wind * 2 + d.lat),
    "test": ("track", lambda d: d.wind > 8),
    "longitude": ("track", lambda d: d.wind.where(d.lon > 180)),
    "coordinate": ("track", lambda d: d.lon),
    "times": ("track", lambda d: d.time),
    "levels": ("track", lambda d: d.assign(twice=d.glow * 2)),
    "some levels": ("track", lambda d: d.glow.sel(band=["green", "red"])),
    "dropped": ("track", lambda d: d.wind.where(d.wind > 12, drop=True)),
    "dropped with levels": ("track", lambda d: d.where(d.wind > 12, drop=True)),
    "dropped by levels": ("track", lambda d: d.glow.where(d.glow > 15, drop=True)),
    "dropped by numbers": ("track", lambda d: d.glow.where(d.wind - 2, drop=True)),
    "all dropped": ("track", lambda d: d.wind.where(d.wind > 99, drop=True)),
    "curved": ("curved", lambda d: d.heat.sel(depth=[9])),
    "curved formula": ("curved", lambda d: d.heat * 2 > d.lat - 30),
}


@pytest.mark.parametrize("case", SPELLINGS)
def test_values_are_xarrays_and_no_cell_is_fetched_to_be_computed_on(strict, data, case):
    name, spelling = SPELLINGS[case]
    xr.testing.assert_equal(spelling(strict[name]).compute(), spelling(data[name]))


def test_matchups_make_a_table(strict, data, tmp_path):
    track = strict["track"][["wind"]].sel(time="2015-01-31")
    rain = strict["rain"].match_cell(track, within="2h", exchange=True)
    pairs = track.assign(rate=rain.rate, seen=rain.time)
    found = pairs.where(rain.rate > 4, drop=True).to_dataframe()

    own = data["track"][["wind"]].isel(obs=data["track"].time.dt.day == 31)
    nearest = data["rain"].sel(time=own.time, lat=own.lat, lon=(own.lon + 180) % 360 - 180 + 1e-7, method="nearest")
    wanted = own.assign(rate=nearest.rate.variable, seen=nearest.time.variable)
    wanted = wanted.isel(obs=(abs(wanted.seen - own.time) <= pd.Timedelta("2h")) & (wanted.rate > 4)).to_dataframe()
    assert len(wanted) > 20
    pd.testing.assert_frame_equal(found, wanted, check_like=True, check_exact=True, check_dtype=False)
    assert pairs.compute().wind.attrs == {"units": "m/s"}
    assert pairs.to_job()["group"] == {"cells": "each"}
    assert np.array_equal(pd.read_csv(pairs.download(tmp_path / "pairs.csv")).wind, own.wind, equal_nan=True)


def test_only_the_rows_that_pass_leave_the_nodes(strict):
    wind = strict["track"].wind
    assert '"where": "' in wind.where(wind > 12, drop=True).attrs["job"]


def test_what_the_nodes_lack_is_bounded(store, strict, data):
    xr.testing.assert_equal((store["track"].wind * 2).cumsum("obs").compute(), (data["track"].wind * 2).cumsum("obs"))
    for values in strict["track"].wind, strict["track"].wind * 2:
        with pytest.raises(tx.Refused, match="cannot compute cumsum.*max_cell_bytes"):
            values.cumsum()
    with pytest.raises(tx.Refused, match="cannot compute cumsum.*max_cell_bytes"):
        strict["curved"].heat.cumsum().compute()
    with pytest.raises(tx.Refused, match="max_bytes"):
        (store["track"].wind * 2).compute(max_bytes=1000)


def test_operands_are_fetched_at_one_snapshot(store, data, monkeypatch):
    first = data["track"][["wind"]]
    store.ingest("changing", first, create=True, granule="a")
    wind, fetched = store["changing"].wind, rows.fetched

    def fetched_and_replaced(*arguments):
        found = fetched(*arguments)
        store.ingest("changing", first + 1, granule="a")
        return found

    monkeypatch.setattr(rows, "fetched", fetched_and_replaced)
    assert wind.equals(wind)


def test_a_swaths_rows_and_dates_have_xarrays_names(store, strict, data):
    wind, plain = store["track"].wind, data["track"].wind
    assert strict["track"].wind.sum("obs").compute() == plain.sum("obs")
    np.testing.assert_array_equal(wind[wind > 9], plain[plain > 9])
    for name in "day", "dayofweek":
        found, wanted = (x.groupby(getattr(x.time.dt, name)).max() for x in (wind, plain))
        xr.testing.assert_equal(found, wanted)
