from trixel.v1 import common_pb2 as _common_pb2
from trixel.v1 import job_pb2 as _job_pb2
from trixel.v1 import result_pb2 as _result_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class FetchRequest(_message.Message):
    __slots__ = ("job", "wants_header", "done_chunks", "timeout_millis", "catalog_timeout_millis", "submission", "only", "omit_layout", "counts", "age_millis", "is_resumed")
    JOB_FIELD_NUMBER: _ClassVar[int]
    WANTS_HEADER_FIELD_NUMBER: _ClassVar[int]
    DONE_CHUNKS_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    CATALOG_TIMEOUT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    SUBMISSION_FIELD_NUMBER: _ClassVar[int]
    ONLY_FIELD_NUMBER: _ClassVar[int]
    OMIT_LAYOUT_FIELD_NUMBER: _ClassVar[int]
    COUNTS_FIELD_NUMBER: _ClassVar[int]
    AGE_MILLIS_FIELD_NUMBER: _ClassVar[int]
    IS_RESUMED_FIELD_NUMBER: _ClassVar[int]
    job: str
    wants_header: bool
    done_chunks: _containers.RepeatedScalarFieldContainer[int]
    timeout_millis: int
    catalog_timeout_millis: int
    submission: _job_pb2.SubmitRequest
    only: ChunkSet
    omit_layout: bool
    counts: _result_pb2.ChunkDone
    age_millis: int
    is_resumed: bool
    def __init__(self, job: _Optional[str] = ..., wants_header: _Optional[bool] = ..., done_chunks: _Optional[_Iterable[int]] = ..., timeout_millis: _Optional[int] = ..., catalog_timeout_millis: _Optional[int] = ..., submission: _Optional[_Union[_job_pb2.SubmitRequest, _Mapping]] = ..., only: _Optional[_Union[ChunkSet, _Mapping]] = ..., omit_layout: _Optional[bool] = ..., counts: _Optional[_Union[_result_pb2.ChunkDone, _Mapping]] = ..., age_millis: _Optional[int] = ..., is_resumed: _Optional[bool] = ...) -> None: ...

class ChunkSet(_message.Message):
    __slots__ = ("indices",)
    INDICES_FIELD_NUMBER: _ClassVar[int]
    indices: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, indices: _Optional[_Iterable[int]] = ...) -> None: ...

class Chunking(_message.Message):
    __slots__ = ("count", "period_starts", "space_starts", "category_starts")
    COUNT_FIELD_NUMBER: _ClassVar[int]
    PERIOD_STARTS_FIELD_NUMBER: _ClassVar[int]
    SPACE_STARTS_FIELD_NUMBER: _ClassVar[int]
    CATEGORY_STARTS_FIELD_NUMBER: _ClassVar[int]
    count: int
    period_starts: _containers.RepeatedScalarFieldContainer[int]
    space_starts: _containers.RepeatedScalarFieldContainer[int]
    category_starts: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, count: _Optional[int] = ..., period_starts: _Optional[_Iterable[int]] = ..., space_starts: _Optional[_Iterable[int]] = ..., category_starts: _Optional[_Iterable[int]] = ...) -> None: ...

class ResultFrame(_message.Message):
    __slots__ = ("layout", "block", "done", "progress", "chunking", "warnings", "total", "usage")
    LAYOUT_FIELD_NUMBER: _ClassVar[int]
    BLOCK_FIELD_NUMBER: _ClassVar[int]
    DONE_FIELD_NUMBER: _ClassVar[int]
    PROGRESS_FIELD_NUMBER: _ClassVar[int]
    CHUNKING_FIELD_NUMBER: _ClassVar[int]
    WARNINGS_FIELD_NUMBER: _ClassVar[int]
    TOTAL_FIELD_NUMBER: _ClassVar[int]
    USAGE_FIELD_NUMBER: _ClassVar[int]
    layout: _result_pb2.LayoutProto
    block: _result_pb2.BlockProto
    done: _result_pb2.ChunkDone
    progress: _common_pb2.Progress
    chunking: Chunking
    warnings: _containers.RepeatedScalarFieldContainer[str]
    total: _result_pb2.Usage
    usage: _result_pb2.Usage
    def __init__(self, layout: _Optional[_Union[_result_pb2.LayoutProto, _Mapping]] = ..., block: _Optional[_Union[_result_pb2.BlockProto, _Mapping]] = ..., done: _Optional[_Union[_result_pb2.ChunkDone, _Mapping]] = ..., progress: _Optional[_Union[_common_pb2.Progress, _Mapping]] = ..., chunking: _Optional[_Union[Chunking, _Mapping]] = ..., warnings: _Optional[_Iterable[str]] = ..., total: _Optional[_Union[_result_pb2.Usage, _Mapping]] = ..., usage: _Optional[_Union[_result_pb2.Usage, _Mapping]] = ...) -> None: ...
