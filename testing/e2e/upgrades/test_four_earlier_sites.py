"""Of four equal sites that were founded in format 7, none holds every tile until the upgrade is finalized.

The stored folder is what release 7c17572e left of `cluster up --sites 4 --nodes-per-site 1` and `cluster down`.
"""

import numpy as np

from faults.test_bytes_between_sites import write_track
from harness.cluster import Cluster
from harness.files import write_swath
from harness.known import load, total_of, write_globe
from harness.mirror import Mirror
from harness.one_site import check_without_cells_crossing, load_jobs_that_need_one_site, slots_once_settled
from upgrades.test_earlier_releases import own_marks, unpack  # noqa: F401


def joined(driver, partner, reduce="mean", end="2016-01-02"):
    join = {"dataset": partner, "match": "trixel", "level": 0, "within": "1h", "reduce": reduce}
    return total_of("p", end) | {"from": driver, "join": {"p": join}}


def foreseen_and_counted(mirror, job):
    foreseen = mirror.cluster.json("explain", mirror.write(job))["bytes"]["cross_site"]
    return foreseen, mirror.run(job)["bytes"]["cross_site"]


def refusal_of(mirror, job, folder):
    return mirror.cluster.call("run", mirror.write(job), "-o", folder / "none.nc").failed(2)


def check_coarse_trixel_joins(mirror, folder):
    mirror.load("orbit", write_track(folder / "orbit.nc", 2000))
    mirror.load("seldom", write_globe(folder / "seldom.nc", 10, range(0, 24, 6)))
    load(mirror.cluster, "dense", write_track(folder / "dense.nc", 200_000))
    mirror.cluster.await_full_replication()
    mirror.check(joined("seldom", "orbit"), timeout="20s")
    mirror.check(joined("orbit", "seldom"), timeout="20s")

    foreseen, counted = foreseen_and_counted(mirror, joined("seldom", "dense"))
    # The join reads 15,000 cells. Totals for the grid's steps cross, and not one for each cell.
    assert counted["raw"] == counted["halo"] == 0 < counted["partial"] < min(15_000, foreseen), (counted, foreseen)

    # Between two tracks there is nothing to reduce by, and with a step a minute each total would be one cell.
    for driver in ("orbit", "often"):
        assert "halo: exchange" in refusal_of(mirror, joined(driver, "orbit"), folder)
    assert mirror.check(joined("orbit", "orbit") | {"halo": "exchange"})["bytes"]["cross_site"]["halo"] > 0


def check_that_the_estimate_counts_each_buckets_list_of_steps(mirror, folder):
    random, cells = np.random.default_rng(0), 100
    places, values = (random.uniform(-80, 80, cells), random.uniform(-180, 180, cells)), {"v": random.random(cells)}
    for name, hour in ("early", 0), ("late", 240):
        hours = np.linspace(hour, hour + 23, cells)
        load(mirror.cluster, name, write_swath(folder / f"{name}.nc", *places, hours, values))
    mirror.cluster.await_full_replication()

    foreseen, counted = foreseen_and_counted(mirror, joined("often", "early", "max"))
    assert foreseen / 3 < sum(counted.values()) < 3 * foreseen, (foreseen, counted)
    foreseen, counted = foreseen_and_counted(mirror, joined("often", "late", "max", "2016-03-01"))
    assert foreseen < 3 * sum(counted.values()), (foreseen, counted)


def test_jobs_fare_as_before_until_finalize_and_all_work_after_it(tmp_path):
    old = unpack("four-sites/7c17572e", tmp_path / "old")
    with Cluster(old / "cluster", sites=4, nodes_per_site=1, processors=2) as cluster:
        mirror = Mirror(cluster, tmp_path)
        running, unreduced, _, by_bounds = jobs = load_jobs_that_need_one_site(mirror, tmp_path)
        hours = np.r_[np.arange(24 * 60) / 60, 240, 246, 252, 258]
        load(cluster, "often", write_globe(tmp_path / "often.nc", 30, hours))
        assert len(set(slots_once_settled(cluster).values())) == 1

        check_coarse_trixel_joins(mirror, tmp_path)
        check_that_the_estimate_counts_each_buckets_list_of_steps(mirror, tmp_path)
        for job in running, unreduced:
            assert "no one site" in refusal_of(mirror, job, tmp_path)
        mirror.check(unreduced | {"with": {"s": total_of("rain") | {"group": {"degrees": 30}}}})
        mirror.check(by_bounds)

        cluster.json("upgrade", "finalize")
        slots_once_settled(cluster)
        check_without_cells_crossing(mirror, jobs, cluster.sites()[-1])
