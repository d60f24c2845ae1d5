from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class VectorLoopUse(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    VECTOR_LOOP_USE_UNKNOWN: _ClassVar[VectorLoopUse]
    VECTOR_LOOP_USE_NOT_NEEDED_YET: _ClassVar[VectorLoopUse]
    VECTOR_LOOP_USE_WARMING_UP: _ClassVar[VectorLoopUse]
    VECTOR_LOOP_USE_IN_USE: _ClassVar[VectorLoopUse]
    VECTOR_LOOP_USE_PARTLY_IN_USE: _ClassVar[VectorLoopUse]
    VECTOR_LOOP_USE_UNAVAILABLE: _ClassVar[VectorLoopUse]
    VECTOR_LOOP_USE_OFF: _ClassVar[VectorLoopUse]
VECTOR_LOOP_USE_UNKNOWN: VectorLoopUse
VECTOR_LOOP_USE_NOT_NEEDED_YET: VectorLoopUse
VECTOR_LOOP_USE_WARMING_UP: VectorLoopUse
VECTOR_LOOP_USE_IN_USE: VectorLoopUse
VECTOR_LOOP_USE_PARTLY_IN_USE: VectorLoopUse
VECTOR_LOOP_USE_UNAVAILABLE: VectorLoopUse
VECTOR_LOOP_USE_OFF: VectorLoopUse

class Pong(_message.Message):
    __slots__ = ("ready", "site", "lag_nanos", "version", "timeout_stretch", "large_jobs_waiting", "index")
    READY_FIELD_NUMBER: _ClassVar[int]
    SITE_FIELD_NUMBER: _ClassVar[int]
    LAG_NANOS_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_STRETCH_FIELD_NUMBER: _ClassVar[int]
    LARGE_JOBS_WAITING_FIELD_NUMBER: _ClassVar[int]
    INDEX_FIELD_NUMBER: _ClassVar[int]
    ready: bool
    site: str
    lag_nanos: int
    version: int
    timeout_stretch: float
    large_jobs_waiting: int
    index: int
    def __init__(self, ready: _Optional[bool] = ..., site: _Optional[str] = ..., lag_nanos: _Optional[int] = ..., version: _Optional[int] = ..., timeout_stretch: _Optional[float] = ..., large_jobs_waiting: _Optional[int] = ..., index: _Optional[int] = ...) -> None: ...

class HealthRequest(_message.Message):
    __slots__ = ("version",)
    VERSION_FIELD_NUMBER: _ClassVar[int]
    version: int
    def __init__(self, version: _Optional[int] = ...) -> None: ...

class NodeStatus(_message.Message):
    __slots__ = ("name", "site", "up", "caught_up", "missing_pieces", "bytes_stored", "incomplete_slots", "repaired_pieces", "repair_bytes_within_site", "repair_bytes_cross_site", "voter", "has_idle_seat", "running_seat", "weight", "draining", "slots", "has_hinted_copies", "disk_full", "leader", "vector_loops", "waits_for", "disk_fault")
    NAME_FIELD_NUMBER: _ClassVar[int]
    SITE_FIELD_NUMBER: _ClassVar[int]
    UP_FIELD_NUMBER: _ClassVar[int]
    CAUGHT_UP_FIELD_NUMBER: _ClassVar[int]
    MISSING_PIECES_FIELD_NUMBER: _ClassVar[int]
    BYTES_STORED_FIELD_NUMBER: _ClassVar[int]
    INCOMPLETE_SLOTS_FIELD_NUMBER: _ClassVar[int]
    REPAIRED_PIECES_FIELD_NUMBER: _ClassVar[int]
    REPAIR_BYTES_WITHIN_SITE_FIELD_NUMBER: _ClassVar[int]
    REPAIR_BYTES_CROSS_SITE_FIELD_NUMBER: _ClassVar[int]
    VOTER_FIELD_NUMBER: _ClassVar[int]
    HAS_IDLE_SEAT_FIELD_NUMBER: _ClassVar[int]
    RUNNING_SEAT_FIELD_NUMBER: _ClassVar[int]
    WEIGHT_FIELD_NUMBER: _ClassVar[int]
    DRAINING_FIELD_NUMBER: _ClassVar[int]
    SLOTS_FIELD_NUMBER: _ClassVar[int]
    HAS_HINTED_COPIES_FIELD_NUMBER: _ClassVar[int]
    DISK_FULL_FIELD_NUMBER: _ClassVar[int]
    LEADER_FIELD_NUMBER: _ClassVar[int]
    VECTOR_LOOPS_FIELD_NUMBER: _ClassVar[int]
    WAITS_FOR_FIELD_NUMBER: _ClassVar[int]
    DISK_FAULT_FIELD_NUMBER: _ClassVar[int]
    name: str
    site: str
    up: bool
    caught_up: bool
    missing_pieces: int
    bytes_stored: int
    incomplete_slots: bytes
    repaired_pieces: int
    repair_bytes_within_site: int
    repair_bytes_cross_site: int
    voter: bool
    has_idle_seat: bool
    running_seat: str
    weight: float
    draining: bool
    slots: int
    has_hinted_copies: bool
    disk_full: bool
    leader: bool
    vector_loops: VectorLoopUse
    waits_for: str
    disk_fault: str
    def __init__(self, name: _Optional[str] = ..., site: _Optional[str] = ..., up: _Optional[bool] = ..., caught_up: _Optional[bool] = ..., missing_pieces: _Optional[int] = ..., bytes_stored: _Optional[int] = ..., incomplete_slots: _Optional[bytes] = ..., repaired_pieces: _Optional[int] = ..., repair_bytes_within_site: _Optional[int] = ..., repair_bytes_cross_site: _Optional[int] = ..., voter: _Optional[bool] = ..., has_idle_seat: _Optional[bool] = ..., running_seat: _Optional[str] = ..., weight: _Optional[float] = ..., draining: _Optional[bool] = ..., slots: _Optional[int] = ..., has_hinted_copies: _Optional[bool] = ..., disk_full: _Optional[bool] = ..., leader: _Optional[bool] = ..., vector_loops: _Optional[_Union[VectorLoopUse, str]] = ..., waits_for: _Optional[str] = ..., disk_fault: _Optional[str] = ...) -> None: ...

class Risk(_message.Message):
    __slots__ = ("fewest_copies", "below_copy_rule", "without_copy")
    FEWEST_COPIES_FIELD_NUMBER: _ClassVar[int]
    BELOW_COPY_RULE_FIELD_NUMBER: _ClassVar[int]
    WITHOUT_COPY_FIELD_NUMBER: _ClassVar[int]
    fewest_copies: int
    below_copy_rule: float
    without_copy: float
    def __init__(self, fewest_copies: _Optional[int] = ..., below_copy_rule: _Optional[float] = ..., without_copy: _Optional[float] = ...) -> None: ...

class FederationStatus(_message.Message):
    __slots__ = ("version", "catalog_available", "fully_replicated", "survives", "promised", "nodes", "risk", "copies_to_make", "copies")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    CATALOG_AVAILABLE_FIELD_NUMBER: _ClassVar[int]
    FULLY_REPLICATED_FIELD_NUMBER: _ClassVar[int]
    SURVIVES_FIELD_NUMBER: _ClassVar[int]
    PROMISED_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    RISK_FIELD_NUMBER: _ClassVar[int]
    COPIES_TO_MAKE_FIELD_NUMBER: _ClassVar[int]
    COPIES_FIELD_NUMBER: _ClassVar[int]
    version: int
    catalog_available: bool
    fully_replicated: bool
    survives: str
    promised: str
    nodes: _containers.RepeatedCompositeFieldContainer[NodeStatus]
    risk: Risk
    copies_to_make: int
    copies: int
    def __init__(self, version: _Optional[int] = ..., catalog_available: _Optional[bool] = ..., fully_replicated: _Optional[bool] = ..., survives: _Optional[str] = ..., promised: _Optional[str] = ..., nodes: _Optional[_Iterable[_Union[NodeStatus, _Mapping]]] = ..., risk: _Optional[_Union[Risk, _Mapping]] = ..., copies_to_make: _Optional[int] = ..., copies: _Optional[int] = ...) -> None: ...
