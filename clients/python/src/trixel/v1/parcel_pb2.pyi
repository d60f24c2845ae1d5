from trixel.v1 import model_pb2 as _model_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class TilePiece(_message.Message):
    __slots__ = ("tile", "piece")
    TILE_FIELD_NUMBER: _ClassVar[int]
    PIECE_FIELD_NUMBER: _ClassVar[int]
    tile: _model_pb2.TileProto
    piece: bytes
    def __init__(self, tile: _Optional[_Union[_model_pb2.TileProto, _Mapping]] = ..., piece: _Optional[bytes] = ...) -> None: ...

class Parcel(_message.Message):
    __slots__ = ("batch", "pieces")
    BATCH_FIELD_NUMBER: _ClassVar[int]
    PIECES_FIELD_NUMBER: _ClassVar[int]
    batch: _model_pb2.BatchIdProto
    pieces: _containers.RepeatedCompositeFieldContainer[TilePiece]
    def __init__(self, batch: _Optional[_Union[_model_pb2.BatchIdProto, _Mapping]] = ..., pieces: _Optional[_Iterable[_Union[TilePiece, _Mapping]]] = ...) -> None: ...

class ReplicateRequest(_message.Message):
    __slots__ = ("parcel", "timeout_millis", "cut", "stall_timeout_millis")
    PARCEL_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    CUT_FIELD_NUMBER: _ClassVar[int]
    STALL_TIMEOUT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    parcel: Parcel
    timeout_millis: int
    cut: _model_pb2.CutProto
    stall_timeout_millis: int
    def __init__(self, parcel: _Optional[_Union[Parcel, _Mapping]] = ..., timeout_millis: _Optional[int] = ..., cut: _Optional[_Union[_model_pb2.CutProto, _Mapping]] = ..., stall_timeout_millis: _Optional[int] = ...) -> None: ...

class RelayRequest(_message.Message):
    __slots__ = ("parcel", "copies", "store_limit_millis", "round_limit_millis")
    PARCEL_FIELD_NUMBER: _ClassVar[int]
    COPIES_FIELD_NUMBER: _ClassVar[int]
    STORE_LIMIT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    ROUND_LIMIT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    parcel: Parcel
    copies: _containers.RepeatedScalarFieldContainer[int]
    store_limit_millis: int
    round_limit_millis: int
    def __init__(self, parcel: _Optional[_Union[Parcel, _Mapping]] = ..., copies: _Optional[_Iterable[int]] = ..., store_limit_millis: _Optional[int] = ..., round_limit_millis: _Optional[int] = ...) -> None: ...

class Receipts(_message.Message):
    __slots__ = ("receipts", "full_nodes")
    RECEIPTS_FIELD_NUMBER: _ClassVar[int]
    FULL_NODES_FIELD_NUMBER: _ClassVar[int]
    receipts: _containers.RepeatedCompositeFieldContainer[_model_pb2.Receipt]
    full_nodes: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, receipts: _Optional[_Iterable[_Union[_model_pb2.Receipt, _Mapping]]] = ..., full_nodes: _Optional[_Iterable[str]] = ...) -> None: ...
