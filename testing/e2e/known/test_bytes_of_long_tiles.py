"""What crosses between sites, where a site lacks some long tiles."""

import numpy as np

from harness.files import write_grid
from harness.known import known_bug, load, promise


@known_bug("B1080", strict=False)
def test_a_halo_from_another_site_has_only_cells_in_reach(federation, tmp_path):
    mirror = federation(3, 3, round_trip_ms=10)
    cluster, lat, lon = mirror.cluster, np.arange(-89.25, 90, 1.5), np.arange(-179.25, 180, 1.5)
    fields = {name: np.random.default_rng(1).random((64, len(lat), len(lon)), "f4") for name in "tuvq"}
    file = write_grid(tmp_path / "air.nc", lat, lon, range(64), fields, units="days since 2016-02-01")
    load(cluster, "air", file, tiles="long")
    cluster.await_full_replication()
    left, *dead = cluster.names(cluster.sites()[-1])
    cluster.kill(*dead)
    job = {"from": "air", "time": ["2016-03-01", "2016-03-02"], "halo": "exchange", "compute": {"t": "mean(near.t)"}}
    job["join"] = {"near": {"dataset": "air", "match": "radius", "km": 1000, "reduce": "mean"}}

    for south, west in (-37, -136), (-37, -46), (-37, 44), (-37, 134), (35, -136), (35, -46), (35, 44), (35, 134):
        region = {"south": south, "north": south + 3, "west": west, "east": west + 3}
        crossed = mirror.run(job | {"region": region}, node=left)["bytes"]["cross_site"]["halo"]
        promise(crossed < 50_000, f"A job that can reach some 200 values fetched {crossed} bytes.")


@known_bug("B1159", strict=False)
def test_explain_counts_a_partners_tiles_of_another_size(federation, tmp_path):
    mirror = federation(4, 1, heap="384m")
    cluster, axis = mirror.cluster, np.arange(2.0, 88, 2)
    for number, west in enumerate([0, 90, -180, -90]):
        file = write_grid(tmp_path / "a.nc", axis, axis + west, 24 * np.arange(8), {"v": np.ones((8, 43, 43))})
        driver, partner = f"long{number}", f"base{number}"
        load(cluster, driver, file, tiles="long")
        load(cluster, partner, file, tiles="base")
        job = {
            "from": driver,
            "time": ["2016-01-01", "2016-01-09"],
            "join": {partner: {"match": "cell"}},
            "reuse": False,
        }
        job["region"] = {"south": 1, "north": 89, "west": west + 1, "east": west + 89}
        job |= {"group": {"degrees": 2, "time": "day"}, "compute": {"d": f"mean({driver}.v * {partner}.v)"}}
        for node in cluster.names():
            if cluster.json("explain", mirror.write(job), node=node)["bytes"]["cross_site"] == 0:
                crossed = mirror.run(job, node=node)["bytes"]["cross_site"]
                promise(not any(crossed.values()), f"The estimate was 0, and {crossed} crossed.")
