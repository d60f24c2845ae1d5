"""The way in: a connection to a federation, or to one node on this machine."""

import getpass
import json
import os
import re
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import ExitStack
from dataclasses import replace
from numbers import Real
from pathlib import Path
from typing import Any, Literal, Self

import pandas as pd
import xarray as xr

from trixel import cells, command, exports, ingest, jobs, rights, times, versions
from trixel.catalog import EDGES, MAX_CELL_BYTES, Catalog
from trixel.errors import NotFound, Refused, bad_argument
from trixel.jobs import MAX_BYTES, Job
from trixel.labelled import arrays
from trixel.labelled.arrays import Dataset
from trixel.query import compiler
from trixel.query.model import Query
from trixel.query.written import ParsedJob
from trixel.rpc.failover import Federation, IdleTimeout
from trixel.times import Duration
from trixel.v1.retention_pb2 import RetainRequest, RetentionStatus


class Store:
    """A federation's datasets, by name. Get one from `connect` or `local`. Several threads may use it."""

    def __init__(self, catalog: Catalog, on_close: Callable[[], None] = lambda: None) -> None:
        self._catalog = catalog
        self._on_close = on_close

    @property
    def version(self) -> int:
        """The newest version, or the one that this view was made at."""
        if self._catalog.version is not None:
            return self._catalog.version
        status = self._catalog.federation.call("Retain", lambda ms: RetainRequest(timeout_millis=ms), RetentionStatus)
        return status.newest_version

    def at(self, snapshot: int | str) -> "Store":
        """A read-only view of a version, given by its number, by a result's `snapshot_id` or by a tag."""
        if re.fullmatch(r"[A-Za-z_]\w*", tag := str(snapshot).strip()):
            if tag not in (tags := self.tags()):
                raise Refused("UNKNOWN_SNAPSHOT", f"There is no tag {tag!r}. The store's tags() has those that exist.")
            snapshot = tags[tag]
        if not re.fullmatch(r"[0-9]{1,18}(@[0-9a-f]+)?", name := str(snapshot).strip().lower()):
            raise bad_argument(f"{snapshot!r} is not a version, a snapshot_id or a tag.")
        return Store(replace(self._catalog, snapshot=name, is_view=True))

    def without_reuse(self) -> "Store":
        """A view whose jobs say `reuse: false`, and so scan every cell. Their answers are the same."""
        return Store(replace(self._catalog, may_reuse=False))

    def versions(self) -> pd.DataFrame:
        """The versions that can still be read, newest first: when each was made, by whom, and in which dataset."""
        return versions.readable(self._catalog.federation)

    def tags(self) -> dict[str, int]:
        """The version of each tag. An operator adds one with `trixel tag add`."""
        return versions.tags(self._catalog.federation)

    def datasets(self) -> pd.DataFrame:
        """What each dataset holds: its first and last time, and a box round its cells, unless you may not read it."""
        rows = self._catalog.rows()
        columns = ["geometry", "variables", "start", "end", *EDGES, "cells"]
        return pd.DataFrame(list(rows.values()), pd.Index(list(rows), name="name"), columns)

    def query(self, job: Mapping[str, Any] | str | os.PathLike[str]) -> Dataset:
        """The lazy result of any job, given as a dict or as the path of its YAML or JSON."""
        written = ParsedJob.read(job, self._catalog)
        return arrays.written(self._catalog, Query(written, compiler.entries_of(written)))

    def ingest(
        self, name: str, data: ingest.Data, *, create: bool = False, granule: str | None = None, **options: Any
    ) -> dict[str, Any]:
        """Stores files or an `xarray.Dataset` as one version, wholly or not at all.

        `create` makes the dataset first, if there is none of that name. `granule` names a swath that is in memory.
        The options are those of `trixel dataset create` and `trixel ingest`, as in `halo_km=25` or `timeless=True`.
        """
        seconds = times.duration_millis(options["timeout"]) / 1000 if "timeout" in options else None
        with self._catalog.federation.timeout(seconds):
            return ingest.store(self._writable(), name, data, create and name not in self, granule, options)

    def grant(self, name: str, user: str, right: Literal["read", "write"]) -> None:
        """Gives a user a right to one of your datasets, in place of any earlier one."""
        rights.grant(self._writable().federation, name, user, right)

    def revoke(self, name: str, user: str) -> None:
        """Takes back what a user was granted to one of your datasets."""
        rights.revoke(self._writable().federation, name, user)

    def restrict(self, name: str, *, off: bool = False) -> None:
        """Lets only you, operators and those granted read one of your datasets. With `off`, everyone may again."""
        rights.set_restricted(self._writable().federation, name, not off)

    def job(self, id: str) -> Job:
        """Reattaches to a job that was submitted at most a day ago."""
        return jobs.find(self._catalog.federation, id)

    def jobs(self) -> list[Job]:
        """The jobs that your token's user submitted in the last day, oldest first."""
        return jobs.submitted(self._catalog.federation)

    def cells(self, name: str) -> xr.Dataset:
        """A plain `xarray.Dataset` at one snapshot, which fetches the cells that are read of it, and runs no job."""
        return cells.opened(self._catalog, _checked_name(name))

    def rows(
        self,
        name: str,
        variables: str | Collection[str] | None = None,
        *,
        time: Any = None,
        region: Any = None,
        max_bytes: int = MAX_BYTES,
    ) -> xr.Dataset:
        """A swath's cells along `obs`, in memory. `time` and `region` are those of `export`."""
        catalog, description = self._catalog.pinned_at(_checked_name(name))
        window = exports.window(description.shape.calendar, time, region)
        return cells.rows(
            catalog, description, [variables] if isinstance(variables, str) else variables, window, max_bytes
        )

    def export(self, name: str, folder: str | os.PathLike[str], *, time: Any = None, region: Any = None) -> list[Path]:
        """Writes a dataset's cells as NetCDF files, as `trixel export` does, and returns their paths.

        `time` is `(start, end)`, with the end excluded, and `region` is `(south, north, west, east)`.
        """
        return exports.write(self._catalog, name, Path(folder).expanduser().absolute(), time, region)

    def close(self) -> None:
        """Ends the connections, and stops a node that `local` started. A view leaves both to its store."""
        self._on_close()

    def _writable(self) -> Catalog:
        if self._catalog.snapshot is not None:
            raise bad_argument("A view of a snapshot is read-only. Use the store that it was made from.")
        return self._catalog

    def __getitem__(self, name: str) -> Dataset:
        if not isinstance(name, str) or not name:
            raise NotFound("BAD_ARGUMENT", f"{name!r} is not the name of a dataset.")
        try:
            return arrays.stored(self._catalog, name)
        except Refused as error:
            raise (NotFound(error.code, error.message) if error.code == "UNKNOWN_DATASET" else error) from None

    def __contains__(self, name: str) -> bool:
        try:
            self._catalog.describe(_checked_name(name))
        except Refused as error:
            if isinstance(error, NotFound) or error.code == "UNKNOWN_DATASET":
                return False
            if error.code != "FORBIDDEN":
                raise
        return True

    def __iter__(self) -> Iterator[str]:
        return iter(self._catalog.rows())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __repr__(self) -> str:
        first, *others = self._catalog.federation.nodes
        more = f" and {len(others)} more nodes" if others else ""
        at = "" if self._catalog.snapshot is None else f", snapshot {self._catalog.snapshot}"
        return f"<trixel.Store at {first.address}{more}{at}>"

    def _repr_html_(self) -> str:
        return self.datasets().to_html(max_rows=60)

    def _ipython_key_completions_(self) -> list[str]:
        return list(self)


def connect(
    url: str | None = None, token: str | None = None, *, timeout: Duration = "60s", max_cell_bytes: int = MAX_CELL_BYTES
) -> Store:
    """Connects to the nodes in `url`, comma-separated. The defaults are `TRIXEL_URL` and `TRIXEL_TOKEN`.

    `timeout` bounds the time that a request may wait without progress, not the whole request.
    `max_cell_bytes` bounds the unreduced cells that one result may fetch, for xarray to do what the nodes cannot.
    """
    limit = _cell_bytes(max_cell_bytes)
    federation = _federation(url, token, timeout)
    return Store(Catalog(federation, max_cell_bytes=limit), federation.close)


def local(path: str | os.PathLike[str], *, max_cell_bytes: int = MAX_CELL_BYTES) -> Store:
    """Starts one node with its data in a folder, or rejoins it. Closing the store stops the node if this started it."""
    folder, limit = Path(path).expanduser().resolve(), _cell_bytes(max_cell_bytes)
    listing, option = folder / "cluster.json", f"--dir={folder}"
    before = json.loads(listing.read_text())["nodes"] if listing.exists() else []
    nodes = command.run("cluster", "up", option, *([] if before else ["--sites=1", "--nodes-per-site=1"]))["nodes"]
    with ExitStack() as cleanup:
        if {node["pid"] for node in nodes}.isdisjoint(node["pid"] for node in before):
            cleanup.callback(command.run, "cluster", "down", option)
        environment = command.run("cluster", "env", option)
        federation = _federation(environment["TRIXEL_URL"], environment["TRIXEL_TOKEN"], "60s")
        cleanup.callback(federation.close)
        return Store(Catalog(federation, max_cell_bytes=limit), cleanup.pop_all().close)


def _checked_name(name: object) -> str:
    if not isinstance(name, str) or not name:
        raise NotFound("BAD_ARGUMENT", f"{name!r} is not the name of a dataset.")
    return name


def _cell_bytes(limit: object) -> int:
    if isinstance(limit, bool) or not isinstance(limit, Real) or not float(limit) >= 0:
        raise bad_argument(f"max_cell_bytes must be a number of bytes, such as 2**30, not {limit!r}.")
    return int(min(float(limit), 2**62))


def _federation(url: str | None, token: str | None, timeout: Duration) -> Federation:
    urls = (os.environ.get("TRIXEL_URL", "") if url is None else url).replace(",", " ").split()
    if not urls:
        raise bad_argument("No node is given. Pass its address, set TRIXEL_URL, or start one here with tx.local(path).")
    if not (millis := times.duration_millis(timeout)):
        raise bad_argument("The timeout must be longer than 0s.")
    token = os.environ.get("TRIXEL_TOKEN", "") if token is None else token
    federation = Federation(urls, token, millis / times.SECOND, os.environ.get("TRIXEL_USER") or getpass.getuser())
    # A wrong address or token should show here, and not at some later line.
    federation.attempt(lambda node: node, IdleTimeout(federation.timeout_seconds))
    return federation
