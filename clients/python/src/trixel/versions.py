"""The versions that can still be read, their tags, and the refusal of values that a newer one has outdated."""

import pandas as pd

from trixel.errors import Refused
from trixel.rpc.failover import Federation
from trixel.v1.users_pb2 import ListRequest
from trixel.v1.versions_pb2 import TagList, VersionInfo, VersionPage


class OutdatedError(Refused):
    """An ingest has changed something that an expression took for given when it was written."""


def outdated(what: str, dataset: str) -> OutdatedError:
    return OutdatedError(
        "BAD_JOB",
        f"{what} of '{dataset}' have changed since it was taken from the store. Take it again, and repeat the steps."
        " To stay at one version, take it from store.at(version).",
    )


def readable(federation: Federation) -> pd.DataFrame:
    def next_page(millis: int) -> ListRequest:
        return ListRequest(after=found[-1].version if found else 0, timeout_millis=millis)

    found: list[VersionInfo] = []
    while page := federation.call("ListVersions", next_page, VersionPage).versions:
        found += page
    found.reverse()
    times = [each.time_millis if each.HasField("time_millis") else None for each in found]
    columns = {
        "time": pd.to_datetime(pd.Index(times, dtype="Int64"), unit="ms", utc=True),
        "user": [each.user for each in found],
        "dataset": [each.dataset or None for each in found],
    }
    return pd.DataFrame(columns, pd.Index([each.version for each in found], dtype="int64", name="version"))


def tags(federation: Federation) -> dict[str, int]:
    found = federation.call("ListTags", lambda ms: ListRequest(timeout_millis=ms), TagList).tags
    return {each.name: each.snapshot for each in found}
