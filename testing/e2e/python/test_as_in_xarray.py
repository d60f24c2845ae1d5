"""xarray's spelling gives xarray's values, gaps, dimensions and labels on data with gaps, or is refused."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import trixel as tx
from harness.notebook_data import grid

pytestmark = pytest.mark.filterwarnings(
    "ignore::RuntimeWarning", "ignore::FutureWarning", "ignore::trixel.CoverageWarning"
)

DAYS = pd.DatetimeIndex([*pd.date_range("2019-11-17", periods=9, freq="4D"), *pd.date_range("2020-03-03", periods=7)])
HOURS = pd.date_range("2020-02-27T09", periods=24, freq="6h").delete(range(7, 14))
MODEL_DAYS = xr.date_range("2000-01-23", periods=60, freq="2D", calendar="360_day").delete(range(18, 36))


@pytest.fixture(scope="module")
def data():
    def gappy(time, lat, lon):
        both = grid(1, ["v"], lat, lon, time=time, lev=[850.0, 500]).assign(grid(2, ["pr"], lat, lon, time=time))
        # A step and a place without values.
        both.pr[2] = both.pr[:, 0, 1] = np.nan
        both.pr.attrs["units"] = "mm"
        return both

    return {
        "globe": gappy(DAYS, [-30, 0, 30], np.arange(0, 360, 60)),
        "america": gappy(HOURS, [10, 20, 40], [190.1, 200.3, 240.7]),
        "europe": gappy(MODEL_DAYS, [40, 50], [-20, -10, 0, 10]),
    }


def assert_same(found, wanted):
    """But for float64, the order of dimensions, and longitudes modulo 360."""
    found, wanted = (each.reset_coords(drop=True).astype(float) for each in (found, wanted))
    if "lon" in found.dims and "lon" in wanted.dims:
        found, wanted = (each.assign_coords(lon=(each.lon % 360).round(6)).sortby("lon") for each in (found, wanted))
    xr.testing.assert_allclose(found, wanted, rtol=1e-9, atol=1e-9, check_dim_order=False)


def value_of(formula, x, d=None):
    return eval(formula, {"x": x, "d": d, "np": np, "pd": pd})


def draw_selection(x, random):
    name = str(random.choice(list(x.dims)))
    labels = [repr(str(each)[:19].replace(" ", "T")) if name == "time" else str(each) for each in x[name].values]
    first, last = (labels[each] for each in sorted(random.integers(len(labels), size=2)))
    if name == "time":
        first, last = (each[: random.choice([8, 11, 20])] + "'" for each in (first, last))
    forms = [first, f"slice({first}, {last})", f"slice({first}, None)", f"slice(None, {last})"]
    return f"x.sel({name}={random.choice(forms)})"


def draw_test(x, random):
    limit = random.integers(1, 14) + 0.013
    tests = [f"x > {limit}", f"x <= {limit}", f"~(x < {limit})", "x != 0", "x == 0", "x.isnull()", "~x.isin([1, 2.5])"]
    tests += [f"(x > {limit}) | (x < 2.013)", f"(x > 1.013) & ~(x > {limit})", f"(x > 1.013) + (x > {limit})"]
    tests += [f"(x.lon < {random.integers(-3, 18) * 10 + 5}) & (x != 77.7)"] * ("lon" in x.dims)
    return str(random.choice(tests))


def draw_step(x, random):
    """As a formula of `x`, so that a failure can be run again by hand."""
    dims = [str(name) for name in random.permutation(list(x.dims))[: random.integers(1, 3)]]
    ways = ["max({})", "mean({})", "count({})", "sum({})", "sum({})", "sum({} min_count=1)", "var({} ddof=1)"]
    reduce, test = random.choice(ways).format, draw_test(x, random)
    steps = [draw_selection(x, random)] * 3 + [f"x.{reduce(f'{dims},')}"] * 3
    steps += [f"1.0 * ({test})", f"x.where({test})", f"x.where({test}, 3)"]
    if "time" in x.dims:
        period = random.choice(["MS", "QS-DEC", "1D", "5D", "3D", "30h"])
        cycle = f"groupby('time.{random.choice(['month', 'dayofyear', 'hour'])}')"
        steps += [f"x.resample(time='{period}').{reduce('')}"] * 3 + [f"x.{cycle}.{reduce('')}"]
        steps += [f"x.{cycle} - {random.choice(['x', draw_selection(x, random)])}.{cycle}.max() / 7"]
    return str(random.choice(steps))


@pytest.mark.parametrize("name", ["globe", "america", "europe"])
def test_random_chains_give_xarrays_answer(store, data, random, job_count, name):
    random, failures, refusals = random.spawn(3)[list(data).index(name)], [], []
    for _ in range(2 * job_count):
        chain = [str(random.choice(["x.pr", "x.pr", "x.v", "x"]))]
        x = value_of(chain[0], data[name])
        for _ in range(random.integers(2, 6)):
            try:
                y = value_of(step := draw_step(x, random), x) if x.dims else x
            except (KeyError, ValueError, TypeError, AttributeError):
                continue
            if y is not x and all(y.sizes.values()):
                x, chain = y, [*chain, step]
        try:
            lazy = store[name]
            for step in chain:
                lazy = value_of(step, lazy)
            assert_same(lazy.max([]).compute(), x)
        except tx.Refused as refusal:
            refusals.append(f"{chain}: {refusal}")
        except AssertionError as failure:
            failures.append(f"{chain}: {str(failure)[:300]}")
    assert not failures, "\n".join(failures)
    assert len(refusals) <= job_count // 6, "\n".join(refusals)


ANOMALY = "(x.groupby('time.month') - x.sel({}).groupby('time.month').mean())"
FORMULAS = {
    "gaps": [
        "x.where(x > 8, 0).mean()",
        "(x > 8).mean()",
        "(x != 8).sum()",
        "(~x.isin([1, 2])).sum('time')",
        "x.where(~(d.v > 8)).count()",
        "d.v.where(x).count()",
        "((x > 3) + (x > 8)).sum()",
        "np.logical_not(x).sum()",
        "(x**0).sum()",
        "(x.count('time') & 6).sum()",
    ],
    "empty sums": [
        "x.where(x > 99).sum()",
        "x.sum('time')",
        "x.sum('time', min_count=1)",
        "x.resample(time='MS').sum()",
        "x.resample(time='1D').count()",
        "(x.resample(time='1D').count() == 0).sum()",
    ],
    "periods": [
        "x.sel(time=slice('2015', '2025')).resample(time='MS').mean()",
        "x.sel(time=slice('2015', '2025')).resample(time='5D').mean()",
        "x.sel(time=slice('2020-02-28T10:00', None)).resample(time='7h').max()",
        "x.sel(time=slice('2020-02-28T10:00', None)).resample(time='2D').count().sel(time=slice(None, '2021'))",
    ],
    "cycles": [
        "x.groupby('time.month').count()",
        "x.groupby('time.hour').mean()",
        "x.groupby('time.dayofyear').max().count(['lat', 'lon'])",
        "(x.groupby('time.month').mean() > 5).mean()",
    ],
    "single labels": [
        "x.sel(lat=x.coords['lat'].values[1]).mean('time')",
        "x.sel(time='2020-03-03').mean('lon')",
        "x.sel(time=d.coords['time'].values[3]).max('lat')",
        ANOMALY.format("lat=x.coords['lat'].values[1]") + ".count()",
        ANOMALY.format("lat=slice(15, None)") + ".mean('time')",
    ],
    "coordinates": [
        "x.where((x.lon >= 190.1) & (x.lon <= 240.7)).count()",
        "x.where(x.lon < 200).count()",
        "x.sel(lon=slice(None, 200)).count()",
        "x.sel(lon=slice(200, 300)).mean('time').lon.max()",
        "x.lon.sum()",
        "x.time.dt.day.count()",
    ],
    "datasets": ["d.mean('time')", "d.sum('lev')", "d.resample(time='MS').sum()"],
}


@pytest.mark.parametrize("kind", FORMULAS)
@pytest.mark.parametrize("name", ["globe", "america"])
def test_a_kind_of_formula_gives_xarrays_answer(store, data, name, kind):
    for formula in FORMULAS[kind]:
        lazy, wanted = (value_of(formula, each.pr, each) for each in (store[name], data[name]))
        print(formula)
        assert_same(lazy.compute(), wanted)
        assert_same(lazy.open() if kind == "datasets" else next(iter(lazy.open().values())), wanted)
        assert {*lazy.dims} == {*wanted.dims}


def test_a_covariance_is_a_samples(store, data):
    assert_same(
        store["globe"].pr.cov(store["globe"].v, "time").compute(), xr.cov(data["globe"].pr, data["globe"].v, "time")
    )


def test_a_single_label_stays_as_a_coordinate(store):
    result = store["globe"].pr.sel(time="2020-03-04", lat=30).max("lon").compute()
    assert (result.dims, result.lat, result.time) == ((), 30, np.datetime64("2020-03-04"))


@pytest.mark.parametrize(
    "lon", [[0, 120, 240], [-279.5, -100, 79.5], [170, 179, -175], [-90, 45, 180], [120, 240, 360]]
)
def test_longitudes_keep_their_labels_from_memory_and_from_a_file(store, cluster, tmp_path, lon):
    plain, name = grid(1, ["v"], [0, 1], lon).fillna(0), f"from_{lon[0] % 360:.0f}"
    plain.to_netcdf(tmp_path / "v.nc")
    cluster.json("dataset", "create", f"{name}_file", like=tmp_path / "v.nc", timeless=True)
    cluster.json("ingest", f"{name}_file", tmp_path / "v.nc")
    store.ingest(name, plain, create=True, timeless=True)
    for x in store[name].v, store[f"{name}_file"].v:
        assert_same((x * x.lon).sum("lat").compute(), (plain.v * plain.lon).sum("lat"))


@pytest.mark.parametrize(
    ("formula", "message"),
    [
        ("x.where(~x).count()", "needs conditions"),
        ("x.where(x | (x > 1)).count()", "needs conditions"),
        ("(x.sel(lat=40).groupby('time.month') - x.groupby('time.month').mean()).count()", "differ along 'lat'"),
        ("(x - d).count()", "share no label"),
    ],
)
def test_what_would_differ_is_refused(store, formula, message):
    with pytest.raises(tx.Refused, match=message):
        value_of(formula, store["europe"].pr, store["globe"].pr).compute()


@pytest.mark.parametrize(
    "formula",
    [
        "x.where(x.lon > 190).count()",
        "x.where(x.lon.isin([350, 300, -10])).count()",
        "x.groupby('time.month').mean().sel(month=slice(12, 2)).count('month')",
        "d.v.sel(lev=slice(500, 850)).count('lev')",
        "x.sel(time=slice('2020', '2000')).count('time')",
        "x.isel(time=slice(5)) - x.isel(time=slice(3, 9))",
        "x.isel(time=slice(5)).mean() - x.mean()",
        "(x.groupby('time.month') - x.isel(lon=[0, 1]).groupby('time.month').mean()).max('time')",
    ],
)
@pytest.mark.parametrize("name", ["globe", "europe"])
def test_what_a_job_cannot_spell_is_as_in_xarray(store, data, name, formula):
    found, wanted = (value_of(formula, each.pr, each) for each in (store[name], data[name]))
    assert_same(found.compute(), wanted)


def test_weeks_are_as_in_xarray(store, data):
    assert_same(store["globe"].pr.resample(time="W").mean().compute(), data["globe"].pr.resample(time="W").mean())
    for each in store, data:
        with pytest.raises(ValueError, match="Invalid frequency"):
            each["europe"].pr.resample(time="W")


def test_groups_less_the_means_of_another_grid_are_refused(store):
    with pytest.raises(tx.Refused, match="differ along 'l(at|on)'"):
        (store["america"].pr.groupby("time.month") - store["globe"].pr.groupby("time.month").mean()).count().compute()


def test_a_sum_keeps_its_units(store):
    x = store["globe"].pr
    assert [each.sum().compute().units for each in (x, x.resample(time="MS"))] == ["mm", "mm"]


def test_a_mask_is_still_the_jobs_where(store):
    rain, cloud = store["globe"].pr, store["america"].pr
    clear = rain.where(cloud.match_cell(rain, within="30min") == 0)
    job = clear.groupby(tx.degrees(1), time="1D").agg(clear_rain="mean", samples="count").to_job()
    assert job["where"] == "america.pr == 0"
    assert job["compute"] == {"clear_rain": "mean(globe.pr)", "samples": "count(globe.pr)"}
    for groups in clear, clear.resample(time="YS"):
        assert groups.sum().to_job()["where"] == "america.pr == 0"


def test_a_noleap_year_has_365_days(store):
    days = xr.date_range("2004-02-19", periods=20, calendar="noleap").delete(15)
    store.ingest("noleap", plain := grid(1, ["v"], [0, 1], [0, 1], time=days), create=True)
    for formula in (
        "x.groupby('time.dayofyear').sum()",
        "(x.groupby('time.dayofyear') - x.groupby('time.dayofyear').max() / 2).sum('time')",
        "(x * x.time.dt.dayofyear).sum('time')",
        "x.resample(time='1D').count()",
        "x.resample(time='1D').max().isnull().sum()",
        "x.sel(time=slice('2004', None)).resample(time='3D').sum()",
        "x.sel(time='2004-03-02').max('lat')",
    ):
        wanted = value_of(formula, plain.v)
        assert_same(value_of(formula, store["noleap"].v).compute(), wanted)


def test_an_ingested_result_of_a_noleap_job_is_noleap(store):
    days = xr.date_range("2004-02-27", periods=4, calendar="noleap")
    store.ingest("model_days", grid(1, ["v"], [0, 1], [0, 1], time=days).fillna(1), create=True)
    job = {"from": "model_days", "time": ["2004-02-27", "2004-03-03"], "group": {"grid": "model_days", "time": "day"}}
    store.ingest("model_counts", store.query(job | {"compute": {"n": "count(model_days.v)"}}).compute(), create=True)
    least = {"from": "model_counts", "time": job["time"], "compute": {"x": "min(model_counts.n * days_in_month)"}}
    assert store.query(least).compute().x == 28
