"""A run's submission, for as long as the catalog may lack its record."""

import uuid

from trixel.errors import Error
from trixel.v1.fetch_pb2 import ResultFrame
from trixel.v1.job_pb2 import SubmitRequest


class RunSubmission:
    """If the request allows it, a node may answer first, and the record is lost if that node dies.

    So the client resumes with the submission, pinned to the snapshot that it was given.
    """

    def __init__(self, request: SubmitRequest) -> None:
        self._request = SubmitRequest()
        self._request.CopyFrom(request)
        self._is_pinned = self._is_recorded = self._has_second_id = False

    @property
    def id(self) -> str:
        return self._request.id

    def if_unrecorded(self) -> SubmitRequest | None:
        """What a fetch must carry."""
        return None if self._is_recorded else self._request

    def answered(self, frame: ResultFrame) -> None:
        """Takes a frame with a layout."""
        self._is_recorded |= not frame.is_unrecorded
        if not self._is_pinned:
            self._is_pinned = True
            self._request.snapshot, self._request.snapshot_id = frame.layout.snapshot, frame.layout.snapshot_id

    def draw_second_id(self, error: Error) -> bool:
        """Does so if the error says that an earlier try, whose answer never came, has the id at another snapshot."""
        is_taken = error.code == "BAD_ARGUMENT" and self.id in error.message
        if not is_taken or not self._is_pinned or self._is_recorded or self._has_second_id:
            return False
        self._has_second_id = True
        self._request.id = str(uuid.uuid4())
        return True
