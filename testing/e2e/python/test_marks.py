"""No mark for missing cells is stored as a value, from a file or from memory."""

import os
import uuid

import netCDF4
import numpy as np
import pytest
import xarray as xr

import trixel as tx
from harness.cluster import REPOSITORY
from harness.samples import CUBE, grid, save
from trixel.v1.common_pb2 import Empty
from trixel.v1.datasets_pb2 import CreateRequest
from trixel_reference.files.formats import LIBRARY_LOCK
from trixel_reference.files.layout import Hints, read_contents

pytestmark = pytest.mark.usefixtures("one_jvm")
DEFAULT_FILL = netCDF4.default_fillvals["f4"]
WIDENED = float(np.float32(1e30))


@pytest.fixture(scope="module")
def data():
    return {}


@pytest.fixture(autouse=True)
def command_on_path(monkeypatch):
    monkeypatch.setenv("PATH", str(REPOSITORY), prepend=os.pathsep)


def write(path, **variables):
    """Each variable is its type, its four stored numbers and its attributes."""
    save(grid(np.ones((1, 2, 2))).drop_vars("v"), path)
    with LIBRARY_LOCK, netCDF4.Dataset(path, "a") as file:
        for name, (kind, stored, attributes) in variables.items():
            array = file.createVariable(name, kind, CUBE, fill_value=attributes.get("_FillValue"))
            array.set_auto_maskandscale(False)
            array[:] = np.reshape(stored, (1, 2, 2))
            array.setncatts({key: value for key, value in attributes.items() if key != "_FillValue"})
    return path


def ingest(store, name, source, **options):
    return store.ingest(name, source, create=True, **options)


def counts(store, name):
    return {key: int(value) for key, value in store[name].count().compute().items()}


def by_reference(file, **hints):
    return {
        key: int(np.isfinite(each).sum()) for key, each in read_contents(file, Hints(**hints)).units[0].values.items()
    }


THREE_VALUES_EACH = {
    "widened": ("f8", [1, 2, np.nextafter(1e30, 0), WIDENED], {"_FillValue": 1e30}),
    "narrow_mark": ("f8", [1, 2, 3, -999.9], {"missing_value": np.float32(-999.9)}),
    "widened_mark": ("f8", [1, 2, 3, 1e30], {"_FillValue": WIDENED}),
    "wide_mark": ("f4", [1, 2, 3, 1e20], {"missing_value": 1e20}),
    "default": ("f4", [1, 2, 3, DEFAULT_FILL], {"_FillValue": np.nan}),
    "default_decimal": ("f8", [1, 2, 3, 9.96921e36], {}),
    "ends": ("f8", [0.1, 0.2, np.float32(0.3), np.nan], {"valid_min": np.float32(0.1), "valid_max": 0.3}),
}


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_a_mark_holds_in_the_other_precision(store, tmp_path):
    file = write(tmp_path / "a.nc", **THREE_VALUES_EACH)
    three = dict.fromkeys(THREE_VALUES_EACH, 3)
    assert by_reference(file) == three
    roads = {
        "file": (file, {}),
        "memory": (xr.load_dataset(file), {}),
        "both": (xr.load_dataset(file), {"packing": "usual"}),
    }
    for road, (source, options) in roads.items():
        ingest(store, road, source, **options)
        assert counts(store, road) == three, road
    # So the command of release 0.3, which would misread such files, refuses these datasets.
    assert {store._catalog.describe(road).message.dataset.reader_options["reading"] for road in roads} == {"2"}


def test_an_earlier_dataset_takes_only_what_its_release_read_rightly(store, tmp_path):
    clean = write(tmp_path / "a.nc", v=("f8", [1, 2, 3, 1e30], {"_FillValue": 1e30}))
    widened = write(tmp_path / "b.nc", v=("f8", [1, 2, WIDENED, 1e30], {"_FillValue": 1e30}))
    ingest(store, "present", clean)
    dataset = store._catalog.describe("present").message.dataset
    assert dataset.reader_options["reading"] == "1"
    dataset.name = "earlier"
    dataset.reader_options["found"] = dataset.reader_options["found"].replace("rules=4", "rules=2")
    request = CreateRequest(id=str(uuid.uuid4()), dataset=dataset, timeout_millis=30_000, reader="CHECKED")
    store._catalog.federation.call("CreateDataset", lambda _: request, Empty)
    ingest(store, "earlier", clean)
    for source, options in (widened, {}), (xr.load_dataset(widened), {}), (xr.load_dataset(widened), {"ignore": "x"}):
        with pytest.raises(tx.Refused, match="earlier release.*former-reading"):
            ingest(store, "earlier", source, **options)
    assert counts(store, "earlier") == {"v": 3}
    ingest(store, "earlier", widened, ignore="former-reading")
    assert counts(store, "earlier") == {"v": 2}


def test_an_export_keeps_a_value_that_equals_the_default_fill(store, cluster, tmp_path):
    ingest(store, "odd", write(tmp_path / "a.nc", v=("f4", [1, 2, -9, DEFAULT_FILL], {"_FillValue": -9})))
    cluster.call("export", "odd", "-o", tmp_path / "out").succeeded()
    (file,) = (tmp_path / "out").glob("*.nc")
    for road, source in {"odd_file": file, "odd_memory": xr.load_dataset(file)}.items():
        ingest(store, road, source)
        assert counts(store, road) == {"v": 3}


IN_DOUBT = {
    "land": ("u1", [10, 90, 100, 254], {"scale_factor": np.float32(0.01), "flag_values": np.uint8([251, 254])}),
    "percent": ("i2", [10, 90, 100, 120], {"units": "%", "flag_values": np.int16([120]), "flag_meanings": "land"}),
    "unpacked": ("i2", [10, 20, -999, -9990], {"scale_factor": 0.1, "missing_value": np.float32(-999)}),
}


@pytest.mark.parametrize("name", IN_DOUBT)
def test_flags_among_measurements_and_an_unpacked_missing_value_are_asked_about(store, tmp_path, name):
    kind, stored, attributes = IN_DOUBT[name]
    file = write(tmp_path / "a.nc", v=IN_DOUBT[name])
    with pytest.raises(tx.Refused, match="`--marks v=missing`.*`--marks v=data`"):
        ingest(store, name, file)
    with pytest.raises(tx.Refused, match=r"mask them with where\(\)"):
        ingest(store, name, xr.load_dataset(file))
    ingest(store, name, file, marks="missing")
    assert counts(store, name) == by_reference(file, marks="missing") == {"v": 3}
    assert float(store[name].v.max().compute()) == max(stored[:3]) * float(attributes.get("scale_factor", 1))

    ingest(store, f"{name}_later", write(tmp_path / "b.nc", v=(kind, [1, 2, 3, 4], attributes)))
    with pytest.raises(tx.Refused, match="`--marks v=missing`"):
        ingest(store, f"{name}_later", file)
    ingest(store, f"{name}_later", file, marks="v=data")


def test_plain_flags_and_packed_marks_are_not_asked_about(store, tmp_path):
    file = write(
        tmp_path / "a.nc",
        quality=("i2", [0, 1, 2, 2], {"flag_values": np.int16([1, 2])}),
        kinds=("i2", [1, 1, 2, 2], {"units": "m", "flag_values": np.int16([1, 2])}),
        among=("i2", [-200, -100, 5, -1], {"scale_factor": 0.01, "missing_value": -1.0}),
    )
    for road, source in {"plain_file": file, "plain_memory": xr.load_dataset(file)}.items():
        ingest(store, road, source)
        assert counts(store, road) == {"quality": 4, "kinds": 4, "among": 3}


@pytest.mark.parametrize("units", [{}, {"units": "hours since 2020-01-01"}], ids=["numbers", "dates"])
def test_bounds_that_nothing_links_show_that_means_are_stamped_at_their_end(store, tmp_path, units):
    name, edges = f"unlinked{len(units)}", 24.0 * np.array([60, 91, 121])
    data = grid(np.ones((2, 2, 2)), edges[1:], cell_methods="time: mean")
    data["time_bnds"] = ("time", "ends"), np.column_stack([edges[:-1], edges[1:]]), units
    file = save(data, tmp_path / "a.nc")
    for source in file, xr.load_dataset(file):
        with pytest.raises(tx.Refused, match="time_bnds looks like bounds.*`--stamps end`"):
            ingest(store, name, source)
    ingest(store, name, file, stamps="end")
    assert store[name].v.resample(time="MS").mean().compute().time.dt.month.values.tolist() == [3, 4]
    ingest(store, f"{name}_starts", save(data.assign_coords(time=data.time.copy(data=edges[:-1])), tmp_path / "b.nc"))
