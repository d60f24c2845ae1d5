"""Default fills, Zarr's fill values and valid ranges hide the cells that their producers meant, and no others."""

import h5py
import netCDF4
import numpy as np
import pytest
import zarr

from harness.cluster import trixel
from harness.mirror import each_of
from harness.samples import CUBE, ask, grid, load, save
from trixel_reference.files.formats import LIBRARY_LOCK

pytestmark = pytest.mark.usefixtures("one_jvm")


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1}


@pytest.mark.parametrize("form", ["NETCDF3_CLASSIC", "NETCDF4"])
def test_masked_integers_are_missing_unless_their_range_or_flags_include_the_default_fill(mirror, tmp_path, form):
    # Each variable's type and attributes, and how many of its four cells have a value, if one is masked.
    kinds = ["i2", "i4"] + (["u2", "u4", "i8", "u8"] if form == "NETCDF4" else [])
    cases = {kind: (kind, {}, 3) for kind in kinds} | {
        "bytes": ("i1", {}, 4),
        "packed": ("i2", {"scale_factor": 0.5}, 3),
        "other_mark": ("i2", {"missing_value": np.int16(-9)}, 3),
        "unsigned": ("i2", {"_Unsigned": "true"}, 3),
        "other_side": ("i2", {"valid_max": np.int16(99)}, 3),
        "in_range": ("i2", {"valid_range": np.int16([-32767, 32767])}, 4),
        "in_unpacked_range": ("i2", {"scale_factor": 0.001, "valid_range": [-40.0, 40.0]}, 4),
        "flag": ("i2", {"flag_values": np.int16([1, 2, 3, -32767])}, 4),
        "masks": ("i2", {"flag_masks": np.int16([1, 2, -32768])}, 4),
        "other_masks": ("i2", {"flag_masks": np.int16([1, 2])}, 3),
    }
    file = save(grid(np.ones((1, 2, 2))), tmp_path / "a.nc", format=form)
    with LIBRARY_LOCK, netCDF4.Dataset(file, "a") as opened:
        for name, (kind, attributes, _) in cases.items():
            opened.createVariable(name, kind, CUBE)[:] = np.ma.masked_equal(np.array([[[1, 2], [3, 0]]], kind), 0)
            opened[name].setncatts(attributes)
    mirror.load(form, file)
    compute = {name: f"count({form}.{name})" for name in cases}
    counts = mirror.check({"from": form, "time": ["2020-01-01", "2020-01-02"], "compute": compute})["expected"].values
    assert counts == {name: case[2] for name, case in cases.items()}


def test_plain_hdf5_has_no_default_fill(mirror, tmp_path):
    with LIBRARY_LOCK, h5py.File(file := tmp_path / "a.h5", "w") as opened:
        opened.attrs["time_coverage_start"] = "2020-01-01"
        opened.create_dataset("lat", data=[1.0, 2]).attrs["units"] = "degrees_north"
        opened.create_dataset("lon", data=[1.0, 2, 3]).attrs["units"] = "degrees_east"
        opened["v"] = np.full((2, 3), -32767, "i2")
    load(mirror, "plain", file)
    assert ask(mirror, "plain", "mean(@.v)") == [-32767]


def store(path, version, fill, values, hour=0):
    """As zarr-python and GDAL write one: no attribute says what the fill value means."""
    root = zarr.open_group(path, mode="w", zarr_format=version)
    for name, given in grid(np.float32([values]), [hour]).variables.items():
        options = {"dimension_names": given.dims} if version == 3 else {}
        array = root.create_array(name, data=given.values, fill_value=fill if name == "v" else 0, **options)
        array.attrs.update(given.attrs | ({} if options else {"_ARRAY_DIMENSIONS": given.dims}))
    return path


def test_a_zarr_fill_that_may_be_data_is_asked_about(mirror, tmp_path):
    def check(case):
        version, fill, choice, mean = case
        name = f"zarr{version}_{abs(fill)}_{choice}"
        path = store(tmp_path / name, version, fill, [[1, 2], [9, fill]])
        assert f"`--zarr-fill v={choice}`" in trixel("inspect", path).failed()
        mirror.load(name, path, zarr_fill=choice)
        assert ask(mirror, name, "mean(@.v)") == [mean]
        mirror.check({"from": name, "time": ["2020-01-01", "2020-01-02"], "compute": {"x": f"mean({name}.v)"}})

    cases = [(2, 0, "data", 3), (2, 0, "missing", 4), (2, 4, "data", 4), (3, 0, "data", 3), (3, -9999, "missing", 4)]
    each_of(cases, check)


def test_a_zarr_fill_is_not_asked_about_until_it_matters(mirror, tmp_path):
    load(mirror, "marked", store(tmp_path / "a", 2, -9999, [[1, 2], [9, -9999]]))
    assert ask(mirror, "marked", "mean(@.v)") == [4]
    grid(np.int8([[[0, 1], [1, 0]]])).to_zarr(tmp_path / "b", zarr_format=3, consolidated=False)
    load(mirror, "by_xarray", tmp_path / "b")
    assert ask(mirror, "by_xarray", "mean(@.v)") == [0.5]

    load(mirror, "wet", store(tmp_path / "c", 2, 0, [[1, 1], [1, 1]]))
    dry = store(tmp_path / "d", 2, 0, [[0, 0], [0, 4]], hour=1)
    assert "`--zarr-fill v=data`" in mirror.cluster.call("ingest", "wet", dry).failed()
    mirror.cluster.call("ingest", "wet", dry, zarr_fill="v=data").succeeded()
    assert ask(mirror, "wet", "mean(@.v)") == [1]


def test_a_valid_range_that_hides_many_floats_is_asked_about(mirror, tmp_path):
    file = save(grid([[[1.0, -1], [2, -2]]], valid_min=0.0, valid_max=50.0), tmp_path / "a.nc")
    assert "50% of the values of v lie outside its valid range" in trixel("inspect", file).failed()
    for choice, outside, mean in [("ignored", 0, 0), ("applied", 2, 1.5)]:
        assert load(mirror, choice, file, valid_range=f"v={choice}")["out_of_range"] == outside
        assert ask(mirror, choice, "mean(@.v)") == [mean]


@pytest.mark.parametrize("kind", ["f4", "f8", "i2", "i4"])
def test_an_ingest_counts_the_values_outside_the_range_and_not_the_fills(mirror, tmp_path, kind):
    values = np.array([5] * 99 + [60] + [-9, -8] * 10, kind).reshape(-1, 2, 2)
    limits = {"valid_range": np.array([0, 50], kind), "missing_value": np.array([-9, -8], kind)}
    assert load(mirror, kind, save(grid(values, **limits), tmp_path / "a.nc"))["out_of_range"] == 1


def test_a_range_of_unpacked_values_includes_its_ends(mirror, tmp_path):
    data = grid(np.int16([[[0, 250], [251, -1]]]), scale_factor=np.float32(0.1), valid_range=np.float32([0, 25]))
    assert load(mirror, "ends", save(data, tmp_path / "a.nc"))["out_of_range"] == 2
    assert ask(mirror, "ends", "max(@.v)") == [250 * float(np.float32(0.1))]
