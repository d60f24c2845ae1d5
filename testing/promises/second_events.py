"""Scenarios with two events for the catalog: an earlier loss, an old disk or a change of seats, and then a loss."""

import re
import time
from collections import Counter

import jobs
from judge import claims_covered_loss
from lab import SetupFailed, wait_for
from scenarios import (
    USUAL_SHAPE,
    add_node,
    ask_each,
    meanwhile,
    remove_node,
    roll_back_a_majority,
    scenario,
    scenario_on,
)

SEAT_IN_THE_LOG = rb"(%s)_[0-9a-f]{16}\x12.[\w.]+:\d"  # a seat and its address, in a Raft configuration


def voters(status):
    return [node for node in status.get("nodes", []) if node["voter"]]


def worst_loss(faults, status):
    """The site with the most seats, and two voters elsewhere that are up."""
    seats = Counter(node["site"] for node in voters(status))
    site = max(faults.sites(), key=lambda site: seats[site])
    others = [node["name"] for node in voters(status) if node["site"] != site and node["up"]]
    return faults.of(site) + faults.draw.sample(others, 2)


def lose_and_return(faults, recorder, lost):
    """These disks are lost, and every node is started. The catalog must return unaided."""
    with faults.beyond_the_promise():
        faults.wipe(*lost)
        faults.mend_all()
        back = faults.catalog_within(90)
        recorder.measure("P55", "times that the catalog did not return unaided from a covered loss", int(not back), 0)
        if not back:
            recorder.command("recover", expect="goes on P74")
        faults.whole_within(60)


def settle(faults, clients):
    """Lets all that is acknowledged get its six copies, which is what it takes to lose one more disk than promised."""
    clients.pause()
    if not faults.whole_within(60):
        raise SetupFailed("the federation is not whole")


def recover_if_needed(faults, recorder, claim):
    if not faults.catalog_within(10):
        recorder.measure(
            "P73", "times that `status` claimed to survive what ended the catalog", int(claims_covered_loss(claim)), 0
        )
        recorder.command("recover", expect="goes on P74")
    faults.whole_within(60)


@scenario
def lost_voter_then_site(faults, recorder, clients):
    """A voter's machine is lost. Later, so are a site and two nodes. All are replaced, and `recover` is run."""
    site, two = faults.site_and_two(faults.leader())
    first = faults.draw.choice([name for name in faults.lab.nodes() if name not in site + two])
    settle(faults, clients)
    faults.wipe(first)
    clients.working.set()
    faults.let_work(5)
    recorder.command("recover", expect="refused P74")
    claim = faults.status()
    with faults.beyond_the_promise():
        faults.after_acknowledgement()
        faults.wipe(*site, *two)
        faults.mend_all()
        recover_if_needed(faults, recorder, claim)
    faults.let_work(3, 6)


@scenario
def recover_from_one_survivor(faults, recorder, clients):
    """Eight voters acknowledge writes, and seven of them are lost, as one was before. `recover` is tried while the
    only one that knows is frozen, is killed as it runs, and is repeated."""
    site, other, third = (faults.of(site) for site in faults.sites())
    survivor, first = third[:2]
    settle(faults, clients)
    faults.wipe(first)
    faults.kill(*third[2:], *other[2:])
    clients.working.set()
    with faults.beyond_the_promise():
        faults.let_work(3, 8)
        claim = faults.status()
        faults.after_acknowledgement()
        faults.freeze(survivor)
        faults.wipe(*site, *other[:2])
        faults.start(*faults.nodes_that_are("dead"))
        others = [name for name in faults.lab.nodes() if name != survivor]
        recorder.command("recover", via=others, timeout=10, expect="fails P74")
        faults.thaw(survivor)
        recorder.command("recover", kill_after=faults.draw.uniform(1.5, 4), expect="may fail")
        recover_if_needed(faults, recorder, claim)
    faults.let_work(3, 6)


@scenario
def recover_then_old_seats(faults, recorder, clients):
    """Eight voters stop, one of them earlier, and are named as lost. After `recover` they return with their disks."""
    site, two = faults.site_and_two(faults.leader())
    first = faults.draw.choice([name for name in faults.lab.nodes() if name not in site + two])
    lost = [first, *site, *two]
    survivors = [name for name in faults.lab.nodes() if name not in lost]
    faults.kill(first)
    faults.let_work(3, 8)
    with faults.beyond_the_promise():
        faults.after_acknowledgement()
        faults.kill(*site, *two)
        wait_for(lambda: not faults.status().get("catalog_available"), 30)
        recorder.command("recover", "--lost", *lost, via=survivors, expect="goes on P74")
        ask_each(recorder, survivors[:2], 12)
        starting = meanwhile(faults.start, *lost)
        while not starting.done():
            ask_each(recorder, [first, site[0], survivors[0]], 12)
        ask_each(recorder, [*two, site[-1], survivors[-1]], 12)
        faults.whole_within(60)


@scenario_on(*USUAL_SHAPE)
def recover_then_loss(faults, recorder, clients):
    """Seven survivors are recovered, and all the lost machines but one are replaced. An ingest's pieces are stored, and
    then only a site and two nodes run. If they acknowledge it, or a delete, that must survive their loss."""
    site, other, third = (faults.of(site) for site in sorted(faults.sites()))
    first = third[-1]
    settle(faults, clients)
    with faults.beyond_the_promise():
        faults.wipe(first)
        faults.wipe(*site, other[-1], third[-2])
        wait_for(lambda: not faults.status().get("catalog_available"), 30)
        recorder.command("recover", "--lost", *faults.nodes_that_are("dead"), via=other[:3], expect="goes on P74")
        faults.start(*site, other[-1], third[-2])
        wait_for(lambda: sum(n["caught_up"] and not n["missing_pieces"] for n in faults.status()["nodes"]) == 14, 90, 1)
        time.sleep(15)
        faults.status()
        faults.kill(*other[3:], *third)
        faults.freeze(*site[3:])
        ingest = meanwhile(recorder.ingest, "a", [0, 1], via=site[:1], timeout=45, expect="may fail")
        time.sleep(20)
        faults.kill(other[2])
        faults.thaw(*site[3:])
        ingest.result()
        recorder.delete("b", [0, 1], via=site[:1], timeout=20, expect="may fail")
        faults.wipe(*site, *other[:2])
        faults.mend_all()
        recover_if_needed(faults, recorder, {})
        recorder.run(jobs.job("census-a"), expect="goes on P5")


@scenario
def restored_in_place(faults, recorder, clients):
    """As `rolled-back-majority`, but the old bytes are written into the files that are there."""
    roll_back_a_majority(faults, recorder, in_place=True)


@scenario
def restored_volumes(faults, recorder, clients):
    """As `rolled-back-majority`, with snapshots of whole file systems, which keep all inodes and times. Needs root."""
    roll_back_a_majority(faults, recorder, volumes=True)


@scenario
def restored_machines(faults, recorder, clients):
    """As `rolled-back-majority`, and the seven machines are rebooted."""
    roll_back_a_majority(faults, recorder, rebooted=True)


@scenario
def lost_voter_then_restored(faults, recorder, clients):
    """A voter's machine is lost. Later a site and two more machines are restored from backups, and `recover` is run."""
    site, two = faults.site_and_two(faults.leader())
    first = faults.draw.choice([name for name in faults.lab.nodes() if name not in site + two])
    settle(faults, clients)
    faults.back_up(*site, *two)
    faults.wipe(first)
    clients.working.set()
    faults.let_work(5)
    with faults.beyond_the_promise():
        faults.after_acknowledgement()
        faults.roll_back(*site, *two)
        faults.power_off(*site, *two)
        faults.mend_all()
        ask_each(recorder, [first, site[0], two[0]], 12)
        recover_if_needed(faults, recorder, {})
    faults.let_work(3, 6)


@scenario
def cold_backup(faults, recorder, clients):
    """All nodes go back to a cold backup, and a lost version's number is given again. Its full name must be refused,
    before `recover --restored` and after it, and one from before the backup must keep its answer."""
    everyone, job = list(faults.lab.nodes()), jobs.job("census-a")

    def ask_by_names():
        for site in faults.sites():
            recorder.run_again(lost, via=faults.of(site), expect="refused P79")
            recorder.run_again(kept, via=faults.of(site), expect="goes on P79")

    with clients.paused(), faults.beyond_the_promise():
        settle(faults, clients)
        kept = recorder.run(job, expect="goes on P7")
        faults.kill(*everyone)
        faults.back_up(*everyone)
        faults.start(*everyone)
        with recorder.history_to_be_lost():
            written, lost = recorder.ingest("a", [0, 1]), recorder.run(job)
        faults.roll_back(*everyone)
        faults.power_off(*everyone)
        faults.start(*everyone)
        if written["exit"] != 0 or lost["exit"] != 0:
            raise SetupFailed(f"there is no history to lose: {written['reply']}, {lost['reply']}")
        recorder.ingest("a", [0, 1], expect="goes on P6")
        ask_by_names()
        recorder.command("recover", "--restored", expect="goes on P82")
        recorder.ingest("a", [0, 1], expect="goes on P82")
        ask_by_names()
        faults.whole_within(60)


@scenario
def blackout(faults, recorder, clients):
    """Every machine loses power just after an acknowledgement, and a site and two more lose their disks."""
    site, two = faults.site_and_two(faults.leader())
    faults.after_acknowledgement()
    with faults.beyond_the_promise():
        faults.power_off(*faults.lab.nodes())
        lose_and_return(faults, recorder, site + two)


@scenario
def restored_without_witnesses(faults, recorder, clients):
    """Eight voters acknowledge writes. Seven stop; the eighth goes back to an old disk and meets the other seven."""
    site, other, third = (faults.of(site) for site in faults.sites())
    knowing, old, behind = site + other[:2], other[2], other[3:] + third
    faults.back_up(old)
    faults.kill(*behind)
    with faults.beyond_the_promise():
        faults.let_work(3, 8)
        faults.kill(*knowing, old)
        faults.roll_back(old, in_place=faults.draw.random() < 0.5)
        faults.start(old, *behind)
        for _ in range(2):
            ask_each(recorder, [old, behind[0], behind[-1]], 12)
        faults.mend_all()
        faults.whole_within(60)


@scenario
def swapped_disks(faults, recorder, clients):
    """Two nodes swap disks, and swap them back if they refuse. Then come a covered loss and a restart of all."""
    pair = faults.draw.sample(
        [name for name in faults.lab.nodes() if faults.lab.disk(name) not in faults.lab.mounts], 2
    )
    faults.swap_disks(*pair)
    with faults.mending("dead", pair):
        for name in pair:
            faults.lab.start(name)
        if not all(map(faults.lab.alive, pair)):
            faults.swap_disks(*pair)
            recorder.measure(
                "P62", "failed `start-node`s with the right disks", sum(map(bool, faults.lab.start(*pair))), 0
            )
    if not faults.recover():
        return
    spared = {faults.lab.nodes()[name]["site"] for name in pair}
    site = faults.of(next(site for site in faults.sites() if site not in spared))
    two = faults.draw.sample([name for name in faults.lab.nodes() if name not in site + pair], 2)
    with faults.beyond_the_promise():
        faults.kill(*faults.lab.nodes())
        lose_and_return(faults, recorder, site + two)


@scenario
def strike_when_whole(faults, recorder, clients):
    """Three voters get new disks. The moment that `status` claims to survive a covered loss, the others suffer one."""
    site, two = faults.site_and_two(faults.leader())
    renewed = faults.draw.sample([name for name in faults.lab.nodes() if name not in site + two], 3)
    faults.wipe(*renewed)
    starting, said = meanwhile(faults.start, *renewed), []
    if not wait_for(lambda: said.append(faults.status(site)) or claims_covered_loss(said[-1]), 180, 0):
        raise SetupFailed("`status` never made the claim")
    if said[-1]["fully_replicated"]:
        faults.wipe(*site, *two)
        starting.result()
        faults.let_work(5)
    else:
        with faults.beyond_the_promise():
            faults.wipe(*site, *two)
            starting.result()
            lose_and_return(faults, recorder, [])


@scenario
def drains_with_a_spare_down(faults, recorder, clients):
    """Two sites get a spare, and one spare stops. A voter of each site is drained. Then the worst covered loss."""
    site, other, _ = faults.sites()
    old = [faults.draw.choice(faults.of(site)), faults.draw.choice(faults.of(other))]
    stopped, new = add_node(faults, site), add_node(faults, other)
    faults.whole_within(60)
    faults.kill(stopped)
    recorder.command("member", "drain", "--no-wait", *old)
    wait_for(lambda: new in [node["name"] for node in voters(faults.status())], 45, 1)
    faults.after_acknowledgement()
    lose_and_return(faults, recorder, worst_loss(faults, faults.status()))
    for name in old:
        remove_node(faults, recorder, name)


@scenario
def seats_change_unseen(faults, recorder, clients):
    """A voter is stopped while three others get new seats. Its whole site then misses writes, and a covered loss leaves
    the newest log on those new seats alone."""
    site, other, absent = (faults.of(site) for site in faults.sites())
    faults.kill(absent[0])
    faults.wipe(*other[:3])
    faults.start(*other[:3])
    wait_for(
        lambda: (
            sum(node["caught_up"] and not node["missing_pieces"] for node in voters(faults.status()) if node["up"])
            == 14
        ),
        60,
        1,
    )
    faults.let_work(8, 4)
    with faults.beyond_the_promise():
        faults.kill(*absent[1:])
        faults.let_work(3, 6)
        lose_and_return(faults, recorder, site + other[3:])


@scenario
def crash_while_seating(faults, recorder, clients):
    """A site and two nodes get new disks, and every node is killed while their seats are being changed."""
    site, two = faults.site_and_two()
    faults.wipe(*site, *two)
    changing = faults.watch_logs("Giving the seat")
    with faults.beyond_the_promise():
        with faults.mending("dead", site + two):
            starting = meanwhile(faults.lab.start, *site, *two)
            if not changing(90):
                raise SetupFailed("no seat was changed")
        time.sleep(faults.draw.uniform(0, 1))
        faults.kill(*faults.lab.nodes())
        starting.result()
        lose_and_return(faults, recorder, [])


def _grow_to_three_sites(faults):
    for site in ("fjordvik", "oakmere"):
        faults.lab.run("cluster", "add-node", "--dir", faults.lab.cluster, "--site", site, limit=60)


def _survives_a_site(faults):
    return "one whole site" in faults.status().get("survives", "")


@scenario_on(1, 1, "--round-trip-ms", 120)
def new_voter_crashes(faults, recorder, clients):
    """One node grows to three sites. The first newcomer is killed as soon as the Raft log gives it a seat."""
    (first,) = faults.lab.nodes()
    seat, found = re.compile(SEAT_IN_THE_LOG % b"fjordvik-1|oakmere-1"), []

    def seated():
        for segment in faults.lab.disk(first).rglob("log_inprogress_*"):
            found.extend(seat.findall(segment.read_bytes().rstrip(b"\0")))
        return found

    with faults.beyond_the_promise():
        growing = meanwhile(_grow_to_three_sites, faults)
        if not wait_for(seated, 120, 0.005):
            raise SetupFailed("no new seat appeared in the log")
        faults.kill(found[0].decode())
        growing.result()
        lose_and_return(faults, recorder, [])


@scenario_on(1, 1, "--round-trip-ms", 40)
def restored_first_node(faults, recorder, clients):
    """One node grows to three sites, and is then restored, with its configuration, to when it was alone."""
    (first,) = faults.lab.nodes()
    configuration = faults.lab.cluster / "config" / f"{first}.yaml"
    alone = configuration.read_text()
    faults.back_up(first)
    _grow_to_three_sites(faults)
    if not (wait_for(lambda: _survives_a_site(faults), 100, 1) and faults.whole_within(60)):
        raise SetupFailed("the federation did not grow")
    faults.let_work(3, 6)
    faults.roll_back(first, in_place=faults.draw.random() < 0.5)
    configuration.write_text(alone)
    faults.start(first)
    for _ in range(2):
        ask_each(recorder, list(faults.lab.nodes()), 12)


@scenario_on(3, 1, "--round-trip-ms", 40)
def join_during_drain(faults, recorder, clients):
    """A fourth site's node is stopped while a site is drained and another grows. Then the largest site is lost."""
    grown, drained, _ = faults.sites()
    fourth = add_node(faults, "newhaven")
    with faults.beyond_the_promise():
        faults.kill(fourth)
        recorder.command("member", "drain", "--no-wait", drained, expect="may fail")
        faults.lab.run("cluster", "add-node", "--dir", faults.lab.cluster, "--site", grown)
        faults.start(fourth)
        faults.let_work(30)
        faults.whole_within(60)
    recorder.measure("P76", "times that it no longer survived a site", int(not _survives_a_site(faults)), 0)
    lose_and_return(faults, recorder, faults.of(grown))
