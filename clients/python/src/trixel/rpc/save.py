"""Has the nodes store a confirmed job's result as a dataset."""

from collections.abc import Callable

from trixel.errors import Error
from trixel.rpc.failover import Federation, IdleTimeout
from trixel.rpc.fetch import Download
from trixel.rpc.node import Node
from trixel.v1.fetch_pb2 import ResultFrame
from trixel.v1.job_pb2 import Confirmation
from trixel.v1.save_pb2 import SaveRequest


class Save(Download):
    """A download whose blocks stay on the node. After a failure, the next node computes them all again."""

    def __init__(
        self, federation: Federation, job: Confirmation, dataset: str, on_progress: Callable[[float], None]
    ) -> None:
        super().__init__(federation, job.job, on_progress=on_progress)
        self._dataset = dataset
        self._seen_version = job.snapshot

    def _fetch(self, node: Node) -> None:
        conflicts = IdleTimeout(self._federation.timeout_seconds)
        while True:
            timed = self._request(node)
            request = SaveRequest(
                job=timed.job,
                dataset=self._dataset,
                seen_version=self._seen_version,
                timeout_millis=timed.timeout_millis,
                catalog_timeout_millis=timed.catalog_timeout_millis,
                age_millis=timed.age_millis,
            )
            try:
                return node.stream("Save", request, ResultFrame, self._receiver(), lambda: self._check(node))
            except Error as error:
                if error.code != "WRITE_CONFLICT" or conflicts.left() <= 0:
                    raise
                # Only a client that still waits may replace what was saved after it began.
                self._seen_version = node.ping().pong.version
