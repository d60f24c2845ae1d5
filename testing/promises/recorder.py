"""Sends commands, and writes down all that was sent and came back. It judges nothing."""

import csv
import hashlib
import itertools
import json
import os
import random
import shutil
import threading
import time
import traceback
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import netCDF4
import numpy as np
import zarr

import data
import jobs
import web
from data import DATASETS
from judge import after_undoing, versions_around
from lab import exit_status_of, python_client

TIMEOUT = 60  # the commands' default
GRACE = 120  # a command that runs this much longer than its timeout is killed, and counts as hung
LOADED = [name for name in DATASETS if name != "p"]
PLAIN_SHARE = 0.6  # of the runs, which go without `--json`
BEFORE = b"an earlier result"
OPERATORS = ("member", "split", "splitting", "compaction", "retention", "recover", "healing", "backup")


def in_parallel(function, items, threads=5):
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(function, items))


class Recorder:
    """Each command takes `via` (the nodes that its client knows), `timeout`, and `expect` (see judge.py)."""

    def __init__(self, lab, path, sizes, seed):
        self.lab, self.file, self.sizes = lab, path.open("w"), sizes
        self.tokens = lab.environment()
        self.operator = {"TRIXEL_OPERATOR_TOKEN": self.tokens["TRIXEL_OPERATOR_TOKEN"]}
        self.history, self.lock, self.numbers = [], threading.Lock(), itertools.count(1)
        self.zero, self.scenario = time.monotonic(), "set-up"
        self.versions, self.submitted, self.widened = [], [], False
        self.kind, self.ways = "command", random.Random(f"{seed}/ways")
        self.oldest = 0  # earlier versions have expired, and were read before that

    def now(self):
        return round(time.monotonic() - self.zero, 3)

    def note(self, **record):
        record = {"scenario": self.scenario, "clock": time.strftime("%H:%M:%S", time.gmtime())} | record
        record["load"] = round(os.getloadavg()[0])
        with self.lock:
            self.history.append(record)
            print(json.dumps(record), file=self.file, flush=True)
        return record

    def measure(self, promise, what, value, limit):
        """A figure that breaks the promise if it is above its limit."""
        print(f"    {what}: {value:.6g} (limit {limit:.6g})", flush=True)
        self.note(type="measure", promise=promise, what=what, value=value, limit=limit, ended=self.now())

    def _send(
        self,
        op,
        arguments,
        via=None,
        timeout=TIMEOUT,
        kill_after=None,
        expect=None,
        tokens=None,
        hosts=None,
        plain=False,
    ):
        nodes = self.lab.nodes()
        via = [name for name in via or nodes if name in nodes]
        env = {"TRIXEL_URL": ",".join(nodes[name]["url"] for name in via), "TRIXEL_TOKEN": self.tokens["TRIXEL_TOKEN"]}
        if op in OPERATORS and "TRIXEL_OPERATOR_TOKEN" in self.tokens:
            env["TRIXEL_OPERATOR_TOKEN"] = self.tokens["TRIXEL_OPERATOR_TOKEN"]
        if tokens is not None:
            env = {key: env[key] for key in ("TRIXEL_URL", "TRIXEL_TOKEN")} | tokens
        if hosts:
            env["JDK_JAVA_OPTIONS"] = f"-Djdk.net.hosts.file={hosts}"
        began = self.now()
        limit = kill_after or timeout + GRACE
        reply = self.lab.run(*arguments, "--timeout", f"{timeout}s", env=env, limit=limit, plain=plain)
        return dict(
            type=self.kind,
            op=op,
            arguments=list(map(str, arguments)),
            via=via,
            timeout=timeout,
            killed=bool(kill_after),
            plain=plain,
            expect=expect,
            began=began,
            ended=self.now(),
            exit=reply.status,
            reply=reply.json,
            stderr=reply.stderr[:3000],
        )

    def command(self, *arguments, **how):
        """Any command that neither writes cells nor reads them."""
        if arguments[0] == "recover" and "tokens" not in how:
            arguments = (*arguments, "--folder", self.lab.cluster)
        return self.note(**self._send(arguments[0], arguments, **how))

    def _write(self, op, arguments, how, **what):
        record = self.note(**self._send(op, arguments, **how), **what)
        if record["exit"] == 0:
            self.versions.append(record["reply"]["version"])
        return record

    def write_aside(self, *arguments, lanes=False, **how):
        """A write to a dataset that the judge does not follow. One through `lanes` may pass over some versions."""
        return self._write("aside", arguments, how, lanes=lanes)

    def create(self, name):
        folder = self.lab.dir / f"like-{name}"
        shutil.rmtree(folder, ignore_errors=True)
        sample = data.write_files(folder, name, [0], 0)[0]
        size = ["--tiles", self.sizes[name]] if name in self.sizes else []
        return self.command("dataset", "create", name, "--like", sample, *DATASETS[name].options, *size)

    def holders(self, size: str, seconds: int = 0) -> list[str]:
        """Of one tile of that size, at that time."""
        tiles = self.command("map", "--at=25,-80", "--time", data.iso(seconds), "--tiles", size)["reply"]["tiles"]
        return tiles[0]["holders"]

    def split_each_size(self, trixel: int, base: tuple = ("--levels", 1), **how) -> None:
        """Splits the datasets' tiles in a trixel of level 0. Only `base` tiles can be split in time."""
        where = ["split", "--trixel", trixel, "--time", data.iso(0), data.iso(data.DAYS * data.DAY)]
        ways = [("--tiles", size, *(base if size == "base" else ("--levels", 1))) for size in data.SIZES]
        in_parallel(lambda way: self.command(*where, *way, **how), ways)

    def ingest(self, name, units, spoil=None, **how):
        tag = next(self.numbers)
        folder = self.lab.dir / f"ingest-{tag}"
        files = data.write_files(folder, name, units, tag)
        if spoil == "truncated":
            files[-1].write_bytes(files[-1].read_bytes()[:-500])
        elif spoil == "twice":
            files += data.write_files(folder / "again", name, units[:1], tag)
        record = self._write("ingest", ["ingest", name, *files], how, dataset=name, units=units, tag=tag)
        shutil.rmtree(folder)
        return record

    def delete(self, name, units, **how):
        """A granule, or consecutive steps."""
        times = (
            [data.iso(data.step_time(name, unit)) for unit in (units[0], units[-1] + 1)]
            if DATASETS[name].geometry == "grid"
            else None
        )
        which = ["--time", *times] if times else ["--granule", data.granule_name(units[0])]
        return self._write("delete", ["delete", name, *which], how, dataset=name, units=units, tag=None)

    def drop(self, name):
        """To the judge, a delete of every unit."""
        units = list(range(DATASETS[name].units))
        how = dict(tokens=self.operator)
        return self._write("delete", ["dataset", "drop", name, "--yes"], how, dataset=name, units=units, tag=None)

    def _job_arguments(self, job, snapshot):
        path = self.lab.dir / f"job-{next(self.numbers)}.json"
        path.write_text(jobs.text(job))
        return [path, *(["--snapshot", snapshot] if snapshot else [])]

    def _fetch(self, op, arguments, how, **what):
        number = next(self.numbers)
        path, existed = self.lab.dir / f"result-{number}.nc", number % 2 == 0
        if existed:
            path.write_bytes(BEFORE)
        record = self._send(op, [op, *arguments, "-o", path], **how)
        untouched = path.exists() and path.read_bytes() == BEFORE if existed else not path.exists()
        record = self.note(**record, **what, untouched=untouched, output=None if untouched else _read_result(path))
        path.unlink(missing_ok=True)
        return record

    def run(self, job, snapshot=None, **how):
        how.setdefault("plain", self.ways.random() < PLAIN_SHARE)
        return self._fetch("run", self._job_arguments(job, snapshot), how, job=job, asked=snapshot)

    def run_again(self, earlier, **how):
        """Asks an earlier job's question again, by its snapshot's full name."""
        job, reply = earlier["job"], earlier["reply"]
        return self._fetch("run", self._job_arguments(job, reply["snapshot_id"]), how, job=job, asked=reply["snapshot"])

    def answers(self):
        return [r for r in self.history if r["type"] == "command" and r.get("output") and r["exit"] == 0]

    @contextmanager
    def history_to_be_lost(self):
        """A restore will undo these commands, so they are no part of the timeline. The clients must be paused."""
        self.kind, versions = "lost", list(self.versions)
        try:
            yield
        finally:
            self.kind, self.versions = "command", versions

    def undo_since(self, backup: dict) -> None:
        """The catalog will go back to this backup, which was taken under load. The clients must be paused."""
        version = backup["reply"]["version"]
        self.note(type="undo", version=version, began=backup["began"])
        self.history[:] = after_undoing(self.history)
        self.versions = [kept for kept in self.versions if kept <= version]
        self.submitted = [job for job in self.submitted if job["ended"] < backup["began"]]

    def export(self, name: str, snapshot: int | None, **how) -> None:
        folder = self.lab.dir / f"export-{next(self.numbers)}"
        record = self._send(
            "export", ["export", name, "-o", folder, *(["--snapshot", snapshot] if snapshot else [])], **how
        )
        files = sorted(folder.glob("[!.]*.nc"))
        cells = data.fingerprint_of_cells([data.exported_cells(path) for path in files])
        self.note(**record, dataset=name, asked=snapshot, files=len(files), cells=cells)
        shutil.rmtree(folder, ignore_errors=True)

    def cells(self, name: str, snapshot: int | None, via: list[str]) -> None:
        """Fetches a dataset's cells in Python. It is recorded as an export, and so judged like one."""
        trixel, nodes, began = python_client(), self.lab.nodes(), self.now()
        urls, found = ",".join(nodes[node]["url"] for node in via), []
        try:
            with trixel.connect(urls, self.tokens["TRIXEL_TOKEN"]) as store:
                dataset = (store.at(snapshot) if snapshot else store).cells(name)
                found = [data.cells_of(dataset.load())]
            status, reply = 0, {"snapshot": int(str(dataset.encoding["snapshot"]).partition("@")[0])}
        except trixel.Error as error:
            status, reply = exit_status_of(error), {"error": {"code": error.code, "message": error.message}}
        sent = dict(op="export", arguments=["python", "cells", name], via=via, timeout=TIMEOUT, killed=False)
        ending = dict(began=began, ended=self.now(), exit=status, reply=reply, stderr="", files=0)
        read = dict(dataset=name, asked=snapshot, cells=data.fingerprint_of_cells(found))
        self.note(type=self.kind, expect=None, **sent, **ending, **read)

    def result_over_http(self, submitted: dict, node: str | None) -> None:
        entries = list(json.loads(jobs.text(submitted["job"]))["compute"])
        record, arrays = web.read_result(self, submitted["reply"], node, entries)
        self.note(**record, job=submitted["job"], values={name: _numbers(array) for name, array in arrays.items()})

    def run_over(self, job, path, **how):
        """Runs a job onto a path that may hold an earlier result, in the format of its ending."""
        before = _digest(path)
        record = self._send("run", ["run", *self._job_arguments(job, None), "-o", path], **how)
        untouched = _digest(path) == before
        output = None if untouched and record["exit"] != 0 else _read_result(path)
        return self.note(**record, job=job, asked=None, untouched=untouched, output=output)

    def submit(self, job, snapshot=None, **how):
        arguments = ["submit", *self._job_arguments(job, snapshot)]
        record = self.note(**self._send("submit", arguments, **how), job=job, asked=snapshot)
        if record["exit"] == 0:
            self.submitted.append(record)
        return record

    def result(self, submitted, **how):
        return self._fetch(
            "result", [submitted["reply"]["job"]], how, job=submitted["job"], asked=submitted["reply"]["snapshot"]
        )

    def _exists(self, version):
        return self.run(jobs.job("census-m"), version, expect="may fail")["exit"] == 0

    def audit_before_expiry(self):
        scenario = self.scenario
        self.audit()
        self.scenario = scenario

    def audit(self):
        """Reads what every write left: all datasets at each version that no reply named, and each acknowledged unit."""
        self.scenario = "audit"
        newest = self.run(jobs.job("census-m"), expect="goes on P3")["reply"].get("snapshot")
        if newest is None:
            return
        done = [r for r in self.history if r["type"] == "command" and r["exit"] == 0]
        writes = sorted(
            (r for r in done if r["op"] in ("ingest", "delete")),
            key=lambda write: write["reply"]["version"],
        )
        replies = [record["reply"] for record in done]
        versions, leaps = versions_around(reply.get("version") or reply.get("snapshot") or 0 for reply in replies)
        for low, high in leaps:
            for outward in (range(low + 1, high), range(high - 1, low, -1)):
                versions.update(itertools.takewhile(self._exists, outward[:50]))
        unnamed = versions - set(self.versions)
        if any(record.get("lanes") for record in self.history):  # of many versions that were passed over, the last
            listed = {row["version"] for row in self.command("versions", expect="goes on P3")["reply"]["versions"]}
            unnamed = {version for version in unnamed if version in listed or version + 1 not in unnamed}
        reads = {(name, version) for name in DATASETS for version in unnamed | {newest}}
        earlier = {version: before for before, version in itertools.pairwise(sorted(versions))}
        unread = {name: set() for name in DATASETS}
        for write in writes:
            name, version = write["dataset"], write["reply"]["version"]
            if unread[name] & set(write["units"]) and earlier[version] <= newest:
                reads.add((name, earlier[version]))
                unread[name].clear()
            unread[name] |= set(write["units"])
        failures = []

        def read(name, version):
            """Each failure takes a whole timeout, and ten say enough."""
            if len(failures) < 10 and self.run(jobs.job(f"census-{name}"), version, expect="saved")["exit"] != 0:
                failures.append(version)

        in_parallel(lambda asked: read(*asked), sorted(asked for asked in reads if asked[1] >= self.oldest))
        in_parallel(self.result, self.submitted[:5])


def _digest(path):
    files = [file for file in [path, *sorted(path.rglob("*"))] if file.is_file()]
    return [(file, hashlib.sha256(file.read_bytes()).digest()) for file in files]


def _numbers(values):
    return [None if np.isnan(value) else float(value) for value in np.ravel(values)]


def _read_result(path):
    try:
        if path.suffix == ".csv":
            rows = list(csv.DictReader(path.read_text().splitlines()))
            entries = rows[0].keys() - {"time", "lat", "lon"}
            return dict(values={name: _numbers([float(row[name] or "nan") for row in rows]) for name in entries})
        if path.suffix == ".zarr":
            group = zarr.open_group(path, mode="r")
            values = {name: _numbers(array[...]) for name, array in group.arrays()}
            named = {key: group.attrs[key] for key in ("snapshot_id", "job")}
            return dict(values=values, snapshot=int(group.attrs["snapshot"]), **named)
        with data.NETCDF, netCDF4.Dataset(path) as file:
            file.set_auto_mask(False)
            values = {
                name: _numbers(variable[...])
                for name, variable in file.variables.items()
                if name not in file.dimensions
            }
            return dict(values=values, snapshot=int(file.snapshot), snapshot_id=file.snapshot_id, job=file.job)
    except Exception as failure:  # each library has its own
        return dict(unreadable=repr(failure))


class Clients:
    """Clients that write, read and ask for `status` without a pause. They know of no faults.
    One more exports datasets, fetches their cells in Python, and reads results over HTTP."""

    def __init__(self, recorder, seed, count):
        self.recorder, self.working, self.stopped = recorder, threading.Event(), False
        self.busy = [threading.Lock() for _ in range(count + 1)]
        self.threads = [
            threading.Thread(target=self._work, args=(n, random.Random(f"{seed}/{n}"), step), daemon=True)
            for n, step in enumerate([self._one_command] * count + [self._one_download])
        ]
        for thread in self.threads:
            thread.start()

    def pause(self):
        self.working.clear()
        for busy in self.busy:
            with busy:
                pass

    def stop(self):
        self.stopped = True
        self.pause()

    @contextmanager
    def paused(self):
        self.pause()
        try:
            yield
        finally:
            self.working.set()

    def _work(self, number, draw, step):
        while self.working.wait() and not self.stopped:
            with self.busy[number]:
                try:
                    if self.working.is_set():
                        step(number, draw)
                except Exception:
                    self.recorder.note(type="mishap", what=traceback.format_exc())
            time.sleep(draw.uniform(0, 0.5))

    def _one_download(self, number: int, draw: random.Random) -> None:
        recorder, names = self.recorder, sorted(self.recorder.lab.nodes())
        if recorder.submitted and draw.random() < 0.6:
            job = draw.choice(recorder.submitted[-draw.choice([1, 1000]) :])
            recorder.result_over_http(job, draw.choice(names) if draw.random() < 0.8 else None)
        else:
            snapshot = draw.choice(recorder.versions) if draw.random() < 0.25 else None
            fetch = draw.choice([recorder.export, recorder.cells])
            fetch(draw.choice(LOADED), snapshot, via=draw.sample(names, len(names)))

    def _one_command(self, number, draw):
        recorder, nodes = self.recorder, self.recorder.lab.nodes()
        sites = sorted({node["site"] for node in nodes.values()})
        home = sites[number % len(sites)]
        via = sorted(draw.sample(sorted(nodes), len(nodes)), key=lambda name: nodes[name]["site"] != home)
        how, luck = dict(via=via), draw.random()
        if luck < 0.25:
            how = dict(via=[name for name in via if nodes[name]["site"] == home], timeout=draw.choice([3, 8]))
        elif luck < 0.33:
            how["kill_after"] = draw.uniform(1, 3.5)

        name = draw.choices(LOADED, [5, 4, 3, 1])[0]
        units = range(DATASETS[name].units)
        first = draw.choice(units)
        kind = draw.choice([kind for kind in jobs.KINDS if kind not in jobs.ONLY_IN_SCENARIOS])
        day = draw.randrange(data.DAYS - 2)
        job = jobs.job(kind) if "census" in kind else jobs.job(kind, (day, day + 3))
        if kind == "window" and recorder.widened:
            job["exchange"] = False
        snapshot = draw.choice(recorder.versions) if draw.random() < 0.25 else None

        action = draw.choices(
            ["ingest", "delete", "run", "submit", "result", "status", "bad", "again"], [30, 5, 35, 8, 10, 7, 3, 6]
        )[0]
        if action == "delete" and name != "m":
            recorder.delete(name, [first] if name == "s" else list(units[first : first + 2]), **how)
        elif action in ("ingest", "delete"):
            chosen = sorted({first, *draw.choices(units, k=draw.randrange(4))})
            recorder.ingest(name, chosen, **how)
        elif action == "again" and not recorder.oldest and (answers := recorder.answers()):
            recorder.run_again(draw.choice(answers), **how)
        elif action in ("run", "again"):
            recorder.run(job, snapshot, **how)
        elif action == "result" and recorder.submitted:
            recorder.result(draw.choice(recorder.submitted[-draw.choice([3, 1000]) :]), **how)
        elif action in ("submit", "result"):
            recorder.submit(job, snapshot, **how)
        elif action == "status":
            recorder.command("status", **how)
        else:
            draw.choice(
                [
                    lambda: recorder.ingest(name, [first], spoil="truncated", expect="refused P22", **how),
                    lambda: recorder.ingest(name, [first], spoil="twice", expect="refused P22", **how),
                    lambda: recorder.run(job, 10**9, expect="refused P40", **how),
                    lambda: recorder.run(job, f"{recorder.versions[-1]}@{'5a' * 8}", expect="refused P79", **how),
                    lambda: recorder.run(jobs.job("quantile", exchange=False), expect="refused P29", **how),
                    lambda: recorder.command("result", uuid.uuid4(), "-o", "unknown.nc", expect="refused P23", **how),
                ]
            )()
