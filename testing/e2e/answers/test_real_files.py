"""Real producers' files give the values that netCDF4, h5py, zarr and cfgrib read from them."""

import math

import numpy as np
import pytest
import xarray as xr

from harness.cluster import concurrently

SCAN_TIME = [f"NS/ScanTime/{field}" for field in "Year Month DayOfMonth Hour Minute Second MilliSecond".split()]
GPM = {
    "latitude": "NS/Latitude",
    "longitude": "NS/Longitude",
    "time": SCAN_TIME,
    "variables": ["precipRateNearSurface"],
}
# By dataset: the start of the file's name, a time range that holds it, and the options of `dataset create`.
FILES = {
    "ascat": ("ascat_", ["2015-07-02", "2015-07-03"], {}),
    "amsr2": ("SS_AMSR2", ["2019-08-21", "2019-08-22"], {}),
    "gpm": ("2A-CS", ["2014-12-06T09:50:30.5", "2014-12-06T11:00"], GPM),
    "imerg": ("GPM_3IMERGHH", ["2020-01-01", "2020-01-02"], {}),
    "stageiv": ("test_stageiv", ["2018-09-13", "2018-09-15"], {}),
    "gfs": ("GFS_", ["2022-06-27", "2022-06-30"], {"accumulation": "6h"}),
    "bcsd": ("bcsd.zarr", ["1999-01-01", "2000-01-01"], {}),
    "co2": ("SMALL_total", ["2006-01-01", "2006-01-09"], {}),
    "era5": ("psl_ERA5", ["1940-01-01", "2023-01-01"], {}),
    "antarctica": ("tas_ANT", ["2006-01-01", "2006-01-02"], {}),
    "nemo": ("nemo_", ["2015-01-01", "2015-02-01"], {}),
    "fgoals": ("tos_Omon", ["2015-01-01", "2015-02-01"], {}),
    "echam": ("rectilinear_grid_3D", ["2001-01-01", "2001-01-02"], {}),
}


@pytest.fixture(scope="module")
def load(mirror, real_files):
    def load_once(name):
        start, _, options = FILES[name]
        if name not in mirror.reference.datasets:
            mirror.load(name, next(real_files.glob(start + "*")), **options)
        return mirror.reference.dataset(name).schema

    return load_once


@pytest.mark.parametrize("name", FILES)
def test_every_variable_has_its_values_places_and_times(mirror, load, name):
    compute, select = {"latitudes": "sum(lat)", "longitudes": "sum(lon)"}, {}
    for variable, description in load(name).variables.items():
        compute |= {f"{each}_{variable}": f"{each}({name}.{variable})" for each in ("sum", "count")}
        select |= {dimension: values[len(values) // 2] for dimension, values in description.further.items()}
    job = {"from": name, "time": FILES[name][1], "compute": compute} | ({"select": {name: select}} if select else {})
    groups = [{"degrees": 1}, {"time": "month" if name == "era5" else "hour"}]
    for report in mirror.check_all(job | {"group": group} for group in groups):
        assert report["cells_scanned"] > 1000


@pytest.mark.parametrize(
    ("driver", "partner", "join", "value"),
    [
        ("antarctica", "co2", {"match": "cell", "within": "1h"}, "p.tcco2 / antarctica.tas"),
        ("co2", "antarctica", {"match": "nearest", "km": 40, "within": "bounds"}, "p.tas / co2.tcco2"),
        ("ascat", "era5", {"match": "cell", "within": "bounds"}, "p.psl * ascat.wind_speed"),
        ("ascat", "ascat", {"match": "radius", "km": 40, "within": "10s", "reduce": "mean"}, "p.wind_speed"),
        ("fgoals", "fgoals", {"match": "nearest", "km": 1}, "p.tos - fgoals.tos"),
    ],
)
def test_real_joins(mirror, load, driver, partner, join, value):
    concurrently(load, {driver, partner})
    job = {"from": driver, "join": {"p": {"dataset": partner, **join}}, "time": FILES[driver][1], "halo": "exchange"}
    report = mirror.check(job | {"group": {"degrees": 2}, "compute": {"x": f"mean({value})"}})
    assert report["unmatched"]["p"] < report["cells_scanned"]


def test_the_main_job_on_two_products_agrees_with_xarray(mirror, real_files, tmp_path):
    """The README's commands, with no option. The expected values owe nothing to the reference."""
    files = {"air": next(real_files.glob("tas_ANT*")), "gas": next(real_files.glob("SMALL_total*"))}
    (job := tmp_path / "job.yaml").write_text("""
    from: air
    join:
      gas: {match: cell, within: 30m}
    time: [2006-01-01, 2006-01-02]
    where: gas.tcco2 < 382
    group: {degrees: 1, time: day}
    compute: {t: mean(air.tas), samples: count(air.tas)}
    """)
    for name, file in files.items():
        mirror.cluster.call("dataset", "create", name, like=file).succeeded()
        mirror.cluster.call("ingest", name, file).succeeded()
    mirror.cluster.call("run", job, "-o", tmp_path / "result.nc").succeeded()

    air, gas = xr.load_dataset(files["air"]).tas[0], xr.load_dataset(files["gas"]).tcco2
    lat, lon = (air[name].astype("f8").round(6) for name in ("lat", "lon"))
    partners = gas.sel(time=air.time.values).sel(
        latitude=lat, longitude=(lon + 0.5625) % 360 - 0.5625, method="nearest"
    )
    cells = xr.Dataset({"t": air, "row": np.floor(lat) + 0.5, "column": np.floor((lon + 180) % 360) - 179.5})
    groups = cells.to_dataframe()[partners.values.ravel() < 382].groupby(["row", "column"]).t
    found = xr.load_dataset(tmp_path / "result.nc")[["t", "samples"]].isel(time=0).to_dataframe().query("samples > 0")
    assert 1000 < found.samples.sum() < air.size - 1000
    assert found.samples.to_dict() == groups.count().to_dict()
    assert found.t.to_dict() == {key: math.fsum(values) / len(values) for key, values in groups}


@pytest.mark.parametrize("start", ["SAFNWC", "2A-CS", "GFS_"])
def test_what_would_have_to_be_guessed_is_refused(mirror, real_files, start):
    mirror.cluster.call("dataset", "create", "guessed", like=next(real_files.glob(start + "*"))).failed()
