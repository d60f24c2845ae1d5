from trixel.v1 import model_pb2 as _model_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class CopyRequest(_message.Message):
    __slots__ = ("keys", "cuts")
    KEYS_FIELD_NUMBER: _ClassVar[int]
    CUTS_FIELD_NUMBER: _ClassVar[int]
    keys: _containers.RepeatedCompositeFieldContainer[_model_pb2.PieceKeyProto]
    cuts: _containers.RepeatedCompositeFieldContainer[_model_pb2.CutProto]
    def __init__(self, keys: _Optional[_Iterable[_Union[_model_pb2.PieceKeyProto, _Mapping]]] = ..., cuts: _Optional[_Iterable[_Union[_model_pb2.CutProto, _Mapping]]] = ...) -> None: ...

class CopiedPiece(_message.Message):
    __slots__ = ("item", "piece", "on_its_way")
    ITEM_FIELD_NUMBER: _ClassVar[int]
    PIECE_FIELD_NUMBER: _ClassVar[int]
    ON_ITS_WAY_FIELD_NUMBER: _ClassVar[int]
    item: int
    piece: bytes
    on_its_way: bool
    def __init__(self, item: _Optional[int] = ..., piece: _Optional[bytes] = ..., on_its_way: _Optional[bool] = ...) -> None: ...

class CopiedPieces(_message.Message):
    __slots__ = ("pieces",)
    PIECES_FIELD_NUMBER: _ClassVar[int]
    pieces: _containers.RepeatedCompositeFieldContainer[CopiedPiece]
    def __init__(self, pieces: _Optional[_Iterable[_Union[CopiedPiece, _Mapping]]] = ...) -> None: ...

class GiveReceiptsRequest(_message.Message):
    __slots__ = ("batches", "verify", "map_index")
    class Batch(_message.Message):
        __slots__ = ("id", "tiles")
        ID_FIELD_NUMBER: _ClassVar[int]
        TILES_FIELD_NUMBER: _ClassVar[int]
        id: _model_pb2.BatchIdProto
        tiles: _model_pb2.TileSetProto
        def __init__(self, id: _Optional[_Union[_model_pb2.BatchIdProto, _Mapping]] = ..., tiles: _Optional[_Union[_model_pb2.TileSetProto, _Mapping]] = ...) -> None: ...
    BATCHES_FIELD_NUMBER: _ClassVar[int]
    VERIFY_FIELD_NUMBER: _ClassVar[int]
    MAP_INDEX_FIELD_NUMBER: _ClassVar[int]
    batches: _containers.RepeatedCompositeFieldContainer[GiveReceiptsRequest.Batch]
    verify: bool
    map_index: int
    def __init__(self, batches: _Optional[_Iterable[_Union[GiveReceiptsRequest.Batch, _Mapping]]] = ..., verify: _Optional[bool] = ..., map_index: _Optional[int] = ...) -> None: ...

class GiveReceiptsReply(_message.Message):
    __slots__ = ("receipts",)
    RECEIPTS_FIELD_NUMBER: _ClassVar[int]
    receipts: _containers.RepeatedCompositeFieldContainer[_model_pb2.Receipt]
    def __init__(self, receipts: _Optional[_Iterable[_Union[_model_pb2.Receipt, _Mapping]]] = ...) -> None: ...

class CompletenessRequest(_message.Message):
    __slots__ = ("log_index",)
    LOG_INDEX_FIELD_NUMBER: _ClassVar[int]
    log_index: int
    def __init__(self, log_index: _Optional[int] = ...) -> None: ...

class CompletenessReply(_message.Message):
    __slots__ = ("proof", "has_room", "pieces_awaited")
    PROOF_FIELD_NUMBER: _ClassVar[int]
    HAS_ROOM_FIELD_NUMBER: _ClassVar[int]
    PIECES_AWAITED_FIELD_NUMBER: _ClassVar[int]
    proof: _model_pb2.CompletenessProof
    has_room: bool
    pieces_awaited: int
    def __init__(self, proof: _Optional[_Union[_model_pb2.CompletenessProof, _Mapping]] = ..., has_room: _Optional[bool] = ..., pieces_awaited: _Optional[int] = ...) -> None: ...

class BackfillRequest(_message.Message):
    __slots__ = ("dataset", "halo", "round")
    DATASET_FIELD_NUMBER: _ClassVar[int]
    HALO_FIELD_NUMBER: _ClassVar[int]
    ROUND_FIELD_NUMBER: _ClassVar[int]
    dataset: str
    halo: _model_pb2.HaloProto
    round: int
    def __init__(self, dataset: _Optional[str] = ..., halo: _Optional[_Union[_model_pb2.HaloProto, _Mapping]] = ..., round: _Optional[int] = ...) -> None: ...

class BackfillReply(_message.Message):
    __slots__ = ("was_full",)
    WAS_FULL_FIELD_NUMBER: _ClassVar[int]
    was_full: bool
    def __init__(self, was_full: _Optional[bool] = ...) -> None: ...
