"""The other fault tests have base tiles. A join of two sizes reads pages from neighbours, which may be lost too."""

import numpy as np

from harness.files import write_grid


def joined(driver, partner):
    return {
        "from": driver,
        "join": {"p": {"dataset": partner, "match": "radius", "km": 900, "within": "12h", "reduce": "sum"}},
        "time": ["2016-01-01", "2016-01-11"],
        "group": {"degrees": 30, "time": "day"},
        "compute": {"x": f"sum(p.v * {driver}.v)", "n": "count(p.v)"},
        "halo": "exchange",
        "reuse": False,
    }


def test_joins_of_two_sizes_survive_a_missed_write_a_wipe_and_the_loss_of_most_of_a_site(start_federation, random):
    federation = start_federation(2, 3)
    cluster = federation.cluster
    last, second, third = cluster.names(cluster.sites()[0])

    def grid(name, degrees, hours):
        lat, lon = np.arange(degrees / 2 - 60, 60, degrees), np.arange(degrees / 2 - 90, 90, degrees)
        values = {"v": random.random((len(hours), lat.size, lon.size))}
        return write_grid(federation.folder / f"{name}.nc", lat, lon, hours, values)

    def check():
        federation.check_all([joined("daily", "fine"), joined("fine", "daily")], node=last)

    federation.load("daily", grid("daily", 10, np.arange(0, 240, 24)), tiles="long")
    federation.load("fine", grid("fine", 6, np.arange(0, 240, 12)), tiles="base")
    check()

    cluster.kill(second)
    federation.ingest("daily", grid("newer", 10, np.arange(96, 168, 24)))
    check()

    # What it missed is on the third, in part as hinted copies.
    cluster.wipe(third)
    cluster.start(second, third)
    check()
    cluster.await_full_replication()

    cluster.kill(second)
    cluster.freeze(third)
    check()
