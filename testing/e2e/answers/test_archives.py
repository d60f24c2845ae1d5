"""An archive loads with one command. A repeat stores what is new or changed, and lists what it refuses."""

import json
import os
import shutil
import subprocess

import numpy as np
import pytest

from harness.cluster import REPOSITORY, eventually
from harness.files import write_swath
from harness.samples import ask, grid, save

pytestmark = pytest.mark.usefixtures("one_jvm")


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1}


@pytest.fixture(scope="module")
def state(mirror):
    return mirror.folder / "state"


@pytest.fixture
def load(mirror, state):
    """Returns the report, having checked that the exit status says whether any file was refused."""

    def run(name, *paths, **options):
        env = {"XDG_STATE_HOME": str(state)}
        outcome = mirror.cluster.call("ingest", name, *paths, incremental=True, json=True, env=env, **options)
        report = json.loads(outcome.stdout)
        assert (outcome.status, "error" in report) == ((2, True) if report["refused"] else (0, False))
        return report

    return run


def day(path, number, value=1.0, **attributes):
    path.parent.mkdir(parents=True, exist_ok=True)
    data = grid(np.full((1, 2, 2), value), [24 * number], **attributes)
    return save(data, path, encoding={"v": {"fletcher32": True}})


def archive(mirror, name, folder, days):
    files = [day(folder / f"{number // 10}" / f"{number:03}.nc", number) for number in range(days)]
    mirror.cluster.json("dataset", "create", name, like=files[0])
    return files


def counts(report):
    return report["files"], report["skipped"], [os.path.basename(each["file"]) for each in report["refused"]]


def test_folders_and_wildcards_are_one_version(mirror, tmp_path):
    archive(mirror, "whole", tmp_path, 25)
    odd = ["with space.nc", "-dash.nc", "[1].nc", "größe 雨.nc", "new\nline.nc", "CAPITALS.NC", "no-ending", "50%s.nc"]
    for number, name in enumerate(odd, 25):
        day(tmp_path / "odd" / name, number)
    grid(np.ones((1, 2, 2)), [24 * 40]).to_zarr(tmp_path / "odd" / "store", consolidated=False)
    for stray in ("README", "0/000.nc.md5", "0/._000.nc", ".ipynb_checkpoints/a.nc"):
        (tmp_path / stray).parent.mkdir(exist_ok=True)
        (tmp_path / stray).write_text("GRIB and NetCDF files of rain")
    (tmp_path / "odd" / "loop").symlink_to(tmp_path)

    before = mirror.cluster.status()["version"]
    report = mirror.cluster.json("ingest", "whole", tmp_path, tmp_path / "0")
    assert (report["version"], report["files"], ask(mirror, "whole", "sum(@.v)")) == (before + 1, 34, [4 * 34])
    assert report["strays"] == [str(tmp_path / "0/000.nc.md5"), str(tmp_path / "README")]
    for pattern, files in {"?/0?3.nc": 3, "**/01[0-4].nc": 5, "{0,2}": 15, "odd/[1].nc": 1}.items():
        assert mirror.cluster.json("ingest", "whole", tmp_path / pattern)["cells"] == 4 * files
    assert "matches no file" in mirror.cluster.call("ingest", "whole", tmp_path / "*.grib").failed()

    (tmp_path / "1/011.nc").write_text("<html>Please log in</html>")
    version = mirror.cluster.status()["version"]
    assert "011.nc" in mirror.cluster.call("ingest", "whole", tmp_path).failed()
    assert mirror.cluster.status()["version"] == version


def test_bad_files_are_listed_and_the_rest_is_stored(mirror, load, tmp_path):
    files = archive(mirror, "mixed", tmp_path, 20)
    files[2].write_bytes(b"")
    files[3].write_bytes(files[3].read_bytes()[:-100])
    for damaged in files[5:7]:
        value = np.float64(7.25).tobytes()
        damaged.write_bytes(day(damaged, files.index(damaged), 7.25).read_bytes().replace(value, bytes(8), 1))
    day(files[8], 8, units="K")
    shutil.copy(files[9], tmp_path / "copy.nc")
    (tmp_path / "gone.nc").symlink_to("nothing")

    report = load("mixed", tmp_path)
    causes = {"002.nc": "empty", "003.nc": "truncated", "005.nc": "damaged", "006.nc": "damaged", "008.nc": "'K'"}
    causes |= {"009.nc": "copy.nc", "copy.nc": "009.nc", "gone.nc": "no such file"}
    assert counts(report) == (14, 0, list(causes))
    assert all(cause in each["message"] for cause, each in zip(causes.values(), report["refused"], strict=True))
    assert ask(mirror, "mixed", "sum(@.v)") == [4 * 14]

    for number in (2, 3, 5, 6, 8):
        day(files[number], number)
    for name in ("copy.nc", "gone.nc"):
        (tmp_path / name).unlink()
    assert counts(load("mixed", tmp_path)) == (6, 14, [])
    assert ask(mirror, "mixed", "sum(@.v)") == [4 * 20]


def test_only_what_is_stored_and_unchanged_is_skipped(mirror, load, state, tmp_path):
    files = archive(mirror, "kept", folder := tmp_path / "archive", 12)
    grid(np.ones((1, 2, 2)), [24 * 12]).to_zarr(store := folder / "a.zarr", consolidated=False)
    assert counts(load("kept", folder)) == (13, 0, [])
    version = mirror.cluster.status()["version"]
    assert counts(load("kept", folder)) == (0, 13, []) and mirror.cluster.status()["version"] == version

    status = files[0].stat()
    files[0].write_bytes(day(tmp_path / "other.nc", 0, 2.0).read_bytes())
    os.utime(files[0], ns=(status.st_atime_ns, status.st_mtime_ns))
    assert files[0].stat().st_size == status.st_size
    grid(np.full((1, 2, 2), 3.0), [0]).drop_vars(["time", "lat", "lon"]).to_zarr(store, mode="r+", consolidated=False)
    mirror.cluster.json("delete", "kept", "--time", "2020-01-04", "2020-01-05")
    mirror.cluster.json("ingest", "kept", day(tmp_path / "other.nc", 5, 100.0))
    assert counts(load("kept", folder)) == (4, 9, [])
    assert ask(mirror, "kept", "sum(@.v)") == [4 * (11 + 2 + 3)]

    assert counts(load("kept", folder, ignore="anything")) == (13, 0, [])
    record = state / "trixel" / "kept.ingested"
    record.write_bytes(record.read_bytes()[:-3])
    assert counts(load("kept", folder, ignore="anything")) == (1, 12, [])
    mirror.cluster.json("dataset", "drop", "kept", yes=True)
    mirror.cluster.json("dataset", "create", "kept", like=files[0])
    assert counts(load("kept", folder, ignore="anything")) == (13, 0, [])


def test_a_load_that_is_killed_goes_on_from_a_whole_bucket(mirror, load, state, tmp_path):
    archive(mirror, "killed", tmp_path, 60)
    command = [REPOSITORY / "trixel", "ingest", "killed", tmp_path, "--incremental", "--commit-every", "0s"]
    record = state / "trixel" / "killed.ingested"
    with subprocess.Popen(command, env=os.environ | mirror.cluster.env() | {"XDG_STATE_HOME": str(state)}) as running:
        eventually(lambda: record.exists() and record.stat().st_size, "a group is stored", pause=0.001)
        running.kill()
    files, skipped, _ = counts(load("killed", tmp_path))
    assert 0 < skipped == 60 - files
    assert (np.datetime64("2020-01-01").astype(int) + skipped) % 4 == 0 or files == 0
    assert ask(mirror, "killed", "sum(@.v)") == [4 * 60]


def test_files_that_overlap_need_a_rule(mirror, load, tmp_path):
    def run(number):
        return save(grid(np.full((3, 2, 2), number + 1.0), 2 * number + np.arange(3)), tmp_path / f"run{number}.nc")

    mirror.cluster.json("dataset", "create", "runs", like=run(0))
    assert counts(load("runs", tmp_path)) == (1, 0, [])
    run(1), run(2)
    assert "--keep-last" in load("runs", tmp_path)["refused"][0]["message"]
    for _ in range(2):
        load("runs", tmp_path, keep_last=True)
        assert ask(mirror, "runs", "mean(@.v)", hours=7) == [1, 1, 2, 2, 3, 3, 3]
    assert counts(load("runs", tmp_path, keep_last=True)) == (0, 3, [])
    (tmp_path / "run2.nc").unlink()
    mirror.cluster.json("delete", "runs", "--time", "2020-01-01T04:00", "2020-01-02")
    assert counts(load("runs", tmp_path, keep_last=True)) == (1, 1, [])
    assert ask(mirror, "runs", "mean(@.v)", hours=5) == [1, 1, 2, 2, 2]


def test_what_only_a_node_refuses_is_found_among_granules(mirror, load, tmp_path):
    def granule(path, hour):
        return write_swath(path, [1, 2], [1, 2], [hour, hour + 0.1], {"v": np.ones(2)}, units="hours since 2020-01-01")

    mirror.load("orbits", granule(tmp_path / "3.nc", 500))
    for number in range(7):
        granule(tmp_path / "archive" / f"{number}.nc", number)
    report = load("orbits", tmp_path / "archive")
    assert counts(report) == (6, 0, ["3.nc"]) and "--replace" in report["refused"][0]["message"]
    assert counts(load("orbits", tmp_path / "archive", replace=True)) == (1, 6, [])
    assert ask(mirror, "orbits", "count(@.v)") == [14]
