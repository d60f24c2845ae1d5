from trixel.v1 import common_pb2 as _common_pb2
from trixel.v1 import status_pb2 as _status_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class MembersRequest(_message.Message):
    __slots__ = ("names", "timeout_millis", "weight", "draining", "leave", "seen_registry_index")
    NAMES_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    WEIGHT_FIELD_NUMBER: _ClassVar[int]
    DRAINING_FIELD_NUMBER: _ClassVar[int]
    LEAVE_FIELD_NUMBER: _ClassVar[int]
    SEEN_REGISTRY_INDEX_FIELD_NUMBER: _ClassVar[int]
    names: _containers.RepeatedScalarFieldContainer[str]
    timeout_millis: int
    weight: float
    draining: bool
    leave: _common_pb2.Empty
    seen_registry_index: int
    def __init__(self, names: _Optional[_Iterable[str]] = ..., timeout_millis: _Optional[int] = ..., weight: _Optional[float] = ..., draining: _Optional[bool] = ..., leave: _Optional[_Union[_common_pb2.Empty, _Mapping]] = ..., seen_registry_index: _Optional[int] = ...) -> None: ...

class MemberList(_message.Message):
    __slots__ = ("nodes", "pieces_awaited", "map_index", "registry_index")
    class PiecesAwaitedEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    NODES_FIELD_NUMBER: _ClassVar[int]
    PIECES_AWAITED_FIELD_NUMBER: _ClassVar[int]
    MAP_INDEX_FIELD_NUMBER: _ClassVar[int]
    REGISTRY_INDEX_FIELD_NUMBER: _ClassVar[int]
    nodes: _containers.RepeatedCompositeFieldContainer[_status_pb2.NodeStatus]
    pieces_awaited: _containers.ScalarMap[str, int]
    map_index: int
    registry_index: int
    def __init__(self, nodes: _Optional[_Iterable[_Union[_status_pb2.NodeStatus, _Mapping]]] = ..., pieces_awaited: _Optional[_Mapping[str, int]] = ..., map_index: _Optional[int] = ..., registry_index: _Optional[int] = ...) -> None: ...

class RecoverRequest(_message.Message):
    __slots__ = ("id", "lost", "timeout_millis", "restored")
    ID_FIELD_NUMBER: _ClassVar[int]
    LOST_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    RESTORED_FIELD_NUMBER: _ClassVar[int]
    id: str
    lost: _containers.RepeatedScalarFieldContainer[str]
    timeout_millis: int
    restored: bool
    def __init__(self, id: _Optional[str] = ..., lost: _Optional[_Iterable[str]] = ..., timeout_millis: _Optional[int] = ..., restored: _Optional[bool] = ...) -> None: ...

class RecoverReply(_message.Message):
    __slots__ = ("version", "next_version", "voters")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    NEXT_VERSION_FIELD_NUMBER: _ClassVar[int]
    VOTERS_FIELD_NUMBER: _ClassVar[int]
    version: int
    next_version: int
    voters: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, version: _Optional[int] = ..., next_version: _Optional[int] = ..., voters: _Optional[_Iterable[str]] = ...) -> None: ...
