"""What one client can do."""

import itertools
import uuid
from random import Random

import numpy as np
import yaml

from ..history import now, version_of
from . import jobs
from .data import datasets

EARLIER_FILE = b"an earlier result"


class Shared:
    """What the clients of one run know together. `keep_jobs` is in seconds, and set only if retention is short."""

    def __init__(self, commands, suffix, places_months):
        self.commands, self.folder = commands, commands.history.folder
        self.datasets = datasets(suffix, places_months)
        self.numbers = itertools.count(1)
        self.versions, self.submissions = [], []
        self.ingest_seconds = 2.0
        self.keep_jobs = None
        for name in ("inputs", "jobs", "results"):
            (self.folder / name).mkdir()


class Client:
    """`route` draws a `Route` for each command."""

    def __init__(self, shared, name, random, route):
        self.shared, self.name, self.random, self.route = shared, name, random, route

    def colleague(self):
        return Client(self.shared, f"{self.name}'s colleague", Random(self.random.getrandbits(64)), self.route)

    def create(self, dataset, **details):
        (like,) = self._files(dataset, [0])
        options = ["--like", like, "--halo-km", dataset.halo_km, "--force", *["--timeless"] * dataset.timeless]
        options += ["--tiles", dataset.tiles]
        return self.call("dataset create", dataset.name, *options, dataset=dataset.name, like=like, **details)

    def alter(self):
        dataset = self.random.choice(self.shared.datasets)
        km, minutes = dataset.halo_km + 15, dataset.halo_minutes + 3
        options = ["--halo-km", km, "--halo-time", f"{minutes}m", "--force"]
        if self.call("dataset alter", dataset.name, *options)["status"] == 0:
            dataset.halo_km, dataset.halo_minutes = km, minutes

    def ingest(self, dataset=None, units=None, **details):
        dataset = dataset or self.random.choice(self.shared.datasets)
        units = units or self.random.sample(dataset.units, min(len(dataset.units), self.random.choice([1, 1, 2, 3])))
        files = self._files(dataset, units)
        if details.get("bad"):
            last = self.shared.folder / files[-1]
            last.write_bytes(last.read_bytes()[:-3000])
        done = self._write("ingest", dataset, units, *files, *dataset.ingest_options, files=files, **details)
        if done["status"] == 0:
            self.shared.ingest_seconds = min(5.0, done["ended"] - done["began"])
        return done

    def die_in_ingest(self):
        """Near the end, since a client spends its first half in starting."""
        self.ingest(kill_after=self.shared.ingest_seconds * self.random.uniform(0.75, 1.05))

    def delete(self, dataset=None, unit=None, **details):
        dataset = dataset or self.random.choice([each for each in self.shared.datasets if not each.timeless])
        units, what = dataset.deletion(self.random.choice(dataset.units) if unit is None else unit)
        options = ["--time", *what["time"]] if "time" in what else ["--granule", what["granule"]]
        return self._write("delete", dataset, units, *options, what=what, **details)

    def drop(self, name):
        return self.call("dataset drop", name, "--yes", dataset=name, units=[])

    def run(self, job=None, snapshot=None, **details):
        path = self._job_file(job)
        pin = [] if snapshot is None else ["--snapshot", snapshot]
        return self._fetch("run", path, *pin, job=path, snapshot=snapshot, **details)

    def run_in_the_past(self):
        self.run(snapshot=self.random.choice(self.shared.versions))

    def run_in_the_near_past(self):
        self.run(snapshot=self.random.choice(self.shared.versions[-6:]))

    def submit(self, job=None, private=False):
        path = self._job_file(job)
        done = self.call("submit", path, job=path, snapshot=None)
        if done["status"] == 0 and not private:
            self.shared.submissions.append(done)
        return done

    def result(self, submission=None):
        """Of anyone's job, recent or old, fetched already or not."""
        known = self.shared.submissions
        if submission or known:
            submission = submission or self.random.choice(known[-self.random.choice([1, 1, len(known)]) :])
            details = {"job": submission["job"], "snapshot": version_of(submission), "submitted": submission["began"]}
            self._fetch("result", submission["reply"]["job"], **details)

    def result_at_the_last_moment(self):
        """Of the oldest job that must still be kept."""
        kept = (each for each in self.shared.submissions if now() - each["began"] < 0.8 * self.shared.keep_jobs)
        self.result(next(kept, None))

    def status(self):
        return self.call("status")

    def ask_wrongly(self):
        match self.random.randrange(3):
            case 0:
                self.ingest(bad=True)
            case 1:
                self.run(snapshot=self.shared.versions[-1] + 10**6, bad=True)
            case 2:
                self._fetch("result", uuid.UUID(int=self.random.getrandbits(128), version=4), bad=True)

    def call(self, kind, *arguments, **details):
        return self.shared.commands.call(self.route(self.random), kind, *arguments, client=self.name, **details)

    def _write(self, kind, dataset, units, *arguments, **details):
        done = self.call(kind, dataset.name, *arguments, dataset=dataset.name, units=list(units), **details)
        if done["status"] == 0:
            self.shared.versions.append(version_of(done))
        return done

    def _fetch(self, kind, *arguments, **details):
        output = f"results/{next(self.shared.numbers)}.nc"
        if details.get("bulk"):
            # In a folder of its own, where a fault can watch it arrive.
            output = output.replace(".nc", "/result.nc")
            (self.shared.folder / output).parent.mkdir()
        existed = self.random.random() < 0.5
        if existed:
            (self.shared.folder / output).write_bytes(EARLIER_FILE)
        before = EARLIER_FILE.decode() if existed else None
        details["may_expire"] = self.shared.keep_jobs is not None
        return self.call(kind, *arguments, "-o", output, output=output, output_before=before, **details)

    def _files(self, dataset, units):
        folder = self.shared.folder / "inputs" / str(next(self.shared.numbers))
        paths = dataset.write(folder, units, np.random.default_rng(self.random.getrandbits(64)))
        return [str(path.relative_to(self.shared.folder)) for path in paths]

    def _job_file(self, job=None):
        path = f"jobs/{next(self.shared.numbers)}.yaml"
        text = yaml.safe_dump(job or jobs.draw(self.shared.datasets, self.random), sort_keys=False)
        (self.shared.folder / path).write_text(text)
        return path
