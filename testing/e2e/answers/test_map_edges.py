"""A map's cells are those that lie on the Earth, each where PROJ puts it, whatever the projection and the format."""

import numpy as np
import pyproj
import pytest
import rasterio
import xarray as xr

from harness.mirror import each_of
from harness.samples import save

pytestmark = pytest.mark.usefixtures("one_jvm")

# Wider and higher than any world map.
X, Y = 1.03e6 * (np.arange(50) - 24.3), 1.03e6 * (20.4 - np.arange(42))
SPHERE, WGS84 = "+R=6371000", "+datum=WGS84"
MAPS = [
    f"+proj={projection} {earth}"
    for earth in (SPHERE, WGS84)
    for projection in (
        "lcc +lat_1=30 +lat_2=60 +lat_0=40 +lon_0=-100",
        "lcc +lat_1=-20 +lat_2=-40 +lat_0=-30 +lon_0=135",
        "aea +lat_1=30 +lat_2=45 +lat_0=23 +lon_0=-96",
        "aea +lat_1=-18 +lat_2=-36 +lon_0=132",
        "laea +lat_0=52 +lon_0=10 +x_0=4321000 +y_0=3210000",
        "stere +lat_0=-90 +lat_ts=-71 +lon_0=30",
        "stere +lat_0=40 +lon_0=170",
        "sinu +lon_0=100",
        "merc +lat_ts=20 +lon_0=150",
        "cea +lat_ts=30",
        "ortho +lat_0=40 +lon_0=10",
    )
] + [f"+proj=lcc +lat_1=0 +lat_2=30 +lat_0=23 {WGS84}", "EPSG:8857", "ESRI:54030", "ESRI:54012", "EPSG:3857"]


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1}


def netcdf(path, crs, x, y, *, wkt, units="m"):
    axes = {n: (n, v, {"units": units, "standard_name": f"projection_{n}_coordinate"}) for n, v in [("x", x), ("y", y)]}
    # pyproj has no CF names for some projections of a sphere.
    named = {} if wkt else pyproj.CRS(crs.srs.replace(SPHERE, WGS84)).to_cf()
    mapping = {key: value for key, value in (named | crs.to_cf()).items() if wkt or key != "crs_wkt"}
    if SPHERE in crs.srs:
        mapping |= {"semi_major_axis": 6371000.0, "semi_minor_axis": 6371000.0, "horizontal_datum_name": "sphere"}
    values = np.arange(1.0 * len(y) * len(x)).reshape(len(y), len(x))
    return save(xr.Dataset({"v": (("y", "x"), values, {"grid_mapping": "crs"}), "crs": ((), 0, mapping)}, axes), path)


def geotiff(path, crs, x, y):
    across, down = x[1] - x[0], y[1] - y[0]
    place = rasterio.Affine(across, 0, x[0] - across / 2, 0, down, y[0] - down / 2)
    with rasterio.open(path, "w", "GTiff", len(x), len(y), 1, crs.to_wkt(), place, "float64") as raster:
        raster.write(np.arange(1.0 * len(y) * len(x)).reshape(1, len(y), len(x)))
    return path


def check(mirror, name, file, north, east):
    mirror.cluster.call("dataset", "create", name, like=file, timeless=True).succeeded()
    mirror.cluster.call("ingest", name, file).succeeded()
    job = {"from": name, "compute": {"n": "count(lat)", "north": "mean(lat)", "east": "mean(lon)"}}
    found = np.loadtxt(mirror.run(job, ".csv")["output"], delimiter=",", skiprows=1)
    np.testing.assert_allclose(found, [north.size, north.mean(), east.mean()], rtol=0, atol=1e-6, err_msg=str(file))


def test_pixels_off_the_earth_are_dropped(mirror, tmp_path):
    def check_map(number):
        crs, (x, y) = pyproj.CRS(MAPS[number]), np.meshgrid(X, Y)
        transformer = pyproj.Transformer.from_crs(crs, crs.geodetic_crs, always_xy=True)
        east, north = transformer.transform(x, y)
        back_x, back_y = transformer.transform(east, north, direction="INVERSE")
        on_earth = np.hypot(back_x - x, back_y - y) < 100
        files = [netcdf(tmp_path / f"{number}.nc", crs, X, Y, wkt=not MAPS[number].startswith("+"))]
        files += [geotiff(tmp_path / f"{number}.tif", crs, X, Y)] if SPHERE not in MAPS[number] else []
        for file in files:
            check(mirror, f"map{number}_{file.suffix[1:]}", file, north[on_earth], east[on_earth])

    each_of(range(len(MAPS)), check_map)


@pytest.mark.parametrize(
    ("name", "text", "x", "y", "units"),
    [
        ("pacific", f"+proj=merc +lat_ts=5 {SPHERE}", 1.9e7 + X[20:40] / 2, Y[18:22], "m"),
        ("pacific_ease", "EPSG:6933", 1.7e7 + X[20:30], Y[18:22], "m"),
        ("utm", "EPSG:32633", X[22:28], Y, "m"),
        ("britain", "EPSG:27700", 4e5 + X / 1000, 3e5 + Y / 1000, "m"),
        ("feet", "EPSG:2263", 1e6 + X / 1000, 2e5 + Y / 1000, "US_survey_foot"),
    ],
)
def test_a_regional_map_keeps_its_cells_even_past_180_degrees(mirror, tmp_path, name, text, x, y, units):
    crs = pyproj.CRS(text)
    transformer = pyproj.Transformer.from_crs(crs, 4326 if name == "britain" else crs.geodetic_crs, always_xy=True)
    east, north = transformer.transform(*np.meshgrid(x, y))
    # A transverse map runs on over the poles, until it has gone round the Earth.
    kept = abs(y) < 2e7
    for file in netcdf(tmp_path / "a.nc", crs, x, y, wkt=True, units=units), geotiff(tmp_path / "a.tif", crs, x, y):
        check(mirror, f"{name}_{file.suffix[1:]}", file, north[kept], east[kept])
