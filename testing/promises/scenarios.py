"""What is done to the federation while the clients work. It is whole before a scenario, and mended after it."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import data
import jobs
from lab import SetupFailed, wait_for
from recorder import in_parallel

SCENARIOS = {}
USUAL_SHAPE = (3, 5, "--round-trip-ms", "40,80,120")
IDLE_BYTES = 50_000  # a second, on all links: twice what heartbeats and pings were seen to take


def scenario(function, shape=None):
    function.shape = shape
    SCENARIOS[function.__name__.replace("_", "-")] = function
    return function


def scenario_on(*shape):
    """A scenario with a federation of its own: so many sites of so many nodes, and options of `cluster up`."""
    return lambda function: scenario(function, shape)


def meanwhile(function, *arguments, **options):
    return ThreadPoolExecutor(1).submit(function, *arguments, **options)


def ask_each(recorder, names, timeout=8):
    """Asks each of these nodes, and it alone, for the newest data and for a write."""

    def ask(name):
        recorder.run(jobs.job("census-a"), via=[name], timeout=timeout)
        recorder.ingest("a", [len(name) % 24], via=[name], timeout=timeout)

    in_parallel(ask, names, 7)


def pile_up(recorder, count):
    """Many pieces, so that a repair takes a while."""
    in_parallel(lambda n: recorder.ingest("p", list(range(n % 3, 24, 3))), range(count))


@scenario
def calm(faults, recorder, clients):
    """No fault."""
    faults.let_work(10)


@scenario
def covered_loss(faults, recorder, clients):
    """The leader's site and two more nodes are wiped just after an acknowledgement. Its submitted jobs are fetched."""
    site, two = faults.site_and_two(faults.leader())
    submitted = recorder.submit(jobs.job("radius"), via=site)
    faults.after_acknowledgement()
    faults.wipe(*site, *two)
    if submitted["exit"] == 0:
        recorder.result(submitted)
    faults.let_work(5)


# The kinds of request and fault behind the bugs that the journal knows of.


@scenario
def replaced_batch(faults, recorder, clients):
    """Every holder of a tile is out. Half of a batch is ingested again, and a job needs only that half."""
    with clients.paused(), faults.beyond_the_promise():
        recorder.ingest("p", list(range(4, 12)))  # one bucket
        holders = recorder.holders(recorder.sizes["p"], 3 * data.DAY)
        faults.whole_within(60)
        faults.kill(*holders)
        if recorder.ingest("p", list(range(4, 8)))["exit"] != 0:
            raise SetupFailed("the steps could not be ingested again")
        in_parallel(
            lambda asked: recorder.run(jobs.job(*asked[:2]), timeout=15, expect=asked[2]),
            [
                ("census-p", (2, 4), "goes on P4"),
                ("census-p", (4, 6), "no replica"),
                ("window-p", (2, 6), "no replica"),
                ("window", (2, 6), "in time"),
                ("quantile", (0, data.DAYS), "in time"),
            ],
        )
        faults.mend_all()


@scenario
def repair_frozen_sources(faults, recorder, clients):
    """A wiped site refills twice: from all its sources, and then with a site and two more of them frozen."""

    def refill(frozen):
        faults.wipe(*faults.of(site))
        faults.start(*faults.of(site))
        if frozen:
            wait_for(lambda: all(n["voter"] and n["caught_up"] for n in nodes()), 60)
            faults.freeze(*frozen)
        began = recorder.now()
        wait_for(lambda: sum(n.get("repaired", {}).get("pieces", 0) for n in nodes()) >= 0.7 * pieces, 150, 1)
        return recorder.now() - began

    def nodes():
        return [n for n in faults.status(faults.of(site)).get("nodes", []) if n["site"] == site]

    site, other, third = faults.sites()
    with clients.paused(), faults.beyond_the_promise():
        pile_up(recorder, 40)
        pieces = 0
        refill([])
        began = recorder.now()
        faults.whole_within(180)
        usual, pieces = recorder.now() - began, sum(n["repaired"]["pieces"] for n in nodes())
        print(f"    {pieces} pieces took {usual:.0f} s")
        seconds = refill(faults.of(other) + faults.of(third)[:2])
        recorder.measure(
            "P4", "seconds to copy 70% of the pieces, of which live nodes have about 90%", seconds, 30 + 3 * usual
        )
        faults.mend_all()


@scenario
def timeouts(faults, recorder, clients):
    """Commands that can make no progress, at a wiped site that is cut off, and at one whose sources are frozen.
    Then a result is asked of the only node that runs, which must give up about as soon as if the others were dead."""

    def probe(submitted, **how):
        how |= dict(timeout=10, expect="hopeless")
        return [
            lambda: recorder.run(jobs.job("census-a"), **how),
            lambda: recorder.run(jobs.job("quantile"), **how),
            lambda: recorder.submit(jobs.job("mask"), **how),
            lambda: recorder.ingest("a", [0], **how),
            lambda: recorder.ingest("a", [1], **how),
            lambda: recorder.delete("a", [2], **how),
            lambda: recorder.result(submitted, **how | dict(expect="in time")),
        ]

    site, other, third = faults.sites()
    with clients.paused(), faults.beyond_the_promise():
        submitted = recorder.submit(jobs.job("radius"))
        faults.wipe(*faults.of(site))
        faults.start(*faults.of(site))
        faults.cut_off(site)
        in_parallel(lambda send: send(), probe(submitted, via=faults.of(site)), 7)
        faults.heal()
        faults.wipe(*faults.of(site))
        faults.start(*faults.of(site))
        faults.freeze(*faults.of(other, third))
        in_parallel(lambda send: send(), probe(submitted, via=faults.of(site)), 7)
        in_parallel(lambda send: send(), probe(submitted, via=faults.of(other, third, site)), 7)
        faults.mend_all()
        faults.whole_within(120)
        submitted, (last, *rest) = recorder.submit(jobs.job("radius"), via=faults.of(other)), faults.of(site)
        faults.whole_within(60)
        faults.kill(*rest)
        seconds = []
        for harm in (faults.freeze, faults.kill):
            harm(*faults.of(other, third))
            fetch = recorder.result(submitted, via=[last], timeout=5, expect="hopeless")
            seconds.append(fetch["ended"] - fetch["began"])
        recorder.measure("P38", "seconds that frozen nodes added to a timeout of 5", seconds[0] - seconds[1], 5)
        faults.mend_all()


@scenario
def quantile_at_wiped_site(faults, recorder, clients):
    """Quantiles with `halo: exchange`, by clients who know only a site that has just come back empty."""
    site, two = faults.site_and_two()
    faults.wipe(*site, *two)
    starting = meanwhile(faults.start, *site)
    early = meanwhile(recorder.run, jobs.job("quantile"), via=site)
    starting.result()
    in_parallel(lambda name: recorder.run(jobs.job("quantile"), via=[name], expect="goes on P7"), site[:3])
    early.result()


@scenario
def result_at_lost_site(faults, recorder, clients):
    """A site loses both holders of a tile, and the rest of it is cut off. A client that prefers it fetches a result."""
    home, *others = faults.sites()
    submitted = recorder.submit(jobs.job("census-a"), via=faults.of(*others))
    holders = recorder.holders(recorder.sizes["a"])
    faults.whole_within(60)
    faults.kill(*(name for name in holders if name in faults.of(home)))
    faults.cut_off(home)
    recorder.result(submitted, via=faults.of(home) + faults.of(*others))


@scenario
def too_few_holders(faults, recorder, clients):
    """One link is cut, and three nodes stop at the third site, which leads. An ingest's first site then reaches the
    catalog, but too few nodes for its copies. The leader reaches enough. This is more than a covered loss."""

    def ingest(unit, via, expect):
        write = recorder.ingest("a", [unit], via=via, timeout=20, expect=expect)
        print(f"    via {' '.join(via)}: exit {write['exit']} after {write['ended'] - write['began']:.0f} s")

    with clients.paused(), faults.beyond_the_promise():
        leader = faults.leader()
        middle = faults.lab.nodes()[leader]["site"]
        home, far = (site for site in faults.sites() if site != middle)
        faults.cut_off(home, only_from=far)
        for harm in (faults.freeze, faults.kill):
            harm(*[name for name in faults.of(middle) if name != leader][:3])
            asked = [
                (0, faults.of(home), "fails P5"),
                (1, [*faults.of(home), leader], "in time"),
                (2, [leader], "in time"),
            ]
            in_parallel(lambda arguments: ingest(*arguments), asked)
        faults.mend_all()


@scenario
def link_bytes(faults, recorder, clients):
    """The links carry what the jobs' counters say: when idle, with two nodes of their site out, and after a rebuild."""

    def traffic(work):
        time.sleep(2)
        began, before = recorder.now(), faults.link_bytes()
        replies = [command["reply"] for command in work() or []]
        time.sleep(2)
        counted = sum(sum(reply["bytes"]["cross_site"].values()) for reply in replies if "bytes" in reply)
        return faults.link_bytes() - before, recorder.now() - began, counted, len(replies)

    def compare(when):
        # Repair, handoff and new connections also use the links, for a while after any change.
        for _ in range(10):
            carried, seconds, _, _ = traffic(lambda: time.sleep(2))
            if (rate := carried / seconds) < IDLE_BYTES:
                break
        recorder.measure("P42", f"{when}, bytes a second on the links with no client", rate, IDLE_BYTES)
        for kinds in (["census-a", "clear-sky", "radius", "nearest"], ["window"] * 2, ["quantile"] * 2):
            carried, seconds, counted, count = traffic(
                lambda kinds=kinds: in_parallel(lambda k: recorder.run(jobs.job(k), via=via, plain=False), kinds)
            )
            # Each job is also an entry of the catalog's log, which goes to ten voters at other sites.
            recorder.measure(
                "P44",
                f"{when}, bytes on the links for {sorted(set(kinds))}, beyond {rate:.0f} a second when idle; "
                f"the jobs counted {counted}",
                carried - rate * seconds,
                1.5 * counted + 100_000 * count + 200_000,
            )

    site = faults.of(faults.sites()[0])
    via = site[2:]
    with clients.paused():
        compare("when whole")
        faults.kill(*site[:2])
        compare("with two nodes dead")
        faults.wipe(*site)
        faults.start(*site)
        faults.whole_within(180)
        compare("after a rebuild")


def add_node(faults, site):
    before = set(faults.lab.nodes())
    faults.lab.must("cluster", "add-node", "--dir", faults.lab.cluster, "--site", site)
    return (set(faults.lab.nodes()) - before).pop()


def remove_node(faults, recorder, name):
    if recorder.command("member", "drain", name)["exit"] == 0:
        faults.lab.must("cluster", "remove-node", "--dir", faults.lab.cluster, name, limit=300)


@scenario
def drain_wiped_voter(faults, recorder, clients):
    """A voter is drained, and as its seat passes on, the incoming voter and one more are wiped."""
    site, other, _ = faults.sites()
    old = faults.draw.choice(faults.of(site))
    new = add_node(faults, site)
    passing = faults.watch_logs("Changing the seats")
    recorder.command("member", "drain", old, "--no-wait")
    if not passing(180):
        raise SetupFailed("the seat was never passed on")
    faults.wipe(new, faults.of(other)[0])
    if faults.recover():
        remove_node(faults, recorder, old)
    else:
        with clients.paused():
            remove_node(faults, recorder, old)


# Faults that overlap, all within one site and two more nodes.


@scenario
def during_repair(faults, recorder, clients):
    """A wiped site is half refilled when two of its sources are wiped. It is wiped again, and killed as it starts."""
    site, two = faults.site_and_two()
    faults.wipe(*site)
    faults.let_work(3, 6)
    faults.start(*site)
    faults.after_acknowledgement()
    faults.wipe(*two)
    faults.let_work(2, 4)
    faults.start(*two)
    faults.wipe(*site)
    faults.start(*site)
    faults.kill(*site[:3], *two)
    faults.let_work(2, 4)


@scenario
def during_split(faults, recorder, clients):
    """While many tiles are being split, two nodes freeze, and then the leader's site is wiped."""
    site, two = faults.site_and_two(faults.leader())
    begun = faults.watch_logs("Splitting Tile")
    splitting = meanwhile(
        recorder.split_each_size,
        faults.draw.randrange(8, 16),
        faults.draw.choice([("--levels", 1), ("--parts", 2)]),
        via=[name for name in faults.lab.nodes() if name not in site + two],
    )
    begun(30)
    faults.freeze(*two)
    time.sleep(faults.draw.uniform(0, 2))
    faults.wipe(*site)
    faults.let_work(3, 6)
    faults.start(*site)
    faults.thaw(*two)
    splitting.result()


@scenario
def during_compaction(faults, recorder, clients):
    """Compaction begins on a backlog. Two nodes are rolled back to before it, and then the leader's site is wiped."""
    site, two = faults.site_and_two(faults.leader())
    faults.back_up(*two)
    made = recorder.command("compaction", "--quiet", "0s", "--many", 5)["reply"].get("batches_made", 0)
    if not wait_for(lambda: recorder.command("compaction")["reply"].get("batches_made", 0) > made, 90):
        raise SetupFailed("nothing was compacted")
    faults.roll_back(*two)
    starting = meanwhile(faults.start, *two)
    time.sleep(faults.draw.uniform(0, 5))
    faults.wipe(*site)
    starting.result()
    faults.let_work(5)
    faults.start(*site)
    faults.let_work(5)
    recorder.command("compaction", "--quiet", "10m", "--many", 64)


@scenario
def during_widening(faults, recorder, clients):
    """A halo is widened while a site is cut off, and two nodes are wiped meanwhile. Joins then rely on it."""
    site, two = faults.site_and_two()
    faults.cut_off(faults.lab.nodes()[site[0]]["site"])
    widening = meanwhile(
        recorder.command,
        "dataset",
        "alter",
        "a",
        "--halo-km",
        1000,
        via=[name for name in faults.lab.nodes() if name not in site + two],
    )
    time.sleep(4)
    faults.wipe(*two)
    faults.start(*two)
    recorder.widened = widening.result()["exit"] == 0
    faults.heal()
    in_parallel(lambda name: recorder.run(jobs.job("window", exchange=not recorder.widened), via=[name]), site)


@scenario
def during_drain(faults, recorder, clients):
    """Slots move to a new node. Another site is cut off, and the giver and the taker are wiped in turn."""
    site, other, _ = faults.sites()
    old = faults.draw.choice(faults.of(site))
    new = add_node(faults, site)
    recorder.command("member", "drain", old, "--no-wait")
    time.sleep(faults.draw.uniform(1, 6))
    faults.cut_off(other)
    faults.wipe(old)
    faults.let_work(3, 6)
    faults.wipe(new)
    faults.start(old, new)
    faults.let_work(3, 6)
    faults.recover()
    remove_node(faults, recorder, old)


@scenario
def stutter(faults, recorder, clients):
    """The leader's site and two more nodes are slow but alive, at several rhythms."""
    for stopped, running in [(0.45, 0.05), (2, 0.1), (4, 0.5), (0.5, 0.005)]:
        site, two = faults.site_and_two(faults.leader())
        with faults.stuttering(site + two, stopped, running):
            faults.let_work(25)
        faults.whole_within(60)


@scenario
def flapping(faults, recorder, clients):
    """A site's links come and go every few seconds, while two other nodes are killed as soon as they serve."""
    site, two = faults.site_and_two(faults.leader())

    def flap_nodes():
        for _ in range(4):
            faults.kill(*two)
            faults.start(*two)

    nodes = meanwhile(flap_nodes)
    while not nodes.done():
        faults.cut_off(faults.lab.nodes()[site[0]]["site"])
        time.sleep(faults.draw.uniform(1, 6))
        faults.heal()
        time.sleep(faults.draw.uniform(0, 3))
    nodes.result()


@scenario
def frozen_leader(faults, recorder, clients):
    """The leader is frozen for 45 s with requests in hand, and is asked as it thaws."""
    leader = faults.leader()
    held = [meanwhile(recorder.ingest, "a", [unit], via=[leader], timeout=8) for unit in range(4)]
    wait_for(lambda: any(write.done() for write in held), 20, 0.01)
    faults.freeze(leader)
    for write in held:
        write.result()
    recorder.ingest("a", list(range(4)))
    faults.let_work(35)
    asking = [meanwhile(ask_each, recorder, [leader], 20), meanwhile(faults.status, [leader], 20)]
    time.sleep(2)
    faults.thaw(leader)
    for asked in asking:
        asked.result()


@scenario
def rolling_restart(faults, recorder, clients):
    """Every node is killed and started in turn, the next as soon as `start-node` returns, and is asked at once."""
    asking = []
    for name in faults.draw.sample(sorted(faults.lab.nodes()), len(faults.lab.nodes())):
        faults.kill(name)
        faults.start(name)
        asking.append(meanwhile(recorder.run, jobs.job("census-b"), via=[name]))
    for asked in asking:
        asked.result()


@scenario
def orderly_stops(faults, recorder, clients):
    """The leader is told to stop just after an acknowledgement, and so hands over: alone, with its site and two more
    nodes, which are then wiped, and while two of its neighbours are frozen."""
    for company in ("none", "covered loss", "frozen", "none"):
        leader = faults.leader()
        site, two = faults.site_and_two(leader)
        if company == "frozen":
            faults.freeze(*faults.draw.sample([name for name in site if name != leader], 2))
        faults.after_acknowledgement()
        if company == "covered loss":
            faults.stop(*site, *two)
            faults.wipe(*site, *two)
        else:
            faults.stop(leader)
        faults.let_work(2, 4)
        if not faults.recover():
            return


@scenario
def rolled_back_voters(faults, recorder, clients):
    """Seven voters, the leader among them, go back to old disks at once, and are asked as they start."""
    site, two = faults.site_and_two(faults.leader())
    faults.back_up(*site, *two)
    faults.let_work(5)
    faults.after_acknowledgement()
    faults.roll_back(*site, *two)
    starting = meanwhile(faults.start, *site, *two)
    ask_each(recorder, site + two, 20)
    starting.result()


def _at_random(faults, recorder, seconds, losing, stopping):
    """Wipes nodes of `losing`, and kills and freezes those of `stopping`, without waiting for any fault to be mended.
    Meanwhile tiles are split and batches compacted."""

    def split():
        while recorder.now() < end:
            day = data.iso(splits.randrange(data.DAYS) * data.DAY)
            recorder.command(
                "split",
                f"--at={splits.randrange(-80, 80)},{splits.randrange(-170, 170)}",
                "--time",
                day,
                "--levels",
                1,
                "--tiles",
                splits.choice(data.SIZES),
                timeout=20,
            )

    def some(names):
        return draw.sample(names, min(len(names), draw.choice([1, 2, 3, 7])))

    draw, splits, end = faults.draw, random.Random(faults.draw.random()), recorder.now() + seconds
    recorder.command("compaction", "--quiet", "0s", "--many", 5)
    splitting, starting = meanwhile(split), {}
    site = faults.lab.nodes()[losing[0]]["site"]
    while recorder.now() < end:
        free = [name for name in stopping if name not in starting or starting[name].done()]
        match draw.choice(["wipe", "kill", "freeze", "start", "start", "start", "thaw", "thaw", "links"]):
            case "wipe":
                faults.wipe(*some([name for name in free if name in losing]))
            case "kill":
                faults.kill(*some(free))
            case "freeze":
                faults.freeze(*some([name for name in free if name not in faults.nodes_that_are("dead")]))
            case "start":
                starting |= {
                    name: meanwhile(faults.start, name) for name in faults.nodes_that_are("dead") if name in free
                }
            case "thaw":
                faults.thaw(*faults.nodes_that_are("frozen"))
            case "links" if faults.nodes_that_are("cut"):
                faults.heal()
            case "links":
                faults.cut_off(site if len(stopping) == len(losing) else faults.sites()[0])
        time.sleep(draw.uniform(0, 3))
    faults.thaw(*faults.nodes_that_are("frozen"))
    faults.heal()
    for started in starting.values():
        started.result()
    faults.mend_all()
    splitting.result()
    recorder.command("compaction", "--quiet", "10m", "--many", 64)


@scenario
def tangle(faults, recorder, clients):
    """For 90 s, random faults pile up on one site and two more nodes, during splits and compaction. Work must go on."""
    site, two = faults.site_and_two(faults.leader())
    _at_random(faults, recorder, 90, site + two, site + two)


@scenario
def havoc(faults, recorder, clients):
    """As `tangle`, and only those seven lose disks. But any node may be killed, frozen or cut off."""
    site, two = faults.site_and_two(faults.leader())
    with faults.beyond_the_promise():
        _at_random(faults, recorder, 90, site + two, list(faults.lab.nodes()))
        faults.whole_within(30)


def roll_back_a_majority(faults, recorder, volumes=False, in_place=False, rebooted=False):
    site, other, behind = faults.sites()
    old, knowing = faults.of(site) + faults.of(other)[:2], faults.of(other)[2:]
    if volumes:
        faults.give_volumes(*old)
    faults.cut_off(behind)
    faults.let_work(3, 2)
    faults.back_up(*old)
    faults.let_work(3, 8)
    with faults.beyond_the_promise():
        faults.freeze(*knowing)
        faults.roll_back(*old, in_place=in_place)
        if rebooted:
            faults.power_off(*old)
        faults.heal()
        faults.start(*old)
        for _ in range(2):
            ask_each(recorder, [old[0], old[-1], faults.of(behind)[0]], 12)
        faults.mend_all()
        faults.whole_within(60)


@scenario
def rolled_back_majority(faults, recorder, clients):
    """Writes are acknowledged while a site is cut off. Of the ten voters that know them, seven go back to old disks and
    three are frozen, as the site returns. The twelve that can talk must wait, since none of them has those writes."""
    roll_back_a_majority(faults, recorder)


@scenario
def crash_and_roll_back(faults, recorder, clients):
    """Every node is killed at once. A site and two more return first, from old disks, with a site that was behind."""
    site, other, behind = faults.sites()
    old, knowing = faults.of(site) + faults.of(other)[:2], faults.of(other)[2:]
    faults.kill(*faults.of(behind))
    faults.let_work(3, 2)
    faults.back_up(*old)
    faults.let_work(3, 8)
    with faults.beyond_the_promise():
        faults.kill(*old, *knowing)
        faults.roll_back(*old)
        faults.start(*old, *faults.of(behind))
        for _ in range(2):
            ask_each(recorder, [old[0], old[-1], faults.of(behind)[0]], 12)
        faults.mend_all()
        faults.whole_within(60)
