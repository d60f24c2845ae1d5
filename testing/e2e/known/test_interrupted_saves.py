"""The node of a save dies while it stores the result."""

import re

from harness.known import chance, known_bug, load, promise, running, within, write_globe


def hours(start, end):
    return {"from": "obs", "time": [start, end], "group": {"time": "hour"}, "compute": {"v": "mean(obs.v)"}}


@known_bug("B1302", strict=False)
def test_a_first_save_that_failed_leaves_its_name_free(federation, tmp_path):
    mirror = federation(1, 1)
    cluster = mirror.cluster
    load(cluster, "obs", write_globe(tmp_path / "obs.nc", 30))
    job = mirror.write(hours("2016-01-01", "2019-01-01"))
    with running(cluster, "run", job, "--save", "means", "--timeout", "5s") as saving:
        chance(within(60, lambda: cluster.call("dataset", "show", "means").status == 0), "the save began")
        cluster.kill(*cluster.names())
        chance(saving.wait() != 0, "the save was under way")
    cluster.start(*cluster.names())
    corrected = mirror.write(hours("2016-01-01", "2016-01-02") | {"group": {"time": "day"}})
    promise(within(20, lambda: cluster.call("run", corrected, save="means").status == 0), "The name is still taken.")


@known_bug("B1303", strict=False)
def test_a_long_save_does_not_conflict_with_those_of_other_periods(federation, tmp_path):
    mirror = federation(3, 1, heap="768m", processors=1)
    cluster, (*failing, last) = mirror.cluster, mirror.cluster.names()
    load(cluster, "obs", write_globe(tmp_path / "obs.nc", 30))

    def save_day(day, node):
        cluster.json("run", mirror.write(hours(f"2015-01-0{day}", f"2015-01-0{day + 1}")), save="means", node=node)

    def has_fetched(node):
        return re.search("was fetched from this node", (cluster.folder / "logs" / f"{node}.log").read_text())

    save_day(1, last)
    job = mirror.write(hours("2016-01-01", "2020-01-01"))
    with running(cluster, "run", job, "--save", "means", "--timeout", "5s", nodes=[*failing, last]) as saving:
        for day, node in enumerate(failing, 2):
            chance(within(60, lambda node=node: has_fetched(node)), "the save was at the next node")
            save_day(day, last)
            chance(saving.poll() is None, "the save was under way")
            cluster.kill(node)
            cluster.start(node)
        told = saving.communicate()[1]
    promise("Others keep saving" not in told, told)
