"""Does everything twice, in a federation and in the reference, and insists that they agree."""

import itertools
import threading
from collections import Counter
from contextlib import contextmanager
from textwrap import dedent

import pytest
import yaml

from trixel_reference import Archive, Refused, compare

from .cluster import concurrently

# The reference has no tiles, so no halo costs it anything, and it has no use for `force` or `tiles`.
# It has no doubts about a file either, so it needs no `ignore` or `constant`.
_CLIENT_OPTIONS = ("ignore", "constant", "site", "node", "env", "timeout", "force", "tiles")
# Set by the fixture `summary_limit`, for the folders whose tests harm or move pieces.
rereads = False


def _without_reuse(job: dict | str) -> dict | str:
    if isinstance(job, dict):
        return job | {"reuse": False}
    return job.replace("{", "{reuse: false, ", 1) if job.lstrip().startswith("{") else f"{dedent(job)}\nreuse: false\n"


class Mirror:
    """Safe to use from several threads. Besides a command's own options, methods take those of `Cluster.call`."""

    def __init__(self, cluster, folder):
        self.cluster, self.folder = cluster, folder
        self.reference = Archive()
        self._numbers = itertools.count()
        self._writes = Counter()
        self._lock = threading.Lock()

    def create(self, name, like, **options):
        self.cluster.call("dataset", "create", name, like=like, **options).succeeded()
        self.reference.create(name, like, **{k: v for k, v in options.items() if k not in _CLIENT_OPTIONS})

    def load(self, name, *files, site=None, **options):
        """Creates a dataset and ingests the files."""
        self.create(name, files[0], site=site, **options)
        return self.ingest(name, *files, site=site)

    def alter(self, name, force=None, **halo):
        self.cluster.call("dataset", "alter", name, force=force, **halo).succeeded()
        self.reference.alter(name, **halo)

    def ingest(self, name, *files, **options):
        """Returns the version."""
        with self._writing(name) as rivals:
            receipt = self.cluster.json("ingest", name, *files, **options)
            with self._lock:
                hints = {k: v for k, v in options.items() if k not in _CLIENT_OPTIONS}
                expected = self.reference.ingest(name, *files, version=receipt["version"], **hints)
                if rivals():
                    # One of them may have an earlier version, and not have reached the reference yet.
                    del expected["replaced"]
        assert {key: receipt[key] for key in expected} == expected, f"ingest of {files}"
        return receipt["version"]

    def delete(self, name, *, time=None, granule=None, **options):
        what = ["--time", *time] if time else ["--granule", granule]
        with self._writing(name):
            version = self.cluster.json("delete", name, *what, **options)["version"]
            with self._lock:
                self.reference.delete(name, time=time, granule=granule, version=version)
        return version

    @contextmanager
    def _writing(self, name):
        """Gives a function that counts the other writes to the dataset that are under way. Call it under the lock."""
        with self._lock:
            self._writes[name] += 1
        try:
            yield lambda: self._writes[name] - 1
        finally:
            with self._lock:
                self._writes[name] -= 1

    def write(self, job):
        """Saves a job, given as a mapping or as text, and returns its path."""
        path = self.folder / f"job-{next(self._numbers)}.yaml"
        path.write_text(job if isinstance(job, str) else yaml.safe_dump(job, sort_keys=False, width=1000))
        return path

    def run(self, job, suffix=".nc", **options):
        """Runs a job in the federation alone. Returns its report, with the paths `job_file` and `output` added."""
        path = self.write(job)
        output = path.with_suffix(suffix)
        report = self.cluster.json("run", path, "-o", output, cwd=self.folder, **options)
        return report | {"job_file": path, "output": output}

    def verify(self, report):
        """Compares a run with the reference at the same snapshot, and returns the reference's result."""
        expected = self.reference.run(report["job_file"], min(report["snapshot"], self.reference.version))
        compare(report["output"], expected)
        assert (report["cells_scanned"], report["unmatched"]) == (expected.cells_scanned, expected.unmatched), (
            f"{report} should have cells_scanned {expected.cells_scanned} and unmatched {expected.unmatched}"
        )
        assert report["bytes"]["cross_site"]["raw"] == 0, report
        return expected

    def check(self, job, suffix=".nc", **options):
        """Runs a job and verifies it. Returns the report, with the reference's result added as `expected`.

        Summaries could hide a lost piece, so a job that used any is verified without them too.
        """
        acknowledged = self.reference.version
        try:
            report = self.run(job, suffix, **options)
            if options.get("snapshot") is None:
                assert report["snapshot"] >= acknowledged, f"{report} misses version {acknowledged}"
            else:
                assert report["snapshot"] == options["snapshot"], report
            expected = self.verify(report)
            if report.get("cells_reused") and rereads:
                self.verify(self.run(_without_reuse(job), suffix, **options))
            return report | {"expected": expected}
        except AssertionError as error:
            path = self.write(job)
            raise AssertionError(f"{error}\n--- {path} {options or ''}\n{path.read_text()}") from error

    def check_all(self, jobs, **options):
        return each_of(jobs, lambda job: self.check(job, **options))

    def refuses(self, job, **options):
        """Both must refuse the job. Returns the system's message."""
        path = self.write(job)
        with pytest.raises(Refused):
            self.reference.run(path, options.get("snapshot"))
        output = path.with_suffix(".nc")
        outcome = self.cluster.call("run", path, "-o", output, json=True, cwd=self.folder, **options)
        assert outcome.status == 2, f"this should be refused:\n{path.read_text()}but {outcome}"
        assert not output.exists()
        return outcome.failed()


def each_of(cases, check):
    """Checks the cases concurrently, and reports all that fail rather than the first."""
    failures = []

    def attempt(case):
        try:
            return check(case)
        except AssertionError as error:
            failures.append(str(error))

    results = concurrently(attempt, cases)
    assert results, "there was nothing to check"
    if failures:
        pytest.fail(f"{len(failures)} of {len(results)} failed:\n\n" + "\n\n".join(failures[:8]), pytrace=False)
    return results
