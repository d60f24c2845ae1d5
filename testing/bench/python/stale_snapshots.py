"""Tries to read a stale or partial snapshot from a local federation, while its leader, voters and sites fail.

    PYTHONPATH=testing/e2e:testing/reference .venv/bin/python testing/bench/python/stale_snapshots.py FOLDER SECONDS

Lasting clients ingest and submit through single nodes, learners above all. What each sent and got is kept in
FOLDER/record.jsonl, and judged at the end. The exit status is 1 if a promise was broken.
"""

import importlib
import itertools
import json
import random
import sys
import threading
import time
import warnings
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr

from harness.cluster import Cluster, trixel
from harness.files import write_grid
from harness.notebook_data import grid

importlib.import_module("harness.protocol")
tx = importlib.import_module("trixel")

Event = dict[str, Any]

LAT, LON = [-40.0, 40.0], [-100.0, 80.0]
DAYS = pd.to_datetime(["2016-01-01", "2016-02-10"])
LONG_STEPS = 40_000
# Small ingest k writes the value k into four cells, at second k of each of two days. A long one replaces all of `long`.
JOBS = {
    "small": {"group": {"time": "step"}, "compute": {"total": "sum(small.v)"}},
    "long": {"compute": {"n": "count(long.v)", "least": "min(long.v)", "most": "max(long.v)"}},
}
FAULTS = ["kill:leader", "freeze:voters", "cut:leader", "kill:voters", "freeze:site", "freeze:leader", "cut:other"]


class Trial:
    def __init__(self, cluster: Cluster, folder: Path) -> None:
        self.cluster, self.folder = cluster, folder
        self.events: list[Event] = []
        self.is_over = threading.Event()
        self.numbers = itertools.count(1)

    @contextmanager
    def recorded(self, kind: str, **fields: Any) -> Iterator[Event]:
        event = {"kind": kind, "began": time.monotonic(), **fields}
        try:
            yield event
        except tx.Error as error:
            event |= {"error": error.code, "message": error.message}
        self.events.append({"ended": time.monotonic()} | event)

    def connect(self, node: str, timeout: str = "20s") -> Any:
        return tx.connect(self.cluster.node(node)["url"], self.cluster.env()["TRIXEL_TOKEN"], timeout=timeout)

    def repeat(self, action: Callable[[], None], pause: float) -> None:
        while not self.is_over.wait(random.uniform(0, 2 * pause)):
            action()

    def ingest_small(self, store: Any, node: str) -> None:
        number = next(self.numbers)
        cells = xr.full_like(grid(0, ["v"], LAT, LON, time=DAYS + pd.Timedelta(seconds=number)), number)
        with self.recorded("ingest", dataset="small", number=number, node=node) as event:
            event["version"] = store.ingest("small", cells, create=number == 1)["version"]

    def ingest_long(self) -> None:
        number = next(self.numbers)
        values = np.full((LONG_STEPS, 2, 2), number, np.float32)
        file = write_grid(self.folder / "long.nc", [10, 11], [20, 21], np.arange(LONG_STEPS) / 60, {"v": values})
        if number == 2:
            self.cluster.call("dataset", "create", "long", like=file).succeeded()
        with self.recorded("ingest", dataset="long", number=number) as event:
            outcome = self.cluster.call("ingest", "long", file, json=True, site=random.choice(self.cluster.sites()))
            event |= {"error": "EXIT", "message": str(outcome)} if outcome.status else outcome.json()

    def reader(self, node: str) -> Callable[[], None]:
        """Its queries are made once, since describing a dataset would bring the node up to date."""
        # Some give up soon, so that they submit again while their site is cut off.
        store = self.connect(node, random.choice(["3s", "20s"]))
        queries = {name: store.query(job_of(name)) for name in JOBS}

        def read() -> None:
            name = "long" if random.random() < 0.3 else "small"
            with self.recorded("job", dataset=name, node=node) as event:
                job = queries[name].submit()
                event |= {"confirmed": time.monotonic(), "job": job.id, "snapshot": job.snapshot}
                event |= answer_of(name, job.result())

        return read

    def read_again(self, first: Event) -> None:
        """Through another node: the same job, a new one at its full name, and one at the number before."""
        name, node = first["dataset"], random.choice(self.cluster.names())
        with self.connect(node) as store:
            with self.recorded("again", dataset=name, node=node, snapshot=first["snapshot"]) as event:
                event |= answer_of(name, store.job(first["job"]).result())
            for snapshot in (first.get("name", first["snapshot"]), first["snapshot"] - 1):
                with self.recorded("again", dataset=name, node=node) as event:
                    result = store.at(snapshot).query(job_of(name)).compute()
                    event |= answer_of(name, result) | {"snapshot": int(str(snapshot).split("@")[0])}

    def strike(self, fault: str) -> None:
        cluster, (action, scope) = self.cluster, fault.split(":")
        nodes = cluster.status()["nodes"]
        leader = next((node for node in nodes if node["leader"]), nodes[0])
        other = random.choice([site for site in cluster.sites() if site != leader["site"]])
        site = leader["site"] if scope in ("leader", "site") else other
        voters = [node["name"] for node in nodes if node["site"] == site and node["voter"]]
        names = {"leader": [leader["name"]], "voters": voters[:4], "site": cluster.names(site)}.get(scope, [])
        if action == "cut":
            for each in set(cluster.sites()) - {site}:
                trixel("cluster", "partition", site, each, dir=cluster.folder).succeeded()
            # The link emulator may take a moment.
            time.sleep(0.5)
        else:
            getattr(cluster, action)(*names)
        with self.recorded("fault", fault=fault, nodes=cluster.names(site) if action == "cut" else names):
            time.sleep(random.uniform(7, 12))
        if action == "cut":
            trixel("cluster", "heal", dir=cluster.folder).succeeded()
        else:
            (cluster.thaw if action == "freeze" else cluster.start)(*names)

    def run(self, seconds: float) -> None:
        nodes = self.cluster.status()["nodes"]
        learners = [node["name"] for node in nodes if not node["voter"]]
        voters = [node["name"] for node in nodes if node["voter"]]
        self.ingest_small(self.connect(learners[0]), learners[0])
        self.ingest_long()
        clients = [(self.reader(node), 0.5) for node in 2 * learners + voters[::2]] + [(self.ingest_long, 2.0)]
        for node in learners + voters[::5]:
            store = self.connect(node)
            clients.append((lambda store=store, node=node: self.ingest_small(store, node), 1.5))
        with ThreadPoolExecutor(len(clients)) as pool:
            running = [pool.submit(self.repeat, *client) for client in clients]
            try:
                end, faults = time.monotonic() + seconds, itertools.cycle(FAULTS)
                while time.monotonic() < end:
                    time.sleep(random.uniform(6, 10))
                    self.strike(next(faults))
            finally:
                self.is_over.set()
            for client in running:
                client.result()
            confirmed = [event for event in self.events if "job" in event]
            unfetched = [event for event in confirmed if "error" in event]
            list(pool.map(self.read_again, unfetched[:30] + random.sample(confirmed, min(40, len(confirmed)))))


def job_of(name: str) -> dict[str, Any]:
    return {"from": name, "time": ["2016-01-01", "2016-03-01"], **JOBS[name]}


def answer_of(name: str, result: xr.Dataset) -> Event:
    """`holds` has the numbers of the ingests that show, and `is_whole` says whether all their cells do."""
    if name == "long":
        n, least, most = (np.nan_to_num(result[key]).item() for key in JOBS[name]["compute"])
        holds, is_whole = [int(most)] if n else [], n in (0, 4 * LONG_STEPS) and least == most
    else:
        seconds = pd.DatetimeIndex(result.time).values.astype("datetime64[s]").astype(int) % 86_400
        holds = sorted({int(second) for second in seconds})
        is_whole = list(seconds) == 2 * holds and bool((result.total.values == 4 * seconds).all())
    return {"name": result.attrs["snapshot_id"], "holds": holds, "is_whole": is_whole}


def broken_promises(events: list[Event]) -> Iterator[tuple[str, Event]]:
    ingests = {event["number"]: event for event in events if event["kind"] == "ingest"}
    done = [event for event in ingests.values() if "version" in event]
    confirmed = [event for event in events if "confirmed" in event]
    cuts = [event for event in events if event.get("fault", "").startswith("cut")]
    for job in confirmed:
        if any(each["ended"] < job["began"] and each["version"] > job["snapshot"] for each in done):
            yield "misses an acknowledged ingest", job
        if any(each["confirmed"] < job["began"] and each["snapshot"] > job["snapshot"] for each in confirmed):
            yield "is older than an earlier job", job
        if any(ingests[number]["began"] > job["confirmed"] for number in job.get("holds", [])):
            yield "holds a later ingest", job
    for event in confirmed + done:
        answered = event.get("confirmed", event["ended"])
        if any(event.get("node") in c["nodes"] and c["began"] < event["began"] < answered < c["ended"] for c in cuts):
            yield "was confirmed by a site that was cut off", event
    answers = defaultdict(set)
    for job in (event for event in events if "holds" in event):
        due = [each for each in done if each["dataset"] == job["dataset"] and each["version"] <= job["snapshot"]]
        numbers = [each["number"] for each in sorted(due, key=lambda each: each["version"])]
        known = [number for number in job["holds"] if "version" in ingests[number]]
        if not job["is_whole"]:
            yield "holds part of an ingest", job
        is_replaced_unknowingly = job["dataset"] == "long" and known != job["holds"]
        if known != (numbers[-1:] if job["dataset"] == "long" else sorted(numbers)) and not is_replaced_unknowingly:
            yield "does not hold what its version says", job
        answers[job["dataset"], job["snapshot"]].add((job["name"], *job["holds"]))
        if len(answers[job["dataset"], job["snapshot"]]) > 1:
            yield "has a second name or answer", job
    yield from (("cannot be read again", each) for each in events if each["kind"] == "again" and "error" in each)


def main(folder: Path, seconds: float) -> int:
    warnings.simplefilter("ignore")
    folder.mkdir(parents=True)
    options = {"nodes_per_site": 7, "heap": "256m", "processors": 1, "round_trip_ms": [40, 80, 120]}
    with Cluster(folder / "cluster", **options) as cluster:
        trial = Trial(cluster, folder)
        try:
            trial.run(seconds)
        finally:
            (folder / "record.jsonl").write_text("".join(json.dumps(event) + "\n" for event in trial.events))
    counts = Counter(
        (event["kind"], event.get("dataset") or event["fault"], event.get("error", "done")) for event in trial.events
    )
    for key, count in sorted(counts.items()):
        print(*key, count)
    broken = list(broken_promises(trial.events))
    for promise, event in broken[:20]:
        print(promise, event | {"holds": event.get("holds", [])[-5:]})
    print(len(broken), "broken promises")
    return 1 if broken else 0


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]), float(sys.argv[2])))
