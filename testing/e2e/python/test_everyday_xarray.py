"""Chains of everyday xarray give xarray's answer, wherever each step is computed."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import trixel as tx
from harness.notebook_data import grid
from trixel.lazy import evaluation, lowering, plans, rewrites

pytestmark = pytest.mark.filterwarnings(
    "ignore::RuntimeWarning", "ignore::FutureWarning", "ignore::trixel.CoverageWarning"
)

GRIDS = {
    "falling": (pd.date_range("2019-11-24", periods=24, freq="2D"), [13, 12, 11, 10], np.arange(0, 360, 60)),
    "uneven": (
        pd.date_range("2020-02-26T09", periods=30, freq="6h").delete([7, 8, 20]),
        [10, 20, 40],
        [170.1, 190.3, 240.7],
    ),
    "noleap": (xr.date_range("2004-02-15", periods=30, calendar="noleap"), [40, 45, 50, 55], [-20, -10, 0, 10]),
    "months": (xr.date_range("2000-03-01", periods=14, freq="MS", calendar="360_day"), [1, 2, 3], [4, 5, 6, 7]),
}


@pytest.fixture(scope="module")
def data():
    def gappy(time, lat, lon):
        both = grid(1, ["v"], lat, lon, time=time, lev=[850.0, 700, 500, 200])
        both = both.assign(grid(2, ["pr"], lat, lon, time=time))
        both.pr[2] = both.pr[:, 0, 1] = np.nan
        return both

    others = {f"{name}_zone": np.floor(grid(3, ["zone"], lat, lon) / 3) for name, (_, lat, lon) in GRIDS.items()}
    return {name: gappy(*axes) for name, axes in GRIDS.items()} | others


@pytest.fixture(scope="module")
def on_nodes(cluster):
    with tx.connect(cluster.env()["TRIXEL_URL"], cluster.env()["TRIXEL_TOKEN"], max_cell_bytes=0) as store:
        yield store


def value_of(formula, x, datasets, name):
    names = {"x": x, "d": datasets[name], "zone": datasets[f"{name}_zone"].zone}
    return eval(formula, names | {"np": np, "xr": xr, "local": local})


def local(x, *dims):
    shape = [x.sizes[each] for each in dims]
    values = np.random.default_rng(0).integers(1, 9, shape) / 2
    return xr.DataArray(values, {each: x[each].values for each in dims if each in x.indexes}, dims)


def assert_same(found, wanted):
    assert type(found) is type(wanted) and not found.chunks
    found, wanted = (each.reset_coords(drop=True).astype(float) for each in (found, wanted))
    if "lat" in found.indexes and "lat" in wanted.indexes:
        found, wanted = found.sortby("lat"), wanted.sortby("lat")
    xr.testing.assert_allclose(found, wanted, rtol=1e-9, atol=1e-7, check_dim_order=False)


def draw_step(x, random):
    """As a formula of `x`, so that a failure can be run again by hand."""

    def pick(*choices):
        return choices[random.integers(len(choices))]

    dim, other = str(random.choice(list(x.dims))), str(random.choice(list(x.dims)))
    length, limit, few = x.sizes[dim], random.integers(1, 14) + 0.013, int(random.integers(1, 4))
    first, last = sorted(random.integers(length + 1, size=2).tolist())
    some = random.permutation(length)[: few + 1].tolist()
    way = pick("max", "min", "mean", "mean", "sum", "sum", "count", "std", "median")
    option = "" if way == "count" else pick("", "", "", "skipna=False")
    method = pick("'linear'", "'nearest'")
    dims = sorted({dim, other})
    kinds = [
        [
            f"x.isel({dim}={pick(first % length, -1, some)})",
            f"x.isel({dim}=slice({first}, {pick(last, f'None, {few}')}))",
            f"x.isel({dim}=slice(None, None, -1))",
            f"x.where(x > {limit}, drop=True)",
            "x.transpose(*list(x.dims)[::-1])",
        ],
        [
            f"x.{way}({dims}, {option})",
            f"x.{way}('{dim}', {option})",
            f"x.quantile({pick(0.3, [0.1, 0.9])}, '{dim}')",
            f"(x > {limit}).{pick('any', 'all', 'sum', 'mean')}('{dim}') * 1.0",
            f"x.weighted(local(x, '{dim}')).{pick('mean', 'sum', 'std')}({dims})",
            f"x.sum('{dim}', min_count={few})",
            f"xr.{pick('cov', 'dot')}(x, d.pr, dim='{dim}')",
        ],
        [
            f"x.clip({limit - 3}, {limit})",
            f"xr.where(x > {limit}, x, {pick('-x', '2', 'd.pr')})",
            f"x.fillna({pick(0, 'd.pr')})",
            f"x {pick('-', '*', '+')} {pick('d.pr', 'd.v', 'zone', f'local(x, *{dims})')}",
            f"x - x.{pick('mean', 'max')}({dims})",
            f"x - x.isel({dim}={first % length}, drop=True)",
            f"x.where(zone != {few})",
            f"np.{pick('tanh', 'arctan', 'square')}(x)",
            "x * np.cos(np.deg2rad(x.lat))",
        ],
        [
            f"x.shift({dim}={pick(few, -few)})",
            f"x - x.shift({dim}={pick(few, -few)})",
            f"x.roll({dim}={few})",
            f"x.diff('{dim}')",
            f"x.{pick('cumsum', 'cumsum', 'interpolate_na')}('{dim}')",
            f"x.cumulative('{dim}').{pick('max', 'mean')}()",
            f"x.rolling(time={few + 8}, center={pick(True, False)}, min_periods={pick(None, 2)}).{way}()",
            f"x.{pick('ffill', 'ffill', 'bfill')}('{dim}', {pick(None, few)})",
            f"x.rolling({dim}={few + 1}, center={pick(True, False)}, min_periods={pick(None, 1)}).{way}()",
            f"x.coarsen({dim}={few + 1}, boundary='{pick('trim', 'pad')}').{way}()",
            f"x.{pick('differentiate', 'integrate')}('{dim}'{', datetime_unit=chr(68)' * (dim == 'time')})",
            f"x.interp({dim}=x.{dim}.values[:-1] + (x.{dim}.values[1:] - x.{dim}.values[:-1]) / 4, method={method})",
        ],
    ]
    if "time" in x.dims:
        period = pick("ME", "YS-OCT", "QE", "2MS", "7D", "YE", "1D")
        key = pick("'time.season'", "'time.year'", "'time.month'", "'time.day'", "x.time.dt.day % 3")
        kinds += [
            [
                f"x.resample(time='{period}').{way}({option})",
                f"x.groupby({key}).{way}({option})",
                f"x.groupby({key}) - x.groupby({key}).mean()",
                f"x.resample(time='{period}').map(lambda g: g.max('time') - g.min('time'))",
                f"x.resample(time='{period}').{pick('first', 'last', 'cumsum')}()",
                f"x.sel(time=x.time.dt.day % 4 != {few})",
            ]
        ] * 2
    kinds += [[f"x.groupby(zone).{way}()", f"x.groupby_bins(d.pr, [0, 4, 4.1, 9, 20]).{way}()"]] * ("lon" in x.dims)
    return pick(*pick(*kinds))


def draw_chain(data, name, random):
    chain = [str(random.choice(["d.pr", "d.pr", "d.v", "d"]))]
    x = value_of(chain[0], None, data, name)
    for _ in range(12):
        try:
            y = value_of(step := draw_step(x, random), x, data, name)
        except Exception:
            continue
        # xarray's functions give its own class, which does not group by lazy values.
        is_plain = any(each.startswith("xr.") for each in chain)
        if all(y.sizes.values()) and not (is_plain and step.startswith(("x.groupby(zone", "x.groupby_bins"))):
            x, chain = y, [*chain, step]
        if not x.dims or len(chain) > random.integers(2, 5):
            break
    return chain, x


@pytest.mark.parametrize("name", GRIDS)
def test_random_chains_give_xarrays_answer(store, on_nodes, data, random, job_count, name, monkeypatch):
    def run(where):
        datasets, x = {each: where[each] for each in (name, f"{name}_zone")}, None
        for step in chain:
            x = value_of(step, x, datasets, name)
        assert_same(x.compute(), wanted)

    def lacking(self, node):
        raise lowering.LackingError(node)

    # Stages do what would otherwise be finished in numpy.
    monkeypatch.setattr(plans, "_is_worth_a_job", lambda node: True)
    monkeypatch.setattr(rewrites, "_FEW_VALUES", 0)
    random, failures, refusals = random.spawn(len(GRIDS))[list(GRIDS).index(name)], [], []
    for _ in range(job_count // 2):
        chain, wanted = draw_chain(data, name, random)
        try:
            try:
                run(on_nodes)
            except tx.Refused as refusal:
                assert "max_cell_bytes" in refusal.message, refusal
                refusals.append(f"{chain}: {refusal}")
                run(store)
            with monkeypatch.context() as patch:
                patch.setattr(plans.Plan, "_placed", lacking)
                run(store)
        except Exception as failure:
            failures.append(f"{chain}: {type(failure).__name__} {str(failure)[:300]}")
    print(*refusals, sep="\n")
    assert not failures, "\n".join(failures)
    assert len(refusals) <= job_count // 6


ON_NODES = [
    "(d.pr - d.v.isel(lev=0)).weighted(np.cos(np.deg2rad(d.lat))).mean(['lat', 'lon'])",
    "d.pr.rolling(time=3).sum().resample(time='7D').max()",
    "d.pr.coarsen(lat=2, lon=2).mean().max('time')",
    "d.pr.isel(lat=slice(1, None)).coarsen(lon=3, boundary='trim').sum()",
    "d.pr.sel(lat=points(41, 54), lon=points(9, -21), method='nearest').mean('time')",
    "d.v.idxmax('lev').mean('time')",
    "d.pr.polyfit('time', 1).polyfit_coefficients.sel(degree=1) * 1e14",
    "(d.pr > 4).resample(time='10D').map(lambda x: x.cumsum('time').where(~x).ffill('time').mean('time'))",
    "xr.where(d.pr > 4, 1, 0).groupby('time.month').mean()",
    "xr.where(d.pr > 4, d.pr, 0).rolling(time=3, center=True).mean().max('time')",
    "xr.where(d.pr > 4, d.pr, np.nan).ffill('time').mean('time')",
    "d.pr.mean('time').idxmax('lat')",
    "d.pr[1::3].mean('time') + d.pr[::2].max('time')",
    "d.pr.clip(-np.inf, 9).where(d.pr < np.inf).mean('time')",
    "(d.pr % 0.1).mean('time') + (d.pr // -0.1).mean('time') + (d.pr // 0.05).mean('time')",
    "(np.log1p(d.pr * 1e-12) + np.expm1(d.pr * 1e-12) + np.tanh(d.pr * 1e-12)).mean('time') * 1e12",
    "d.v.sel(time=d.pr.mean(['lat', 'lon']).idxmax()).mean('lev') * d.pr.max(['lat', 'lon']).idxmin('time').dt.day",
    "d.v.isel(time=d.pr.mean(['lat', 'lon']).argmax('time')).mean('lev')",
    "d.pr.isel(time=[1, 1, 2]).reset_index('time', drop=True) * xr.DataArray([1, 2, 3], dims='time')",
    "d.pr.assign_coords(wet=d.pr > 4).groupby(['wet', 'time.month']).mean()",
    "d[['pr']].assign(k=d.pr // 4).groupby(k=xr.groupers.UniqueGrouper(), pr=xr.groupers.BinGrouper([0, 3, 9])).sum()",
    "d.pr.where(d.pr > 15).polyfit('time', 1).polyfit_coefficients.sel(degree=0)",
    "d[['pr']].resample(time='MS').sum().compute().to_dataarray()",
    "xr.where(d.pr > 0, d.v / d.pr, 0).mean('time')",
    "np.log(d.pr).where(lambda x: np.isfinite(x)).mean('time')",
    "(d.v * local(d.v, 'time', 'lev', 'lat', 'lon') / 7).mean('time')",
    "d.v.isel(lev=(d.v.fillna(0) % 3).argmax('lev')).mean('time')",
    "d.pr.interpolate_na('time', limit=1).mean('time') + d.pr.interpolate_na('lon', max_gap=20).mean('time')",
    "d.pr.interpolate_na('time', max_gap='2D').mean('time')",
    "xr.concat([d.pr * each + d.v.isel(lev=each % 4, drop=True) for each in range(7)], 'model').std('model')",
    "np.cbrt(d.pr - 5).reduce(np.nanpercentile, 'time', q=90)",
    "d.pr.mean('time') * d.pr.assign_coords(_step=2)._step",
]


@pytest.mark.parametrize("formula", ON_NODES)
def test_the_nodes_do_the_work(on_nodes, data, formula):
    names = {"np": np, "xr": xr, "local": local, "points": lambda *each: xr.DataArray(list(each), dims="point")}
    found, wanted = (eval(formula, names | {"d": each["noleap"]}) for each in (on_nodes, data))
    assert_same(found.compute(), wanted)


@pytest.mark.parametrize(
    "formula",
    [
        "np.log(d.pr).mean('time')",
        "(1 / d.pr > 1).sum('time')",
        "np.isnan(d.v / d.pr).sum(['time', 'lev'])",
        "np.exp(d.pr * 50).max('time')",
        "(d.pr**-1.0).cumsum('time').max('time')",
        "(d.v * (1 / d.pr).max('time')).mean('time')",
        "d.pr.groupby_bins(1 / d.pr, [0, 1, np.inf]).count()",
        "1 / d.pr.isel(time=slice(20))",
        "((d.pr + 1) * 1e15).cumprod('time').count('time')",
    ],
)
def test_an_infinity_is_numpys_or_is_refused(store, on_nodes, data, formula):
    found, refused, wanted = (eval(formula, {"np": np, "d": each["noleap"]}) for each in (store, on_nodes, data))
    assert_same(found.compute(), wanted)
    with pytest.raises(tx.Refused, match=r"no infinities.*where\(y != 0\)"):
        refused.compute()


def test_an_infinite_fill_is_computed_here(store, data):
    found, wanted = (each["noleap"].pr.where(lambda x: x > 15, np.inf).min("time") for each in (store, data))
    assert_same(found.compute(), wanted)


def test_a_ratio_of_reductions_may_be_infinite(on_nodes, data):
    found, wanted = (1 / each["noleap"].pr.min("time") for each in (on_nodes, data))
    assert np.isinf(wanted).any()
    assert_same(found.compute(), wanted)


def test_levels_and_formulas_of_reductions_need_no_stage(on_nodes, data, monkeypatch):
    monkeypatch.setattr(rewrites, "_FEW_VALUES", 0)
    monkeypatch.setattr(plans, "_FEW_TO_SEND", 0)
    for formula in "d.v.fillna(1).integrate('lev').mean('time')", "d.pr.resample(time='7D').mean(skipna=False)":
        found, wanted = (eval(formula, {"d": each["noleap"]}) for each in (on_nodes, data))
        (job,) = found.explain()["on_nodes"]
        assert "with" not in job and len(job["compute"]) == 1
        assert_same(found.compute(), wanted)


@pytest.mark.parametrize(
    "formula", ["d.pr.resample(time='7D').mean(['lat', 'lon'])", "d.groupby('time.month').max('lon')"]
)
def test_groups_pool_time_only_if_it_is_named(on_nodes, data, formula):
    with pytest.warns(UserWarning, match="name 'time' too"):
        found = eval(formula, {"d": on_nodes["falling"]})
    assert_same(found.compute(), eval(formula, {"d": data["falling"]}))


def test_groupby_takes_a_period_and_pools_time(on_nodes, data):
    found = on_nodes["falling"].pr.groupby(time="MS").mean(["lat", "lon"])
    assert_same(found.compute(), data["falling"].pr.resample(time="MS").mean(...))


def test_a_lazy_number_can_be_formatted(store, data):
    assert f"{store['uneven'].pr.max():.3f}" == f"{data['uneven'].pr.max():.3f}"


def test_a_reshape_with_an_order_computes_the_values(store, data):
    """flox begins so, and then writes into what it takes for views."""
    found, wanted = (xr.where(each["uneven"].pr > 4, 1, 0).data.reshape((-1, 3), order="F") for each in (store, data))
    assert type(found) is np.ndarray and np.array_equal(found, wanted)


@pytest.fixture(scope="module")
def fine(store):
    """Of their places and times, some lie midway between those of `falling`, and one beyond its last longitude."""
    time = pd.date_range("2019-11-25", periods=12, freq="12h")
    plain = grid(4, ["t"], [10.25, 10.5, 11.75, 12.5], [20, 30, 100, 175, 185, 210, 329, 340], time=time)
    store.ingest("fine", plain, create=True)
    store.ingest("fine_shifted", shifted := plain.assign_coords(lat=plain.lat + 0.1), create=True)
    return {"fine": plain, "fine_shifted": shifted}


@pytest.mark.parametrize(
    ("formula", "is_a_join"),
    [
        ("d.pr.reindex_like(x, method='nearest')", False),
        ("d.pr.reindex_like(x.isel(time=[1, 2, 3], lon=slice(7)), method='nearest')", True),
        ("d.pr.reindex(time=x.time, method='ffill').reindex_like(x.isel(lon=slice(7)), method='nearest')", True),
        ("d.pr.mean('time').reindex_like(x.isel(lon=slice(7)), method='nearest')", True),
        ("d.pr.reindex(time=x.time, method='bfill').reindex_like(x.isel(lon=slice(7)), method='nearest')", False),
        ("d.pr.isel(lon=[0, 3]).reindex(time=x.time, method='ffill').reindex_like(x, method='nearest')", False),
    ],
)
def test_the_nearest_cells_are_a_join_where_a_job_finds_the_same(store, data, fine, formula, is_a_join):
    def product(datasets, name):
        x = datasets[name].t
        return (x * eval(formula, {"d": datasets["falling"], "x": x})).mean("time")

    for name in fine:
        found = product(store, name)
        assert_same(found.compute(), product(data | fine, name))
    (job,) = found.explain()["on_nodes"]
    assert is_a_join == ("select" not in job)


@pytest.mark.parametrize(("name", "is_a_join"), [("falling", True), ("noleap", True), ("uneven", False)])
def test_a_long_window_of_even_steps_is_a_join(on_nodes, data, name, is_a_join):
    formula = "(d.pr + d.v[1:].rolling(time=17, center=True).mean() - d.v[1:].rolling(time=18).max()).mean('time')"
    found, wanted = (eval(formula, {"d": each[name]}) for each in (on_nodes, data))
    assert_same(found.compute(), wanted)
    (job,) = found.explain()["on_nodes"]
    assert "with" not in job and ("running" not in job) == is_a_join


def test_a_correlation_is_one_aggregate(on_nodes, data):
    for dims in "time", ["lev", "lon"]:
        found, wanted = (xr.corr(d.v[::2], d.v[::2] ** 2, dims) for d in (on_nodes["noleap"], data["noleap"]))
        (job,) = tx.Array(found).explain()["on_nodes"]
        assert "with" not in job and [each[:5] for each in job["compute"].values()] == ["corr("]
        assert_same(found.compute(), wanted)


def test_a_curvilinear_grid_is_a_data_array(store, on_nodes, data):
    y, x = np.mgrid[:4, :4]
    places = {"lat": (("y", "x"), 40 + y + x / 4), "lon": (("y", "x"), 178 + x - y / 8)}
    plain = data["noleap"].drop_vars(["lat", "lon"]).rename(lat="y", lon="x").assign_coords(places)
    store.ingest("curved", plain, create=True)
    for where, formula in [
        (on_nodes, "d.pr.weighted(np.cos(np.deg2rad(d.lat))).mean(['y', 'x'])"),
        (on_nodes, "xr.where(d.lon > 179.5, d.v, 0).rolling(time=3).sum().max('time')"),
        (on_nodes, "xr.corr(d.pr, d.v.mean('lev'), 'time').isel(y=[2, 0], x=slice(1, 3))"),
        (on_nodes, "(d.pr - d.pr.mean(['y', 'x'])).groupby('time.season').max()"),
        (store, "d.pr.isel(x=slice(1, 3)).mean(['y', 'x'])"),
        (store, "d.pr.diff('y').mean('x')"),
    ]:
        found, wanted = (eval(formula, {"np": np, "xr": xr, "d": each}) for each in (where["curved"], plain))
        assert_same(found.compute(), wanted)


def spread(x):
    options = {"input_core_dims": [["time"]], "vectorize": True, "dask": "parallelized", "output_dtypes": [float]}
    return xr.apply_ufunc(lambda series: np.ptp(series[:2]), x, **options)


def test_fetched_cells_are_bounded_before_any_moves(cluster, data, monkeypatch):
    address, pr = (cluster.env()["TRIXEL_URL"], cluster.env()["TRIXEL_TOKEN"]), data["months"].pr
    with tx.connect(*address, max_cell_bytes=pr[:, :2].nbytes) as store:
        x = store["months"].pr
        assert_same(spread(x[:, :2]).compute(), spread(pr[:, :2]))
        assert_same(x.compute(), pr)
        told = (x.mean("time") + spread(x)).explain()
        assert len(told["on_nodes"]) == 1 and told["on_client"] == {
            "operations": ["apply_ufunc"],
            "cell_bytes": pr.nbytes,
        }
        monkeypatch.setattr(evaluation, "_cells", None)
        for lacking, use in {
            "apply_ufunc": (spread(x[:, :2]) + spread(x[:, 2:]).sum()).compute,
            "argsort": x.argsort,
            "polyfit": lambda: x.polyfit("time", 2),
        }.items():
            with pytest.raises(tx.Refused, match=f"cannot compute .*{lacking}.*max_cell_bytes"):
                use()
        with pytest.raises(tx.Refused, match="max_bytes"):
            x.compute(max_bytes=pr.nbytes - 1)


def test_jobs_and_cells_read_one_snapshot(store, data):
    store.ingest("changing", (plain := data["months"][["pr"]]), create=True)
    x = store["changing"].pr
    mixed = x.mean("time") + spread(x)
    store.ingest("changing", 2 * plain)
    assert_same(found := mixed.compute(), (2 * plain.pr).mean("time") + spread(2 * plain.pr))
    assert found.snapshot == store.version
    assert_same((x - store["changing"].pr).max().compute(), xr.DataArray(0))


def test_a_graph_that_is_one_job_can_be_submitted_and_saved(store, data):
    def seasons(x):
        return x.rolling(time=2).mean().groupby("time.season").max()

    def years(x):
        return x.diff("time").groupby("time.year").max()

    x, plain = store["months"].pr, data["months"].pr
    assert_same(seasons(x).submit().result().pr, seasons(plain))
    assert_same(years(x).save("years").pr.compute(), years(plain))
    with pytest.raises(tx.Refused, match="cannot label season"):
        seasons(x).save("seasons")


def test_a_change_in_place_ends_the_jobs_spelling(store, data):
    lazy, plain = (each["months"].pr.mean("time") for each in (store, data))
    for x in lazy, plain:
        x.coords["lat"] = x.lat.values[::-1]
    assert_same(lazy.compute(), plain)
    weights = store["months"].lat * 1
    weights[0] = 0
    assert (store["months"].pr * weights).max(["time", "lon"]).compute()[0] == 0
