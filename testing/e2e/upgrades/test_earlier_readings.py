"""Datasets whose files release 0.3.0 read otherwise keep their answers, and go on taking files and saves."""

import json

import numpy as np
import pytest
import xarray as xr

from answers.test_bounds_and_noleap import CAPS, LAT, around, ones
from answers.test_level_labels import write as write_levels
from harness.cluster import Cluster, concurrently
from harness.files import Stored, write_grid
from harness.mirror import Mirror
from harness.releases import RELEASE_0_3, built
from trixel_reference.files.formats import LIBRARY_LOCK

pytestmark = pytest.mark.usefixtures("one_jvm")

DAY = {"time": ["2016-01-01", "2016-01-02"]}
FEBRUARY = {"time": ["2016-02-01", "2016-03-01"]}
RING = {"type": "Polygon", "coordinates": [[[-180, 60], [-60, 70], [60, 70], [180, 60], [-180, 60]]]}
CELLS = DAY | {"from": "globe", "compute": {"x": "count(globe.v)"}}
PAIRED = DAY | {"from": "members", "join": {"p": {"dataset": "shuffled", "match": "cell"}}}
PAIRED |= {"for_each": {"k": "members.k"}, "compute": {"x": "max(abs(members.v - p.v))"}}
KEPT = {
    "model": FEBRUARY | {"from": "model", "compute": {"x": "max(days_in_month)"}},
    "caps": CELLS | {"join": {"caps": {"match": "cell"}}, "compute": {"x": "count(caps.v)"}},
    "marked": DAY | {"from": "marked", "compute": {"x": "max(marked.v)"}},
}
# By a word of the warning.
CHANGED = {
    "mod(lon, 360)": CELLS | {"where": "lon > 190"},
    "across the map": CELLS | {"group": {"regions": RING}},
    "levels pair": PAIRED,
}
SAVED = {
    name: {"from": name, "group": {"grid": name, "time": "day"}, "compute": {"x": f"max({name}.v)"}}
    for name in ("model", "caps")
}
SAVED["members"] = {key: PAIRED[key] for key in ("from", "for_each")} | {
    "group": {"grid": "members", "time": "day", "by": {"k": "each"}},
    "compute": {"x": "max(members.v)"},
}


def files_of(folder, day):
    def path(name):
        return folder / f"{name}-{day}.nc"

    hours, date = [24 * day], f"2016-01-0{day + 1}"
    marked = Stored(np.float64(np.float32([[[1, 2], [3, 1e20]]])), {"missing_value": 1e20})
    return {
        "globe": ones(path("globe"), LAT, hours=hours),
        "caps": ones(path("caps"), CAPS, hours=hours, cell_bounds={"lat": around(CAPS, 5)}),
        "model": ones(path("model"), [0, 1], [0, 1], [24 * day, 24 * (40 + day)], calendar="noleap"),
        "marked": write_grid(path("marked"), [0, 1], [0, 1], hours, {"v": marked}),
        "members": write_levels(path("members"), ["r1", "r2"], None, [1, 2], date),
        "shuffled": write_levels(path("shuffled"), ["r2", "r1"], None, [2, 1], date),
    }


def values(path):
    with LIBRARY_LOCK:
        return xr.load_dataset(path).x.values.tolist()


def test_they_keep_their_answers_and_go_on(tmp_path):
    earlier = built(RELEASE_0_3)
    folder, shape = tmp_path / "cluster", ["--sites", 1, "--nodes-per-site", 1, "--heap", "512m"]
    started = earlier("cluster", "up", "--dir", folder, *shape)
    assert started.returncode == 0, started.stderr
    with Cluster(folder, sites=1, nodes_per_site=1) as cluster:
        mirror, (node,) = Mirror(cluster, tmp_path), cluster.names()

        def by_earlier(*arguments):
            done = earlier(*arguments, "--json", env=cluster.env())
            assert done.returncode == 0, done.stdout + done.stderr
            return json.loads(done.stdout)

        def load(name):
            by_earlier("dataset", "create", name, "--like", first[name])
            by_earlier("ingest", name, first[name])

        def saving(name, day):
            days = {"time": [f"2016-01-0{day + 1}", f"2016-01-0{day + 2}"]}
            return "run", mirror.write(SAVED[name] | days), "--save", f"saved_{name}"

        def go_on(day, is_final):
            files = files_of(tmp_path, day)
            for name in SAVED:
                told = cluster.call("ingest", name, files[name]).succeeded().stderr
                assert ("earlier release" in told) == (name != "members"), told
                cluster.json(*saving(name, day))
            for name in *SAVED, "marked":
                told = earlier("ingest", name, files[name], env=cluster.env())
                assert ("Upgrade the client" in told.stderr, told.returncode) == ((True, 2) if is_final else (False, 0))
            assert "former-reading" in cluster.call("ingest", "marked", files["marked"]).failed()
            for name, job in KEPT.items():
                assert values(mirror.run(job)["output"]) == answers[name], name
            for word, job in CHANGED.items():
                report = mirror.run(job, snapshot=before[word]["snapshot"])
                assert values(report["output"]) == answers[word], word
                assert word in " ".join(report["warnings"])

        first = files_of(tmp_path, 0)
        concurrently(load, first)
        concurrently(lambda name: by_earlier(*saving(name, 0)), SAVED)
        before = {name: mirror.run(job) for name, job in (KEPT | CHANGED).items()}
        answers = {name: values(report["output"]) for name, report in before.items()}
        assert [answers[name] for name in ("model", "caps", "levels pair")] == [29, 648, 1]
        assert answers["marked"] > 1e19

        cluster.kill(node)
        cluster.start(node)
        go_on(1, is_final=False)
        for name in "model", "caps":
            assert "upgrade finalize" in cluster.call("dataset", "create", f"new_{name}", like=first[name]).failed()

        cluster.json("upgrade", "finalize")
        go_on(2, is_final=True)
        assert values(mirror.run(PAIRED)["output"]) == 0
        for name in "model", "caps":
            cluster.json("dataset", "create", f"new_{name}", like=first[name])
        cluster.json("ingest", "new_caps", first["caps"])
        joined = KEPT["caps"] | {"join": {"caps": {"dataset": "new_caps", "match": "cell"}}}
        assert values(mirror.run(joined)["output"]) == 288
