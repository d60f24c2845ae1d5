"""A further dimension keeps its text or units, and two datasets' layers pair by what those mean, or not at all."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

from harness.mirror import each_of
from trixel_reference.files.formats import LIBRARY_LOCK

pytestmark = pytest.mark.usefixtures("one_jvm")

DAY = ["2020-01-01", "2020-01-02"]
TIME = {"time": ["time"]}
MEMBERS = ["r1i1p1f1", "r2i1p1f1", "r10i1p1f1 ü"]
MANY = [f"r{number}i1p1f1" for number in range(40)]
# For each dataset, the labels of its dimension `k`, their units, and the value at each.
DATASETS = {
    "members": (MEMBERS, None, [1, 2, 10]),
    "shuffled": ([MEMBERS[2], "other", MEMBERS[0]], None, [10, 99, 1]),
    "many": (MANY, None, range(40)),
    "many_reversed": (MANY[::-1], None, range(39, -1, -1)),
    "lone": (MEMBERS[1:2], None, [2]),
    "digits": (["1", "2", "day"], None, [1, 2, 3]),
    "numbered": ([0, 1, 2], None, [0, 1, 2]),
    "hectopascals": ([850, 500, 0.1], "millibars", [850, 500, 0.1]),
    "narrow": (np.float32([0.1, 0.7]), "hPa", [0.1, 0.7]),
    "pascals": ([10.0, 500, 50000], "Pa", [0.1, 5, 500]),
    "metres": ([500, 850], "m", [1, 2]),
    "bare": ([500, 850], None, [500, 850]),
    "days": (pd.to_timedelta([0, 1, 2], "D"), None, [0, 24, 48]),
    "hours": (pd.to_timedelta([0, 1, 2, 24], "h"), None, [0, 1, 2, 24]),
}


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1}


def write(path, labels, units, values, day=DAY[0], **others):
    coordinates = {
        "time": pd.to_datetime([day]),
        "lat": ("lat", [10.0, 20], {"units": "degrees_north"}),
        "lon": ("lon", [10.0, 20], {"units": "degrees_east"}),
    } | ({} if labels is None else {"k": ("k", labels, {"units": units} if units else {})})
    cube = np.ones((1, 1, 2, 2)) * np.array(values, float)[:, None, None]
    with LIBRARY_LOCK:
        xr.Dataset({"v": (("time", "k", "lat", "lon"), cube)}, coordinates | others).to_netcdf(path)
    return path


def opened(path):
    with LIBRARY_LOCK:
        return xr.load_dataset(path, engine="zarr" if path.suffix == ".zarr" else None)


@pytest.fixture(scope="module", autouse=True)
def datasets(one_jvm, mirror):
    each_of(DATASETS, lambda name: mirror.load(name, write(mirror.folder / f"{name}.nc", *DATASETS[name]), **TIME))


def paired(driver, partner, members=None, **parts):
    return {
        "from": driver,
        "time": [*DAY],
        "join": {"p": {"dataset": partner, "match": "cell"}},
        "for_each": {"k": members or f"{driver}.k"},
        "group": {"by": {"k": "each"}},
        "compute": {"own": f"max({driver}.v)", "met": "max(p.v)"},
    } | parts


@pytest.mark.parametrize(
    ("job", "met"),
    [
        (paired("members", "shuffled"), [1, np.nan, 10]),
        (paired("members", "shuffled", "p.k"), [10, 99, 1]),
        (paired("members", "shuffled", MEMBERS[::-2]), [10, 1]),
        (paired("members", "shuffled", {"labels": MEMBERS[::-2], "values": [7, 5]}), [10, 1]),
        (paired("members", "shuffled", select={"p": {"k": "k + 0"}}), [10, 99, 1]),
        (paired("members", "members", [2, 0]), [10, 1]),
        (paired("members", "lone"), [np.nan, 2, np.nan]),
        (paired("many", "many_reversed"), range(40)),
        (paired("hectopascals", "pascals"), [np.nan, 500, 0.1]),
        (paired("hectopascals", "pascals", {"values": [50], "units": "kPa"}), [500]),
        (paired("hectopascals", "bare"), [850, 500, np.nan]),
        (paired("narrow", "hectopascals", group={}), 0.1),
        (paired("narrow", "pascals", group={}), 0.1),
        (paired("days", "hours"), [0, 24, np.nan]),
        (paired("hours", "days"), [0, np.nan, np.nan, 24]),
    ],
)
def test_layers_pair_by_what_their_labels_mean(mirror, job, met):
    np.testing.assert_array_equal(mirror.check(job)["expected"].values["met"], met)


@pytest.mark.parametrize(
    ("job", "message"),
    [
        (paired("members", "numbered"), "numbers without units"),
        (paired("numbered", "days"), "in days"),
        (paired("hectopascals", "metres"), "in m"),
        (paired("days", "hours", [0, 1, 2]), "for_each: {k: days.k}"),
        (paired("members", "shuffled", "0..2"), "for_each: {k: members.k}"),
        (paired("days", "hours", group={"by": {"n": {"of": "k", "values": "p.k"}}}), "these groups are in hours"),
        (paired("members", "shuffled", select={"p": {"k": {"label": "r3"}}}), "r1i1p1f1"),
        (paired("members", "digits", select={"p": {"k": 1}}), "{label: 1}"),
        (paired("members", "pascals", select={"p": {"k": "500 m"}}), "in Pa"),
        (paired("members", "bare", select={"p": {"k": "500 hPa"}}), "no units"),
    ],
)
def test_labels_that_may_mean_other_levels_are_refused(mirror, job, message):
    assert message in mirror.refuses(job)


@pytest.mark.parametrize(
    ("name", "choice", "value"),
    [
        ("members", MEMBERS[2], 10),
        ("members", 1, 2),
        ("digits", {"label": "1"}, 1),
        ("digits", "day", 3),
        ("pascals", "500 hPa", 500),
        ("hectopascals", "10 Pa", 0.1),
        ("hours", "1d", 24),
    ],
)
def test_a_level_is_selected_by_its_label(mirror, name, choice, value):
    job = {"from": name, "time": [*DAY], "select": {name: {"k": choice}}, "compute": {"v": f"max({name}.v)"}}
    assert mirror.check(job)["expected"].values["v"] == value


@pytest.mark.parametrize("suffix", [".nc", ".zarr", ".csv"])
def test_results_have_the_labels(mirror, suffix):
    for name in "members", "days", "pascals":
        output = mirror.check(paired(name, name), suffix)["output"]
        if suffix != ".csv":
            given, found = opened(mirror.folder / f"{name}.nc").k, opened(output).k
            assert (list(found.values), found.attrs.get("units")) == (list(given.values), given.attrs.get("units"))


@pytest.mark.parametrize(("name", "other", "some"), [("members", "shuffled", [2, 0]), ("days", "hours", [1, 0])])
def test_stages_saves_and_exports_keep_the_labels(mirror, tmp_path, name, other, some):
    stage = paired(name, name, some, group={"grid": name, "time": "step", "by": {"k": "each"}})
    reading = paired(other, "kept", compute={"met": "max(p.own)"})
    expected = mirror.check(reading | {"with": {"kept": stage}})["expected"].values["met"]
    np.testing.assert_array_equal(expected, {"members": [10, np.nan, 1], "days": [0, np.nan, np.nan, 24]}[name])

    for _ in "first", "again":
        mirror.cluster.json("run", mirror.write(stage), save=f"saved_{name}")
    mirror.cluster.call("export", f"saved_{name}", "-o", tmp_path / "export").succeeded()
    (exported,) = (tmp_path / "export").glob("*.nc")
    assert list(opened(exported).k.values) == list(opened(mirror.folder / f"{name}.nc").k.values[some])
    mirror.cluster.call("dataset", "create", f"exported_{name}", like=exported).succeeded()
    mirror.cluster.json("ingest", f"exported_{name}", exported)
    for copy in f"saved_{name}", f"exported_{name}":
        output = mirror.run(paired(other, copy, compute=reading["compute"]))["output"]
        np.testing.assert_array_equal(opened(output).met, expected)


@pytest.mark.parametrize(
    ("name", "labels", "units"),
    [
        ("members", MEMBERS[::-1], None),
        ("members", None, None),
        ("numbered", MEMBERS, None),
        ("numbered", [0, 1, 2], "hours"),
        ("days", [0, 1, 2], None),
        ("days", [0, 1, 2], "hours"),
    ],
)
def test_a_later_file_of_other_labels_is_refused(mirror, tmp_path, name, labels, units):
    later = write(tmp_path / "later.nc", labels, units, [7, 8, 9], DAY[1])
    assert "k = [0.0, 1.0, 2.0]" in mirror.cluster.call("ingest", name, later).failed()


def test_levels_that_only_count_do_not_pair_if_their_other_coordinates_differ(mirror, tmp_path):
    for name, wavelengths in ("blue", [470, 550]), ("red", [650, 860]):
        mirror.load(name, write(tmp_path / f"{name}.nc", [1, 2], None, [1, 2], wavelength=("k", wavelengths)))
    mirror.check(paired("blue", "blue"))
    assert (
        "differ in 'wavelength'"
        in mirror.cluster.call("run", mirror.write(paired("blue", "red")), "-o", tmp_path / "a.nc").failed()
    )
