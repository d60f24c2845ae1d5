from trixel.v1 import model_pb2 as _model_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class IngestRequest(_message.Message):
    __slots__ = ("start", "source", "slab", "end", "commit")
    class Start(_message.Message):
        __slots__ = ("dataset", "generation", "timeout_millis", "max_cells", "earlier_attempt", "user", "replace")
        DATASET_FIELD_NUMBER: _ClassVar[int]
        GENERATION_FIELD_NUMBER: _ClassVar[int]
        TIMEOUT_MILLIS_FIELD_NUMBER: _ClassVar[int]
        MAX_CELLS_FIELD_NUMBER: _ClassVar[int]
        EARLIER_ATTEMPT_FIELD_NUMBER: _ClassVar[int]
        USER_FIELD_NUMBER: _ClassVar[int]
        REPLACE_FIELD_NUMBER: _ClassVar[int]
        dataset: str
        generation: int
        timeout_millis: int
        max_cells: int
        earlier_attempt: str
        user: str
        replace: bool
        def __init__(self, dataset: _Optional[str] = ..., generation: _Optional[int] = ..., timeout_millis: _Optional[int] = ..., max_cells: _Optional[int] = ..., earlier_attempt: _Optional[str] = ..., user: _Optional[str] = ..., replace: _Optional[bool] = ...) -> None: ...
    class End(_message.Message):
        __slots__ = ()
        def __init__(self) -> None: ...
    class Commit(_message.Message):
        __slots__ = ("seen_version",)
        SEEN_VERSION_FIELD_NUMBER: _ClassVar[int]
        seen_version: int
        def __init__(self, seen_version: _Optional[int] = ...) -> None: ...
    START_FIELD_NUMBER: _ClassVar[int]
    SOURCE_FIELD_NUMBER: _ClassVar[int]
    SLAB_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    COMMIT_FIELD_NUMBER: _ClassVar[int]
    start: IngestRequest.Start
    source: SlabSourceProto
    slab: Slab
    end: IngestRequest.End
    commit: IngestRequest.Commit
    def __init__(self, start: _Optional[_Union[IngestRequest.Start, _Mapping]] = ..., source: _Optional[_Union[SlabSourceProto, _Mapping]] = ..., slab: _Optional[_Union[Slab, _Mapping]] = ..., end: _Optional[_Union[IngestRequest.End, _Mapping]] = ..., commit: _Optional[_Union[IngestRequest.Commit, _Mapping]] = ...) -> None: ...

class IngestReply(_message.Message):
    __slots__ = ("accepted", "staged", "committed")
    class Accepted(_message.Message):
        __slots__ = ()
        def __init__(self) -> None: ...
    class Staged(_message.Message):
        __slots__ = ("attempt", "cells", "dropped", "seen_version")
        ATTEMPT_FIELD_NUMBER: _ClassVar[int]
        CELLS_FIELD_NUMBER: _ClassVar[int]
        DROPPED_FIELD_NUMBER: _ClassVar[int]
        SEEN_VERSION_FIELD_NUMBER: _ClassVar[int]
        attempt: str
        cells: int
        dropped: int
        seen_version: int
        def __init__(self, attempt: _Optional[str] = ..., cells: _Optional[int] = ..., dropped: _Optional[int] = ..., seen_version: _Optional[int] = ...) -> None: ...
    class Committed(_message.Message):
        __slots__ = ("version", "replaced")
        VERSION_FIELD_NUMBER: _ClassVar[int]
        REPLACED_FIELD_NUMBER: _ClassVar[int]
        version: int
        replaced: int
        def __init__(self, version: _Optional[int] = ..., replaced: _Optional[int] = ...) -> None: ...
    ACCEPTED_FIELD_NUMBER: _ClassVar[int]
    STAGED_FIELD_NUMBER: _ClassVar[int]
    COMMITTED_FIELD_NUMBER: _ClassVar[int]
    accepted: IngestReply.Accepted
    staged: IngestReply.Staged
    committed: IngestReply.Committed
    def __init__(self, accepted: _Optional[_Union[IngestReply.Accepted, _Mapping]] = ..., staged: _Optional[_Union[IngestReply.Staged, _Mapping]] = ..., committed: _Optional[_Union[IngestReply.Committed, _Mapping]] = ...) -> None: ...

class SlabSourceProto(_message.Message):
    __slots__ = ("name", "schema", "rows", "columns", "steps", "bounds", "granule", "experiment")
    NAME_FIELD_NUMBER: _ClassVar[int]
    SCHEMA_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    COLUMNS_FIELD_NUMBER: _ClassVar[int]
    STEPS_FIELD_NUMBER: _ClassVar[int]
    BOUNDS_FIELD_NUMBER: _ClassVar[int]
    GRANULE_FIELD_NUMBER: _ClassVar[int]
    EXPERIMENT_FIELD_NUMBER: _ClassVar[int]
    name: str
    schema: _model_pb2.DatasetProto
    rows: int
    columns: int
    steps: bytes
    bounds: bytes
    granule: str
    experiment: str
    def __init__(self, name: _Optional[str] = ..., schema: _Optional[_Union[_model_pb2.DatasetProto, _Mapping]] = ..., rows: _Optional[int] = ..., columns: _Optional[int] = ..., steps: _Optional[bytes] = ..., bounds: _Optional[bytes] = ..., granule: _Optional[str] = ..., experiment: _Optional[str] = ...) -> None: ...

class Slab(_message.Message):
    __slots__ = ("cells", "layers", "latitudes", "longitudes", "times", "is_compressed")
    class Layer(_message.Message):
        __slots__ = ("values", "is_float64", "scale", "offset")
        VALUES_FIELD_NUMBER: _ClassVar[int]
        IS_FLOAT64_FIELD_NUMBER: _ClassVar[int]
        SCALE_FIELD_NUMBER: _ClassVar[int]
        OFFSET_FIELD_NUMBER: _ClassVar[int]
        values: bytes
        is_float64: bool
        scale: float
        offset: float
        def __init__(self, values: _Optional[bytes] = ..., is_float64: _Optional[bool] = ..., scale: _Optional[float] = ..., offset: _Optional[float] = ...) -> None: ...
    CELLS_FIELD_NUMBER: _ClassVar[int]
    LAYERS_FIELD_NUMBER: _ClassVar[int]
    LATITUDES_FIELD_NUMBER: _ClassVar[int]
    LONGITUDES_FIELD_NUMBER: _ClassVar[int]
    TIMES_FIELD_NUMBER: _ClassVar[int]
    IS_COMPRESSED_FIELD_NUMBER: _ClassVar[int]
    cells: int
    layers: _containers.RepeatedCompositeFieldContainer[Slab.Layer]
    latitudes: bytes
    longitudes: bytes
    times: bytes
    is_compressed: bool
    def __init__(self, cells: _Optional[int] = ..., layers: _Optional[_Iterable[_Union[Slab.Layer, _Mapping]]] = ..., latitudes: _Optional[bytes] = ..., longitudes: _Optional[bytes] = ..., times: _Optional[bytes] = ..., is_compressed: _Optional[bool] = ...) -> None: ...
