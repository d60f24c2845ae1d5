"""Files as particular programs write them: scenes in UTM, ragged stations, and netCDF-C's Zarr stores."""

import netCDF4
import numpy as np
import pyproj
import pytest
import xarray as xr

from harness.mirror import each_of

pytestmark = pytest.mark.usefixtures("one_jvm")

DAYS = {"units": "days since 2016-01-01", "standard_name": "time"}
NORTH, EAST = {"units": "degrees_north"}, {"units": "degrees_east"}


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1}


def put(file, name, kind, dimensions, values, attributes, **storage):
    for dimension, length in zip(dimensions.split(), np.shape(values), strict=True):
        if dimension not in file.dimensions:
            file.createDimension(dimension, length)
    variable = file.createVariable(name, kind, dimensions.split(), **storage)
    variable.setncatts(attributes)
    variable[...] = values


def answer(mirror, path, compute, group=None, **options):
    """By the federation alone, since these tests know the right values without the reference."""
    name = path.stem
    mirror.cluster.json("dataset", "create", name, like=path, **options)
    mirror.cluster.json("ingest", name, path)
    compute = {entry: formula.replace("@", name) for entry, formula in compute.items()}
    job = {"from": name, "time": ["2016-01-01", "2016-02-01"], "compute": compute} | (group or {})
    return mirror.run(job)["output"]


def test_utm_gives_the_positions_that_proj_does(mirror, tmp_path):
    x, y = np.linspace(-2e5, 1.2e6, 5), np.linspace(9.2e6, 1.2e6, 4)
    zones = [32633, 32760, 32601, 25832, 2157]

    for code in zones:
        with netCDF4.Dataset(tmp_path / f"utm{code}.nc", "w") as file:
            put(file, "t", "i4", "t", [1], DAYS)
            put(file, "y", "f8", "y", y, {"units": "metre", "standard_name": "projection_y_coordinate"})
            put(file, "x", "f8", "x", x, {"units": "metre", "standard_name": "projection_x_coordinate"})
            put(file, "crs", "i4", "", 0, pyproj.CRS(code).to_cf())
            put(file, "v", "f4", "t y x", np.arange(20).reshape(1, 4, 5), {"grid_mapping": "crs"})
    compute = {f"{axis}{i}": f"sum(if(@.v == {i}, {axis}, 0))" for axis in ("lat", "lon") for i in range(20)}
    outputs = each_of(zones, lambda code: answer(mirror, tmp_path / f"utm{code}.nc", compute))
    for crs, found in zip(map(pyproj.CRS, zones), map(xr.load_dataset, outputs), strict=True):
        lon, lat = pyproj.Transformer.from_crs(crs, crs.geodetic_crs, always_xy=True).transform(*np.meshgrid(x, y))
        assert [found[f"lat{i}"].item() for i in range(20)] == np.round(lat, 6).ravel().tolist()
        assert [found[f"lon{i}"].item() for i in range(20)] == np.round(lon, 6).ravel().tolist()


def test_the_zarr_stores_of_netcdf_c_are_read(mirror, tmp_path):
    kinds = {
        "f4": ("nczarr", {"zlib": True}),
        "f8": ("zarr", {"zlib": True, "fletcher32": True}),
        "i2": ("nczarr", {"zlib": True, "fill_value": -1}),
        "i4": ("nczarr", {}),
    }
    for kind, (mode, storage) in kinds.items():
        with netCDF4.Dataset(f"file://{tmp_path}/{kind}.zarr#mode={mode},file", "w") as file:
            put(file, "time", "f8", "time", [1], DAYS)
            put(file, "lat", "f8", "lat", [0, 1], NORTH)
            put(file, "lon", "f8", "lon", [0, 1, 2], EAST)
            put(file, "height", "f8", "", 2, {"units": "m", "standard_name": "height"})
            values = np.ma.masked_equal([[[1, 2, 3], [0, 0, 0]]], 0)
            put(file, "v", kind, "time lat lon", values, {"coordinates": "height"}, **storage)
    outputs = each_of(kinds, lambda kind: answer(mirror, tmp_path / f"{kind}.zarr", {"x": "mean(@.v)"}))
    assert [xr.load_dataset(output).x.item() for output in outputs] == [2] * len(kinds)
    assert "height = 2 m" in mirror.cluster.call("inspect", tmp_path / "f4.zarr").stdout


def gauges(path, form, counts=(3, 0, 1, 2)):
    """Four stations, a degree apart. The last observation is not yet written, and belongs to none."""
    flows, days = [1, 2, 3, 15, 100, 300, np.nan], [0, 1, 2, 1, 0, 2, np.nan]
    with netCDF4.Dataset(path, "w") as file:
        file.setncatts({"Conventions": "CF-1.8", "featureType": "timeSeries"})
        put(file, "id", "i4", "station", [11, 12, 13, 14], {"cf_role": "timeseries_id"})
        put(file, "lat", "f4", "station", [45.5, 45.1, 45.25, 45.75], NORTH)
        put(file, "lon", "i2", "station", [7.5, 8.5, 9.5, 10.5], EAST | {"scale_factor": 0.5})
        put(file, "alt", "f4", "station", [300, 200, 100, 5], {"units": "m", "standard_name": "altitude", "axis": "Z"})
        to_stations, to_observations = {"instance_dimension": "station"}, {"sample_dimension": "obs"}
        if form == "contiguous":
            put(file, "row_size", "i4", "station", counts, to_observations)
        elif form == "indexed":
            flows, days[-1] = [300, 1, 15, 2, 100, 3, 9999], 0
            put(file, "owner", "i4", "obs", [3, 0, 2, 0, 3, 0, -1], to_stations, fill_value=-1)
        else:
            file.featureType, days = "timeSeriesProfile", [0, 1, 1, 2]
            put(file, "row_size", "i4", "profile", [2, 1, 1, 2], to_observations)
            put(file, "owner", "i4", "profile", [0, 0, 2, 3], to_stations)
        put(file, "time", "f8", "profile" if form == "nested" else "obs", days, DAYS)
        put(file, "flow", "f4", "obs", flows, {"units": "m3 s-1", "coordinates": "time lat lon alt id"})
    return path


def test_ragged_observations_lie_at_their_own_stations(mirror, tmp_path):
    def check(form):
        by_station = {"region": {"south": 45, "north": 46, "west": 7, "east": 11}, "group": {"degrees": 1}}
        return answer(mirror, gauges(tmp_path / f"{form}.nc", form), {"x": "mean(@.flow)"}, by_station)

    for form in "contiguous", "indexed", "nested":
        np.testing.assert_array_equal(xr.load_dataset(check(form)).x, [[2, np.nan, 15, 200]])
    too_many = gauges(tmp_path / "wrong.nc", "contiguous", counts=[3, 3, 3, 3])
    assert "row_size does not count" in mirror.cluster.call("inspect", too_many, json=True).failed()
