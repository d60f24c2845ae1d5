"""Scenarios in which the federation changes between an ingest's first copies and its commit."""

import csv
import json
import time

import numpy as np

import data
from lab import SetupFailed, wait_for
from recorder import TIMEOUT
from scenarios import add_node, meanwhile, remove_node, scenario_on
from second_events import recover_if_needed, settle

DAYS = 120
SIZE = "long"  # of its tiles


def with_links_of(mbit):
    return scenario_on(3, 5, "--round-trip-ms", 10, "--wan-mbit", mbit, "--no-compaction")


class LongIngest:
    """A grid of 124 MB that does not compress, and takes a minute or two over slow links. The judge ignores it."""

    def __init__(self, recorder):
        self.recorder, self.path = recorder, recorder.lab.dir / "long.nc"
        values = np.random.default_rng(0).integers(2**24, size=(DAYS, 360, 720), dtype="i4")
        self.sums = values.sum(axis=(1, 2), dtype="i8").tolist()
        data.write_daily_grid(self.path, values)
        if recorder.command("dataset", "create", "long", "--like", self.path, "--tiles", SIZE)["exit"] != 0:
            raise SetupFailed("the dataset was not created")

    def _stored(self):
        return sum(path.stat().st_size for path in self.recorder.lab.cluster.glob("**/*.segment"))

    def begin(self, via):
        """Returns the command's future once about a third of its six copies are stored."""
        third = self._stored() + 2 * self.path.stat().st_size
        ingest = meanwhile(self.recorder.write_aside, "ingest", "long", self.path, via=via, kill_after=600)
        if not wait_for(lambda: self._stored() > third or ingest.done(), 200, 0.2) or ingest.done():
            raise SetupFailed("the ingest was not caught on its way")
        return ingest

    def run(self, promise):
        """Asks for each day's sum."""
        job = self.recorder.lab.dir / "long.json"
        times = [data.iso(0), data.iso(DAYS * data.DAY)]
        job.write_text(
            json.dumps({"from": "long", "time": times, "group": {"time": "day"}, "compute": {"s": "sum(long.v)"}})
        )
        return self.recorder.command("run", job, "-o", "long.csv", expect=f"goes on {promise}")

    def check(self, promise):
        """Compares each day's sum."""
        result = self.recorder.lab.dir / "long.csv"
        if self.run(promise)["exit"] == 0:
            sums = [float(row["s"] or "nan") for row in csv.DictReader(result.read_text().splitlines())]
            right = sum(got == wanted for got, wanted in zip(sums, self.sums, strict=False))
            self.recorder.measure(promise, "days of the long ingest whose sums are wrong", DAYS - right, 0)


@with_links_of(25)
def long_ingest_loses_holders(faults, recorder, clients):
    """Two holders of a tile lose all of a long ingest, a third of the way in, and stay down. Once it is acknowledged,
    a covered loss takes the tile's four other holders."""
    site, other, home = faults.sites()
    holders = recorder.holders(SIZE)
    first, two = ([name for name in holders if name in faults.of(where)] for where in (other, home))
    long = LongIngest(recorder)
    # The first two go back to these disks, so that earlier writes, which owe them a copy, are not lost with them.
    settle(faults, clients)
    faults.back_up(*first)
    ingest = long.begin(faults.of(home))
    faults.roll_back(*first)
    lost_at = recorder.now()
    clients.working.set()
    ingest = ingest.result()
    if ingest["exit"] != 0 or ingest["ended"] < lost_at + 10:
        raise SetupFailed(f"the ingest did not succeed long after the loss: {ingest['reply']}")
    with faults.beyond_the_promise():
        faults.wipe(*faults.of(site), *two)
        faults.mend_all()
        recover_if_needed(faults, recorder, {})
        long.check("P5")


@with_links_of(10)
def long_ingest_outlives_map(faults, recorder, clients):
    """After a long ingest has stored its first days, their tiles are split, a holder is drained and removed, and
    another restarts. A covered loss follows the acknowledgement."""
    site, other, home = faults.sites()
    holders = recorder.holders(SIZE)
    old, restarted = (next(name for name in holders if name in faults.of(where)) for where in (other, site))
    ingest = (long := LongIngest(recorder)).begin(faults.of(home))
    add_node(faults, other)
    splitting = meanwhile(recorder.command, "split", "--at=25,-80", "--time", data.iso(0), "--tiles", SIZE)
    faults.kill(restarted)
    faults.start(restarted)
    remove_node(faults, recorder, old)
    splitting.result()
    if ingest.done():
        raise SetupFailed("the ingest ended before the changes")
    if ingest.result()["exit"] == 0:
        with faults.beyond_the_promise():
            faults.wipe(*faults.of(site), *(name for name in holders if name in faults.of(home)))
            long.check("P55")


@with_links_of(10)
def long_ingest_cut_off(faults, recorder, clients):
    """The coordinator's site is cut off from an ingest that is older than its timeout. The client knows the others."""
    home, *others = faults.sites()
    long = LongIngest(recorder)
    with clients.paused():
        began, ingest = recorder.now(), long.begin(faults.of(home) + faults.of(*others))
        time.sleep(max(0, began + TIMEOUT + 25 - recorder.now()))
        if ingest.done():
            raise SetupFailed("the ingest ended before the cut")
        faults.cut_off(home)
        if ingest.result()["exit"] == 0:
            faults.heal()
            long.check("P7")


@with_links_of(25)
def long_ingest_too_few_holders(faults, recorder, clients):
    """As `too-few-holders`, a third of the way through a long ingest. It may fail, but must then leave no cell."""
    long, leader = LongIngest(recorder), faults.leader()
    middle = faults.lab.nodes()[leader]["site"]
    home, far = (site for site in faults.sites() if site != middle)
    with clients.paused(), faults.beyond_the_promise():
        ingest = long.begin([*faults.of(home), leader])
        faults.cut_off(home, only_from=far)
        faults.kill(*[name for name in faults.of(middle) if name != leader][:3])
        harmed_at, ingest = recorder.now(), ingest.result()
        print(f"    exit {ingest['exit']}, {ingest['ended'] - harmed_at:.0f} s after the fault: {ingest['reply']}")
        faults.mend_all()
        if ingest["exit"] == 0:
            long.check("P5")
        elif ingest["reply"]["error"]["code"] == "TOO_FEW_COPIES":
            recorder.measure("P17", "cells that the failed ingest left", long.run("P7")["reply"]["cells_scanned"], 0)
