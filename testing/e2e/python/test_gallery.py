"""Runs the code of docs/guide/gallery.md, and compares each result with that of xarray, xclim or scipy.

With TRIXEL_DRAW_GALLERY=1, the page's plots are drawn anew.
"""

import os
import re
from contextlib import chdir

import matplotlib.pyplot as plt
import numpy as np
import pytest
import scipy.stats
import xarray as xr
from PIL import Image

from harness.cluster import REPOSITORY, Cluster

DOCS = REPOSITORY / "docs"
START, *SECTIONS = (DOCS / "guide/gallery.md").read_text().split("\n## ")
ANALYSES = {re.search(r"gallery/(.*)\.png", section)[1]: section for section in SECTIONS}
pytestmark = pytest.mark.filterwarnings(
    "ignore::RuntimeWarning", "ignore:.*version of xclim", "error::trixel.CoverageWarning"
)


def run(section, names):
    exec(re.search(r"```python\n(.*?)```", section, re.DOTALL)[1], names)
    return names


def indices():
    """Every worker imports this file, and xclim takes seconds to import."""
    import xclim.compute

    return xclim.compute


def trend(annual):
    def slope(values):
        return scipy.stats.linregress(years, values).slope

    years = annual.time.dt.year.values
    return xr.apply_ufunc(slope, annual, input_core_dims=[["time"]], vectorize=True)


def eddy_fluxes(model, **_):
    zonal = xr.Dataset({"u": model.u.mean("lon"), "flux": xr.cov(model.u, model.v, "lon", ddof=0)})
    return zonal.resample(time="1D").mean()


def nino(ocean, **_):
    months = ocean.sst.sel(lat=slice(-5, 5), lon=slice(190, 240)).groupby("time.month")
    index = (months - months.mean()).weighted(np.cos(np.radians(ocean.lat))).mean(["lat", "lon"])
    return index.rolling(time=5, center=True, min_periods=1).mean()


def snow(obs, **_):
    first = obs.time.dt.dayofyear.where(obs.snow < 10).resample(time="YS").min()
    return xr.Dataset({"day": first.mean("time"), "trend": trend(first)})


def dry_spell(obs, **_):
    return indices().maximum_consecutive_dry_days(obs.pr, thresh="1 mm/d", freq="YS").where(obs.pr.count("time"))


def very_wet_days(obs, **_):
    wet = obs.pr.where(obs.pr >= 1).sel(time=slice("2011", "2015"))
    p95 = (wet.quantile(0.95, "time", method="median_unbiased") + 1e-9).assign_attrs(units="mm/d")
    return indices().fraction_over_precip_thresh(obs.pr, p95, thresh="1 mm/d", freq="YS")


def diurnal_cycle(rain, **_):
    solar = np.floor((rain.time.dt.hour + rain.lon / 15) % 24).broadcast_like(rain.rate)
    return rain.rate.groupby(solar.rename("solar_hour")).mean()


def forest_loss(forest, **_):
    cells = forest.assign(area=(0.02 * 111.2) ** 2 * np.cos(np.radians(forest.lat))).to_dataframe()
    covers, years = [10, 50, 75, 101], np.arange(2001, 2022)
    totals = scipy.stats.binned_statistic_2d(cells.cover, cells.loss, cells.area, "sum", [covers, years]).statistic
    return xr.DataArray(totals, {"cover": covers[:-1], "loss": years[:-1]})


PEERS = {
    "eddy-fluxes": eddy_fluxes,
    "nino": nino,
    "trend": lambda obs, **_: 10 * trend(obs.tas.resample(time="YS").mean()),
    "snow": snow,
    "dry-spell": dry_spell,
    "very-wet-days": very_wet_days,
    "five-days": lambda obs, **_: indices().max_n_day_precipitation_amount(obs.pr, window=5, freq="YS"),
    "diurnal-cycle": diurnal_cycle,
    "forest-loss": forest_loss,
    "greenest-pixel": lambda scenes, **_: scenes.red.isel(time=scenes.ndvi.argmax("time")),
    "regridding": lambda model, obs, **_: model.u.sel(plev=300).interp(lat=obs.lat, lon=obs.lon),
}


@pytest.fixture(scope="module")
def names(tmp_path_factory):
    folder = tmp_path_factory.mktemp("gallery")
    with Cluster(folder / "gallery-node", sites=1, nodes_per_site=1, heap="1g"):
        with pytest.MonkeyPatch.context() as patch, chdir(folder):
            patch.syspath_prepend(DOCS / "gallery")
            patch.setenv("PATH", str(REPOSITORY), prepend=os.pathsep)
            names = run(START, {})
        with names["store"]:
            yield names


@pytest.mark.parametrize("name", ANALYSES | PEERS)
def test_an_analysis_agrees_with_its_peer(names, name):
    figure = plt.figure(figsize=(5.6, 3.4), dpi=90, layout="constrained")
    result = run(ANALYSES[name], dict(names))["result"]
    figure.canvas.draw()
    if os.environ.get("TRIXEL_DRAW_GALLERY"):
        image = Image.fromarray(np.asarray(figure.canvas.buffer_rgba())).convert("RGB")
        image.quantize(128).save(DOCS / f"gallery/{name}.png", optimize=True)
    plt.close(figure)

    expected = PEERS[name](**{key: data.astype("f8") for key, data in names["data"].items()})
    assert figure.axes and np.isfinite(xr.merge([result]).to_dataarray()).mean() > 0.9
    xr.testing.assert_allclose(result.reset_coords(drop=True), expected.reset_coords(drop=True), rtol=1e-10, atol=1e-10)
