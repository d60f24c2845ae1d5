"""Scenarios in which nodes fail, and lose their disks, under summaries, stripes, stages, exports and HTTP."""

import random
import shutil

import netCDF4
import numpy as np

import data
import web
from faults import Faults
from fields import Field, Question, Reader, box_sums, centres
from lab import SetupFailed
from recorder import Clients, Recorder, in_parallel
from scenarios import scenario
from strikes import repeating, strike_each_way

DAYS = 32


def _globe(faults: Faults, name: str) -> Field:
    values = np.random.default_rng(faults.draw.getrandbits(32)).integers(2**12, size=(DAYS, 360, 720), dtype="i2")
    return Field(faults.recorder, name, centres(-90, 90, 360), centres(-180, 180, 720), 24).load(values)


def _every_cell(field: Field, first: int = 0, end: int = DAYS) -> Question:
    job = {"from": field.name, "time": field.times(first, end), "group": {"degrees": 0.5, "time": "day"}}
    return Question(job | {"compute": {"r": f"sum({field.name}.v)"}}, lambda at: [field.at(at)[first:end]])


def _changing(faults: Faults, field: Field):
    """Meanwhile one day after another is replaced, so that a retry at another snapshot would show."""
    numbers = np.random.default_rng(faults.draw.getrandbits(32))

    def replace() -> None:
        field.replace(numbers.integers(2**12, size=(1, 360, 720), dtype="i2"), int(numbers.integers(DAYS)))

    return repeating(replace, pause=8)


@scenario
def parallel_fetches(faults: Faults, recorder: Recorder, clients: Clients) -> None:
    """The command and Python each fetch 8 million values from many nodes at once, under each fault, while the data is
    replaced. Another client asks for anomalies through two stages."""
    field = _globe(faults, "fetched")
    steps = {"grid": field.name, "time": "step"}
    copy = {"from": field.name, "time": field.times(0, 6), "group": steps, "compute": {"v": f"sum({field.name}.v)"}}
    total = {"from": "copy", "group": {"grid": field.name}, "compute": {"v": "sum(copy.v)"}}
    job = {"with": {"copy": copy, "total": total}, "from": "copy", "join": {"total": {"match": "cell"}}}
    job |= {"group": steps, "compute": {"r": "sum(copy.v - total.v)"}}
    anomaly = Question(job, lambda at: [field.at(at)[:6] - field.at(at)[:6].sum(0, "f8")])
    endings = random.Random(faults.draw.random())

    def fetch(via: list[str]) -> None:
        ways = [
            lambda: plain.by_command(_every_cell(field), via, ending=endings.choice([".nc", ".zarr"])),
            lambda: plain.by_python(_every_cell(field), via),
        ]
        in_parallel(lambda way: way(), ways)

    with Reader(recorder, "P89") as plain, Reader(recorder, "P80") as staged, _changing(faults, field):
        strike_each_way(faults, fetch, lambda via: staged.ask(anomaly, via), earliest=0.1)


@scenario
def combined_maps(faults: Faults, recorder: Recorder, clients: Clients) -> None:
    """A long job with a small result is shared among all sites' combiners, under each fault, while its data is
    replaced. Its cells are visited so often that sharing pays. Another client asks for single days."""
    field, draw, visits = _globe(faults, "combined"), random.Random(faults.draw.random()), 450
    job = {"from": field.name, "time": field.times(), "for_each": {"k": f"1..{visits}"}, "reuse": False}
    job |= {"group": {"degrees": 10}, "compute": {"r": f"sum({field.name}.v + k)"}}
    added = DAYS * 20 * 20 * sum(range(visits + 1))
    summed = Question(job, lambda at: [visits * box_sums(field.at(at), DAYS, 20) + added])

    def read_day(via: list[str]) -> None:
        reader.ask(_every_cell(field, day := draw.randrange(DAYS), day + 1), via)

    with Reader(recorder, "P26") as reader, _changing(faults, field):
        before = web.calls_answered(recorder, "Combine")
        reader.by_command(summed, list(faults.lab.nodes()))
        if web.calls_answered(recorder, "Combine") == before:
            raise SetupFailed("the job used no combiner")
        strike_each_way(faults, lambda via: reader.by_command(summed, via), read_day, earliest=0.1)


@scenario
def large_export(faults: Faults, recorder: Recorder, clients: Clients) -> None:
    """A grid of 8 million cells is exported under each fault, while it is replaced. Another client exports days."""
    field, draw = _globe(faults, "exported"), random.Random(faults.draw.random())

    def export(via: list[str], first: int = 0, end: int = DAYS) -> None:
        folder = recorder.lab.dir / f"export-{next(recorder.numbers)}"
        done = recorder.command("export", field.name, "-o", folder, "--time", *field.times(first, end), via=via)
        if done["exit"] == 0:
            parts = []
            for path in sorted(folder.glob("*.nc")):
                with data.NETCDF, netCDF4.Dataset(path) as file:
                    parts.append(file["v"][:].filled(np.nan))
            question = _every_cell(field, first, end)
            reader.got(np.concatenate(parts), question, "export", done["reply"]["snapshot"], None, done["began"])
        shutil.rmtree(folder, ignore_errors=True)

    with Reader(recorder, "P94") as reader, _changing(faults, field):
        strike_each_way(faults, export, lambda via: export(via, day := draw.randrange(DAYS - 2), day + 3))


@scenario
def zarr_over_http(faults: Faults, recorder: Recorder, clients: Clients) -> None:
    """Large results are read as Zarr at every node, under each fault, while their data is replaced. A read may fail,
    but never gives wrong or missing values, nor calls a confirmed job unknown."""
    field, draw = _globe(faults, "served"), random.Random(faults.draw.random())
    submitted = []

    def submit(via: list[str]) -> None:
        if (job := recorder.command("submit", reader.job_file(_every_cell(field).job), via=via))["exit"] == 0:
            submitted.append(job["reply"])

    def read(node: str, job: dict, first: int, end: int) -> None:
        record, arrays = web.read_result(recorder, job, node, ["r"], slice(first, end))
        recorder.note(**record)
        if arrays:
            at = job["snapshot"]
            reader.got(arrays["r"], _every_cell(field, first, end), "HTTP", record["snapshot"], at, record["began"])

    def read_days(via: list[str]) -> None:
        day = draw.randrange(DAYS)
        in_parallel(lambda node: read(node, draw.choice(submitted[-2:]), day, day + 1), draw.sample(via, 5))

    def read_whole(via: list[str]) -> None:
        submit(via)
        in_parallel(lambda node: read(node, submitted[-1], 0, DAYS), [*draw.sample(via[:5], 2), via[-1]])

    with Reader(recorder, "P90") as reader, _changing(faults, field):
        submit(list(faults.lab.nodes()))
        strike_each_way(faults, read_whole, read_days)


def _rot_summaries(faults: Faults, draw: random.Random) -> None:
    """One node's summaries are overwritten here and there, or deleted, which is allowed at any time."""
    folder = faults.lab.disk(draw.choice(list(faults.lab.nodes()))) / "summaries"
    if draw.random() < 0.3:
        shutil.rmtree(folder, ignore_errors=True)
    for path in folder.glob("*"):
        with path.open("r+b") as file:
            for place in range(draw.randrange(3000), min(path.stat().st_size, 1 << 24), 3000):
                file.seek(place)
                file.write(draw.randbytes(1))


@scenario
def reused_summaries(faults: Faults, recorder: Recorder, clients: Clients) -> None:
    """Masked sums with other days, boxes, classes and thresholds share summaries, at new and old snapshots, while
    steps of the grid and its mask are replaced and deleted under each fault. Then the summaries rot."""
    numbers, draw = np.random.default_rng(faults.draw.getrandbits(32)), random.Random(faults.draw.random())
    lat, lon, everyone = centres(0, 30, 240), centres(0, 30, 240), list(faults.lab.nodes())

    def values(top: int, steps: int) -> np.ndarray:
        return numbers.integers(top, size=(steps, 240, 240)).astype("f4")

    rain = Field(recorder, "rain", lat, lon, 12).load(values(2000, 24))
    cloud = Field(recorder, "cloud", lat, lon, 12).load(values(3, 24))

    def change(via: list[str]) -> None:
        (field, top), first = draw.choice([(rain, 2000), (cloud, 3)]), draw.randrange(22)
        if draw.random() < 0.25:
            field.delete(first, 1, via=via)
        else:
            field.replace(values(top, draw.randint(1, 3)), first, via=via)

    def ask(via: list[str]) -> None:
        first, end = draw.choice([(0, 24), (0, 24), (0, 8), (6, 20)])
        degrees, below = draw.choice([1, 1, 2, 5]), draw.choice([None, None, 1995, 1998])
        condition, classes = draw.choice([("== 0", [0]), ("<= 1", [0, 1]), ("== 1", [1])])
        job = {"from": rain.name, "time": rain.times(first, end), "join": {cloud.name: {"match": "cell"}}}
        job["region"] = {"south": 0, "north": 30, "west": 0, "east": 30}
        job["where"] = f"{cloud.name}.v {condition}" + (f" and {rain.name}.v < {below}" if below else "")
        job |= {"group": {"degrees": degrees, "time": "day"}, "compute": {"r": f"mean({rain.name}.v)"}}

        def answers(snapshot: int) -> list[np.ndarray]:
            cells = rain.at(snapshot)[first:end]
            kept = np.isin(cloud.at(snapshot)[first:end], classes) & (cells < (below or np.inf))
            with np.errstate(invalid="ignore"):
                return [box_sums(np.where(kept, cells, 0), 2, 8 * degrees) / box_sums(kept, 2, 8 * degrees)]

        old = draw.choice(rain.versions()[1:] + cloud.versions())
        reader.ask(Question(job, answers), via, old if draw.random() < 0.3 else None)

    with Reader(recorder, "P91") as reader, repeating(lambda: change(everyone), pause=5):
        in_parallel(ask, [faults.of(site) for site in faults.sites()] * 3, 3)
        strike_each_way(faults, lambda via: in_parallel(ask, [via] * 6, 3), ask, earliest=0.1)
        for _ in range(8):
            _rot_summaries(faults, draw)
            in_parallel(ask, [faults.of(site) for site in faults.sites()])
    reusing = sum(report["cells_reused"] > 0 for report in reader.reports)
    print(f"    {reusing} of {len(reader.reports)} reports show cells from summaries")
    if not reusing:
        raise SetupFailed("no job used a summary")
