"""A tile that is too busy for its holders is scanned by other nodes of their site too, and no answer changes."""

import numpy as np
import pytest

from harness.cluster import eventually
from harness.files import write_swath

UNITS = "hours since 2015-01-01"
DAYS = ["2015-01-01", "2015-01-05"]
CITY = (48, 11)
MANY = [f"near{number}" for number in range(24)]


@pytest.fixture(scope="module")
def cluster_options():
    """No tile is large enough to be split, and the median node is none of a tile's three holders."""
    floors = {"split_floor": "1TB", "split_floor_load": "1s", "split_interval": "1s"}
    return {"sites": 1, "nodes_per_site": 7, **floors}


def swath(mirror, random, name, cells):
    lat, lon = (middle + random.uniform(-1, 1, cells) for middle in CITY)
    times = np.sort(random.uniform(0, 95, cells))
    return write_swath(mirror.folder / f"{name}.nc", lat, lon, times, {"wind": random.random(cells)}, units=UNITS)


def job(aliases=()):
    """Each join counts for much work, and takes little time with so few partners."""
    near = {"dataset": "masts", "match": "radius", "within": "1h", "reduce": "mean"}
    winds = " + ".join(f"{name}.wind" for name in ["city", *aliases])
    return {
        "from": "city",
        "time": DAYS,
        "group": {"degrees": 1, "time": "day"},
        "compute": {"all": f"sum({winds})"},
        "reuse": False,
    } | ({"join": {alias: near | {"km": 50} for alias in aliases}} if aliases else {})


def moved(report):
    return report["bytes"]["within_site"]["raw"] + report["bytes"]["within_site"]["halo"]


def test_a_busy_tile_is_lent_and_answers_stay_exact(mirror, random):
    cluster = mirror.cluster
    mirror.load("masts", swath(mirror, random, "masts", 300), halo_km=50, halo_time="1h")
    mirror.load("city", swath(mirror, random, "city", 400_000))
    first = mirror.run(job(MANY))
    assert moved(first) == 0

    eventually(lambda: moved(mirror.run(job(MANY))), "another node reads the tile")
    # Work decays, and the loans should outlast the checks.
    for _ in range(3):
        mirror.run(job(MANY))

    mirror.ingest("city", swath(mirror, random, "later", 1000))
    mirror.check(job(MANY[:1]), snapshot=first["snapshot"])

    [tile] = cluster.json("map", "--at={},{}".format(*CITY), "--time", "2015-01-03")["tiles"]
    cluster.kill(next(name for name in reversed(cluster.names()) if name not in tile["holders"]))
    mirror.check(job() | {"compute": {"middle": "quantile(city.wind, 0.5)"}})

    cluster.json("splitting", "off")
    mirror.ingest("city", swath(mirror, random, "last", 1000))
    assert moved(mirror.check(job())) == 0
