"""Random chains of xarray's steps, as formulas of `x`, so that a failure can be run again by hand.

Each dataset has a model in plain xarray. That of means which are stamped at their end has its labels 1 ms earlier.
"""

import numpy as np
import pandas as pd
import xarray as xr

from .notebook_data import LATITUDE, LONGITUDE, grid

MILLISECOND = np.timedelta64(1, "ms")
GAUSSIAN = np.degrees(np.arcsin(np.polynomial.legendre.leggauss(4)[0]))[::-1]
# A limit that no value, and no likely mean of values, lies on.
ODD = 0.0137


def _dataset(time, lat, lon, **levels):
    both = grid(1, ["v"], lat, lon, time=time, **levels).assign(grid(2, ["pr"], lat, lon, time=time))
    both.pr[2] = both.pr[:, 0, -1] = np.nan
    return both.assign_coords(lat=("lat", lat, LATITUDE), lon=("lon", lon, LONGITUDE))


def _means(edges, lat, lon):
    means = _dataset(edges[1:], lat, lon)
    for name in means:
        means[name].attrs["cell_methods"] = "time: mean"
    means["time_bnds"] = ("time", "ends"), np.stack([edges[:-1], edges[1:]], 1)
    means.time.attrs["bounds"] = "time_bnds"
    return means


def datasets():
    """As files would have them. The last steps of each are kept back, to be ingested later."""
    days = pd.date_range("2020-01-05", periods=26, freq="17D").delete([4, 5, 6])
    hours = pd.date_range("2020-02-27T09", periods=30, freq="6h").delete(range(7, 14))
    return {
        "globe": _dataset(days, [60.0, 20, -20, -60], np.arange(0.0, 360, 60), lev=[1000.0, 850, 500]),
        "float32": _dataset(hours, np.float32([10.1, 20.4, 40.1]), np.float32([150.1, 170.3, 190.4, 210.7])),
        "gaussian": _dataset(days, GAUSSIAN, np.arange(-180.0, 180, 90), member=["r1i1", "r10i1", "r2i1"]),
        "one_level": _dataset(days, [45.0, 50], [-20.0, -10, 0, 10], lev=[2.0]),
        "noleap": _dataset(
            xr.date_range("2004-02-19", periods=22, freq="3D", calendar="noleap"), [0.0, 5], [0.0, 5, 10]
        ),
        "end_stamped": _means(pd.date_range("2019-10-01", periods=24, freq="MS"), [30.0, 0, -30], [0.0, 120, 240]),
    }


def zones():
    """A partner on another grid, none of whose edges lies near a centre of the others."""
    return grid(3, ["zone"], np.arange(-84.23, 90, 7), np.arange(-177.37, 180, 8)).fillna(1)


def model_of(dataset):
    if "time_bnds" not in dataset:
        return dataset
    return dataset.drop_vars("time_bnds").assign_coords(time=dataset.time.values - MILLISECOND)


def _on_cells(partner, x):
    places = {"lat": x.lat.astype(float), "lon": (x.lon.astype(float) + 181.37) % 360 - 181.37}
    picked = partner.sel({name: each.variable.to_base_variable() for name, each in places.items()}, method="nearest")
    like = x if isinstance(x, xr.DataArray) else x[next(iter(x))]
    dims = {dim for name in ("time", "lat", "lon") if name in like.coords for dim in like[name].dims}
    blank = xr.zeros_like(like.isel(dict.fromkeys({*like.dims} - dims, 0), drop=True), float)
    return blank + picked.variable


def names_for(dataset, zone, tx=None):
    """Those that the steps use besides `x`."""
    own = {"on": lambda p, x: p.match_cell(x), "lazy": tx.Array} if tx else {"on": _on_cells, "lazy": lambda x: x}
    return {"np": np, "xr": xr, "d": dataset, "zone": zone, **own}


def _label(x, dim, place, random):
    label = x[dim].values[place]
    if dim != "time":
        return f"np.float32({label})" if x[dim].dtype == np.float32 else repr(np.asarray(label).item())
    return repr(str(label)[: random.choice([7, 10])])


def _selections(x, dim, random):
    count = x.sizes[dim]
    first, last = sorted(random.integers(count, size=2).tolist())
    steps = [
        f"x.isel({dim}=slice({first}, {last + 1}, {random.choice([1, 1, 2])}))",
        f"x.isel({dim}={first})",
        f"x.isel({dim}=[{first}])",
        f"x.isel({dim}={random.integers(count, size=random.choice([3, count])).tolist()})",
        f"x.isel({dim}=slice(None, None, -1))",
    ]
    index = x.indexes.get(dim)
    is_ordered = index is not None and (
        index.is_monotonic_increasing or (index.is_monotonic_decreasing and dim != "time")
    )
    if is_ordered and index.is_unique:
        low, high = (_label(x, dim, each, random) for each in (first, last))
        steps += [f"x.sel({dim}=slice({low}, {high}))"] * 4
        steps += [f"x.sel({dim}=slice({low}, None))", f"x.sel({dim}=slice(None, {high}))"] * (count > 1)
        steps += [f"x.sel({dim}={low})", f"x.sel({dim}=[{high}, {low}])"] * (dim != "time")
    return steps


def _of_cells(x, random):
    limit = random.integers(1, 14) + ODD
    steps = [f"x > {limit}", f"x.where(x > {limit})", f"x.where(~(x < {limit}), 3)", "x.fillna(0)", "x.isnull()"]
    steps += ["x * 2 + 1", f"x.clip(2, {limit + 2})", f"(x + {ODD}).round()", "x.assign_attrs(units='mm')"]
    steps += [f"(x > {limit}) + (x < 3.0137)", f"lazy(xr.where(x > {limit}, x, 0))"] * isinstance(x, xr.DataArray)
    steps += ["x.v", "x.pr", "x.v - x.pr", "x.pr.where(x.v > 5.0137)", "x.assign(w=x.v * 2)"] * 2 * ("pr" in _names(x))
    # A match's own `lat` is its partner's.
    steps += ["x * np.cos(np.deg2rad(x['lat'].astype(float)))", "x.where(x['lat'] > 15)"] * ("lat" in x.coords)
    steps += ["x.where(x['lon'] < 185)"] * ("lon" in x.coords)
    steps += ["x.where(on(zone, x) > 5)", "x - on(zone, x)", "on(zone, x)"] * ({"lat", "lon"} <= {*x.coords})
    steps += ["x * x.time.dt.days_in_month", "x.where(x.time.dt.month > 2)"] * ("time" in x.dims)
    return steps


def _names(x):
    return x.data_vars if isinstance(x, xr.Dataset) else ()


def _in_time(x, reduce, random):
    cycle = f"groupby('time.{random.choice(['month', 'month', 'dayofyear', 'hour'])}')"
    periods = ["MS", "MS", "QS-DEC", "YS", "5D", "1D", "ME", "YS-OCT"]
    periods = periods if x.sizes["time"] and np.ptp(x.time.dt.year.values) < 1 else periods[:4] + periods[6:]
    half = x.sizes["time"] // 2
    return [
        *[f"x.resample(time='{random.choice(periods)}').{reduce('')}"] * 3,
        *[f"x.{cycle}.{reduce('')}"] * 2,
        f"x.groupby('time.{random.choice(['year', 'season'])}').{reduce('')}",
        f"(x.{cycle} - x.{cycle}.max() / 7)",
        f"(x.{cycle} - x.sel(time=slice(None, {_label(x, 'time', half, random)})).{cycle}.mean().fillna(1))",
        f"(x.groupby('time.month') - x.groupby('time.month').mean().sel(month=slice(2, {random.integers(2, 9)})))",
        "x.sel(time=x.time.dt.month.isin([12, 1, 2]))",
        f"x.weighted(x.time.dt.days_in_month).{random.choice(['mean', 'sum'])}('time')",
    ]


def _along(x, dim, reduce, random):
    steps = [
        f"(1.0 * x).shift({dim}={random.choice([1, -1, 2])})",
        f"x.diff('{dim}')",
        f"x.cumsum('{dim}')",
        f"x.rolling({dim}={random.choice([2, 3])}, min_periods={random.choice([None, 1])}).{reduce('')}",
        f"x.coarsen({dim}=2, boundary='trim').{reduce('')}" if dim not in ("time", "lat", "lon") else "x",
        f"x - x.{reduce(f'{dim!r},')}",
        f"x - x.isel({dim}=0, drop=True)",
    ]
    return steps + ["x.weighted(np.cos(np.deg2rad(x['lat'].astype(float)))).mean(['lat', 'lon'])"] * (
        {"lat", "lon"} <= {*x.dims}
    )


def draw_step(x, random):
    """xarray may refuse it. Half of them are a job's own spellings too."""
    ways = [
        "max({})",
        "mean({})",
        "mean({})",
        "count({})",
        "sum({})",
        "sum({})",
        "sum({} min_count=1)",
        "var({} ddof=1)",
    ]
    reduce, kinds = str(random.choice(ways)).format, [_of_cells(x, random)] * 2
    if x.dims:
        dim = "time" if "time" in x.dims and random.random() < 0.4 else str(random.choice(list(x.dims)))
        dims = [str(name) for name in random.permutation(list(x.dims))[: random.integers(1, 3)]]
        kinds += [_selections(x, dim, random)] * 3 + [[f"x.{reduce(f'{dims},')}"], _along(x, dim, reduce, random)]
    if "time" in x.dims and x.indexes["time"].is_monotonic_increasing and x.indexes["time"].is_unique:
        kinds += [_in_time(x, reduce, random)] * 2
    return str(random.choice(kinds[random.integers(len(kinds))]))


def value_of(step, x, names):
    # These libraries round otherwise, and have their own ideas of empty groups.
    with xr.set_options(use_numbagg=False, use_bottleneck=False, use_flox=False):
        return eval(step, names | {"x": x})


def draw_chain(x, names, random):
    """Steps that xarray takes, and their result."""
    chain = [str(random.choice(["x.pr", "x.pr", "x.v", "x"]))]
    x, length = value_of(chain[0], x, names), random.integers(3, 7)
    for _ in range(20):
        try:
            result = value_of(step := draw_step(x, random), x, names)
        except (KeyError, ValueError, TypeError, IndexError, AttributeError, NotImplementedError):
            continue
        if result is not x and all(result.sizes.values()) and len(chain) < length:
            x, chain = result, [*chain, step]
    return chain, x


def _comparable(x, *, is_a_jobs):
    """As floats, with dates as text."""
    x = x.reset_coords(drop=True).astype(float)
    if "time" in x.indexes:
        dates = x.time.dt.ceil("s") if x.time.dtype.kind == "M" else x.time
        x = x.assign_coords(time=dates.dt.strftime("%Y-%m-%d %H:%M:%S").values.astype(object))
    if is_a_jobs:
        x = x.rename({own: name for own, name in _CYCLES.items() if own in x.dims})
        for name in {"lat", "lon"} & {*x.indexes}:
            degrees = x[name].values.astype(str).astype(float)
            x = x.assign_coords({name: (degrees % 360 if name == "lon" else degrees).round(5)})
    return x.assign_coords({name: x[name].values.astype(object) for name in x.indexes if x[name].dtype.kind == "U"})


_CYCLES = {"month_of_year": "month", "day_of_year": "dayofyear", "hour_of_day": "hour"}


def assert_same(found, wanted, *, is_a_jobs=False):
    """A job's own result has an order of its own, whole cycles, and a 29 February. Those have no values."""
    if isinstance(wanted, xr.Dataset):
        assert {*wanted} <= {*found}
        # A job has the same dimensions for all its variables.
        for name in wanted:
            own = (
                found[name].isel(dict.fromkeys({*found[name].dims} & {"lev", "member"} - {*wanted[name].dims}, 0))
                if is_a_jobs
                else found[name]
            )
            assert_same(own, wanted[name], is_a_jobs=is_a_jobs)
        return
    if isinstance(found, xr.Dataset):
        found = found[next(name for name in found if not name.endswith(("_bnds", "crs")))]
    found, wanted = (_comparable(each, is_a_jobs=is_a_jobs) for each in (found, wanted))
    if is_a_jobs:
        assert {*found.dims} == {*wanted.dims}, (found.dims, wanted.dims)
        found = found.sel({name: index.values for name, index in wanted.indexes.items()})
    xr.testing.assert_allclose(found, wanted, rtol=1e-7, atol=1e-7, check_dim_order=False)
