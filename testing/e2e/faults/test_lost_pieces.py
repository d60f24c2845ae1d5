"""A job needs a lost piece if it could see one of its cells, and only then. So lost cells can be ingested again."""

from pathlib import Path

import numpy as np
import pytest

from harness.cluster import Cluster
from harness.files import write_grid, write_swath
from harness.known import total_of, write_globe
from harness.mirror import Mirror, each_of

LAT, LON = np.arange(-85, 90, 10), np.arange(-175, 180, 10)


@pytest.fixture
def mirror(tmp_path):
    """One node, so that a piece has no other copy."""
    with Cluster(tmp_path / "cluster", sites=1, nodes_per_site=1, processors=2) as cluster:
        yield Mirror(cluster, tmp_path)


def test_a_job_needs_no_piece_whose_cells_in_its_time_were_replaced(mirror, tmp_path):
    cluster = mirror.cluster
    (name,) = cluster.names()
    mirror.load("rain", write_globe(tmp_path / "both.nc", 1, [0, 24]))
    cluster.kill(name)
    for segment in Path(cluster.node(name)["dir"]).glob("pieces/segments/*"):
        with open(segment, "r+b") as file:
            file.seek(200_000)
            file.write(bytes(50_000))
    cluster.start(name)
    job = mirror.write(total_of("rain"))
    cluster.call("run", job, "-o", tmp_path / "out.csv", timeout="2s").failed(3)

    mirror.ingest("rain", write_globe(tmp_path / "first.nc", 1, [0]))
    cluster.call("run", job, "-o", tmp_path / "out.csv", timeout="10s").succeeded()
    mirror.check(total_of("rain"))


def test_drivers_and_partners_need_only_the_units_that_they_can_see(mirror, tmp_path):
    """Each dataset has one batch, all in one bucket. It is lost whole, and one of its units is ingested again."""
    cluster = mirror.cluster
    noise = np.random.default_rng(0)

    def grid(name, hours, **options):
        values = noise.random((len(hours), len(LAT), len(LON)))
        return write_grid(tmp_path / name, LAT, LON, hours, {"v": values}, **options)

    def sums(name, hours):
        """As accumulations are, each step is dated by the end of its bounds."""
        return grid(name, hours, bounds=[[hour - 6, hour] for hour in hours])

    def track(name, lat, hour):
        return write_swath(tmp_path / name, [lat] * 3, [20] * 3, [hour] * 3, {"v": noise.random(3)})

    mirror.load("plain", grid("plain.nc", [3, 9]), halo_km=0, halo_time="0s")
    mirror.load("sums", sums("sums.nc", [6, 12]))
    mirror.load("tracks", track("north.nc", 50, 3), track("south.nc", -50, 3), track("later.nc", 50, 9))
    (name,) = cluster.names()
    cluster.kill(name)
    for segment in Path(cluster.node(name)["dir"]).glob("pieces/segments/*"):
        segment.unlink()
    cluster.start(name)
    mirror.ingest("plain", grid("plain.nc", [3]))
    mirror.ingest("sums", sums("sums.nc", [6]))
    mirror.ingest("tracks", track("north.nc", 50, 3))
    mirror.load("driver", grid("driver.nc", [3, 9]))

    def until(hour, source, **rest):
        return total_of(source, f"2016-01-01T{hour:02}:00:00") | rest

    def joined(hour, partner, **join):
        return until(hour, "driver", join={partner: join}, compute={"total": f"sum({partner}.v)"})

    def lacks_data(job):
        path = mirror.write(job)
        cluster.call("run", path, "-o", path.with_suffix(".csv"), timeout="2s").failed(3)

    north = {"south": 45, "north": 56, "west": 15, "east": 26}
    beyond_the_halo = {"match": "nearest", "km": 1500, "halo": "exchange"}
    mirror.check_all(
        [
            until(9, "plain"),
            until(12, "sums"),
            until(9, "tracks", region=north),
            joined(4, "plain", match="cell"),
            joined(4, "plain", within="5h", **beyond_the_halo) | {"region": north},
            joined(6, "sums", match="cell", within="bounds"),
            joined(6, "sums", match="trixel", level=0, within="bounds", reduce="mean"),
        ]
    )
    each_of(
        [
            until(10, "plain"),
            until(13, "sums"),
            until(9, "tracks"),
            until(10, "tracks", region=north),
            joined(4, "plain", match="cell", within="6h", halo="exchange"),
            joined(4, "plain", within="6h", **beyond_the_halo),
            joined(10, "sums", match="cell", within="bounds"),
            joined(10, "sums", match="trixel", level=0, within="bounds", reduce="mean"),
        ],
        lacks_data,
    )
