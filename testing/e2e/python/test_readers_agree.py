"""Random data gives the same dataset, bit for bit, from its file through the command and from memory without it."""

import cftime
import numpy as np
import pytest
import xarray as xr

from harness import both_readers
from harness.samples import save

quick_command = both_readers.quick_command
NORTH, EAST = {"units": "degrees_north"}, {"units": "degrees_east"}
CLOCKS = [("standard", 2020), ("standard", 1250), ("noleap", 2020), ("360_day", 2020), ("proleptic_gregorian", 1250)]
GEOMETRIES = ["axes", "bounds", "joined bounds", "holes", "stations", "track"]


@pytest.fixture(scope="module")
def data():
    return {}


def axes(random, geometry):
    """In any order and turn, and perhaps with bounds that are not midway."""
    made = xr.Dataset()
    for name, first, attributes in ("lat", -40, NORTH), ("lon", random.choice([-20, 170, 340]), EAST):
        edges = first + np.cumsum(random.integers(50, 900, random.integers(4, 7))) / 100
        order = random.permutation(len(edges) - 1)
        centres = np.round(edges[:-1] + np.diff(edges) / 4, 3).astype(random.choice(["f4", "f8"]))
        made.coords[name] = (name, centres[order], dict(attributes))
        if geometry != "axes":
            made[f"{name}_bnds"] = ((name, "sides"), np.c_[edges[:-1], edges[1:]][order])
            made[name].attrs["bounds"] = f"{name}_bnds"
    return made, ("lat", "lon")


def scattered(random, geometry, steps):
    space, shape = {"holes": (("y", "x"), (4, 5)), "stations": (("site",), (6,)), "track": (("time",), (steps,))}[
        geometry
    ]
    lat, lon = random.uniform(-80, 80, shape), random.uniform(-180, 360, shape)
    lat.flat[1], lon.flat[1] = (lat.flat[0], lon.flat[0]) if geometry == "stations" else (np.nan, np.nan)
    return xr.Dataset(coords={"lat": (space, lat, NORTH), "lon": (space, lon, EAST)}), space


def drawn(random, geometry, calendar, year):
    steps = int(random.integers(3, 6))
    made, space = axes(random, geometry) if geometry in GEOMETRIES[:3] else scattered(random, geometry, steps)
    units, hours = f"hours since {year}-02-27", 24 * random.permutation(steps)
    made.coords["time"] = ("time", cftime.num2date(hours + 12 * random.integers(3), units, calendar))
    made.time.encoding = {"units": units, "calendar": calendar}
    attributes = {"units": "K"}
    if geometry != "track" and random.random() < 0.6:
        made["time_bnds"] = (("time", "sides"), cftime.num2date(np.c_[hours, hours + 24], units, calendar))
        made.time.attrs["bounds"], attributes["cell_methods"] = "time_bnds", "time: mean"
    if geometry == "joined bounds":
        made["lat_bnds"] = made.lat_bnds.expand_dims(time=steps)
    dimensions = list(random.permutation(list(dict.fromkeys(["time", *space]))))
    for name, kind in ("a", "f4"), ("b", "f8"):
        values = random.normal(size=[made.sizes[each] for each in dimensions]).astype(kind)
        made[name] = (
            list(map(str, dimensions)),
            np.where(random.random(values.shape) < 0.2, np.nan, values),
            attributes,
        )
    return made


@pytest.mark.parametrize("geometry", GEOMETRIES)
def test_both_readers_store_the_same_bits(store, cluster, tmp_path, monkeypatch, quick_command, seed, geometry):
    number = GEOMETRIES.index(geometry)
    random = np.random.default_rng([seed, number])
    for turn, (calendar, year) in enumerate(CLOCKS[number % 2 :: 2]):
        data, names = (
            drawn(random, geometry, calendar, year),
            [f"{road}_{number}_{turn}" for road in ("file", "memory")],
        )
        reports = [store.ingest(names[0], save(data, tmp_path / "a.nc"), create=True)]
        with monkeypatch.context() as bare:
            bare.setenv("PATH", "")
            reports.append(store.ingest(names[1], data, create=True, granule="a.nc" if geometry == "track" else None))
        assert len({(each["cells"], each["dropped"]) for each in reports}) == 1
        one, other = (store._catalog.describe(name).message.dataset for name in names)
        for field in "rectilinear curvilinear timing calendar is_noleap variables accumulation_millis".split():
            assert getattr(one, field) == getattr(other, field), field
        assert one.metadata.box == other.metadata.box
        one, other = (store.cells(name).load() for name in names)
        xr.testing.assert_equal(one, other)
        assert all(one[name].values.tobytes() == other[name].values.tobytes() for name in "ab")
        if "time_bnds" in data:
            job = {"time": [f"{year}-01-01", f"{year}-04-01"], "group": {"time": "step"}, "compute": {"n": "count(1)"}}
            xr.testing.assert_equal(*(store.query(job | {"from": name}).compute() for name in names))
