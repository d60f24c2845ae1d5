"""Bad files, jobs and tokens get exit status 2 and a message, and change nothing."""

import numpy as np
import pytest

from harness.files import Stored, write_grid, write_swath
from harness.mirror import each_of
from trixel_reference import Refused

LAT, LON = np.arange(-75, 90, 30), np.arange(8) * 45
JOB = {"from": "rain", "time": ["2016-01-01", "2016-02-01"], "compute": {"x": "sum(rain.rate)"}}
GLOBE = {"south": -90, "north": 90, "west": -180, "east": 180}


def rain(path, hours, *, name="rate", units="mm/h", lat=LAT, **layout):
    shape = (6, 8) if hours is None else (len(hours), 6, 8)
    return write_grid(path, lat, LON, hours, {name: Stored(np.ones(shape), {"units": units})}, **layout)


@pytest.fixture(scope="module", autouse=True)
def datasets(mirror):
    mirror.load("rain", rain(mirror.folder / "rain.nc", [0, 1]))
    mirror.load("land", rain(mirror.folder / "land.nc", None), timeless=True)
    ship = {"rate": Stored(np.ones(2), {"units": "mm/h"})}
    mirror.load("ship", write_swath(mirror.folder / "ship.nc", [0, 1], [0, 1], [0, 1], ship), halo_km=10)


@pytest.fixture
def nothing_changes(mirror):
    version = mirror.cluster.status()["version"]
    yield
    assert mirror.check(JOB)["snapshot"] == version


def test_bad_files(mirror, tmp_path, nothing_changes):
    def cut(name, format, end):
        path = rain(tmp_path / name, [7, 8], format=format)
        path.write_bytes(path.read_bytes()[:end])
        return path

    good = rain(tmp_path / "good.nc", [0, 5])
    (tmp_path / "text.nc").write_text("not a NetCDF file\n" * 100)
    bad = [
        rain(tmp_path / "overlap.nc", [5, 6]),
        rain(tmp_path / "twice.nc", [7, 7]),
        rain(tmp_path / "renamed.nc", [7], name="snow"),
        rain(tmp_path / "inches.nc", [7], units="in/h"),
        rain(tmp_path / "shifted.nc", [7], lat=LAT + 1e-6),
        rain(tmp_path / "model.nc", [7], calendar="360_day"),
        mirror.folder / "land.nc",
        mirror.folder / "ship.nc",
        cut("cut3.nc", "NETCDF3_CLASSIC", -8),
        cut("cut4.nc", "NETCDF4", -8),
        cut("header.nc", "NETCDF3_CLASSIC", 60),
        cut("empty.nc", "NETCDF4", 0),
        tmp_path / "text.nc",
        tmp_path / "absent.nc",
        good,
    ]

    def refused(file):
        with pytest.raises(Refused):
            mirror.reference.ingest("rain", good, file)
        message = mirror.cluster.call("ingest", "rain", good, file, json=True).failed()
        assert file.name in message, f"the message does not name {file.name}: {message}"

    each_of(bad, refused)


def test_bad_commands(mirror, tmp_path, nothing_changes):
    grid, ship = mirror.folder / "rain.nc", mirror.folder / "ship.nc"
    (tmp_path / "ship.nc").write_bytes(ship.read_bytes())
    commands = [
        ["dataset", "create", "rain", "--like", ship],
        ["dataset", "create", "9lives", "--like", grid],
        ["dataset", "create", "../up", "--like", grid],
        ["dataset", "create", "new", "--like", grid, "--variables", "snow"],
        ["dataset", "create", "new", "--like", grid, "--halo-km", "-1"],
        ["dataset", "create", "new", "--like", grid, "--halo-time", "soon"],
        ["dataset", "alter", "absent", "--halo-km", "5"],
        ["ingest", "absent", grid],
        ["ingest", "ship", ship, tmp_path / "ship.nc"],
        ["delete", "rain", "--granule", "rain.nc"],
        ["delete", "ship", "--time", "2016-01-01", "2017-01-01"],
        ["delete", "rain", "--time", "2017-01-01", "2016-01-01"],
        ["delete", "rain"],
        ["run", tmp_path / "absent.yaml", "-o", tmp_path / "out.nc"],
        ["run", mirror.write(JOB), "-o", tmp_path / "absent" / "out.png"],
        ["dance"],
    ]
    each_of(commands, lambda command: mirror.cluster.call(*command).failed())


def test_bad_jobs(mirror):
    def join(**options):
        return {"join": {"p": {"dataset": "rain", "match": "cell", **options}}}

    entries = ["rain.rate", "1", "sum(rain.rate) + lat", "sum(max(rain.rate))", "sum(rain.snow)", "sum(snow.rate)"]
    entries += ["sum(rain.rate", "median(rain.rate)", "sum(1, 2)", "sum(2 ** 3)", "sum(least(1))"]
    entries += ["quantile(rain.rate, 1.5)", "quantile(rain.rate, lat)"]
    regions = [{"north": -90}, {"north": 90.1}, {"west": 180}, {"east": 181}, {"up": 1}]
    groups = [{"degrees": 0}, {"time": "week"}, {"trixel": 21}, {"trixel": 1, "degrees": 1}, {"regions": "no.geojson"}]
    changes = [
        *({"compute": {"x": entry}} for entry in entries),
        *({"region": GLOBE | region} for region in regions),
        *({"group": group} for group in groups),
        {"form": "rain"},
        {"from": "snow"},
        {"compute": {}},
        {"where": "sum(rain.rate) > 0"},
        {"time": ["2016-01-01", "2016-01-01"]},
        {"time": ["yesterday", "today"]},
        {"group": {"degrees": 10}, "compute": {"lat": "sum(rain.rate)"}},
        {"join": {"rain": {"match": "cell"}}},
        join(match="closest"),
        join(within="1 fortnight"),
        join(within="2h"),
        join(direction="sideways"),
        join(colour="red"),
        join(dataset="ship"),
        join(dataset="ship", match="nearest"),
        join(dataset="ship", match="nearest", km=-1),
        join(dataset="ship", match="radius", km=1),
        join(dataset="ship", match="radius", km=1, reduce="var"),
        join(dataset="ship", match="window", rows=0, columns=0, reduce="sum"),
    ]
    timeless = {"from": "land", "compute": {"x": "sum(land.rate)"}}
    others = [timeless | join(), timeless | {"group": {"time": "day"}}, {"from": "rain", "compute": JOB["compute"]}]
    each_of([*(JOB | change for change in changes), *others, "", "[1, 2]", "from: [unclosed"], mirror.refuses)


def test_a_failure_leaves_an_existing_result_as_it_was(mirror, tmp_path):
    output = tmp_path / "out.nc"
    output.write_text("precious")
    mirror.cluster.call("run", mirror.write(JOB | {"from": "snow"}), "-o", output).failed()
    assert list(tmp_path.iterdir()) == [output] and output.read_text() == "precious"


@pytest.mark.parametrize("token", ["wrong", ""])
def test_bad_tokens(mirror, tmp_path, token, nothing_changes):
    def refused(command):
        assert "token" in mirror.cluster.call(*command, json=True, env={"TRIXEL_TOKEN": token}).failed().lower()

    commands = [
        ["status"],
        ["ingest", "rain", rain(tmp_path / "a.nc", [9])],
        ["delete", "rain", "--time", "2016-01-01", "2017-01-01"],
        ["run", mirror.write(JOB), "-o", tmp_path / "out.nc"],
    ]
    each_of(commands, refused)
