from trixel.v1 import model_pb2 as _model_pb2
from trixel.v1 import result_pb2 as _result_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class ScanRequest(_message.Message):
    __slots__ = ("job", "chunk", "quantile_query", "tiles", "job_cells", "is_probe", "sender", "stay_at_site")
    JOB_FIELD_NUMBER: _ClassVar[int]
    CHUNK_FIELD_NUMBER: _ClassVar[int]
    QUANTILE_QUERY_FIELD_NUMBER: _ClassVar[int]
    TILES_FIELD_NUMBER: _ClassVar[int]
    JOB_CELLS_FIELD_NUMBER: _ClassVar[int]
    IS_PROBE_FIELD_NUMBER: _ClassVar[int]
    SENDER_FIELD_NUMBER: _ClassVar[int]
    STAY_AT_SITE_FIELD_NUMBER: _ClassVar[int]
    job: _model_pb2.JobRecord
    chunk: _containers.RepeatedScalarFieldContainer[int]
    quantile_query: bytes
    tiles: _containers.RepeatedCompositeFieldContainer[_model_pb2.TileProto]
    job_cells: int
    is_probe: bool
    sender: _result_pb2.LedgerRow
    stay_at_site: bool
    def __init__(self, job: _Optional[_Union[_model_pb2.JobRecord, _Mapping]] = ..., chunk: _Optional[_Iterable[int]] = ..., quantile_query: _Optional[bytes] = ..., tiles: _Optional[_Iterable[_Union[_model_pb2.TileProto, _Mapping]]] = ..., job_cells: _Optional[int] = ..., is_probe: _Optional[bool] = ..., sender: _Optional[_Union[_result_pb2.LedgerRow, _Mapping]] = ..., stay_at_site: _Optional[bool] = ...) -> None: ...

class ExtractRequest(_message.Message):
    __slots__ = ("dataset", "targets", "halo", "job")
    class Target(_message.Message):
        __slots__ = ("tile", "sources")
        TILE_FIELD_NUMBER: _ClassVar[int]
        SOURCES_FIELD_NUMBER: _ClassVar[int]
        tile: _model_pb2.TileProto
        sources: _containers.RepeatedCompositeFieldContainer[_model_pb2.PieceKeyProto]
        def __init__(self, tile: _Optional[_Union[_model_pb2.TileProto, _Mapping]] = ..., sources: _Optional[_Iterable[_Union[_model_pb2.PieceKeyProto, _Mapping]]] = ...) -> None: ...
    DATASET_FIELD_NUMBER: _ClassVar[int]
    TARGETS_FIELD_NUMBER: _ClassVar[int]
    HALO_FIELD_NUMBER: _ClassVar[int]
    JOB_FIELD_NUMBER: _ClassVar[int]
    dataset: str
    targets: _containers.RepeatedCompositeFieldContainer[ExtractRequest.Target]
    halo: _model_pb2.HaloProto
    job: str
    def __init__(self, dataset: _Optional[str] = ..., targets: _Optional[_Iterable[_Union[ExtractRequest.Target, _Mapping]]] = ..., halo: _Optional[_Union[_model_pb2.HaloProto, _Mapping]] = ..., job: _Optional[str] = ...) -> None: ...

class SummariseRequest(_message.Message):
    __slots__ = ("job", "alias", "times", "tiles", "trixel", "driving_steps", "has_no_whole_site")
    JOB_FIELD_NUMBER: _ClassVar[int]
    ALIAS_FIELD_NUMBER: _ClassVar[int]
    TIMES_FIELD_NUMBER: _ClassVar[int]
    TILES_FIELD_NUMBER: _ClassVar[int]
    TRIXEL_FIELD_NUMBER: _ClassVar[int]
    DRIVING_STEPS_FIELD_NUMBER: _ClassVar[int]
    HAS_NO_WHOLE_SITE_FIELD_NUMBER: _ClassVar[int]
    job: _model_pb2.JobRecord
    alias: str
    times: _model_pb2.TimeRangeProto
    tiles: _containers.RepeatedCompositeFieldContainer[_model_pb2.TileProto]
    trixel: int
    driving_steps: _containers.RepeatedScalarFieldContainer[int]
    has_no_whole_site: bool
    def __init__(self, job: _Optional[_Union[_model_pb2.JobRecord, _Mapping]] = ..., alias: _Optional[str] = ..., times: _Optional[_Union[_model_pb2.TimeRangeProto, _Mapping]] = ..., tiles: _Optional[_Iterable[_Union[_model_pb2.TileProto, _Mapping]]] = ..., trixel: _Optional[int] = ..., driving_steps: _Optional[_Iterable[int]] = ..., has_no_whole_site: _Optional[bool] = ...) -> None: ...

class Answer(_message.Message):
    __slots__ = ("items", "content", "raw_bytes")
    ITEMS_FIELD_NUMBER: _ClassVar[int]
    CONTENT_FIELD_NUMBER: _ClassVar[int]
    RAW_BYTES_FIELD_NUMBER: _ClassVar[int]
    items: _containers.RepeatedScalarFieldContainer[int]
    content: bytes
    raw_bytes: int
    def __init__(self, items: _Optional[_Iterable[int]] = ..., content: _Optional[bytes] = ..., raw_bytes: _Optional[int] = ...) -> None: ...

class Answers(_message.Message):
    __slots__ = ("answers",)
    ANSWERS_FIELD_NUMBER: _ClassVar[int]
    answers: _containers.RepeatedCompositeFieldContainer[Answer]
    def __init__(self, answers: _Optional[_Iterable[_Union[Answer, _Mapping]]] = ...) -> None: ...
