from trixel.v1 import model_pb2 as _model_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class CoverageProto(_message.Message):
    __slots__ = ("job_times", "box", "row_spacing", "column_spacing", "time_step", "gap_count", "gaps", "steps")
    class Run(_message.Message):
        __slots__ = ("first", "interval", "count")
        FIRST_FIELD_NUMBER: _ClassVar[int]
        INTERVAL_FIELD_NUMBER: _ClassVar[int]
        COUNT_FIELD_NUMBER: _ClassVar[int]
        first: int
        interval: int
        count: int
        def __init__(self, first: _Optional[int] = ..., interval: _Optional[int] = ..., count: _Optional[int] = ...) -> None: ...
    class Gap(_message.Message):
        __slots__ = ("after", "before")
        AFTER_FIELD_NUMBER: _ClassVar[int]
        BEFORE_FIELD_NUMBER: _ClassVar[int]
        after: int
        before: int
        def __init__(self, after: _Optional[int] = ..., before: _Optional[int] = ...) -> None: ...
    JOB_TIMES_FIELD_NUMBER: _ClassVar[int]
    BOX_FIELD_NUMBER: _ClassVar[int]
    ROW_SPACING_FIELD_NUMBER: _ClassVar[int]
    COLUMN_SPACING_FIELD_NUMBER: _ClassVar[int]
    TIME_STEP_FIELD_NUMBER: _ClassVar[int]
    GAP_COUNT_FIELD_NUMBER: _ClassVar[int]
    GAPS_FIELD_NUMBER: _ClassVar[int]
    STEPS_FIELD_NUMBER: _ClassVar[int]
    job_times: _model_pb2.TimeRangeProto
    box: _model_pb2.EdgesProto
    row_spacing: int
    column_spacing: int
    time_step: str
    gap_count: int
    gaps: _containers.RepeatedCompositeFieldContainer[CoverageProto.Gap]
    steps: _containers.RepeatedCompositeFieldContainer[CoverageProto.Run]
    def __init__(self, job_times: _Optional[_Union[_model_pb2.TimeRangeProto, _Mapping]] = ..., box: _Optional[_Union[_model_pb2.EdgesProto, _Mapping]] = ..., row_spacing: _Optional[int] = ..., column_spacing: _Optional[int] = ..., time_step: _Optional[str] = ..., gap_count: _Optional[int] = ..., gaps: _Optional[_Iterable[_Union[CoverageProto.Gap, _Mapping]]] = ..., steps: _Optional[_Iterable[_Union[CoverageProto.Run, _Mapping]]] = ...) -> None: ...
