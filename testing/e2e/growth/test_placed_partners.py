"""Monthly data and large masks lie on their holders alone, and joins read them within a site."""

from pathlib import Path

import numpy as np

from harness.cluster import Cluster
from harness.files import write_grid
from harness.mirror import Mirror


def axis(first, last, count):
    return first + (np.arange(count) + 0.5) * (last - first) / count


def job(partner, **join):
    return {
        "from": "rain",
        "time": ["2020-01-01", "2020-03-01"],
        "halo": "exchange",
        "join": {partner: join},
        "group": {"time": "month"},
        "compute": {"x": f"sum(rain.v * {partner}.v)"},
    }


JOBS = [
    job("mask", match="cell"),
    job("monthly", match="cell", within="bounds"),
    job("monthly", match="nearest", km=400, within="bounds"),
    job("monthly", match="trixel", level=1, reduce="mean", within="bounds"),
]


def test_partners_are_on_their_holders_alone_and_survive_loss_and_rot(tmp_path, seed):
    random = np.random.default_rng(seed)
    months, days = np.array([[0, 31], [31, 60]]) * 24, np.arange(0, 60, 9) * 24

    def grid(name, rows, columns, times, **options):
        shape = (rows, columns) if times is None else (len(times), rows, columns)
        values = {"v": random.integers(0, 100, shape, np.int8)}
        lat, lon = axis(-60, 60, rows), axis(-90, 90, columns)
        return write_grid(tmp_path / f"{name}.nc", lat, lon, times, values, units="hours since 2020-01-01", **options)

    with Cluster(tmp_path / "cluster", sites=1, nodes_per_site=6, heap="1g", processors=2) as cluster:
        mirror = Mirror(cluster, tmp_path)
        mirror.load("mask", grid("mask", 2400, 3600, None), timeless=True)
        mirror.load("monthly", grid("monthly", 480, 720, months[:, 0], bounds=months))
        one_copy = sum(cluster.json("dataset", "show", name)["bytes"] for name in ("mask", "monthly"))
        assert 3 * one_copy <= cluster.segment_bytes() < 3.1 * one_copy

        mirror.load("rain", grid("rain", 20, 30, days))
        assert all(report["bytes"]["within_site"]["raw"] > 0 for report in mirror.check_all(JOBS[:2]))

        rotten, lost, *_ = cluster.names()
        for segment in Path(cluster.node(rotten)["dir"], "pieces", "segments").iterdir():
            with segment.open("r+b") as file:
                for place in range(5000, segment.stat().st_size, 5000):
                    file.seek(place)
                    file.write(b"rot")
        cluster.kill(lost)
        mirror.check_all(JOBS)
