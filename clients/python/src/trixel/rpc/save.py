"""Has the nodes store a confirmed job's result as a dataset."""

from collections.abc import Callable

from trixel.errors import Error
from trixel.rpc.failover import Federation, IdleTimeout
from trixel.rpc.fetch import Download
from trixel.rpc.node import Node
from trixel.v1.fetch_pb2 import ResultFrame
from trixel.v1.job_pb2 import Confirmation
from trixel.v1.model_pb2 import DatasetMetadataProto
from trixel.v1.save_pb2 import SaveRequest


class Save(Download):
    """A download whose blocks stay on the node. After a failure, the next node computes them all again."""

    def __init__(
        self,
        federation: Federation,
        job: Confirmation,
        dataset: str,
        axes: DatasetMetadataProto | None,
        on_progress: Callable[[float], None],
    ) -> None:
        super().__init__(federation, job.job, on_progress=on_progress)
        self._dataset, self._axes = dataset, axes
        self._seen_version = job.snapshot
        self._has_failed_at_storing = False

    def _needs_other_nodes(self) -> bool:
        return True

    def _try(self, node: Node) -> None:
        try:
            super()._try(node)
        except Error:
            # Storing tells no fraction, however long it takes. Once, its time is not held against the next node.
            was_at_work = self._layout is not None and self._signs.left() > 0
            if was_at_work and not self._has_failed_at_storing:
                self._has_failed_at_storing = True
                self._advance.progressed()
            raise

    def _fetch(self, node: Node) -> None:
        conflicts: IdleTimeout | None = None
        while True:
            timed = self._request(node)
            request = SaveRequest(
                job=timed.job,
                dataset=self._dataset,
                axes=self._axes,
                seen_version=self._seen_version,
                timeout_millis=timed.timeout_millis,
                catalog_timeout_millis=timed.catalog_timeout_millis,
                age_millis=timed.age_millis,
            )
            try:
                return node.stream("Save", request, ResultFrame, self._receiver(), lambda: self._check(node))
            except Error as error:
                conflicts = conflicts or IdleTimeout(self._federation.timeout_seconds)
                if error.code != "WRITE_CONFLICT" or conflicts.left() <= 0:
                    raise
                # Only a client that still waits may replace what was saved after it began.
                self._seen_version = node.ping().pong.version
