from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable
from typing import ClassVar as _ClassVar, Optional as _Optional

DESCRIPTOR: _descriptor.FileDescriptor

class SubmitRequest(_message.Message):
    __slots__ = ("id", "text", "regions", "snapshot", "snapshot_id", "detached", "timeout_millis", "user", "max_result_bytes")
    ID_FIELD_NUMBER: _ClassVar[int]
    TEXT_FIELD_NUMBER: _ClassVar[int]
    REGIONS_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_ID_FIELD_NUMBER: _ClassVar[int]
    DETACHED_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    USER_FIELD_NUMBER: _ClassVar[int]
    MAX_RESULT_BYTES_FIELD_NUMBER: _ClassVar[int]
    id: str
    text: str
    regions: str
    snapshot: int
    snapshot_id: str
    detached: bool
    timeout_millis: int
    user: str
    max_result_bytes: int
    def __init__(self, id: _Optional[str] = ..., text: _Optional[str] = ..., regions: _Optional[str] = ..., snapshot: _Optional[int] = ..., snapshot_id: _Optional[str] = ..., detached: _Optional[bool] = ..., timeout_millis: _Optional[int] = ..., user: _Optional[str] = ..., max_result_bytes: _Optional[int] = ...) -> None: ...

class Confirmation(_message.Message):
    __slots__ = ("job", "snapshot", "snapshot_id")
    JOB_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_ID_FIELD_NUMBER: _ClassVar[int]
    job: str
    snapshot: int
    snapshot_id: str
    def __init__(self, job: _Optional[str] = ..., snapshot: _Optional[int] = ..., snapshot_id: _Optional[str] = ...) -> None: ...

class Explanation(_message.Message):
    __slots__ = ("snapshot", "snapshot_id", "tiles", "nodes", "cells", "chunks", "result_bytes", "halo_bytes", "cross_site_bytes", "refusal")
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_ID_FIELD_NUMBER: _ClassVar[int]
    TILES_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    CELLS_FIELD_NUMBER: _ClassVar[int]
    CHUNKS_FIELD_NUMBER: _ClassVar[int]
    RESULT_BYTES_FIELD_NUMBER: _ClassVar[int]
    HALO_BYTES_FIELD_NUMBER: _ClassVar[int]
    CROSS_SITE_BYTES_FIELD_NUMBER: _ClassVar[int]
    REFUSAL_FIELD_NUMBER: _ClassVar[int]
    snapshot: int
    snapshot_id: str
    tiles: int
    nodes: _containers.RepeatedScalarFieldContainer[str]
    cells: int
    chunks: int
    result_bytes: int
    halo_bytes: int
    cross_site_bytes: int
    refusal: str
    def __init__(self, snapshot: _Optional[int] = ..., snapshot_id: _Optional[str] = ..., tiles: _Optional[int] = ..., nodes: _Optional[_Iterable[str]] = ..., cells: _Optional[int] = ..., chunks: _Optional[int] = ..., result_bytes: _Optional[int] = ..., halo_bytes: _Optional[int] = ..., cross_site_bytes: _Optional[int] = ..., refusal: _Optional[str] = ...) -> None: ...
