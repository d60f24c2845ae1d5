"""Common analyses give, each as one job, the numbers that xarray, numpy and scipy give."""

import itertools

import numpy as np
import pytest
import scipy.stats
import xarray as xr
import yaml

from harness.files import Stored, write_grid

pytestmark = pytest.mark.usefixtures("one_jvm")

LAT, LON, LEVELS = np.arange(-75.0, 90, 10), np.arange(-180.0, 180, 20), [850.0, 500.0, 200.0]
YEARS = "time: [2016-01-01, 2020-01-01]"


@pytest.fixture(scope="module")
def data(mirror, seed):
    random = np.random.default_rng(seed)
    days, hours = np.arange(1461), np.arange(0, 120, 1.5)
    shape, layered = (len(days), len(LAT), len(LON)), (len(hours), len(LEVELS), len(LAT), len(LON))
    daily = {
        "t": 280 + (days / 900 - 9 * np.cos(days / 58))[:, None, None] + random.normal(size=shape),
        "pr": random.gamma(0.4, 8, shape),
        "ndvi": random.random(shape),
    }
    daily["pr"][:, 3, 4] = np.nan
    wind = {name: Stored(random.normal(5, 9, layered), {}, ("time", "plev", "lat", "lon")) for name in "uv"}
    classes = {"kind": random.integers(0, 6, shape[1:]) * 1.0, "cover": random.uniform(0, 100, shape[1:])}
    files = {
        "obs": write_grid(mirror.folder / "obs.nc", LAT, LON, 24 * days, daily),
        "wind": write_grid(mirror.folder / "wind.nc", LAT, LON, hours, wind, levels={"plev": LEVELS}),
        "land": write_grid(mirror.folder / "land.nc", LAT, LON, None, classes),
    }
    for name, file in files.items():
        mirror.load(name, file, **({"timeless": True} if name == "land" else {}))
    return {name: xr.load_dataset(file) for name, file in files.items()}


@pytest.fixture
def agree(mirror):
    def check(job, **expected):
        found = xr.load_dataset(mirror.run(yaml.safe_load(job))["output"]).reset_coords(drop=True)
        for name, values in expected.items():
            assert values.notnull().any()
            xr.testing.assert_allclose(
                found[name], values.reset_coords(drop=True), rtol=1e-9, atol=1e-11, check_dim_order=False
            )

    return check


def trend(series, x):
    def slope(y):
        return scipy.stats.linregress(x, y).slope

    return xr.apply_ufunc(slope, series, input_core_dims=[["time"]], vectorize=True)


def test_zonal_means_and_eddy_fluxes(data, agree):
    wind = data["wind"]
    eddies = wind - wind.mean("lon")
    job = f"""
    with:
      zonal:
        from: wind
        time: [2016-01-01, 2016-01-06]
        for_each: {{plev: wind.plev}}
        group: {{grid: wind, keep: lat, time: step, by: {{plev: each}}}}
        compute: {{u: mean(wind.u), uv: "cov(wind.u, wind.v)", r: "corr(wind.u, wind.v)"}}
    from: zonal
    for_each: {{plev: {LEVELS}}}
    group: {{grid: zonal, time: day, by: {{plev: each}}}}
    compute: {{u: mean(zonal.u), uv: mean(zonal.uv), r: mean(zonal.r)}}
    """
    zonal = {"u": wind.u.mean("lon"), "uv": (eddies.u * eddies.v).mean("lon"), "r": xr.corr(wind.u, wind.v, "lon")}
    agree(job, **{name: values.resample(time="1D").mean() for name, values in zonal.items()})


def test_totals_by_two_categories(data, agree):
    land, edges = data["land"], [0, 10, 50, 100]
    job = """
    from: land
    group: {by: {kind: {of: land.kind, values: 1..5}, cover: {of: land.cover, bins: [0, 10, 50, 100]}}}
    compute: {area: sum(cos(radians(lat)))}
    """
    area = np.cos(np.radians(land.lat)).broadcast_like(land.kind)
    kind, cover, area = (each.values.ravel() for each in (land.kind, land.cover, area))
    totals = scipy.stats.binned_statistic_2d(kind, cover, area, "sum", [np.arange(0.5, 6), edges]).statistic
    agree(job, area=xr.DataArray(np.where(totals, totals, np.nan), {"kind": range(1, 6), "cover": edges[:-1]}))


def test_the_diurnal_cycle_in_local_solar_time(data, agree):
    u = data["wind"].u.sel(plev=850)
    job = f"""
    from: wind
    {YEARS}
    select: {{wind: {{plev: 850}}}}
    group: {{by: {{solar: {{of: "floor(mod(hour + minute / 60 + lon / 15, 24))", values: 0..23}}}}}}
    compute: {{u: mean(wind.u)}}
    """
    solar = np.floor((u.time.dt.hour + u.time.dt.minute / 60 + u.lon / 15) % 24).broadcast_like(u)
    agree(job, u=u.groupby(solar.rename("solar")).mean())


def test_seasons_and_pentads(data, agree):
    for ours, theirs in [("season", "QS-DEC"), ("5d", "5D")]:
        job = f"{{from: obs, {YEARS}, group: {{grid: obs, time: {ours}}}, compute: {{t: mean(obs.t)}}}}"
        agree(job, t=data["obs"].t.resample(time=theirs).mean())


def test_the_greenest_pixel_and_interpolated_quantiles(data, agree):
    obs, methods = data["obs"], ["linear", "hazen", "median_unbiased", "weibull"]
    compute = {"green": "at_max(obs.t, obs.ndvi)"} | {each: f'quantile(obs.t, 0.93, "{each}")' for each in methods}
    quantiles = {each: obs.t.quantile(0.93, "time", method=each) for each in methods}
    job = f"{{from: obs, {YEARS}, group: {{grid: obs}}, compute: {compute}}}"
    agree(job, green=obs.t.isel(time=obs.ndvi.argmax("time")), **quantiles)


def test_trends_of_annual_means_and_of_the_first_warm_day(data, agree):
    t = data["obs"].t
    job = f"""
    with:
      annual:
        from: obs
        {YEARS}
        group: {{grid: obs, time: year}}
        compute: {{t: mean(obs.t), first: "min(if(obs.t > 280, day_of_year, null))"}}
    from: annual
    group: {{grid: annual}}
    compute: {{t: "slope(annual.t, year)", first: "slope(annual.first, year)"}}
    """
    first = t.time.dt.dayofyear.where(t > 280).resample(time="YS").min()
    agree(job, t=trend(t.resample(time="YS").mean(), range(2016, 2020)), first=trend(first, range(2016, 2020)))


def test_the_nino_index(data, agree):
    box = "region: {south: -5.1, north: 5.1, west: -170, east: -119}"
    job = f"""
    with:
      monthly: {{from: obs, {YEARS}, {box}, group: {{grid: obs, time: month}}, compute: {{t: mean(obs.t)}}}}
      normal: {{from: monthly, group: {{grid: monthly, time: month_of_year}}, compute: {{t: mean(monthly.t)}}}}
      index:
        from: monthly
        join: {{normal: {{match: cell}}}}
        select: {{normal: {{month_of_year: month}}}}
        group: {{time: month}}
        compute: {{t: "mean(monthly.t - normal.t, cos(radians(lat)))"}}
    from: index
    join: {{w: {{dataset: index, match: window, rows: 0, columns: 0, within: 62d, reduce: mean}}}}
    group: {{time: step}}
    compute: {{nino: mean(w.t)}}
    """
    monthly = data["obs"].t.sel(lat=slice(-5, 5), lon=slice(-170, -120)).resample(time="MS").mean()
    anomaly = monthly.groupby("time.month") - monthly.groupby("time.month").mean()
    index = anomaly.weighted(np.cos(np.radians(anomaly.lat))).mean(["lat", "lon"])
    agree(job, nino=index.rolling(time=5, center=True, min_periods=1).mean())


def test_the_share_of_rain_on_very_wet_days(data, agree):
    """Where the quantile is one day's own value, its last bit would decide that day. So both sides leave a margin."""
    job = f"""
    with:
      wet:
        from: obs
        {YEARS}
        where: obs.pr >= 1
        group: {{grid: obs}}
        compute: {{p95: 'quantile(obs.pr, 0.95, "median_unbiased")'}}
    from: obs
    {YEARS}
    join: {{wet: {{match: cell}}}}
    where: obs.pr >= 1
    group: {{grid: obs, time: year}}
    compute: {{share: sum(obs.pr * (obs.pr > wet.p95 + 1e-9)) / sum(obs.pr)}}
    """
    wet = data["obs"].pr.where(data["obs"].pr >= 1)
    p95 = wet.quantile(0.95, "time", method="median_unbiased")
    agree(job, share=wet.where(wet > p95 + 1e-9).resample(time="YS").sum() / wet.resample(time="YS").sum())


def test_the_longest_dry_spell_of_each_year(data, agree):
    job = f"""
    from: obs
    {YEARS}
    running: {{dry: {{start: 0, next: "if(missing(obs.pr) or obs.pr >= 1, 0, dry + 1)"}}}}
    restart: year
    group: {{grid: obs, time: year}}
    compute: {{days: max(dry)}}
    """

    def longest(is_dry):
        return max(sum(spell) for _, spell in itertools.groupby(is_dry.tolist()))

    years = (data["obs"].pr < 1).resample(time="YS")
    agree(job, days=years.reduce(lambda values, axis: np.apply_along_axis(longest, axis, values)))


def test_bilinear_regridding_and_values_at_stations(data, agree):
    t = data["obs"].t.isel(time=slice(3))
    job = """
    from: obs
    time: [2016-01-01, 2016-01-04]
    group: {%s, regrid: bilinear, time: step}
    compute: {t: "mean(obs.t, weight)"}
    """
    grid = "grid: {lat: {start: -80, step: 7, count: 24}, lon: {start: -170, step: 11, count: 30}}"
    agree(job % grid, t=t.interp(lat=-80 + 7.0 * np.arange(24), lon=-170 + 11.0 * np.arange(30)))
    places = [[4.9, 52.4], [-70.6, -33.4], [20, 5]]
    features = [{"type": "Feature", "geometry": {"type": "Point", "coordinates": place}} for place in places]
    lon, lat = (xr.DataArray(each, {"region": range(3)}) for each in np.transpose(places))
    agree(job % f"regions: {dict(type='FeatureCollection', features=features)}", t=t.interp(lat=lat, lon=lon))
