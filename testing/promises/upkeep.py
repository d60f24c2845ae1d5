"""Scenarios about what a federation does for itself: expiry, spare seats, full disks, and not being founded twice."""

import os
import random
import shutil
import time

import data
import jobs
from lab import SetupFailed, wait_for
from recorder import LOADED, in_parallel
from scenarios import USUAL_SHAPE, add_node, ask_each, meanwhile, scenario, scenario_on
from second_events import lose_and_return, voters, worst_loss

KEPT = 30  # seconds


def _must(command):
    if command["exit"] != 0:
        raise SetupFailed(f"{command['arguments']}: {command['reply']}")
    return command


def _replace(recorder, name):
    return _must(recorder.ingest(name, list(range(data.DATASETS[name].units))))


def _stored(faults):
    return sum(node["bytes_stored"] for node in faults.status()["nodes"])


def _bytes_of_timeless_grid(recorder) -> int:
    """Every node holds its last ingest, as 128 pieces with a header each (docs/reference/storage-format.md)."""
    replies = [r["reply"] for r in recorder.history if r.get("op") == "ingest" and r.get("dataset") == "m"]
    last = max(replies, key=lambda reply: reply.get("version", 0))
    return len(recorder.lab.nodes()) * (last["stored_bytes"] + 128 * 76)


def _outlive_their_versions(faults, recorder, site, two):
    """Jobs are submitted. All that they read is then replaced or dropped, expires, and is compacted, split and lost."""
    kinds = [kind for kind in jobs.KINDS if kind != "maps"]
    older = recorder.versions[len(recorder.versions) // 2]
    submitted = in_parallel(lambda kind: _must(recorder.submit(jobs.job(kind), via=site)), kinds)
    submitted.append(_must(recorder.submit(jobs.job("quantile"), older, via=site)))
    pinned = submitted[0]["reply"]["snapshot"]
    recorder.audit_before_expiry()
    superseded = min(write["began"] for write in in_parallel(lambda name: _replace(recorder, name), LOADED))
    _must(recorder.drop("p"))
    _must(recorder.create("p"))
    _must(recorder.ingest("p", [0, 1]))
    recorder.run(jobs.job("census-p"), pinned, expect="refused P51")
    _must(recorder.command("retention", "--keep-versions", f"{KEPT}s"))
    recorder.command("compaction", "--quiet", "0s", "--many", 5)
    faults.wipe(*site, *two)
    starting = meanwhile(faults.start, *site, *two)
    expired = wait_for(lambda: recorder.run(jobs.job("census-a"), pinned, expect="may fail")["exit"] == 2, KEPT + 90)
    recorder.measure("P49", "seconds by which a version expired early", KEPT - (recorder.now() - superseded), 0)
    recorder.measure("P40", "times that a version did not expire", int(not expired), 0)
    starting.result()
    recorder.split_each_size(9)
    faults.whole_within(120)
    rest = [name for name in faults.lab.nodes() if name not in site]
    other, more = faults.site_and_two(faults.draw.choice(rest))
    faults.wipe(*other, *more)
    in_parallel(lambda job: recorder.result(job, expect="goes on P50"), submitted)
    faults.recover()
    return submitted, pinned


def _write_and_read_as_versions_expire(faults, recorder, seconds):
    def work(name):
        draw, count = random.Random(f"{seed}/{name}"), data.DATASETS[name].units
        while recorder.now() < end:
            units = sorted({*draw.choices(range(count), k=4)})
            write = recorder.ingest(name, units)
            recorder.run(jobs.job(f"census-{name}"), expect="goes on P3")
            kind = draw.choice([kind for kind in jobs.KINDS if "join" in jobs.KINDS[kind]])
            recorder.run(jobs.job(kind, (3, 6)), write["reply"].get("version"), expect="may fail")

    seed, end = faults.draw.random(), recorder.now() + seconds
    working = meanwhile(in_parallel, work, LOADED)
    site, two = faults.site_and_two(faults.leader())
    time.sleep(seconds / 4)
    faults.freeze(*two)
    time.sleep(seconds / 4)
    faults.wipe(*site)
    faults.mend_all()
    working.result()


# The pieces of an ingest that has lost its node stay for `sweep_after`, which must end before the bytes are counted.
@scenario_on(*USUAL_SHAPE, "--sweep-after", "1m")
def expiry(faults, recorder, clients):
    """Versions and jobs are kept for seconds, through three covered losses, compaction, splits and a drop."""
    faults.let_work(10)
    clients.stop()
    try:
        submitted, pinned = _outlive_their_versions(faults, recorder, *faults.site_and_two(faults.leader()))
        _must(recorder.command("retention", "--keep-versions", "2s", "--keep-jobs", "15s"))
        _write_and_read_as_versions_expire(faults, recorder, 45)
        in_parallel(lambda job: recorder.result(job, expect="refused P49"), submitted[:3])
        in_parallel(lambda name: recorder.delete(name, list(range(24))), ["a", "b"])
        in_parallel(lambda granule: _must(recorder.delete("s", [granule])), range(data.DATASETS["s"].units))
        _must(recorder.delete("p", [0, 1]))
        faults.recover()
        needed = _bytes_of_timeless_grid(recorder)
        wait_for(lambda: _stored(faults) <= needed, 120, 2)
        recorder.measure("P52", "bytes stored once only the timeless grid is left", _stored(faults), needed)
        _must(recorder.command("retention", "--keep-versions", "7d", "--keep-jobs", "1d"))
        recorder.run(jobs.job("census-a"), pinned, expect="refused P40")
    finally:
        recorder.oldest = max(recorder.versions)
        recorder.submitted.clear()


@scenario
def spare_takes_the_seat(faults, recorder, clients):
    """No node of fifteen may be drained. A spare joins, and takes the seat of a voter that dies. That is removed and
    started again, and then comes a covered loss."""
    site = faults.sites()[0]
    old = faults.draw.choice(faults.of(site))
    recorder.command("member", "drain", "--no-wait", old, expect="refused P57")
    spare = add_node(faults, site)
    faults.whole_within(60)
    faults.kill(old)
    began = recorder.now()
    wait_for(lambda: spare in [node["name"] for node in voters(faults.status())], 90, 1)
    recorder.measure("P12", "seconds until the spare had the seat", recorder.now() - began, 75)
    _must(recorder.command("member", "drain", old))
    _must(recorder.command("member", "remove", old))
    with faults.mending("dead", [old]):
        faults.lab.start(old)
        recorder.run(jobs.job("census-a"), via=[old], timeout=5, expect="fails P58")
        recorder.ingest("a", [0], via=[old], timeout=5, expect="fails P58")
        stopped = wait_for(lambda: not faults.lab.alive(old), 30)
        recorder.measure("P58", "times that a removed node went on running", int(not stopped), 0)
        faults.lab.must("cluster", "remove-node", "--dir", faults.lab.cluster, old)
    lose_and_return(faults, recorder, worst_loss(faults, faults.status()))


@scenario
def wiped_founders(faults, recorder, clients):
    """The first node's site is cut off, wiped and started. It must not begin a federation of its own."""
    site = next(iter(faults.lab.nodes().values()))["site"]
    faults.cut_off(site)
    faults.wipe(*faults.of(site))
    faults.start(*faults.of(site))
    sample = data.write_files(recorder.lab.dir / f"like-{next(recorder.numbers)}", "m", [0], 0)[0]
    create = ["dataset", "create", "second", "--like", sample, "--timeless"]
    in_parallel(lambda name: recorder.command(*create, via=[name], timeout=8, expect="fails P10"), faults.of(site))


def _fill(disk, left):
    with (disk / f"filler-{left}").open("wb") as filler:
        size, step = 0, 1 << 30
        while step >= 4096:
            try:
                if shutil.disk_usage(disk).free - step < left and left:
                    raise OSError
                os.posix_fallocate(filler.fileno(), size, step)
                size += step
            except OSError:
                step //= 2


@scenario
def full_disks(faults, recorder, clients):
    """Another program fills the disks of a site and two more nodes: into their reserve, and then to the last block.
    Two of them are restarted so. Once there is room, the others suffer a covered loss. Needs root."""
    site, two = faults.site_and_two(faults.leader())
    full = site + two
    faults.give_volumes(*full)
    with faults.filling(full):
        for left in (100 << 20, 0):
            in_parallel(lambda name, left=left: _fill(faults.lab.disk(name), left), full)
            faults.let_work(15)
        ended = [name for name in full if not faults.lab.alive(name)]
        recorder.measure("P54", f"nodes that ended on a full disk {ended}", len(ended), 0)
        faults.kill(site[0], two[0])
        starting = meanwhile(faults.start, site[0], two[0])  # they wait for room
        ask_each(recorder, [site[0], site[1], two[0]])
        for name in full:
            for filler in faults.lab.disk(name).glob("filler-*"):
                filler.unlink()
        starting.result()
    if faults.recover():
        rest = [name for name in faults.lab.nodes() if name not in site]
        other, more = faults.site_and_two(faults.draw.choice(rest))
        faults.wipe(*other, *more)
        faults.let_work(3, 6)
