"""Random chains of selections, masks and reductions give xarray's answer."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

from harness.notebook_data import grid

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning", "ignore::trixel.CoverageWarning")

TIMES = pd.date_range("2020-01-05", periods=18, freq="25D")
# As a file would have each: its latitudes, its longitudes and its levels.
AXES = {
    "globe": ([60, 20, -20, -60], np.arange(0, 360, 60), [1000.0, 850, 500, 200]),
    "pacific": (np.float32([10.1, 20.4, 40.1]), np.float32([150.1, 170.3, 190.4, 210.7]), np.float32([0.1, 0.3, 0.7])),
    "europe": ([40, 50, 60], [-20, -10, 0, 10, 20], [3, 1, 4, 2]),
}


@pytest.fixture(scope="module")
def data():
    def mixed(lat, lon, levels):
        both = grid(1, ["v"], lat, lon, time=TIMES, lev=levels).assign(grid(2, ["pr"], lat, lon, time=TIMES))
        return both.assign_coords(lat=both.lat.copy(data=lat), lon=both.lon.copy(data=lon))

    return {name: mixed(*axes) for name, axes in AXES.items()}


def draw_selection(x, random):
    name = str(random.choice(list(x.dims)))
    labels = [repr(str(label)[:10]) if name == "time" else str(label) for label in x[name].values]
    if name in ("lev", "month") and random.random() < 0.4:
        some = random.permutation(labels)[: random.integers(1, 4)]
        return f"x.sel({name}={some[0]}, **drop)" if len(some) == 1 else f"x.sel({name}=[{', '.join(some)}])"
    ends = random.integers(len(labels), size=2)
    ends = [labels[end] if random.random() < 0.6 else "None" for end in (ends if name == "month" else sorted(ends))]
    if x[name].dtype == np.float32 and name != "lev":
        ends = [end if end == "None" else str(float(np.float32(end))) for end in ends]
    return f"x.sel({name}=slice({', '.join(ends)}))"


def draw_step(x, random):
    """As a formula of `x`, so that a failure can be run again by hand."""
    dims = [str(name) for name in random.permutation(list(x.dims))[: random.integers(1, 3)]]
    reduce = random.choice(["max({})", "mean({})", "count({})", "sum({})"]).format
    steps = [draw_selection(x, random)] * 4 + [f"x.{reduce(f'{dims},')}"] * 3 + ["x.where(x > 3.01)"]
    if isinstance(x, xr.Dataset):
        steps += ["x.v", "x.pr", "x.v - x.pr", "x.pr.where(x.v > 5.01)", "x.where(x.v > 5.01)"]
    if "lev" in x.dims:
        steps += ["x - on(x.min('lev'), x)"]
    if "time" in x.dims:
        steps += [f"x.resample(time='QS-DEC').{reduce('')}", "x - on(x.max('time'), x)"]
        steps += [f"x.groupby('time.month').{reduce('')}"] * (len(set(x.time.dt.month.values)) == 12)
    return str(random.choice(steps))


IN_XARRAY = {"drop": {"drop": True}, "on": lambda p, x: p}
IN_TRIXEL = {"drop": {}, "on": lambda p, x: p.match_cell(x)}


@pytest.mark.parametrize("name", AXES)
def test_random_chains_agree_with_xarray(store, data, random, job_count, name):
    def run(lazy, chain):
        for step in chain:
            lazy = eval(step, IN_TRIXEL | {"x": lazy})
        return lazy.max([]).compute()

    random = random.spawn(len(AXES))[list(AXES).index(name)]
    for _ in range(2 * job_count):
        x, chain = data[name], []
        while x.dims and all(x.sizes.values()) and len(chain) < random.integers(3, 8):
            chain.append(draw_step(x, random))
            x = eval(chain[-1], IN_XARRAY | {"x": x})
        print(chain)
        if not all(x.sizes.values()):
            assert dict(run(store[name], chain).sizes) == dict(x.sizes)
            continue
        found, wanted = run(store[name], chain).reset_coords(drop=True), x
        wanted = wanted.assign_coords({each: x[each].astype(str).astype(float) for each in {"lat", "lon"} & {*x.dims}})
        if "lat" in wanted.dims:
            # A job's own spellings give rising latitudes. Any other order must be xarray's.
            wanted = wanted.sortby("lat") if found.indexes["lat"].is_monotonic_increasing else wanted
        xr.testing.assert_allclose(found, wanted, rtol=1e-9, atol=1e-9, check_dim_order=False)
