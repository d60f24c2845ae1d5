"""The calls that read one dataset's cells at one snapshot. The nodes take them for the parts of one export."""

import threading
import uuid
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import lru_cache
from types import SimpleNamespace
from typing import Self, TypeVar

import numpy as np
from google.protobuf.message import Message
from numpy.typing import NDArray

from trixel.catalog import Catalog, Description
from trixel.errors import Error, Refused
from trixel.query.area import HALF_TURN, POLE
from trixel.rpc.failover import Federation, IdleTimeout
from trixel.rpc.node import Node, Reply
from trixel.v1.cells_pb2 import CellRows, CellSelectionProto, CellsRequest, CellValues, RowsRequest
from trixel.v1.export_pb2 import ExportList, ExportListRequest, ExportWindow

T = TypeVar("T")
ALWAYS = (-(2**60), 2**60)
WORLD = (-POLE, POLE, -HALF_TURN, HALF_TURN)

_REQUESTS_OF_A_READ = 4
# Dask's threads would otherwise crowd a node with many times as many.
_requests_of_process = threading.BoundedSemaphore(2 * _REQUESTS_OF_A_READ)


def window_of(times: Sequence[int] = ALWAYS, region: Sequence[int] = WORLD) -> ExportWindow:
    """The end is excluded, and so are the north and the east edge."""
    (start, end), (south, north, west, east) = map(int, times), map(int, region)
    return ExportWindow(times={"start": start, "end": end}, south=south, north=north, west=west, east=east)


def concurrently(work: Callable[[T], None], parts: Iterable[T]) -> None:
    """The first failure, or Ctrl-C, drops the parts that have not begun."""
    if len(parts := list(parts)) == 1:
        return work(parts[0])
    pool = ThreadPoolExecutor(_REQUESTS_OF_A_READ, "trixel-cells")
    try:
        list(pool.map(work, parts))
    finally:
        pool.shutdown(wait=False, cancel_futures=True)


@dataclass(frozen=True)
class Export:
    """Its first call has the nodes keep the snapshot, as for a job. Thread-safe, and it pickles."""

    federation: Federation
    dataset: str
    generation: int
    snapshot: str
    id: str

    @classmethod
    def of(cls, catalog: Catalog, description: Description) -> Self:
        assert catalog.snapshot is not None
        parts = description.name, description.message.dataset.generation, catalog.snapshot
        return cls(catalog.federation, *parts, _id_for(catalog.federation.trust.token, *parts))

    def begin(self) -> None:
        self._call("ReadCells", self._cells_request(window_of(), None, 0), CellValues)

    def values(self, window: ExportWindow, selection: CellSelectionProto, planned: int) -> NDArray[np.floating]:
        """`planned` is the number of values in all the requests of this read."""
        places = len(selection.points) + len(selection.rows) * len(selection.columns)
        size = len(selection.layers) * (1 if selection.point_steps else len(selection.steps)) * places
        request = self._cells_request(window, selection, planned)

        def ask(node: Node, millis: int) -> NDArray[np.floating]:
            slab = _Slab(size)
            node.stream("ReadCells", request(millis), CellValues, slab.add)
            return slab.whole()

        return self._attempt(ask)

    def rows(self, window: ExportWindow, layers: Sequence[int], granules: Sequence[str]) -> list[CellRows]:
        def request(millis: int) -> RowsRequest:
            export = self._request(window, millis)
            return RowsRequest(export=export, generation=self.generation, layers=layers, granules=granules)

        return self._call("ReadRows", request, CellRows)

    def units(self, window: ExportWindow) -> Iterator[ExportList.Unit]:
        def request(millis: int) -> ExportListRequest:
            asked = self._request(rest, millis)
            asked.counts_once = window.times.start == ALWAYS[0]
            return asked

        rest = ExportWindow()
        rest.CopyFrom(window)
        while True:
            (page,) = self._call("ListExport", request, ExportList)
            yield from page.units
            if not page.HasField("next"):
                return
            rest.times.start = page.next

    def _request(self, window: ExportWindow, millis: int) -> ExportListRequest:
        return ExportListRequest(
            id=_in_use(self.id).id, dataset=self.dataset, snapshot=self.snapshot, window=window, timeout_millis=millis
        )

    def _cells_request(
        self, window: ExportWindow, selection: CellSelectionProto | None, planned: int
    ) -> Callable[[int], CellsRequest]:
        return lambda millis: CellsRequest(
            export=self._request(window, millis),
            generation=self.generation,
            selection=selection,
            planned_values=planned,
        )

    def _call(self, method: str, request: Callable[[int], Message], reply: type[Reply]) -> list[Reply]:
        def ask(node: Node, millis: int) -> list[Reply]:
            replies: list[Reply] = []
            node.stream(method, request(millis), reply, replies.append)
            return replies

        return self._attempt(ask)

    def _attempt(self, ask: Callable[[Node, int], T]) -> T:
        used = (current := _in_use(self.id)).id
        try:
            return self._attempt_once(ask)
        except Refused as refusal:
            if refusal.code != "UNKNOWN_JOB":
                raise
        # The export's record has expired, which spends its id. The snapshot may well be there still.
        if current.id == used:
            current.id = str(uuid.uuid4())
        return self._attempt_once(ask)

    def _attempt_once(self, ask: Callable[[Node, int], T]) -> T:
        with _requests_of_process:
            timeout = IdleTimeout(self.federation.timeout_seconds)
            return self.federation.attempt(
                lambda node: ask(node, timeout.millis_for_try(node)), timeout, sites_own={"DATA_UNAVAILABLE"}
            )


class _Slab:
    """Each reply is copied and let go at once. Kept to the end, their memory went back to the system each time."""

    def __init__(self, size: int) -> None:
        self._size, self._filled = size, 0
        self._values: NDArray[np.floating] = np.empty(0)

    def add(self, reply: CellValues) -> None:
        part = np.frombuffer(reply.values, "<f4" if reply.are_narrow else "<f8")
        if not self._filled:
            self._values = np.empty(self._size, part.dtype)
        self._values[self._filled : self._filled + len(part)] = part
        self._filled += len(part)

    def whole(self) -> NDArray[np.floating]:
        if self._filled != self._size:
            raise Error("INTERNAL", f"A node sent {self._filled:,} values for a selection of {self._size:,}.")
        return self._values


@lru_cache(1024)
def _id_for(*_: object) -> str:
    """Each new id costs an entry in the catalog's log, so a dataset that is opened again keeps its own."""
    return str(uuid.uuid4())


@lru_cache(1024)
def _in_use(first: str) -> SimpleNamespace:
    """Its `id` is the one that has taken the first's place, if that has expired."""
    return SimpleNamespace(id=first)
