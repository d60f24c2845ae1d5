"""A scenario in which rights are taken away while nodes fail, and disks come back that still hold them."""

import json
import pickle
from collections import Counter
from collections.abc import Callable
from time import sleep

import numpy as np

import web
from faults import Faults
from fields import Field, centres
from lab import SetupFailed, python_client
from recorder import Clients, Recorder, in_parallel
from scenarios import meanwhile, scenario
from strikes import each_harm, repeating

IN_FORCE = 5  # seconds until every node that is in touch with the catalog refuses
WAYS = ("user revoke", "user renew", "dataset revoke", "dataset restrict", "dataset transfer")


def _operator(recorder: Recorder, *arguments: object, **how) -> dict:
    done = recorder.command(*arguments, tokens=recorder.operator, **how)
    if done["exit"] != 0:
        raise SetupFailed(f"{arguments}: {done['reply']}")
    return done["reply"]


class Guest:
    """A user with a dataset to read and a submitted job, who is to lose both in one of the WAYS."""

    def __init__(self, recorder: Recorder, way: str, via: list[str]) -> None:
        self.recorder, self.way, self.name = recorder, way, f"guest{next(recorder.numbers)}"
        self.field = Field(recorder, "secret", centres(0, 40, 4), centres(0, 40, 4), 24).load(np.ones((3, 4, 4), "f4"))
        self.token = _operator(recorder, "user", "add", self.name)["token"]
        dataset = self.field.name
        if way != "dataset restrict":
            _operator(recorder, "dataset", "restrict", dataset)
            giving = (
                ["transfer", dataset, self.name]
                if way == "dataset transfer"
                else ["grant", dataset, self.name, "write"]
            )
            _operator(recorder, "dataset", *giving)
        self.text = recorder.lab.dir / f"{self.name}.json"
        job = {
            "from": dataset,
            "time": self.field.times(),
            "group": {"grid": dataset},
            "compute": {"r": f"sum({dataset}.v)"},
        }
        self.text.write_text(json.dumps(job))
        self.staged = self.text.with_suffix(".staged.json")
        self.staged.write_text(json.dumps({"with": {"sums": job}, "from": "sums", "compute": {"r": "max(sums.r)"}}))
        self.job = self.send("submit", self.text, via=via, expect="goes on P93")["reply"]
        urls = ",".join(recorder.lab.nodes()[node]["url"] for node in via)
        with python_client().connect(urls, self.token, timeout="20s") as store:
            self.opened_cells = pickle.dumps(store.cells(dataset))  # as a worker of Dask would hold them
        self.targets = {
            "user revoke": [self.name],
            "user renew": [self.name, "--new-token"],
            "dataset revoke": [dataset, self.name],
            "dataset restrict": [dataset],
            "dataset transfer": [dataset, "shared"],
        }[way]

    def send(self, *arguments: object, **how) -> dict:
        return self.recorder.command(*arguments, tokens={"TRIXEL_TOKEN": self.token}, **how)

    def _output(self) -> str:
        return f"{self.name}-{next(self.recorder.numbers)}.nc"

    def take_right(self, via: list[str]) -> set[str]:
        """Gives the nodes that are said not to have been told."""
        return set(_operator(self.recorder, *self.way.split(), *self.targets, via=via).get("unaware_nodes", []))

    def lose_right(self, via: list[str]) -> None:
        self.unaware = self.take_right(via)
        self.try_new_work(via=via, expect="refused P92")

    def try_new_work(self, **how) -> None:
        ingest = ["ingest", self.field.name, self.field.file(np.zeros((1, 4, 4), "f4"))]
        in_parallel(lambda words: self.send(*words, **how), [["run", self.text, "-o", self._output()], ingest])

    def try_to_read(self, via: list[str], is_cut_off: bool = False) -> None:
        """By every road at once."""
        commands = [
            ["result", self.job["job"], "-o", self._output()],
            ["export", self.field.name, "-o", self.name],
            ["run", self.text, "-o", self._output()],
            ["run", self.staged, "-o", self._output()],
            ["run", self.text, "--save", self.name],
        ]
        how = dict(timeout=8, expect="fails P92") if is_cut_off else dict(expect="refused P92")
        sent = [meanwhile(self.send, *words, via=via, **how) for words in commands]
        nodes = [None, *(via if is_cut_off else self.recorder.lab.nodes())]  # None stands for the signed address
        fetched = [meanwhile(self.fetch, node, self.token, forbidden="P92") for node in nodes]
        refusals = (401, 403, 503) if is_cut_off else (401, 403)
        statuses = self.read_otherwise(via[0])
        passed = sum(status not in refusals for status in statuses)
        codes = [each.result()["reply"].get("error", {}).get("code") for each in sent]
        passed += sum(code not in ("BAD_TOKEN", "FORBIDDEN") and not is_cut_off for code in codes)
        self.recorder.measure("P92", f"roads that were not barred by {self.way} {statuses}", passed, 0)
        for each in fetched:
            each.result()

    def read_otherwise(self, node: str) -> list[int]:
        """As GeoTIFF, as the console does, and from Python, also as cells. Gives HTTP statuses."""
        statuses, trixel = web.statuses_beside_zarr(self.recorder, self.job, node, "r", self.token), python_client()
        url = self.recorder.lab.nodes()[node]["url"]

        def status_after(read: Callable[[object], object]) -> int:
            try:
                with trixel.connect(url, self.token, timeout="8s") as store:
                    read(store)
            except trixel.Error as error:
                return web.status_of(error.code)
            return 200

        roads = [
            lambda store: store.job(self.job["job"]).result(),
            lambda store: store.cells(self.field.name).load(),
            lambda _: pickle.loads(self.opened_cells).load(),
        ]
        return statuses + in_parallel(status_after, roads)

    def warm_up(self, node: str) -> None:
        """Shows that the roads are open, and fills their caches."""
        self.fetch(None, self.token)
        self.fetch(node, self.token)
        failed = sum(status != 200 for status in self.read_otherwise(node))
        self.recorder.measure("P93", "roads that were barred to a rightful user", failed, 0)

    def fetch(self, node: str | None, token: str, forbidden: str | None = None) -> None:
        record, _ = web.read_result(self.recorder, self.job, node, ["r"], token=token)
        self.recorder.note(**record, forbidden=forbidden)


@scenario
def revocations(faults: Faults, recorder: Recorder, clients: Clients) -> None:
    """Under each fault a user or a grant is revoked, a token replaced, or a dataset restricted or transferred. Nodes
    that missed it are asked as they return. Throughout, a stranger and a rightful user ask them for a secret result.
    Then each right is taken with no fault, and again across a partition, and every road is tried at once."""
    home, *others = faults.sites()
    site, via = faults.of(home), faults.of(home) + faults.of(*others)
    ways = faults.draw.sample(WAYS, len(WAYS))
    friend, *guests = in_parallel(lambda way: Guest(recorder, way, site), ["user revoke", *ways], 3)
    stranger = _operator(recorder, "user", "add", f"stranger{next(recorder.numbers)}")["token"]

    def pry() -> None:
        in_parallel(lambda node: friend.fetch(node, stranger, forbidden="P93"), site)

    with repeating(pry, lambda: in_parallel(lambda node: friend.fetch(node, friend.token), site)):
        for guest, harm in zip(guests, each_harm(faults, home), strict=True):
            guest.fetch(site[0], guest.token)
            losing = meanwhile(guest.lose_right, via)
            sleep(faults.draw.uniform(0, 2))
            harm()
            losing.result()
            returning = meanwhile(faults.mend_all)
            while True:
                guest.try_new_work(via=site, timeout=8, expect="refused P92")
                if returning.done():
                    break
            returning.result()
            friend.send("run", friend.text, "-o", "friend.nc", via=site, expect="goes on P93")
            if not faults.recover():
                return
            sleep(IN_FORCE)
            guest.try_to_read(site)
    for guest in in_parallel(lambda way: Guest(recorder, way, site), ways, 3):
        guest.warm_up(site[0])
        unaware = guest.take_right(faults.of(*others))
        guest.try_to_read(site)
        recorder.measure("P92", "nodes that were up, and not told", len(unaware), 0)
    robbed = in_parallel(lambda way: Guest(recorder, way, site), ways, 3)
    for guest in robbed:
        guest.warm_up(site[0])
    faults.cut_off(home)
    for guest in sorted(robbed, key=lambda guest: guest.way != "user renew"):
        guest.lose_right(faults.of(*others))
        if guest.way == "dataset restrict":
            recorder.measure("P92", "nodes that were cut off, and not named", len(set(site) - guest.unaware), 0)
        else:
            guest.try_to_read(site, is_cut_off=True)
    faults.mend_all()
    events = Counter((event["action"], event["target"]) for event in _operator(recorder, "audit")["events"])
    events.subtract(("dataset transfer", guest.field.name) for guest in guests)  # to its guest
    wrong = sum(events[guest.way, guest.targets[0]] != 1 or events["ingest", guest.field.name] != 1 for guest in guests)
    recorder.measure("P99", "changes that the audit does not have exactly once", wrong, 0)
