from trixel.v1 import coverage_pb2 as _coverage_pb2
from trixel.v1 import model_pb2 as _model_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class CreateRequest(_message.Message):
    __slots__ = ("id", "dataset", "timeout_millis", "force")
    ID_FIELD_NUMBER: _ClassVar[int]
    DATASET_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    FORCE_FIELD_NUMBER: _ClassVar[int]
    id: str
    dataset: _model_pb2.DatasetProto
    timeout_millis: int
    force: bool
    def __init__(self, id: _Optional[str] = ..., dataset: _Optional[_Union[_model_pb2.DatasetProto, _Mapping]] = ..., timeout_millis: _Optional[int] = ..., force: _Optional[bool] = ...) -> None: ...

class AlterRequest(_message.Message):
    __slots__ = ("dataset", "halo_millimetres", "halo_millis", "timeout_millis", "force", "cancel", "seen")
    class Seen(_message.Message):
        __slots__ = ("ingest_halo", "cancelled_widenings")
        INGEST_HALO_FIELD_NUMBER: _ClassVar[int]
        CANCELLED_WIDENINGS_FIELD_NUMBER: _ClassVar[int]
        ingest_halo: _model_pb2.HaloProto
        cancelled_widenings: int
        def __init__(self, ingest_halo: _Optional[_Union[_model_pb2.HaloProto, _Mapping]] = ..., cancelled_widenings: _Optional[int] = ...) -> None: ...
    DATASET_FIELD_NUMBER: _ClassVar[int]
    HALO_MILLIMETRES_FIELD_NUMBER: _ClassVar[int]
    HALO_MILLIS_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    FORCE_FIELD_NUMBER: _ClassVar[int]
    CANCEL_FIELD_NUMBER: _ClassVar[int]
    SEEN_FIELD_NUMBER: _ClassVar[int]
    dataset: str
    halo_millimetres: int
    halo_millis: int
    timeout_millis: int
    force: bool
    cancel: bool
    seen: AlterRequest.Seen
    def __init__(self, dataset: _Optional[str] = ..., halo_millimetres: _Optional[int] = ..., halo_millis: _Optional[int] = ..., timeout_millis: _Optional[int] = ..., force: _Optional[bool] = ..., cancel: _Optional[bool] = ..., seen: _Optional[_Union[AlterRequest.Seen, _Mapping]] = ...) -> None: ...

class DropRequest(_message.Message):
    __slots__ = ("id", "dataset", "timeout_millis", "seen_version")
    ID_FIELD_NUMBER: _ClassVar[int]
    DATASET_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    SEEN_VERSION_FIELD_NUMBER: _ClassVar[int]
    id: str
    dataset: str
    timeout_millis: int
    seen_version: int
    def __init__(self, id: _Optional[str] = ..., dataset: _Optional[str] = ..., timeout_millis: _Optional[int] = ..., seen_version: _Optional[int] = ...) -> None: ...

class DescribeRequest(_message.Message):
    __slots__ = ("dataset", "timeout_millis", "may_be_stale", "after", "snapshot", "wants_coverage", "wants_steps")
    DATASET_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    MAY_BE_STALE_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    WANTS_COVERAGE_FIELD_NUMBER: _ClassVar[int]
    WANTS_STEPS_FIELD_NUMBER: _ClassVar[int]
    dataset: str
    timeout_millis: int
    may_be_stale: bool
    after: str
    snapshot: str
    wants_coverage: bool
    wants_steps: bool
    def __init__(self, dataset: _Optional[str] = ..., timeout_millis: _Optional[int] = ..., may_be_stale: _Optional[bool] = ..., after: _Optional[str] = ..., snapshot: _Optional[str] = ..., wants_coverage: _Optional[bool] = ..., wants_steps: _Optional[bool] = ...) -> None: ...

class DatasetDescription(_message.Message):
    __slots__ = ("dataset", "units", "times", "cells", "bytes", "coverage")
    DATASET_FIELD_NUMBER: _ClassVar[int]
    UNITS_FIELD_NUMBER: _ClassVar[int]
    TIMES_FIELD_NUMBER: _ClassVar[int]
    CELLS_FIELD_NUMBER: _ClassVar[int]
    BYTES_FIELD_NUMBER: _ClassVar[int]
    COVERAGE_FIELD_NUMBER: _ClassVar[int]
    dataset: _model_pb2.DatasetProto
    units: int
    times: _model_pb2.TimeRangeProto
    cells: int
    bytes: int
    coverage: _coverage_pb2.CoverageProto
    def __init__(self, dataset: _Optional[_Union[_model_pb2.DatasetProto, _Mapping]] = ..., units: _Optional[int] = ..., times: _Optional[_Union[_model_pb2.TimeRangeProto, _Mapping]] = ..., cells: _Optional[int] = ..., bytes: _Optional[int] = ..., coverage: _Optional[_Union[_coverage_pb2.CoverageProto, _Mapping]] = ...) -> None: ...

class DatasetList(_message.Message):
    __slots__ = ("datasets", "tile_level", "bucket_millis", "renewal_millis", "version", "has_more", "snapshot")
    DATASETS_FIELD_NUMBER: _ClassVar[int]
    TILE_LEVEL_FIELD_NUMBER: _ClassVar[int]
    BUCKET_MILLIS_FIELD_NUMBER: _ClassVar[int]
    RENEWAL_MILLIS_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    HAS_MORE_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    datasets: _containers.RepeatedCompositeFieldContainer[DatasetDescription]
    tile_level: int
    bucket_millis: int
    renewal_millis: int
    version: int
    has_more: bool
    snapshot: int
    def __init__(self, datasets: _Optional[_Iterable[_Union[DatasetDescription, _Mapping]]] = ..., tile_level: _Optional[int] = ..., bucket_millis: _Optional[int] = ..., renewal_millis: _Optional[int] = ..., version: _Optional[int] = ..., has_more: _Optional[bool] = ..., snapshot: _Optional[int] = ...) -> None: ...
