"""Grids too large for the judge's timeline. The history gets a fingerprint of each answer, and of the right one."""

import itertools
import json
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import netCDF4
import numpy as np

import data
from lab import SetupFailed, exit_status_of, python_client
from large_results import take_values
from recorder import Recorder


def centres(first: float, last: float, count: int) -> np.ndarray:
    return first + (np.arange(count) + 0.5) * (last - first) / count


def box_sums(values: np.ndarray, steps: int, side: int) -> np.ndarray:
    """Sums over so many steps, and squares of so many cells."""
    times, rows, columns = values.shape
    return values.reshape(times // steps, steps, rows // side, side, columns // side, side).sum((1, 3, 5), "f8")


class Field:
    """A dataset with the variable `v`, and what each write made of it. Only one thread may write at a time."""

    def __init__(self, recorder: Recorder, name: str, lat: np.ndarray, lon: np.ndarray, hours: float | None) -> None:
        """Its steps are so many `hours` apart, or it is timeless."""
        self.recorder, self.name = recorder, f"{name}{next(recorder.numbers)}"
        self.lat, self.lon, self.hours = lat, lon, hours
        self.writes: list[tuple[dict, np.ndarray]] = []

    def file(self, values: np.ndarray, first: int = 0) -> Path:
        path = self.recorder.lab.dir / f"{self.name}-{next(self.recorder.numbers)}.nc"
        axes = [("lat", self.lat, "degrees_north"), ("lon", self.lon, "degrees_east")]
        if self.hours:
            axes.insert(0, ("time", (first + np.arange(len(values))) * self.hours, f"hours since {data.START}"))
        with data.NETCDF, netCDF4.Dataset(path, "w") as file:
            for name, points, units in axes:
                file.createDimension(name, len(points))
                file.createVariable(name, "f8", (name,))[:] = points
                file[name].units = units
            file.createVariable("v", values.dtype, [name for name, _, _ in axes])[:] = values
        return path

    def load(self, values: np.ndarray, lanes: bool = False) -> "Field":
        sample = self.file(values[:3] if self.hours else values)
        self.recorder.command("dataset", "create", self.name, "--like", sample, *["--timeless"] * (not self.hours))
        if (write := self.replace(values, lanes=lanes, hosts=self.recorder.lab.client_hosts()))["exit"] != 0:
            raise SetupFailed(f"{self.name} was not stored: {write['reply']}")
        return self

    def replace(self, values: np.ndarray, first: int | None = None, **how) -> dict:
        """Ingests the whole field, or its steps from `first` on."""
        path = self.file(values, first or 0)
        write = self.recorder.write_aside("ingest", self.name, path, **how)
        path.unlink()
        self.writes.append((write, values if first is None else self._with(first, len(values), values)))
        return write

    def delete(self, first: int, count: int, **how) -> None:
        write = self.recorder.write_aside("delete", self.name, "--time", *self.times(first, first + count), **how)
        self.writes.append((write, self._with(first, count, np.nan)))

    def _with(self, first: int, count: int, values: np.ndarray | float) -> np.ndarray:
        state = self.writes[-1][1].copy()
        state[first : first + count] = values
        return state

    def times(self, first: int = 0, end: int | None = None) -> list[str]:
        return [data.iso(step * self.hours * data.HOUR) for step in (first, end or len(self.writes[0][1]))]

    def versions(self) -> list[int]:
        return [write["reply"]["version"] for write, _ in self.writes if write["exit"] == 0]

    def possible(self, snapshot: int) -> list[np.ndarray]:
        """What the snapshot's last acknowledged write left, and then each unanswered one before the next."""
        states = []
        for write, state in self.writes:
            if write["exit"] != 0:
                states.append(state)
            elif write["reply"]["version"] <= snapshot:
                states = [state]
            else:
                break
        return states

    def at(self, snapshot: int) -> np.ndarray:
        return self.possible(snapshot)[0]


@dataclass
class Question:
    """A job with the one entry `r`, and the answers that are right at a snapshot."""

    job: dict
    answers: Callable[[int], list[np.ndarray]]


class Reader:
    """Asks questions. Their right answers are recorded when it is closed, since by then every write has ended."""

    def __init__(self, recorder: Recorder, promise: str) -> None:
        self.recorder, self.promise = recorder, promise
        self.reads: list[tuple[dict, Question]] = []
        self.reports: list[dict] = []
        self.trixel, self.turns = python_client(), itertools.count()

    def __enter__(self) -> "Reader":
        return self

    def __exit__(self, kind: type | None, *_) -> None:
        if kind in (SystemExit, KeyboardInterrupt):
            return
        known = {}
        for read, question in self.reads:
            key = json.dumps(question.job), read["snapshot"]
            if key not in known:
                known[key] = [data.fingerprint(answer) for answer in question.answers(read["snapshot"])]
            self.recorder.note(**read, right=known[key])
        print(f"    {len(self.reads)} answers, after {sum(r['retried_tasks'] for r in self.reports)} retries")

    def got(
        self, values: np.ndarray, question: Question, by: str, snapshot: int, asked: int | None, began: float
    ) -> None:
        read = dict(type="comparison", promise=self.promise, by=by, job=question.job, snapshot=snapshot, asked=asked)
        self.reads.append((read | dict(began=began, ended=self.recorder.now(), got=data.fingerprint(values)), question))

    def job_file(self, job: dict) -> Path:
        path = self.recorder.lab.dir / f"job-{next(self.recorder.numbers)}.json"
        path.write_text(json.dumps(job))
        return path

    def _reported(self, report: dict) -> None:
        self.reports.append(report)
        if raw := report["bytes"]["cross_site"]["raw"]:
            self.recorder.measure("P43", "raw bytes between sites", raw, 0)

    def by_command(self, question: Question, via: list[str], snapshot: int | None = None, ending: str = ".nc") -> None:
        text = self.job_file(question.job)
        arguments = ["run", text, "-o", text.with_suffix(ending), *(["--snapshot", snapshot] if snapshot else [])]
        run = self.recorder.command(*arguments, via=via, hosts=self.recorder.lab.client_hosts())
        if run["exit"] == 0:
            values = take_values(text.with_suffix(ending))
            self.got(values, question, "run", run["reply"]["snapshot"], snapshot, run["began"])
            self._reported(run["reply"])

    def by_python(self, question: Question, via: list[str], snapshot: int | None = None, submit: bool = False) -> None:
        """Is recorded as a command, so that its ending is judged like one."""
        nodes, began = self.recorder.lab.nodes(), self.recorder.now()
        urls = ",".join(nodes[name]["url"] for name in via)
        try:
            with self.trixel.connect(urls, self.recorder.tokens["TRIXEL_TOKEN"]) as store:
                query = (store.at(snapshot) if snapshot else store).query(question.job)
                if submit:
                    result = (job := query.submit()).result()
                    self._reported(job.report())
                else:
                    result = query.compute()
            status, reply = 0, {"snapshot": int(result.attrs["snapshot"])}
            self.got(result["r"].values, question, "Python", reply["snapshot"], snapshot, began)
        except self.trixel.Error as error:
            status = exit_status_of(error)
            reply = {"error": {"code": error.code, "message": error.message}}
        sent = dict(op="python", arguments=["python", "submit" if submit else "compute"], via=via, timeout=60)
        ending = dict(began=began, ended=self.recorder.now(), exit=status, reply=reply, stderr="")
        self.recorder.note(type=self.recorder.kind, killed=False, expect=None, **sent, **ending)

    def ask(self, question: Question, via: list[str], snapshot: int | None = None) -> None:
        """By the command, or in one of Python's two ways."""
        if (turn := next(self.turns) % 3) == 0:
            self.by_command(question, via, snapshot)
        else:
            self.by_python(question, via, snapshot, submit=turn == 1)
