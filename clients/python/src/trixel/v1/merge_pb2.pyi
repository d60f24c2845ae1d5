from trixel.v1 import common_pb2 as _common_pb2
from trixel.v1 import model_pb2 as _model_pb2
from trixel.v1 import result_pb2 as _result_pb2
from trixel.v1 import scan_pb2 as _scan_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class MergeRequest(_message.Message):
    __slots__ = ("job", "chunk", "keep_only", "timeout_millis", "stay_at_site")
    JOB_FIELD_NUMBER: _ClassVar[int]
    CHUNK_FIELD_NUMBER: _ClassVar[int]
    KEEP_ONLY_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    STAY_AT_SITE_FIELD_NUMBER: _ClassVar[int]
    job: _model_pb2.JobRecord
    chunk: int
    keep_only: bool
    timeout_millis: int
    stay_at_site: bool
    def __init__(self, job: _Optional[_Union[_model_pb2.JobRecord, _Mapping]] = ..., chunk: _Optional[int] = ..., keep_only: _Optional[bool] = ..., timeout_millis: _Optional[int] = ..., stay_at_site: _Optional[bool] = ...) -> None: ...

class JobFrame(_message.Message):
    __slots__ = ("ledger", "usage", "partial", "halo", "too_many_groups", "block", "done", "progress", "values_done")
    LEDGER_FIELD_NUMBER: _ClassVar[int]
    USAGE_FIELD_NUMBER: _ClassVar[int]
    PARTIAL_FIELD_NUMBER: _ClassVar[int]
    HALO_FIELD_NUMBER: _ClassVar[int]
    TOO_MANY_GROUPS_FIELD_NUMBER: _ClassVar[int]
    BLOCK_FIELD_NUMBER: _ClassVar[int]
    DONE_FIELD_NUMBER: _ClassVar[int]
    PROGRESS_FIELD_NUMBER: _ClassVar[int]
    VALUES_DONE_FIELD_NUMBER: _ClassVar[int]
    ledger: _containers.RepeatedCompositeFieldContainer[_result_pb2.LedgerRow]
    usage: _result_pb2.Usage
    partial: _scan_pb2.Answer
    halo: _scan_pb2.Answers
    too_many_groups: _common_pb2.Empty
    block: _result_pb2.BlockProto
    done: _result_pb2.ChunkDone
    progress: _common_pb2.Progress
    values_done: int
    def __init__(self, ledger: _Optional[_Iterable[_Union[_result_pb2.LedgerRow, _Mapping]]] = ..., usage: _Optional[_Union[_result_pb2.Usage, _Mapping]] = ..., partial: _Optional[_Union[_scan_pb2.Answer, _Mapping]] = ..., halo: _Optional[_Union[_scan_pb2.Answers, _Mapping]] = ..., too_many_groups: _Optional[_Union[_common_pb2.Empty, _Mapping]] = ..., block: _Optional[_Union[_result_pb2.BlockProto, _Mapping]] = ..., done: _Optional[_Union[_result_pb2.ChunkDone, _Mapping]] = ..., progress: _Optional[_Union[_common_pb2.Progress, _Mapping]] = ..., values_done: _Optional[int] = ...) -> None: ...

class TrafficRequest(_message.Message):
    __slots__ = ("job",)
    JOB_FIELD_NUMBER: _ClassVar[int]
    job: str
    def __init__(self, job: _Optional[str] = ...) -> None: ...

class TrafficReport(_message.Message):
    __slots__ = ("rows", "sent")
    ROWS_FIELD_NUMBER: _ClassVar[int]
    SENT_FIELD_NUMBER: _ClassVar[int]
    rows: _containers.RepeatedCompositeFieldContainer[_result_pb2.LedgerRow]
    sent: _result_pb2.Usage
    def __init__(self, rows: _Optional[_Iterable[_Union[_result_pb2.LedgerRow, _Mapping]]] = ..., sent: _Optional[_Union[_result_pb2.Usage, _Mapping]] = ...) -> None: ...
