"""Scenarios in which nodes fail under ingests that many nodes cut, a mask on its holders alone, and `--save`."""

import random
from collections.abc import Callable
from functools import cache

import numpy as np

import jobs
from faults import Faults
from fields import Field, Question, Reader, box_sums, centres
from lab import SetupFailed
from recorder import Clients, Recorder
from scenarios import scenario
from second_events import lose_and_return
from strikes import repeating, strike_each_way
from web import calls_answered


def _lose_what_stood_in(faults: Faults, write: Callable[[list[str]], object]) -> None:
    """A write is acknowledged while one site is down, and a covered loss then strikes the two that took it."""
    down, lost, third = faults.sites()
    faults.kill(*faults.of(down))
    write(faults.of(lost, third))
    lose_and_return(faults, faults.recorder, faults.of(lost) + faults.draw.sample(faults.of(third), 2))


def _ingest_by_lanes(faults: Faults, field: Field, draw: Callable[[], np.ndarray], question: Question) -> None:
    recorder, everyone = faults.recorder, list(faults.lab.nodes())

    def ingest(via: list[str], kill_after: float | None = None) -> None:
        values = draw()
        write = field.replace(values, via=via, hosts=faults.lab.client_hosts(), kill_after=kill_after, lanes=True)
        if write["exit"] == 0:
            errors = abs(write["reply"]["cells"] - values.size) + abs(write["reply"]["replaced"] - len(values))
            recorder.measure("P21", f"errors in the report after {write['ended'] - write['began']:.0f} s", errors, 0)

    if not calls_answered(recorder, "CommitParts"):
        raise SetupFailed("the ingest was not divided among lanes")
    with Reader(recorder, "P88") as reader:
        strike_each_way(faults, ingest, lambda via: reader.ask(question, via))
        usual = min(write["ended"] - write["began"] for write, _ in field.writes)
        with repeating(lambda: reader.ask(question, everyone)):
            ingest(everyone, kill_after=usual * faults.draw.uniform(0.6, 1))
        _lose_what_stood_in(faults, ingest)
        question.job = question.job | {"reuse": False}
        for version in field.versions():
            reader.ask(question, everyone, version)


@scenario
def lane_ingests(faults: Faults, recorder: Recorder, clients: Clients) -> None:
    """A grid of 75 million cells is replaced through several lanes: under each fault, by a client that is killed, and
    just before a covered loss. Every job must see the whole of one ingest."""
    numbers = np.random.default_rng(faults.draw.getrandbits(32))

    def draw() -> np.ndarray:
        return numbers.integers(2, size=(288, 360, 720), dtype="i1")

    field = Field(recorder, "wide", centres(-45, 45, 360), centres(-90, 90, 720), 24).load(draw(), lanes=True)
    job = {"from": field.name, "time": field.times(), "group": {"degrees": 5, "time": "day"}}
    job["compute"] = {"r": f"sum({field.name}.v)"}
    job["region"] = {"south": -45, "north": 45, "west": -90, "east": 90}
    sums = {}

    def answers(snapshot: int) -> list[np.ndarray]:
        states = field.possible(snapshot)
        sums.update({id(state): box_sums(state, 1, 20) for state in states if id(state) not in sums})
        return [sums[id(state)] for state in states]

    _ingest_by_lanes(faults, field, draw, Question(job, answers))


@scenario
def lane_commits(faults: Faults, recorder: Recorder, clients: Clients) -> None:
    """As `lane-ingests`, with 36,000 steps of four cells, so that most of the time goes to the commit."""
    numbers = np.random.default_rng(faults.draw.getrandbits(32))

    def draw() -> np.ndarray:
        return numbers.integers(1000, size=(36_000, 2, 2), dtype="i2")

    field = Field(recorder, "tall", centres(10, 12, 2), centres(20, 22, 2), 0.25).load(draw(), lanes=True)
    job = {"from": field.name, "time": field.times(), "group": {"time": "day"}}
    job["compute"] = {"r": f"sum({field.name}.v)"}
    question = Question(job, lambda snapshot: [box_sums(state, 96, 2) for state in field.possible(snapshot)])
    _ingest_by_lanes(faults, field, draw, question)


def _stored(faults: Faults) -> int:
    faults.whole_within(120)
    return sum(node["bytes_stored"] for node in faults.status()["nodes"])


def _replace_a_mask(faults: Faults, clients: Clients, *chores: Callable[[], object]) -> None:
    recorder, numbers = faults.recorder, np.random.default_rng(faults.draw.getrandbits(32))

    def draw() -> np.ndarray:
        return numbers.integers(4, size=(2250, 4500), dtype="i1")

    rain = Field(recorder, "rain", centres(-90, 90, 90), centres(-180, 180, 180), 24)
    rain.load(numbers.integers(1000, size=(8, 90, 180), dtype="i2"))
    with clients.paused():
        before = _stored(faults)
        mask = Field(recorder, "mask", centres(-90, 90, 2250), centres(-180, 180, 4500), None).load(draw())
        one_copy = recorder.command("dataset", "show", mask.name)["reply"]["bytes"]
        recorder.measure("P95", "copies of the mask, which has six holders", (_stored(faults) - before) / one_copy, 10)
    job = {"from": rain.name, "time": rain.times(), "join": {mask.name: {"match": "cell"}}}
    job |= {"group": {"degrees": 10, "time": "day"}, "compute": {"r": f"sum({rain.name}.v * {mask.name}.v)"}}
    question = Question(job, lambda at: [box_sums(rain.at(at) * mask.at(at)[12::25, 12::25], 1, 5)])
    with Reader(recorder, "P95") as reader, repeating(*chores, pause=10):
        strike_each_way(faults, lambda via: mask.replace(draw(), via=via), lambda via: reader.ask(question, via))
        _lose_what_stood_in(faults, lambda via: mask.replace(draw(), via=via))
        for version in mask.versions():
            reader.ask(question, faults.of(faults.sites()[0]), version)


@scenario
def placed_mask(faults: Faults, recorder: Recorder, clients: Clients) -> None:
    """A timeless mask that is too large to lie on every node is replaced under each fault, and just before a covered
    loss, while jobs join it."""
    _replace_a_mask(faults, clients)


@scenario
def split_mask(faults: Faults, recorder: Recorder, clients: Clients) -> None:
    """As `placed-mask`, while timeless tiles are split."""
    draw = random.Random(faults.draw.random())

    def split() -> None:
        at = f"--at={draw.randrange(-40, 40)},{draw.randrange(-40, 40)}"
        recorder.command("split", at, "--timeless", "--levels", 1, timeout=20)

    _replace_a_mask(faults, clients, split)


@scenario
def saved_results(faults: Faults, recorder: Recorder, clients: Clients) -> None:
    """Daily maps of a grid that the clients keep changing are saved under each fault, by a client that is killed, and
    just before a covered loss. They must read as their job does at the snapshot that `made_by` names."""
    name, maps, everyone = f"saved{next(recorder.numbers)}", jobs.job("maps"), list(faults.lab.nodes())
    saves, by_source, draw = [], {}, random.Random(faults.draw.random())

    def save(via: list[str], **how) -> None:
        saves.append(recorder.write_aside("run", text, "--save", name, via=via, **how))

    @cache
    def versions() -> list[int]:
        listed = recorder.command("versions", expect="goes on P7")["reply"]["versions"]
        return [row["version"] for row in listed if row["dataset"] == name]

    def source(snapshot: int) -> int:
        shown = recorder.command("dataset", "show", name, "--snapshot", snapshot, expect="goes on P98")
        return shown["reply"]["made_by"][-1]["snapshot"]

    def answers(snapshot: int) -> list[np.ndarray]:
        """The judge compares this run with numpy."""
        version = max(version for version in versions() if version <= snapshot)
        if version not in by_source:
            by_source[version] = recorder.run(maps, source(version), expect="goes on P20")
        return [np.array(by_source[version]["output"]["values"]["mean_a"], float)]

    job = {"from": name, "time": jobs.times(maps), "group": {"degrees": 6, "time": "day"}}
    question = Question(job | {"compute": {"r": f"max({name}.mean_a)"}}, answers)
    with Reader(recorder, "P98") as reader:
        text = recorder.lab.dir / f"{name}.json"
        text.write_text(jobs.text(maps))
        save(everyone)
        strike_each_way(faults, save, lambda via: reader.ask(question, via))
        for _ in range(3):
            save(everyone, kill_after=(saves[1]["ended"] - saves[1]["began"]) * draw.uniform(0.5, 1))
            reader.ask(question, everyone)
        _lose_what_stood_in(faults, save)
        reports = [each["reply"] for each in saves if each["exit"] == 0]
        for report in reports:
            reader.ask(question, everyone, report["version"])
    false = sum(by_source[report["version"]]["asked"] != report["snapshot"] for report in reports)
    recorder.measure("P98", "saves whose `made_by` names another snapshot than their report", false, 0)
    recorder.measure("P98", f"versions that {len(saves)} saves made", len(versions()), len(saves))
