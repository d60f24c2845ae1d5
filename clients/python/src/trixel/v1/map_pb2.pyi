from trixel.v1 import model_pb2 as _model_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class TileSelectionProto(_message.Message):
    __slots__ = ("trixel", "times")
    TRIXEL_FIELD_NUMBER: _ClassVar[int]
    TIMES_FIELD_NUMBER: _ClassVar[int]
    trixel: int
    times: _model_pb2.TimeRangeProto
    def __init__(self, trixel: _Optional[int] = ..., times: _Optional[_Union[_model_pb2.TimeRangeProto, _Mapping]] = ...) -> None: ...

class SplitSettingsProto(_message.Message):
    __slots__ = ("on", "floor_bytes", "floor_load_millis", "interval_millis", "log_index")
    ON_FIELD_NUMBER: _ClassVar[int]
    FLOOR_BYTES_FIELD_NUMBER: _ClassVar[int]
    FLOOR_LOAD_MILLIS_FIELD_NUMBER: _ClassVar[int]
    INTERVAL_MILLIS_FIELD_NUMBER: _ClassVar[int]
    LOG_INDEX_FIELD_NUMBER: _ClassVar[int]
    on: bool
    floor_bytes: int
    floor_load_millis: int
    interval_millis: int
    log_index: int
    def __init__(self, on: _Optional[bool] = ..., floor_bytes: _Optional[int] = ..., floor_load_millis: _Optional[int] = ..., interval_millis: _Optional[int] = ..., log_index: _Optional[int] = ...) -> None: ...

class SplittingRequest(_message.Message):
    __slots__ = ("change", "timeout_millis")
    CHANGE_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    change: SplitSettingsProto
    timeout_millis: int
    def __init__(self, change: _Optional[_Union[SplitSettingsProto, _Mapping]] = ..., timeout_millis: _Optional[int] = ...) -> None: ...

class SplitShapeProto(_message.Message):
    __slots__ = ("levels", "parts")
    LEVELS_FIELD_NUMBER: _ClassVar[int]
    PARTS_FIELD_NUMBER: _ClassVar[int]
    levels: int
    parts: int
    def __init__(self, levels: _Optional[int] = ..., parts: _Optional[int] = ...) -> None: ...

class TileLoadReport(_message.Message):
    __slots__ = ("tile", "bytes", "load")
    TILE_FIELD_NUMBER: _ClassVar[int]
    BYTES_FIELD_NUMBER: _ClassVar[int]
    LOAD_FIELD_NUMBER: _ClassVar[int]
    tile: _model_pb2.TileProto
    bytes: int
    load: float
    def __init__(self, tile: _Optional[_Union[_model_pb2.TileProto, _Mapping]] = ..., bytes: _Optional[int] = ..., load: _Optional[float] = ...) -> None: ...

class LoadRequest(_message.Message):
    __slots__ = ("selection", "limit")
    SELECTION_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    selection: TileSelectionProto
    limit: int
    def __init__(self, selection: _Optional[_Union[TileSelectionProto, _Mapping]] = ..., limit: _Optional[int] = ...) -> None: ...

class NodeLoadReport(_message.Message):
    __slots__ = ("tiles", "bytes", "load", "median_bytes", "arriving_bytes", "bytes_stored", "scan_seconds", "hottest")
    TILES_FIELD_NUMBER: _ClassVar[int]
    BYTES_FIELD_NUMBER: _ClassVar[int]
    LOAD_FIELD_NUMBER: _ClassVar[int]
    MEDIAN_BYTES_FIELD_NUMBER: _ClassVar[int]
    ARRIVING_BYTES_FIELD_NUMBER: _ClassVar[int]
    BYTES_STORED_FIELD_NUMBER: _ClassVar[int]
    SCAN_SECONDS_FIELD_NUMBER: _ClassVar[int]
    HOTTEST_FIELD_NUMBER: _ClassVar[int]
    tiles: int
    bytes: int
    load: float
    median_bytes: int
    arriving_bytes: int
    bytes_stored: int
    scan_seconds: float
    hottest: _containers.RepeatedCompositeFieldContainer[TileLoadReport]
    def __init__(self, tiles: _Optional[int] = ..., bytes: _Optional[int] = ..., load: _Optional[float] = ..., median_bytes: _Optional[int] = ..., arriving_bytes: _Optional[int] = ..., bytes_stored: _Optional[int] = ..., scan_seconds: _Optional[float] = ..., hottest: _Optional[_Iterable[_Union[TileLoadReport, _Mapping]]] = ...) -> None: ...

class SplitEstimateRequest(_message.Message):
    __slots__ = ("tile", "shapes")
    TILE_FIELD_NUMBER: _ClassVar[int]
    SHAPES_FIELD_NUMBER: _ClassVar[int]
    tile: _model_pb2.TileProto
    shapes: _containers.RepeatedCompositeFieldContainer[SplitShapeProto]
    def __init__(self, tile: _Optional[_Union[_model_pb2.TileProto, _Mapping]] = ..., shapes: _Optional[_Iterable[_Union[SplitShapeProto, _Mapping]]] = ...) -> None: ...

class SplitEstimateReply(_message.Message):
    __slots__ = ("bytes", "shapes")
    class Children(_message.Message):
        __slots__ = ("bytes", "slices")
        BYTES_FIELD_NUMBER: _ClassVar[int]
        SLICES_FIELD_NUMBER: _ClassVar[int]
        bytes: _containers.RepeatedScalarFieldContainer[int]
        slices: float
        def __init__(self, bytes: _Optional[_Iterable[int]] = ..., slices: _Optional[float] = ...) -> None: ...
    BYTES_FIELD_NUMBER: _ClassVar[int]
    SHAPES_FIELD_NUMBER: _ClassVar[int]
    bytes: int
    shapes: _containers.RepeatedCompositeFieldContainer[SplitEstimateReply.Children]
    def __init__(self, bytes: _Optional[int] = ..., shapes: _Optional[_Iterable[_Union[SplitEstimateReply.Children, _Mapping]]] = ...) -> None: ...

class MapRequest(_message.Message):
    __slots__ = ("selection", "limit")
    SELECTION_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    selection: TileSelectionProto
    limit: int
    def __init__(self, selection: _Optional[_Union[TileSelectionProto, _Mapping]] = ..., limit: _Optional[int] = ...) -> None: ...

class MapReply(_message.Message):
    __slots__ = ("index", "tile_level", "bucket_millis", "splits", "pending_splits", "pending_moves", "splitting", "leaves", "has_more_leaves", "nodes")
    class Leaf(_message.Message):
        __slots__ = ("report", "slot", "holders", "pending_split", "moving_to")
        REPORT_FIELD_NUMBER: _ClassVar[int]
        SLOT_FIELD_NUMBER: _ClassVar[int]
        HOLDERS_FIELD_NUMBER: _ClassVar[int]
        PENDING_SPLIT_FIELD_NUMBER: _ClassVar[int]
        MOVING_TO_FIELD_NUMBER: _ClassVar[int]
        report: TileLoadReport
        slot: int
        holders: _containers.RepeatedScalarFieldContainer[str]
        pending_split: SplitShapeProto
        moving_to: _containers.RepeatedScalarFieldContainer[str]
        def __init__(self, report: _Optional[_Union[TileLoadReport, _Mapping]] = ..., slot: _Optional[int] = ..., holders: _Optional[_Iterable[str]] = ..., pending_split: _Optional[_Union[SplitShapeProto, _Mapping]] = ..., moving_to: _Optional[_Iterable[str]] = ...) -> None: ...
    class Node(_message.Message):
        __slots__ = ("name", "site", "report")
        NAME_FIELD_NUMBER: _ClassVar[int]
        SITE_FIELD_NUMBER: _ClassVar[int]
        REPORT_FIELD_NUMBER: _ClassVar[int]
        name: str
        site: str
        report: NodeLoadReport
        def __init__(self, name: _Optional[str] = ..., site: _Optional[str] = ..., report: _Optional[_Union[NodeLoadReport, _Mapping]] = ...) -> None: ...
    INDEX_FIELD_NUMBER: _ClassVar[int]
    TILE_LEVEL_FIELD_NUMBER: _ClassVar[int]
    BUCKET_MILLIS_FIELD_NUMBER: _ClassVar[int]
    SPLITS_FIELD_NUMBER: _ClassVar[int]
    PENDING_SPLITS_FIELD_NUMBER: _ClassVar[int]
    PENDING_MOVES_FIELD_NUMBER: _ClassVar[int]
    SPLITTING_FIELD_NUMBER: _ClassVar[int]
    LEAVES_FIELD_NUMBER: _ClassVar[int]
    HAS_MORE_LEAVES_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    index: int
    tile_level: int
    bucket_millis: int
    splits: int
    pending_splits: int
    pending_moves: int
    splitting: SplitSettingsProto
    leaves: _containers.RepeatedCompositeFieldContainer[MapReply.Leaf]
    has_more_leaves: bool
    nodes: _containers.RepeatedCompositeFieldContainer[MapReply.Node]
    def __init__(self, index: _Optional[int] = ..., tile_level: _Optional[int] = ..., bucket_millis: _Optional[int] = ..., splits: _Optional[int] = ..., pending_splits: _Optional[int] = ..., pending_moves: _Optional[int] = ..., splitting: _Optional[_Union[SplitSettingsProto, _Mapping]] = ..., leaves: _Optional[_Iterable[_Union[MapReply.Leaf, _Mapping]]] = ..., has_more_leaves: _Optional[bool] = ..., nodes: _Optional[_Iterable[_Union[MapReply.Node, _Mapping]]] = ...) -> None: ...

class SplitRequest(_message.Message):
    __slots__ = ("tiles", "shape", "timeout_millis")
    TILES_FIELD_NUMBER: _ClassVar[int]
    SHAPE_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    tiles: _containers.RepeatedCompositeFieldContainer[_model_pb2.TileProto]
    shape: SplitShapeProto
    timeout_millis: int
    def __init__(self, tiles: _Optional[_Iterable[_Union[_model_pb2.TileProto, _Mapping]]] = ..., shape: _Optional[_Union[SplitShapeProto, _Mapping]] = ..., timeout_millis: _Optional[int] = ...) -> None: ...
