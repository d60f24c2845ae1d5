"""After the last fault, reads back enough versions for the checker to judge every write."""

from functools import partial

from harness.cluster import concurrently

from ..history import WRITES, succeeded, unclaimed_versions, version_of
from . import jobs

_OLD_JOBS_FETCHED = 6


def read_back(workload, route):
    event = workload.history.begin({"event": "audit"})
    shared = workload.shared

    def auditor():
        return workload.client(f"auditor-{next(shared.numbers)}", route)

    def census(dataset, snapshot):
        auditor().run(jobs.census(dataset), snapshot, census=dataset.name)

    def writes(dataset):
        return [each for each in succeeded(workload.history.commands(), *WRITES) if each["dataset"] == dataset.name]

    tasks = [partial(census, each, at) for each in shared.datasets for at in [None, *_before_overwrites(writes(each))]]
    oldest = shared.submissions[:_OLD_JOBS_FETCHED]
    _do(tasks + [partial(auditor().result, submission) for submission in oldest])

    # A write of unknown outcome can only have one of the unclaimed versions, and may commit even now.
    seen = set()
    while versions := set(unclaimed_versions(workload.history.commands())) - seen:
        _do([partial(census, dataset, version) for dataset in shared.datasets for version in versions])
        seen |= versions
    workload.history.end(event)


def _before_overwrites(writes):
    """Few versions, such that each unit of each ingest is the newest at one of them or at the end."""
    unread, previous = set(), None
    for write in sorted(writes, key=version_of):
        if unread & set(write["units"]):
            yield previous
            unread = set()
        if write["kind"] == "ingest":
            unread |= set(write["units"])
        previous = version_of(write)


def _do(tasks):
    concurrently(lambda task: task(), tasks)
