"""Sound NetCDF-4 and HDF5 files are read however their attributes are stored, and none is silently passed over."""

import h5py
import netCDF4
import numpy as np
import pytest

from harness.cluster import trixel
from harness.files import write_grid

pytestmark = pytest.mark.usefixtures("one_jvm")

# An object with over eight attributes keeps them in a heap, whose shape depends on their lengths and their order.
LENGTHS = {
    "unallocated_blocks": [10] * 9 + [3000],
    "several_huge": [10] * 9 + [5000, 70_000, 6000],
    "indirect_blocks": [3000] * 400,
}


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1}


def grid(folder):
    return write_grid(folder / "a.nc", [1, 2], [3, 4, 5], [0], {"x": np.arange(6, dtype="i2").reshape(1, 2, 3)})


@pytest.mark.parametrize("name", LENGTHS)
def test_packing_is_found_behind_many_or_long_attributes(mirror, tmp_path, name):
    with netCDF4.Dataset(grid(tmp_path), "a") as file:
        file["x"].setncatts({f"note_{index}": "n" * length for index, length in enumerate(LENGTHS[name])})
        file["x"].setncatts({"scale_factor": 0.5, "missing_value": np.int16(5)})
    mirror.load(name, tmp_path / "a.nc")
    report = mirror.check({"from": name, "time": ["2016-01-01", "2016-01-02"], "compute": {"x": f"sum({name}.x)"}})
    assert report["expected"].values["x"] == 5


@pytest.mark.parametrize("others", [0, 9])
def test_an_attribute_that_cannot_be_read_is_refused_only_if_it_is_needed(tmp_path, others):
    path, record = grid(tmp_path), np.array((2, 3), "f4, f4")
    with h5py.File(path, "a") as file:
        file["x"].attrs.update({f"note_{index}": "n" for index in range(others)} | {"calibration": record})
    trixel("inspect", path, timeless=True).succeeded()
    with h5py.File(path, "a") as file:
        file["x"].attrs["scale_factor"] = record
    assert "'scale_factor' cannot be read" in trixel("inspect", path, timeless=True).failed()


def test_a_changed_byte_among_the_attributes_is_noticed(tmp_path):
    with netCDF4.Dataset(path := grid(tmp_path), "a") as file:
        file["x"].setncatts({f"note_{index}": "n" for index in range(9)} | {"scale_factor": 1.23})
    path.write_bytes(path.read_bytes().replace(np.float64(1.23).tobytes(), np.float64(1.24).tobytes()))
    assert "fails its checksum" in trixel("inspect", path, timeless=True).failed()


@pytest.mark.parametrize("version", ["earliest", "v110"])
def test_variables_and_attributes_of_named_types_are_read(mirror, tmp_path, version):
    """Levels of such a type were once taken for 0, 1..., so that `select` picked the wrong one."""
    with h5py.File(path := tmp_path / "a.h5", "w", libver=(version, "v110")) as file:
        file["short"], file["real"] = np.dtype(">i2"), np.dtype("f8")
        axes = {"k": ([1, 0], "short", "1"), "lat": ([1, 2], "f8", "degrees_north")}
        axes["lon"] = ([3, 4, 5], "f8", "degrees_east")
        values = np.arange(12).reshape(2, 2, 3)
        file.create_dataset("plain", data=values, dtype="i2")
        file.create_dataset("named", data=values, dtype=file["short"], chunks=(1, 2, 2), compression="gzip")
        file["named"].attrs.create("scale_factor", 0.5, dtype=file["real"])
        for name, (along, kind, units) in axes.items():
            file.create_dataset(name, data=along, dtype=file.get(kind, kind)).attrs["units"] = units
            file[name].attrs["DimensionNames"] = np.bytes_(name)
        file["plain"].attrs["DimensionNames"] = file["named"].attrs["DimensionNames"] = np.bytes_("k,lat,lon")
    mirror.load(version, path, timeless=True)
    for variable, total in {"plain": 15, "named": 7.5}.items():
        job = {"from": version, "select": {version: {"k": 1}}, "compute": {"x": f"sum({version}.{variable})"}}
        assert mirror.check(job)["expected"].values["x"] == total


@pytest.mark.parametrize("kind", ["fixed", "chunked", "varying"])
def test_text_of_a_named_type_is_read(mirror, tmp_path, kind):
    """Such a member or such labels were once passed over, so that a file of others joined the series."""

    def file(name, member, labels):
        with h5py.File(path := tmp_path / f"{name}.h5", "w") as file:
            file["text"] = h5py.string_dtype() if kind == "varying" else np.dtype("S32")
            file.create_dataset("member", shape=(), dtype=file["text"])[()] = member
            file.create_dataset("k", shape=(2,), dtype=file["text"], chunks=(1,) if kind == "chunked" else None)
            file["k"][:] = labels
            file["lat"], file["lon"], file["time"], file["x"] = [1.0, 2], [3.0, 4], [360.0], np.ones((1, 2, 2, 2))
            for each, units in {"lat": "degrees_north", "lon": "degrees_east", "time": "days since 2000-01-01"}.items():
                file[each].attrs.create("units", units, dtype=file["text"])
            file["time"].attrs.create("calendar", "360_day", dtype=file["text"])
            for each in ("lat", "lon", "time", "k", "x"):
                file[each].attrs["DimensionNames"] = np.bytes_("time,k,lat,lon" if each == "x" else each)
        return path

    first = file("first", b"r1", [b"oak", b"ash"])
    assert trixel("inspect", first, json=True).json()["first_time"].startswith("2001-01-01")
    mirror.load(kind, first)
    assert "r2" in mirror.cluster.call("ingest", kind, file("member", b"r2", [b"oak", b"ash"])).failed()
    assert "ash" in mirror.cluster.call("ingest", kind, file("labels", b"r1", [b"ash", b"oak"])).failed()


@pytest.mark.parametrize("kind", ["fixed", "varying"])
@pytest.mark.parametrize("chunks", [None, (1,)])
def test_text_that_was_never_written_is_its_fill_value(tmp_path, kind, chunks):
    with h5py.File(path := tmp_path / "a.h5", "w") as file:
        text = h5py.string_dtype() if kind == "varying" else np.dtype("S8")
        assert file.create_dataset("member", (1,), text, chunks=chunks, fillvalue=b"r2")[0] == b"r2"
        file["lat"], file["lon"], file["x"] = [1.0, 2], [3.0, 4, 5], np.ones((2, 3))
        file["lat"].attrs["units"], file["lon"].attrs["units"] = "degrees_north", "degrees_east"
        file["x"].attrs["coordinates"] = "lat lon member"
    assert trixel("inspect", path, timeless=True, json=True).json()["variables"][0]["scalars"] == ["member = r2"]


def test_unwritten_netcdf_text_without_a_fill_value_of_its_own_is_read(tmp_path):
    with netCDF4.Dataset(path := grid(tmp_path), "a") as file:
        file.createVariable("member", str, ())
        file["x"].coordinates = "member"
    trixel("inspect", path, timeless=True).succeeded()
