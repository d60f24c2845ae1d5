"""What the stored numbers of radar files and HDF4 mean, and that no dataset mixes that with an earlier reading."""

import importlib
import uuid
from contextlib import ExitStack

import h5py
import numpy as np
import pyproj
import pytest
import xarray as xr
import xradar
from pyhdf.SD import SD, SDC

from harness.archives import bins, odim, volume
from harness.cells import expect_cells, load
from trixel_readers.arrays import Unreadable
from trixel_readers.radar import volumes

importlib.import_module("harness.protocol")
tx = importlib.import_module("trixel")
CreateRequest = importlib.import_module("trixel.v1.datasets_pb2").CreateRequest
Empty = importlib.import_module("trixel.v1.common_pb2").Empty

pytestmark = pytest.mark.usefixtures("one_jvm")

AS_STORED = {"mask_and_scale": False, "decode_times": False}
MISREAD = "/misread_until_0.4"


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1}


@pytest.fixture
def scan(random, tmp_path):
    return volume(tmp_path / "plain.h5", random.integers(0, 255, (2, 36, 10), np.uint8), [0.5, 0.5])


def cfradial(scan, version, change, name="a.nc"):
    """`change` gets each group, as it is stored."""
    getattr(xradar.io, f"to_cfradial{version}")(xradar.io.open_odim_datatree(scan), plain := scan.with_name(f"_{name}"))
    tree = xr.load_datatree(plain, **AS_STORED)
    xr.DataTree.from_dict({each.path: change(each.to_dataset(inherit=False)) for each in tree.subtree}).to_netcdf(
        path := scan.with_name(name)
    )
    return path


def cells(path):
    """The numbers of the bins that have a time and a place, in order of time, and whether 0.4 misread them."""
    with ExitStack() as resources:
        arrays = volumes.read(path, resources).arrays
        found = {each.name: each.read(tuple(slice(0, length) for length in each.shape)) for each in arrays}
    found["time"] = np.broadcast_to(found["time"][:, None], found["latitude"].shape)
    order = np.argsort(found["time"][:, 0])
    is_placed = np.isfinite(found["latitude"] + found["time"])[order]
    return {name: each[order][is_placed] for name, each in found.items()}, MISREAD in arrays[0].attributes


def restated(name, formula, **attributes):
    def change(data):
        if name not in data.variables:
            return data
        given = data[name].variable
        kept = {key: value for key, value in given.attrs.items() if key != "_FillValue"}
        return data.assign({name: (given.dims, formula(given.values), kept | attributes)})

    return change


def packed(name, scale, dtype):
    return restated(name, lambda values: np.rint(values / scale).astype(dtype), scale_factor=scale)


GEOMETRIES = {
    "azimuth": packed("azimuth", 0.1, "i2"),
    "elevation": packed("elevation", 0.01, "i2"),
    "range": packed("range", 50.0, "i2"),
    "time": packed("time", 0.5, "i8"),
    "site": packed("latitude", 0.1, "i4"),
    "km": restated("range", lambda values: values / 1000, units="km"),
    "feet": restated("altitude", lambda values: values / 0.3048, units="feet"),
    "radians": restated("azimuth", lambda values: np.radians(values, dtype="f8"), units="radians"),
    "west": restated("longitude", np.negative, units="degrees_west"),
}


@pytest.mark.parametrize("version", [1, 2])
@pytest.mark.parametrize("how", GEOMETRIES)
def test_cfradial_s_geometry_has_packing_and_units(scan, version, how):
    (plain, was_plain_misread), (found, was_misread) = (
        cells(cfradial(scan, version, change, name))
        for change, name in [(lambda data: data, "a"), (GEOMETRIES[how], "b")]
    )
    assert (was_plain_misread, was_misread) == (False, True)
    for name, values in plain.items():
        np.testing.assert_allclose(found[name], values, rtol=0, atol=1e-6, err_msg=name)


@pytest.mark.parametrize("version", [1, 2])
@pytest.mark.parametrize(
    ("name", "mark", "attributes"),
    [
        ("azimuth", -1.0, {"_FillValue": -1.0}),
        ("elevation", -9999.0, {}),
        ("time", -9999.0, {"missing_value": -9999.0}),
        ("time", 9.969209968386869e36, {}),
    ],
)
def test_a_ray_without_an_angle_or_a_time_has_no_cells(scan, version, name, mark, attributes):
    plain, _ = cells(scan)
    marked = restated(name, lambda values: np.where(np.arange(values.size) % 36 == 5, mark, values), **attributes)
    found, _ = cells(cfradial(scan, version, marked))
    is_kept = np.arange(720) // 10 % 36 != 5
    for each in "DBZH", "sweep", "azimuth":
        assert found[each].tolist() == plain[each][is_kept].tolist()


def test_a_range_in_unknown_units_is_refused(scan):
    with pytest.raises(Unreadable, match="range is in 'mm'"):
        cells(cfradial(scan, 1, restated("range", np.positive, units="mm")))


@pytest.mark.parametrize(
    ("start", "stop", "first", "step"),
    [(90, 126, 90.5, 1), (342, 18, 342.5, 1), (0, 360, 5, 10), (0, 350, 5, 10), (123, 122.5, 5, 10), (7, 7.2, 5, 10)],
)
def test_the_rays_of_odim_s_sector_lie_within_it(scan, start, stop, first, step):
    with h5py.File(scan, "r+") as file:
        file["dataset1/where"].attrs.update(startaz=float(start), stopaz=float(stop), a1gate=0)
        stored = file["dataset1/data1/data"][:]
    found, was_misread = cells(scan)
    assert found["azimuth"][:360:10].tolist() == ((first + step * np.arange(36)) % 360).tolist()
    assert found["DBZH"][:360].tolist() == stored.ravel().tolist()
    assert was_misread == (step == 1)


def earlier_copy(mirror, name):
    """An empty dataset like it, with the rules of release 0.4."""
    with tx.connect(mirror.cluster.env()["TRIXEL_URL"], mirror.cluster.env()["TRIXEL_TOKEN"]) as store:
        dataset = store._catalog.describe(name).message.dataset
        dataset.name = f"earlier_{name}"
        dataset.reader_options["found"] = dataset.reader_options["found"].replace("rules=4", "rules=3")
        request = CreateRequest(id=str(uuid.uuid4()), dataset=dataset, timeout_millis=30_000, reader="CHECKED")
        store._catalog.federation.call("CreateDataset", lambda _: request, Empty)
    return dataset.name


def expect_kept_out(mirror, name, misread, rightly_read):
    earlier = earlier_copy(mirror, name)
    assert "former-reading" in mirror.cluster.call("ingest", earlier, misread).failed()
    mirror.cluster.json("ingest", earlier, rightly_read)
    mirror.cluster.json("ingest", earlier, misread, ignore="former-reading", replace=True)


def test_rays_between_sweeps_are_cells_of_no_sweep(mirror, scan):
    def narrowed(data):
        return data.assign(sweep_start_ray_index=("sweep", [1, 38]), sweep_end_ray_index=("sweep", [33, 70]))

    assert load(mirror, "between", path := cfradial(scan, 1, narrowed))["cells"] == 720
    expect_cells(mirror, "between.DBZH", *bins(xradar.io.open_odim_datatree(scan)))
    placed, _ = cells(scan)
    numbers = np.repeat([np.nan, 0, np.nan, 1, np.nan], 10 * np.array([1, 33, 4, 33, 1]))
    expect_cells(mirror, "between.sweep", numbers, placed["latitude"], placed["longitude"])
    expect_kept_out(mirror, "between", path, cfradial(scan, 1, lambda data: data, "b.nc"))


def test_unwritten_integers_of_cfradial_are_missing(mirror, scan):
    def unmarked(data):
        numbers = np.where(data.DBZH < 100, -32767, data.DBZH.values.astype("i2")).astype("i2")
        return data.assign(DBZH=(data.DBZH.dims, numbers, {"units": "dBZ"}))

    load(mirror, "unwritten", cfradial(scan, 1, unmarked))
    placed, _ = cells(scan)
    values = np.where(placed["DBZH"] < 100, np.nan, placed["DBZH"])
    expect_cells(mirror, "unwritten.DBZH", values, placed["latitude"], placed["longitude"])


@pytest.mark.parametrize("gain", [0.5, 0.25])
def test_a_sweep_without_undetect_keeps_its_stored_zeros(mirror, tmp_path, gain):
    stored = np.arange(720).reshape(2, 36, 10).astype(np.uint8) % 7
    with h5py.File(path := volume(tmp_path / "a.h5", stored, [0.5, gain]), "r+") as file:
        for sweep in 1, 2:
            del file[f"dataset{sweep}/data1/what"].attrs["undetect"]
    load(mirror, name := f"zeros{int(1 / gain)}", path)
    values = (stored * np.array([0.5, gain])[:, None, None] - 32).ravel()
    expect_cells(mirror, f"{name}.DBZH", values, *bins(xradar.io.open_odim_datatree(path))[1:])


@pytest.mark.parametrize(("quantity", "offset", "meaning"), [("PROB", 0, 0), ("URATE", -1, 0), ("HGHT", -1, np.nan)])
def test_a_map_s_undetect_is_zero_if_it_unpacks_so_or_is_of_rain(mirror, tmp_path, quantity, offset, meaning):
    place = pyproj.Proj(definition := "+proj=laea +lat_0=55 +lon_0=10 +units=m +ellps=WGS84")
    where = {"projdef": definition, "xsize": 4, "ysize": 3, "xscale": 2000.0, "yscale": 2000.0}
    for corner, at in {"LL": (0, -6000), "UR": (8000, 0)}.items():
        where[f"{corner}_lon"], where[f"{corner}_lat"] = place(*at, inverse=True)
    stored = np.arange(12, dtype=np.uint8).reshape(3, 4) % 6

    def composite(name, **marks):
        what = {"quantity": quantity, "gain": 0.5, "offset": float(offset), "nodata": 5.0} | marks
        groups = {"what": {"object": "COMP", "date": "20130429", "time": "043000"}, "dataset1/what": what}
        return odim(tmp_path / name, groups | {"where": where}, {"dataset1/data1/data": stored})

    load(mirror, quantity, path := composite("a.h5", undetect=0.0))
    lon, lat = place(*np.meshgrid(1000 + 2000 * np.arange(4), -1000 - 2000 * np.arange(3)), inverse=True)
    values = np.select([stored == 0, stored == 5], [meaning, np.nan], stored * 0.5 + offset)
    expect_cells(mirror, f"{quantity}.{quantity}", values, lat, lon)
    if meaning == 0:
        expect_kept_out(mirror, quantity, path, composite("b.h5"))


def hdf4(path, written, **attributes):
    """An array of 4 x 6, of which the first rows and columns are written."""
    file = SD(str(path), SDC.WRITE | SDC.CREATE)
    array = file.create("v", getattr(SDC, written.dtype.name.upper()), (4, 6))
    for axis, (name, units) in enumerate([("lat", "degrees_north"), ("lon", "degrees_east")]):
        array.dim(axis).setname(name)
        array.dim(axis).setscale(SDC.FLOAT32, [10.0 * at for at in range((4, 6)[axis])])
        array.dim(axis).units = units
    for name, value in attributes.items():
        setattr(array, name, value)
    array[: written.shape[0], : written.shape[1]] = written
    array.endaccess()
    file.end()
    return path


def expect_hdf4(mirror, name, values):
    rows, columns = values.shape
    expect_cells(mirror, f"{name}.v", values, 10.0 * np.arange(rows)[:, None], 10.0 * np.arange(columns))


@pytest.mark.parametrize(
    ("dtype", "step", "scale"),
    [("int16", 1, 1), ("int16", 1, 0.5), ("int32", 1, 1), ("uint16", 1, 1), ("uint16", 2500, 1), ("uint32", 1, 1)],
)
def test_unwritten_integers_of_hdf4_are_missing(mirror, tmp_path, dtype, step, scale):
    whole = (step * np.arange(1, 25).reshape(4, 6)).astype(dtype)
    packing = {} if scale == 1 else {"scale_factor": scale}
    path = hdf4(tmp_path / "a.hdf", whole[:3, :5], **packing)
    load(mirror, name := f"{dtype}_{step}_{len(packing)}", path, timeless=True)
    expect_hdf4(mirror, name, scale * whole[:3, :5])
    if dtype.startswith("int") and not packing:
        expect_kept_out(mirror, name, path, hdf4(tmp_path / "b.hdf", whole))


@pytest.mark.parametrize(
    ("name", "first", "attributes"), [("amid", 32760, {}), ("in_range", 32746, {"valid_range": [0, 40000]})]
)
def test_hdf4_s_unsigned_fill_may_be_a_value(mirror, tmp_path, name, first, attributes):
    values = np.arange(first, first + 24, dtype=np.uint16).reshape(4, 6)
    values[values == 32768] = 1
    load(mirror, name, hdf4(tmp_path / "a.hdf", values, **attributes), timeless=True)
    expect_hdf4(mirror, name, values)
