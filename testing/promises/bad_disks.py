"""Scenarios in which a disk fails while its node lives."""

import time

import data
from bad_requests import write_large_grid
from faults import Faults
from judge import DISK_NOTICED
from lab import SetupFailed, wait_for
from recorder import Clients, Recorder
from scenarios import USUAL_SHAPE, add_node, remove_node, scenario, scenario_on
from second_events import lose_and_return, settle

FIRST_SCRUB = 60  # seconds from a node's start to the end of its first scrub, with room to spare


def _holders_by_site(faults, recorder):
    """One tile's holders: two at each site."""
    holders = recorder.holders(recorder.sizes["a"], 3 * data.DAY)
    return [[name for name in faults.of(site) if name in holders] for site in faults.sites()]


@scenario
def read_errors_on_last_copies(faults, recorder, clients):
    """A covered loss leaves a tile two copies. Reads of both fail, also as the lost nodes return. Needs `strace`."""
    lost, two, last = _holders_by_site(faults, recorder)
    wiped = faults.of(faults.lab.nodes()[lost[0]]["site"]) + two
    faults.wipe(*wiped)
    with faults.beyond_the_promise():
        with faults.read_errors(*last):
            time.sleep(25)
            faults.start(*wiped)
            time.sleep(10)
        faults.kill(*last)
        faults.mend_all()
        faults.whole_within(90)


@scenario
def vanished_and_rotten_pieces(faults, recorder, clients):
    """Of a tile's two holders at a site, one has its files deleted and one has bits flipped, as they run. They must
    mend that unaided, since the four other copies are then lost."""

    def copied():
        return {node["name"]: node["repaired"]["pieces"] for node in faults.status().get("nodes", [])}

    lost, two, (robbed, rotten) = _holders_by_site(faults, recorder)
    settle(faults, clients)
    before = copied()
    recorder.note(type="fault", what="delete and rot the pieces of", nodes=[robbed, rotten], began=recorder.now())
    for segment in faults.segments(robbed):
        segment.unlink()
    for segment in faults.segments(rotten):
        with segment.open("r+b") as file:
            for offset in [faults.draw.randrange(size) for size in [segment.stat().st_size] * 20 if size]:
                file.seek(offset)
                byte = file.read(1)[0]
                file.seek(offset)
                file.write(bytes([byte ^ 1]))
    clients.working.set()
    mended = wait_for(lambda: all(copied().get(name, 0) > before[name] for name in (robbed, rotten)), 120, 2)
    recorder.measure("P11", "times that damaged pieces were not copied again within 120 s", int(not mended), 0)
    faults.let_work(45)  # two more rounds of the scrub
    if mended and faults.whole_within(120):
        lose_and_return(faults, recorder, faults.of(faults.lab.nodes()[lost[0]]["site"]) + two)


@scenario_on(*USUAL_SHAPE, "--disks", 3, "--racks", 3)
def lost_piece_disks(faults: Faults, recorder: Recorder, clients: Clients) -> None:
    """A site and two more nodes each lose two of three disks as they run. Once `status` says that all is copied again,
    another site and two nodes are wiped. Then the lost disks are replaced by empty ones."""

    def failed() -> int:
        return sum(disk["state"] == "failed" for node in faults.status().get("nodes", []) for disk in node["disks"])

    site, two = faults.site_and_two()
    lost = [disk for name in site + two for disk in faults.draw.sample(faults.lab.folders(name)[1:], 2)]
    faults.let_work(10)
    faults.after_acknowledgement()
    recorder.note(type="fault", what="take two disks from", nodes=site + two, began=recorder.now())
    for number, disk in enumerate(lost):
        disk.rename(faults.lab.dir / f"lost-disk-{number}")
        disk.mkdir()
    known = wait_for(lambda: failed() == len(lost), DISK_NOTICED, 1)
    recorder.measure("P72", "times that `status` did not name every failed disk", int(not known), 0)
    faults.let_work(10)
    if faults.recover():
        spared = [name for name in faults.lab.nodes() if name not in site + two]
        other = faults.of(faults.lab.nodes()[faults.draw.choice(spared)]["site"])
        faults.wipe(*other, *faults.draw.sample([name for name in spared if name not in other], 2))
        faults.let_work(5)
    for disk in lost:
        (disk / "new-disk").touch()
    faults.recover()
    taken = wait_for(lambda: not failed(), DISK_NOTICED, 1)
    recorder.measure("P72", "times that a new disk was not taken", int(not taken), 0)
    faults.let_work(5)


def _outlast(faults):
    time.sleep(DISK_NOTICED + 1)
    faults.status()
    time.sleep(5)


def _follower(faults):
    leader = faults.leader()
    return faults.draw.choice([name for name in faults.lab.nodes() if name != leader])


@scenario
def dead_disk(faults, recorder, clients):
    """A follower's disk gives only errors for over a minute. Work must go on, and `status` must know. It must also know
    of the disk of a node without a vote, while nothing is written. Needs root."""

    def holds_its_share():
        status = faults.status()
        row = next((node for node in status.get("nodes", []) if node["name"] == spare), {})
        settled = status.get("fully_replicated") and not status["rebalancing"]["copies_to_make"]
        return settled and row.get("slots") and not row["voter"]

    victim = _follower(faults)
    faults.give_volumes(victim)
    with faults.dead_volume(victim):
        _outlast(faults)
    faults.recover()
    spare = add_node(faults, faults.sites()[0])
    faults.give_volumes(spare)
    with clients.paused():
        grid = recorder.lab.dir / "ballast.nc"
        write_large_grid(grid)
        recorder.command("dataset", "create", "ballast", "--like", grid, expect="may fail")
        recorder.write_aside("ingest", "ballast", grid)
        if not wait_for(holds_its_share, 180, 1):
            raise SetupFailed("the spare did not get its share, or got a vote")
        # The scrub would find the errors. But after its first pass over so much data, it rests for minutes.
        faults.kill(spare)
        faults.start(spare)
        time.sleep(FIRST_SCRUB)
        with faults.dead_volume(spare):
            _outlast(faults)
    faults.recover()
    faults.give_up_volume(spare)
    remove_node(faults, recorder, spare)


@scenario
def hung_disk(faults, recorder, clients):
    """A follower's disk hangs for over a minute. Work must go on, and `status` must know. Needs root."""
    victim = _follower(faults)
    faults.give_volumes(victim)
    with faults.hung_volume(victim):
        _outlast(faults)


@scenario_on(3, 1, "--round-trip-ms", 40)
def hung_leader_disk(faults, recorder, clients):
    """The leader's disk hangs for over a minute. Work must go on, and `status` must know. Needs root."""
    for name in faults.lab.nodes():
        faults.give_volumes(name)
    with faults.hung_volume(faults.leader()):
        _outlast(faults)
