from trixel.v1 import header_pb2 as _header_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class LayoutProto(_message.Message):
    __slots__ = ("axes", "entries", "header", "job_text", "snapshot", "snapshot_id")
    class Time(_message.Message):
        __slots__ = ("calendar", "starts", "end")
        CALENDAR_FIELD_NUMBER: _ClassVar[int]
        STARTS_FIELD_NUMBER: _ClassVar[int]
        END_FIELD_NUMBER: _ClassVar[int]
        calendar: str
        starts: _containers.RepeatedScalarFieldContainer[int]
        end: int
        def __init__(self, calendar: _Optional[str] = ..., starts: _Optional[_Iterable[int]] = ..., end: _Optional[int] = ...) -> None: ...
    class Cycle(_message.Message):
        __slots__ = ("name", "first", "length")
        NAME_FIELD_NUMBER: _ClassVar[int]
        FIRST_FIELD_NUMBER: _ClassVar[int]
        LENGTH_FIELD_NUMBER: _ClassVar[int]
        name: str
        first: int
        length: int
        def __init__(self, name: _Optional[str] = ..., first: _Optional[int] = ..., length: _Optional[int] = ...) -> None: ...
    class Degrees(_message.Message):
        __slots__ = ("values", "width")
        VALUES_FIELD_NUMBER: _ClassVar[int]
        WIDTH_FIELD_NUMBER: _ClassVar[int]
        values: _containers.RepeatedScalarFieldContainer[float]
        width: int
        def __init__(self, values: _Optional[_Iterable[float]] = ..., width: _Optional[int] = ...) -> None: ...
    class Regions(_message.Message):
        __slots__ = ("names", "sha256")
        NAMES_FIELD_NUMBER: _ClassVar[int]
        SHA256_FIELD_NUMBER: _ClassVar[int]
        names: _containers.RepeatedScalarFieldContainer[str]
        sha256: str
        def __init__(self, names: _Optional[_Iterable[str]] = ..., sha256: _Optional[str] = ...) -> None: ...
    class Values(_message.Message):
        __slots__ = ("name", "labels")
        NAME_FIELD_NUMBER: _ClassVar[int]
        LABELS_FIELD_NUMBER: _ClassVar[int]
        name: str
        labels: _containers.RepeatedScalarFieldContainer[float]
        def __init__(self, name: _Optional[str] = ..., labels: _Optional[_Iterable[float]] = ...) -> None: ...
    class Axis(_message.Message):
        __slots__ = ("time", "cycle", "latitude", "longitude", "regions", "trixel_level", "values", "instants")
        TIME_FIELD_NUMBER: _ClassVar[int]
        CYCLE_FIELD_NUMBER: _ClassVar[int]
        LATITUDE_FIELD_NUMBER: _ClassVar[int]
        LONGITUDE_FIELD_NUMBER: _ClassVar[int]
        REGIONS_FIELD_NUMBER: _ClassVar[int]
        TRIXEL_LEVEL_FIELD_NUMBER: _ClassVar[int]
        VALUES_FIELD_NUMBER: _ClassVar[int]
        INSTANTS_FIELD_NUMBER: _ClassVar[int]
        time: LayoutProto.Time
        cycle: LayoutProto.Cycle
        latitude: LayoutProto.Degrees
        longitude: LayoutProto.Degrees
        regions: LayoutProto.Regions
        trixel_level: int
        values: LayoutProto.Values
        instants: LayoutProto.Time
        def __init__(self, time: _Optional[_Union[LayoutProto.Time, _Mapping]] = ..., cycle: _Optional[_Union[LayoutProto.Cycle, _Mapping]] = ..., latitude: _Optional[_Union[LayoutProto.Degrees, _Mapping]] = ..., longitude: _Optional[_Union[LayoutProto.Degrees, _Mapping]] = ..., regions: _Optional[_Union[LayoutProto.Regions, _Mapping]] = ..., trixel_level: _Optional[int] = ..., values: _Optional[_Union[LayoutProto.Values, _Mapping]] = ..., instants: _Optional[_Union[LayoutProto.Time, _Mapping]] = ...) -> None: ...
    class Entry(_message.Message):
        __slots__ = ("name", "expression", "units", "is_count", "when_empty")
        NAME_FIELD_NUMBER: _ClassVar[int]
        EXPRESSION_FIELD_NUMBER: _ClassVar[int]
        UNITS_FIELD_NUMBER: _ClassVar[int]
        IS_COUNT_FIELD_NUMBER: _ClassVar[int]
        WHEN_EMPTY_FIELD_NUMBER: _ClassVar[int]
        name: str
        expression: str
        units: str
        is_count: bool
        when_empty: float
        def __init__(self, name: _Optional[str] = ..., expression: _Optional[str] = ..., units: _Optional[str] = ..., is_count: _Optional[bool] = ..., when_empty: _Optional[float] = ...) -> None: ...
    AXES_FIELD_NUMBER: _ClassVar[int]
    ENTRIES_FIELD_NUMBER: _ClassVar[int]
    HEADER_FIELD_NUMBER: _ClassVar[int]
    JOB_TEXT_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_ID_FIELD_NUMBER: _ClassVar[int]
    axes: _containers.RepeatedCompositeFieldContainer[LayoutProto.Axis]
    entries: _containers.RepeatedCompositeFieldContainer[LayoutProto.Entry]
    header: _header_pb2.HeaderProto
    job_text: str
    snapshot: int
    snapshot_id: str
    def __init__(self, axes: _Optional[_Iterable[_Union[LayoutProto.Axis, _Mapping]]] = ..., entries: _Optional[_Iterable[_Union[LayoutProto.Entry, _Mapping]]] = ..., header: _Optional[_Union[_header_pb2.HeaderProto, _Mapping]] = ..., job_text: _Optional[str] = ..., snapshot: _Optional[int] = ..., snapshot_id: _Optional[str] = ...) -> None: ...

class BlockProto(_message.Message):
    __slots__ = ("first_group", "periods", "trixels", "values")
    FIRST_GROUP_FIELD_NUMBER: _ClassVar[int]
    PERIODS_FIELD_NUMBER: _ClassVar[int]
    TRIXELS_FIELD_NUMBER: _ClassVar[int]
    VALUES_FIELD_NUMBER: _ClassVar[int]
    first_group: int
    periods: _containers.RepeatedScalarFieldContainer[int]
    trixels: _containers.RepeatedScalarFieldContainer[int]
    values: _containers.RepeatedScalarFieldContainer[bytes]
    def __init__(self, first_group: _Optional[int] = ..., periods: _Optional[_Iterable[int]] = ..., trixels: _Optional[_Iterable[int]] = ..., values: _Optional[_Iterable[bytes]] = ...) -> None: ...

class Traffic(_message.Message):
    __slots__ = ("raw", "halo", "partial", "result", "control")
    RAW_FIELD_NUMBER: _ClassVar[int]
    HALO_FIELD_NUMBER: _ClassVar[int]
    PARTIAL_FIELD_NUMBER: _ClassVar[int]
    RESULT_FIELD_NUMBER: _ClassVar[int]
    CONTROL_FIELD_NUMBER: _ClassVar[int]
    raw: int
    halo: int
    partial: int
    result: int
    control: int
    def __init__(self, raw: _Optional[int] = ..., halo: _Optional[int] = ..., partial: _Optional[int] = ..., result: _Optional[int] = ..., control: _Optional[int] = ...) -> None: ...

class Usage(_message.Message):
    __slots__ = ("cross_site", "within_site", "retried_tasks", "has_gaps")
    CROSS_SITE_FIELD_NUMBER: _ClassVar[int]
    WITHIN_SITE_FIELD_NUMBER: _ClassVar[int]
    RETRIED_TASKS_FIELD_NUMBER: _ClassVar[int]
    HAS_GAPS_FIELD_NUMBER: _ClassVar[int]
    cross_site: Traffic
    within_site: Traffic
    retried_tasks: int
    has_gaps: bool
    def __init__(self, cross_site: _Optional[_Union[Traffic, _Mapping]] = ..., within_site: _Optional[_Union[Traffic, _Mapping]] = ..., retried_tasks: _Optional[int] = ..., has_gaps: _Optional[bool] = ...) -> None: ...

class LedgerRow(_message.Message):
    __slots__ = ("writer", "revision", "sent")
    WRITER_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    SENT_FIELD_NUMBER: _ClassVar[int]
    writer: int
    revision: int
    sent: Usage
    def __init__(self, writer: _Optional[int] = ..., revision: _Optional[int] = ..., sent: _Optional[_Union[Usage, _Mapping]] = ...) -> None: ...

class ChunkDone(_message.Message):
    __slots__ = ("chunk", "cells_scanned", "unmatched", "occupied_regions")
    class UnmatchedEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    CHUNK_FIELD_NUMBER: _ClassVar[int]
    CELLS_SCANNED_FIELD_NUMBER: _ClassVar[int]
    UNMATCHED_FIELD_NUMBER: _ClassVar[int]
    OCCUPIED_REGIONS_FIELD_NUMBER: _ClassVar[int]
    chunk: int
    cells_scanned: int
    unmatched: _containers.ScalarMap[str, int]
    occupied_regions: bytes
    def __init__(self, chunk: _Optional[int] = ..., cells_scanned: _Optional[int] = ..., unmatched: _Optional[_Mapping[str, int]] = ..., occupied_regions: _Optional[bytes] = ...) -> None: ...
