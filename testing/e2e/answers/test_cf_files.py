"""Ways of writing a file that are legal but unusual."""

import netCDF4
import numpy as np
import pytest
import xarray as xr

from harness.files import HOURS, Stored, write_grid, write_swath
from harness.mirror import each_of

pytestmark = pytest.mark.usefixtures("one_jvm")

LAT, LON = [-50.5, 10.5, 60.5], [10.5, 100.5, 200.5, 300.5]
NORTH, EAST, TIME = {"units": "degrees_north"}, {"units": "degrees_east"}, {"units": HOURS}
X = np.arange(24).reshape(2, 3, 4) * 1.1


def check_each_cell(mirror, name, file, **options):
    mirror.load(name, file, **options)
    variables = mirror.reference.dataset(name).schema.variables
    compute = {f"{each}_{v}": f"{each}({name}.{v})" for v in variables for each in ("sum", "count")}
    compute |= {"south": "min(lat)", "west": "min(lon)"}
    job = {"from": name, "time": ["2016-01-01", "2016-01-02"], "group": {"degrees": 10, "time": "hour"}}
    assert mirror.check(job | {"compute": compute})["cells_scanned"] > 0


def test_every_stored_type_and_mark_of_missing(mirror, tmp_path):
    def stored(dtype, values, **attributes):
        return Stored(np.resize(np.array(values, dtype), (2, 3, 4)), attributes)

    variables = {
        "bytes_": stored("i1", [-128, -127, 127, 0]),
        "default_fill_is_a_value": stored("i2", [-32767, 1]),
        "default_fill_is_missing": stored("f4", [9.96921e36, 1]),
        "default_fill_overridden": stored("f4", [9.96921e36, 1, 2], _FillValue=np.float32(2)),
        "unsigned": stored("u1", [255, 254, 0]),
        "unsigned_short": stored("i2", [-1, -2, -3, 4], _Unsigned="true", valid_range=np.int16([5, -2])),
        "unsigned_int": stored("i4", [-1, 2**31 - 1], _Unsigned="true", scale_factor=0.1),
        "signed_long": stored("i8", [2**53 + 1, 2**53, -(2**63), 2**62 + 1], _FillValue=np.int64(2**53)),
        "unsigned_long": stored("u8", [2**64 - 1, 2**64 - 2, 2**63 + 1025], missing_value=np.uint64(2**64 - 2)),
        "several_marks": stored("i4", [1, 2, 3], missing_value=np.int32([1, 3])),
        "double_mark": stored("f4", [-9999.9, 0.1, 0.2], missing_value=-9999.9, valid_max=0.1),
        "only_least": stored("f8", [-1e-300, -0.0, 1], valid_min=0.0),
        "only_offset": stored("i2", [1, 2], add_offset=np.float32(0.1)),
        "packed_float": stored("f4", [0.1, 3e38], scale_factor=-1e300, add_offset=1e299),
    }
    check_each_cell(mirror, "types", write_grid(tmp_path / "a.nc", LAT, LON, [0, 1], variables), valid_range="applied")


def test_unwritten_values_are_missing(mirror, tmp_path):
    with netCDF4.Dataset(write_grid(tmp_path / "a.nc", LAT, LON, [0, 1], {"x": X}), "a") as file:
        for name, dtype, fill in [("floats", "f4", None), ("shorts", "i2", -5)]:
            variable = file.createVariable(name, dtype, ("time", "lat", "lon"), chunksizes=(1, 2, 2), fill_value=fill)
            variable[0, 0, 0] = 7
        file.createVariable("untouched", "f8", ("time", "lat", "lon"))
    check_each_cell(mirror, "unwritten", tmp_path / "a.nc")


def test_positions_round_as_specified(mirror, tmp_path):
    lat, lon = np.float32([30.05, -0.0000005, 89.99999]), np.float32([359.95, 180, -179.95, 0.1])
    halves = [0.0000005, 0.0000015, -0.0000025], [179.9999996, -180.0000006, 720.5, -359.9999995]
    files = {
        "axes32": write_grid(tmp_path / "a.nc", lat, lon, [0, 1], {"x": X}),
        "halves": write_grid(tmp_path / "b.nc", *halves, [0, 1], {"x": X}),
        "mesh32": write_grid(tmp_path / "c.nc", *np.meshgrid(lat, lon, indexing="ij"), [0, 1], {"x": X}),
        "row32": write_grid(tmp_path / "d.nc", lat[:1], lon, [0, 1], {"x": X[:, :1]}),
        "track32": write_swath(tmp_path / "e.nc", lat, lon[:3], [2, 0, 1], {"x": X[0, :, 1]}),
        "shuffled": write_grid(tmp_path / "f.nc", [5, -20, 40], [100, -30, 170, 0], [3, 1], {"x": X}),
    }
    each_of(files.items(), lambda case: check_each_cell(mirror, *case))


def grid():
    axes = {"time": ("time", [0.0, 1], TIME), "lat": ("lat", LAT, NORTH), "lon": ("lon", LON, EAST)}
    return xr.Dataset({"x": (("time", "lat", "lon"), X)}, axes)


def points(dimensions, positions, time):
    lat = np.arange(12.0).reshape(3, 4) * 11 - 60
    lat = lat if len(positions) == 2 else lat[:, 0]
    x = X[0] if len(dimensions) == 2 else X[0, :, 1]
    coordinates = {"lat": (positions, lat, NORTH), "lon": (positions, lat * 2, EAST), "time": (*time, TIME)}
    return xr.Dataset({"x": (dimensions, x)}, coordinates)


LAYOUTS = {
    "scalar_time": lambda: grid().isel(time=1),
    "other_names": lambda: grid().rename(lat="row", lon="column", time="valid"),
    "mixed_orders": lambda: grid().assign(y=lambda data: data.x.transpose("lon", "time", "lat") + 1),
    "names_of_positions": lambda: grid().assign(long=lambda data: data.x + 1, latitude=lambda data: data.x + 2),
    "one_place": lambda: grid().isel(lat=1, lon=2),
    "stations": lambda: points(("station", "time"), ("station",), ("time", [0.0, 1, 2, 3])),
    "track_along_time": lambda: points(("time",), ("time",), ("time", [0.0, 1, 2])),
    "scans_last": lambda: points(("pixel", "scan"), ("pixel", "scan"), ("scan", [0.0, 1, 2, 3])),
    "transposed_data": lambda: points(("a", "b"), ("a", "b"), ("a", [0.0, 1, 2])).assign(y=lambda d: d.x.variable.T),
}


def test_layouts(mirror, tmp_path):
    for name, make in LAYOUTS.items():
        make().to_netcdf(tmp_path / f"{name}.nc")
    each_of(LAYOUTS, lambda name: check_each_cell(mirror, name, tmp_path / f"{name}.nc"))


@pytest.mark.filterwarnings("ignore:Consolidated metadata")
def test_containers(mirror, tmp_path):
    data = grid().where(lambda data: data.x > 14)
    data.to_netcdf(tmp_path / "records.nc", format="NETCDF3_CLASSIC", unlimited_dims=["time"])
    data.to_netcdf(tmp_path / "grouped.nc", group="a/b")
    data.to_netcdf(tmp_path / "checked.nc", encoding={"x": {"fletcher32": True, "zlib": True, "chunksizes": (1, 2, 3)}})
    for version in (2, 3):
        data.to_zarr(tmp_path / f"zarr{version}.zarr", zarr_format=version, encoding={"x": {"chunks": (1, 2, 3)}})
    each_of(list(tmp_path.iterdir()), lambda file: check_each_cell(mirror, file.stem, file))


def test_inspect_names_a_measured_position_that_it_leaves_out(mirror, tmp_path):
    grid().assign(storm_latitude=(("time", "lat", "lon"), X, NORTH)).to_netcdf(tmp_path / "a.nc")
    (left_out,) = mirror.cluster.json("inspect", tmp_path / "a.nc")["left_out"]
    assert left_out["name"] == "storm_latitude"
    assert "--variables" in left_out["reason"]
    created = mirror.cluster.call("dataset", "create", "storm", like=tmp_path / "a.nc", variables="storm_latitude")
    assert "storm_latitude" in created.succeeded().stdout
