"""Runs compiled jobs, and fetches their results."""

import json
import os
import sys
import traceback
import warnings
from collections.abc import Callable, Sequence
from contextlib import closing
from itertools import takewhile
from pathlib import Path
from typing import Any, Final, Literal, TypeAlias

import xarray as xr

from trixel import period_notes, saves
from trixel.catalog import Catalog, PinnedCoverage, one_version
from trixel.cells.axes import as_in_file
from trixel.errors import CoverageWarning, Refused, bad_argument
from trixel.progress import ProgressBar
from trixel.query import compiler, infinities
from trixel.query.as_in_xarray import finish_of, grid_of, lacking_in
from trixel.query.grouping import as_reduction
from trixel.query.model import Query
from trixel.query.regions import Regions
from trixel.query.written import ParsedJob, features_of, groups_of
from trixel.result.assembly import Assembly, MemoryTable, NoTable, is_sparse
from trixel.result.files import result_file
from trixel.result.labels import labelled
from trixel.result.lazy import lazy_dataset
from trixel.rpc.failover import Federation
from trixel.rpc.fetch import Download
from trixel.rpc.save import Save
from trixel.v1.common_pb2 import Empty
from trixel.v1.job_pb2 import Confirmation, Explanation, JobList, JobRequest, JobStatus, ListJobsRequest, SubmitRequest
from trixel.v1.model_pb2 import DatasetMetadataProto
from trixel.v1.result_pb2 import BlockProto, LayoutProto

# What a result needs, to be as xarray's would.
Finish: TypeAlias = Callable[[xr.Dataset], xr.Dataset]

MAX_BYTES = 2**30
_STATES: Final = ("running", "done", "failed", "cancelled")
_MAX_INLINE_CHARACTERS = 100_000


class _Result:
    """The ways to fetch one job's result. `job` is its id, or a submission that the fetch is to carry."""

    def __init__(
        self, federation: Federation, job: str | SubmitRequest, regions: Regions | None, finish: Finish | None = None
    ) -> None:
        self._federation = federation
        self._job = job
        self._regions = regions
        self._finish = finish

    def report(self) -> dict[str, Any]:
        with closing(ProgressBar()) as bar:
            return Download(self._federation, self._job, on_progress=bar.reached).run().report()

    def lazily(self, job_id: str) -> xr.Dataset:
        def fetch(chunks: Sequence[int], accept: Callable[[Sequence[BlockProto]], None]) -> None:
            with closing(ProgressBar()) as bar:
                Download(self._federation, job_id, only=chunks, on_blocks=accept, on_progress=bar.reached).run()

        layouts: list[LayoutProto] = []
        chunking = Download(self._federation, self._job, only=(), on_layout=layouts.append).run().chunking
        if is_sparse(layouts[0]):
            # Its trixels are known only once all of it has been computed.
            return _Result(self._federation, job_id, self._regions, self._finish).in_memory(MAX_BYTES)
        return self._labelled(lazy_dataset(layouts[0], chunking, fetch), job_id)

    def _labelled(self, result: xr.Dataset, job_id: str | None) -> xr.Dataset:
        result = labelled(result, job_id, self._regions, Catalog(self._federation))
        return self._finish(result) if self._finish else result

    def _into(self, assembly: Assembly) -> dict[str, Any]:
        with closing(ProgressBar()) as bar:
            download = Download(
                self._federation,
                self._job,
                on_layout=assembly.begin,
                on_blocks=assembly.accept,
                on_progress=bar.reached,
            ).run()
        assembly.finish()
        return download.report()

    def in_memory(self, max_bytes: int, *, warns: bool = True) -> xr.Dataset:
        with Assembly(table := MemoryTable(max_bytes)) as assembly:
            report = self._into(assembly)
        if warns:
            warn(report["warnings"])
        is_recorded = isinstance(self._job, str) or not self._job.may_record_later
        return self._labelled(table.header.decoded(table.values), report["job"] if is_recorded else None)

    def check(self) -> None:
        with Assembly(NoTable()) as assembly:
            self._into(assembly)

    def in_file(self, path: str | os.PathLike[str], query: Query | None) -> Path:
        with result_file(target := Path(path).expanduser(), lacking_in(query) if query else {}) as assembly:
            report = self._into(assembly)
        warn(report["warnings"])
        return target


def warn(messages: Sequence[str]) -> None:
    """At the user's own line."""
    callers = (frame.f_globals.get("__package__") or "" for frame, _ in traceback.walk_stack(sys._getframe()))
    level = 1 + sum(1 for _ in takewhile(lambda package: package.partition(".")[0] == "trixel", callers))
    for message in messages:
        warnings.warn(message, CoverageWarning, stacklevel=level)


class Job:
    """A submitted job. Fetching it waits for its end, and interrupting that cancels nothing."""

    def __init__(
        self,
        federation: Federation,
        id: str,
        snapshot: int,
        regions: Regions | None = None,
        finish: Finish | None = None,
        no_file: Refused | None = None,
        query: Query | None = None,
    ) -> None:
        self.id = id
        self._query = query
        self._no_file = no_file
        self.snapshot = snapshot
        self._federation = federation
        self._is_cancelled = False
        self._result = _Result(federation, id, regions, finish)

    @property
    def zarr_url(self) -> str:
        """A signed address at a node that is up now, where xarray and GDAL read the result with no token."""
        return _entry(self._federation, self.id).zarr_url

    def report(self) -> dict[str, Any]:
        """What `trixel run --json` prints: the cells scanned, those without a partner, and the bytes between nodes."""
        return self._result.report()

    def result(self, *, max_bytes: int = MAX_BYTES) -> xr.Dataset:
        return self._result.in_memory(max_bytes)

    def download(self, path: str | os.PathLike[str]) -> Path:
        """Streams the result into a `.nc`, `.zarr` or `.csv` file, which appears only when it is whole."""
        if self._no_file:
            raise self._no_file
        return self._result.in_file(path, self._query)

    def status(self) -> Literal["running", "done", "failed", "cancelled"]:
        """Of a failed job, `report` raises the error. One that waits for nodes to come back is still running."""
        return (
            "cancelled"
            if self._is_cancelled
            else _STATES[self._federation.call("ShowJob", self._request, JobStatus).state]
        )

    def cancel(self) -> None:
        """Stops the job's work on every node. Its result can then no longer be fetched."""
        self._federation.call("CancelJob", self._request, Empty)
        self._is_cancelled = True

    def _request(self, millis: int) -> JobRequest:
        return JobRequest(job=self.id, timeout_millis=millis)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Job) and other.id == self.id

    def __hash__(self) -> int:
        return hash(self.id)

    def __repr__(self) -> str:
        return f"<trixel.Job {self.id} at snapshot {self.snapshot}>"


def _entry(federation: Federation, job_id: str) -> JobList.Entry:
    (found,) = federation.call("ListJobs", lambda ms: ListJobsRequest(job=job_id, timeout_millis=ms), JobList).jobs
    return found


def find(federation: Federation, job_id: str) -> Job:
    if not job_id or not isinstance(job_id, str):
        raise bad_argument(f"{job_id!r} is not the id of a job.")
    found = _entry(federation, job_id)
    return Job(federation, found.job, found.snapshot)


def submitted(federation: Federation) -> list[Job]:
    found = federation.call("ListJobs", lambda ms: ListJobsRequest(timeout_millis=ms), JobList).jobs
    return [Job(federation, each.job, each.snapshot) for each in reversed(found) if each.detached]


def _texts(job: dict[str, Any]) -> tuple[str, str]:
    """A job's text is limited, so large regions travel beside it, as the command sends a file."""
    text = json.dumps(job, ensure_ascii=False)
    inline = [json.dumps(group["regions"], ensure_ascii=False) for group in groups_of(job) if "regions" in group]
    if len(text) < _MAX_INLINE_CHARACTERS or not inline:
        return text, ""
    largest = max(inline, key=len)
    return text.replace(largest, '"regions.geojson"'), largest


def _as_in_xarray(query: Query, coverage: PinnedCoverage) -> Finish:
    finish, grid = finish_of(query, coverage), grid_of(query)
    description = grid and coverage.described(grid)
    return lambda result: as_in_file(finish.applied(result), description) if description else finish.applied(result)


class Submission:
    """A query's job, compiled for one snapshot, and the ways to run it. Use one of them, once."""

    def __init__(
        self,
        catalog: Catalog,
        query: Query,
        saved_as: str | None = None,
        *,
        finish: Finish | None = None,
        no_file: Refused | None = None,
    ) -> None:
        self._no_file = no_file
        saved = saves.SavedCoverage(catalog, saved_as, query) if saved_as else None
        coverage = saved or PinnedCoverage(catalog)
        compiled, generations, self._periods = saved.to_job() if saved else compiler.to_job(query, coverage)
        self.job: dict[str, Any] = compiled | ({} if catalog.may_reuse else {"reuse": False})
        self._federation = catalog.federation
        self._finish = finish or (None if saved else _as_in_xarray(query, coverage))
        self._request = coverage.catalog.submission(generations)
        if (
            isinstance(job := query.frame, ParsedJob)
            and query.entries == compiler.entries_of(job)
            and len(job.files) < 2
            and catalog.may_reuse
            and not (saved and saved.has_changed_formulas)
        ):
            self._request.text, self._request.regions = job.text, job.files[0][1] if job.files else ""
        else:
            self._request.text, self._request.regions = _texts(self.job)
        self._query = query

    @property
    def _regions(self) -> Regions | None:
        if isinstance(own := self.job.get("group"), dict) and "regions" in own:
            return features_of([own])
        is_written = isinstance(self._query.frame, ParsedJob)
        has_some = not is_written or any("regions" in group for group in groups_of(self.job))
        return level.regions if has_some and (level := self._query.levels().get("region")) else None

    def explain(self) -> dict[str, Any]:
        plan = self._federation.call("Explain", self._timed, Explanation)
        return {
            "snapshot": plan.snapshot,
            "snapshot_id": plan.snapshot_id,
            "tiles": plan.tiles,
            "nodes": list(plan.nodes),
            "cells": plan.cells,
            "chunks": plan.chunks,
            "bytes": {"result": plan.result_bytes, "halo": plan.halo_bytes, "cross_site": plan.cross_site_bytes},
            "refusal": plan.refusal or None,
        }

    def compute(self, max_bytes: int, *, warns: bool = True, shows_id: bool = True) -> xr.Dataset:
        """A small job whose id nobody will see need not wait for the catalog's leader."""
        self._request.may_record_later = not shows_id
        self._request.max_result_bytes = int(min(max_bytes, 2**62))
        return _Result(self._federation, self._request, self._regions, self._finish).in_memory(max_bytes, warns=warns)

    def download(self, path: str | os.PathLike[str]) -> Path:
        self._request.may_record_later = True
        return _Result(self._federation, self._request, self._regions).in_file(path, self._query)

    def check(self) -> None:
        self._request.may_record_later = True
        _Result(self._federation, self._request, None).check()

    def submit(self) -> Job:
        self._request.detached = True
        confirmed = self._confirm()
        return Job(
            self._federation, confirmed.job, confirmed.snapshot, self._regions, self._finish, self._no_file, self._query
        )

    def save(self, name: str, axes: DatasetMetadataProto | None = None) -> None:
        self._request.text += saves.note_of_lacking(self._query)
        if self._periods:
            self._request.text += period_notes.note(self._request.text, self._request.snapshot, self._periods)
        if (self._request.regions or "regions" not in self.job.get("group", {})) and (regions := self._regions):
            self._request.text = saves.with_labels_noted(self._request.text, regions)
        with closing(ProgressBar()) as bar:
            report = Save(self._federation, self._confirm(), name, axes, bar.reached).run().report()
        warn(report["warnings"])

    def _confirm(self) -> Confirmation:
        return self._federation.call("Submit", self._timed, Confirmation)

    def open(self) -> xr.Dataset:
        return _Result(self._federation, self._request, self._regions, self._finish).lazily(self._request.id)

    def _timed(self, millis: int) -> SubmitRequest:
        self._request.timeout_millis = millis
        return self._request


def as_in_numpy(catalog: Catalog, query: Query, **options: Any) -> Submission:
    """Its result is refused with an `InfinityError` if numpy's would differ."""
    return Submission(catalog, infinities.marked(as_reduction(query)), **options)


def save(catalog: Catalog, query: Query, name: str, axes: DatasetMetadataProto | None) -> None:
    """Its values do not pass this machine, so a job of their own looks for any infinity first."""
    with one_version():
        submission = Submission(catalog, query, name)
        if marks := infinities.alone(infinities.marked(as_reduction(query))):
            Submission(catalog, marks).check()
        try:
            submission.save(name, axes)
        except Refused as refusal:
            # Its earlier periods may have needed no mask.
            if refusal.code != "BAD_JOB" or (earlier := infinities.unmasked(query)) == query:
                raise
            Submission(catalog, earlier, name).save(name, axes)
