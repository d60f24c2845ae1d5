from trixel.v1 import model_pb2 as _model_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class CompactionSettings(_message.Message):
    __slots__ = ("enabled", "quiet_millis", "many", "log_index")
    ENABLED_FIELD_NUMBER: _ClassVar[int]
    QUIET_MILLIS_FIELD_NUMBER: _ClassVar[int]
    MANY_FIELD_NUMBER: _ClassVar[int]
    LOG_INDEX_FIELD_NUMBER: _ClassVar[int]
    enabled: bool
    quiet_millis: int
    many: int
    log_index: int
    def __init__(self, enabled: _Optional[bool] = ..., quiet_millis: _Optional[int] = ..., many: _Optional[int] = ..., log_index: _Optional[int] = ...) -> None: ...

class CompactionRequest(_message.Message):
    __slots__ = ("change", "timeout_millis")
    CHANGE_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    change: CompactionSettings
    timeout_millis: int
    def __init__(self, change: _Optional[_Union[CompactionSettings, _Mapping]] = ..., timeout_millis: _Optional[int] = ...) -> None: ...

class CompactionState(_message.Message):
    __slots__ = ("settings", "batches_made", "batches_replaced", "bytes_written")
    SETTINGS_FIELD_NUMBER: _ClassVar[int]
    BATCHES_MADE_FIELD_NUMBER: _ClassVar[int]
    BATCHES_REPLACED_FIELD_NUMBER: _ClassVar[int]
    BYTES_WRITTEN_FIELD_NUMBER: _ClassVar[int]
    settings: CompactionSettings
    batches_made: int
    batches_replaced: int
    bytes_written: int
    def __init__(self, settings: _Optional[_Union[CompactionSettings, _Mapping]] = ..., batches_made: _Optional[int] = ..., batches_replaced: _Optional[int] = ..., bytes_written: _Optional[int] = ...) -> None: ...

class CompactionSource(_message.Message):
    __slots__ = ("serial", "id", "units", "footprint")
    SERIAL_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    UNITS_FIELD_NUMBER: _ClassVar[int]
    FOOTPRINT_FIELD_NUMBER: _ClassVar[int]
    serial: int
    id: _model_pb2.BatchIdProto
    units: _containers.RepeatedScalarFieldContainer[int]
    footprint: _model_pb2.TileSetProto
    def __init__(self, serial: _Optional[int] = ..., id: _Optional[_Union[_model_pb2.BatchIdProto, _Mapping]] = ..., units: _Optional[_Iterable[int]] = ..., footprint: _Optional[_Union[_model_pb2.TileSetProto, _Mapping]] = ...) -> None: ...

class BuildCompactedRequest(_message.Message):
    __slots__ = ("compacted", "sources", "tiles")
    COMPACTED_FIELD_NUMBER: _ClassVar[int]
    SOURCES_FIELD_NUMBER: _ClassVar[int]
    TILES_FIELD_NUMBER: _ClassVar[int]
    compacted: _model_pb2.BatchIdProto
    sources: _containers.RepeatedCompositeFieldContainer[CompactionSource]
    tiles: _model_pb2.TileSetProto
    def __init__(self, compacted: _Optional[_Union[_model_pb2.BatchIdProto, _Mapping]] = ..., sources: _Optional[_Iterable[_Union[CompactionSource, _Mapping]]] = ..., tiles: _Optional[_Union[_model_pb2.TileSetProto, _Mapping]] = ...) -> None: ...
