from trixel.v1 import attribute_pb2 as _attribute_pb2
from trixel.v1 import format_pb2 as _format_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class TimeRangeProto(_message.Message):
    __slots__ = ("start", "end")
    START_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    start: int
    end: int
    def __init__(self, start: _Optional[int] = ..., end: _Optional[int] = ...) -> None: ...

class EdgesProto(_message.Message):
    __slots__ = ("south", "north", "west", "east")
    SOUTH_FIELD_NUMBER: _ClassVar[int]
    NORTH_FIELD_NUMBER: _ClassVar[int]
    WEST_FIELD_NUMBER: _ClassVar[int]
    EAST_FIELD_NUMBER: _ClassVar[int]
    south: int
    north: int
    west: int
    east: int
    def __init__(self, south: _Optional[int] = ..., north: _Optional[int] = ..., west: _Optional[int] = ..., east: _Optional[int] = ...) -> None: ...

class HaloProto(_message.Message):
    __slots__ = ("millimetres", "millis")
    MILLIMETRES_FIELD_NUMBER: _ClassVar[int]
    MILLIS_FIELD_NUMBER: _ClassVar[int]
    millimetres: int
    millis: int
    def __init__(self, millimetres: _Optional[int] = ..., millis: _Optional[int] = ...) -> None: ...

class DatasetProto(_message.Message):
    __slots__ = ("name", "rectilinear", "curvilinear", "swath", "timing", "calendar", "variables", "halo", "ingest_halo", "reader_options", "generation", "accumulation_millis", "cancelled_widenings", "metadata")
    class Rectilinear(_message.Message):
        __slots__ = ("latitudes", "longitudes")
        LATITUDES_FIELD_NUMBER: _ClassVar[int]
        LONGITUDES_FIELD_NUMBER: _ClassVar[int]
        latitudes: _containers.RepeatedScalarFieldContainer[int]
        longitudes: _containers.RepeatedScalarFieldContainer[int]
        def __init__(self, latitudes: _Optional[_Iterable[int]] = ..., longitudes: _Optional[_Iterable[int]] = ...) -> None: ...
    class Curvilinear(_message.Message):
        __slots__ = ("rows", "columns", "positions_sha256")
        ROWS_FIELD_NUMBER: _ClassVar[int]
        COLUMNS_FIELD_NUMBER: _ClassVar[int]
        POSITIONS_SHA256_FIELD_NUMBER: _ClassVar[int]
        rows: int
        columns: int
        positions_sha256: str
        def __init__(self, rows: _Optional[int] = ..., columns: _Optional[int] = ..., positions_sha256: _Optional[str] = ...) -> None: ...
    class Swath(_message.Message):
        __slots__ = ()
        def __init__(self) -> None: ...
    class Dimension(_message.Message):
        __slots__ = ("name", "values", "meaning")
        NAME_FIELD_NUMBER: _ClassVar[int]
        VALUES_FIELD_NUMBER: _ClassVar[int]
        MEANING_FIELD_NUMBER: _ClassVar[int]
        name: str
        values: _containers.RepeatedScalarFieldContainer[float]
        meaning: str
        def __init__(self, name: _Optional[str] = ..., values: _Optional[_Iterable[float]] = ..., meaning: _Optional[str] = ...) -> None: ...
    class ScalarCoordinate(_message.Message):
        __slots__ = ("name", "value")
        NAME_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        name: str
        value: str
        def __init__(self, name: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    class Variable(_message.Message):
        __slots__ = ("name", "units", "dimensions", "scalars", "time_method", "time_period")
        NAME_FIELD_NUMBER: _ClassVar[int]
        UNITS_FIELD_NUMBER: _ClassVar[int]
        DIMENSIONS_FIELD_NUMBER: _ClassVar[int]
        SCALARS_FIELD_NUMBER: _ClassVar[int]
        TIME_METHOD_FIELD_NUMBER: _ClassVar[int]
        TIME_PERIOD_FIELD_NUMBER: _ClassVar[int]
        name: str
        units: str
        dimensions: _containers.RepeatedCompositeFieldContainer[DatasetProto.Dimension]
        scalars: _containers.RepeatedCompositeFieldContainer[DatasetProto.ScalarCoordinate]
        time_method: str
        time_period: str
        def __init__(self, name: _Optional[str] = ..., units: _Optional[str] = ..., dimensions: _Optional[_Iterable[_Union[DatasetProto.Dimension, _Mapping]]] = ..., scalars: _Optional[_Iterable[_Union[DatasetProto.ScalarCoordinate, _Mapping]]] = ..., time_method: _Optional[str] = ..., time_period: _Optional[str] = ...) -> None: ...
    class ReaderOptionsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: str
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    NAME_FIELD_NUMBER: _ClassVar[int]
    RECTILINEAR_FIELD_NUMBER: _ClassVar[int]
    CURVILINEAR_FIELD_NUMBER: _ClassVar[int]
    SWATH_FIELD_NUMBER: _ClassVar[int]
    TIMING_FIELD_NUMBER: _ClassVar[int]
    CALENDAR_FIELD_NUMBER: _ClassVar[int]
    VARIABLES_FIELD_NUMBER: _ClassVar[int]
    HALO_FIELD_NUMBER: _ClassVar[int]
    INGEST_HALO_FIELD_NUMBER: _ClassVar[int]
    READER_OPTIONS_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    ACCUMULATION_MILLIS_FIELD_NUMBER: _ClassVar[int]
    CANCELLED_WIDENINGS_FIELD_NUMBER: _ClassVar[int]
    METADATA_FIELD_NUMBER: _ClassVar[int]
    name: str
    rectilinear: DatasetProto.Rectilinear
    curvilinear: DatasetProto.Curvilinear
    swath: DatasetProto.Swath
    timing: str
    calendar: str
    variables: _containers.RepeatedCompositeFieldContainer[DatasetProto.Variable]
    halo: HaloProto
    ingest_halo: HaloProto
    reader_options: _containers.ScalarMap[str, str]
    generation: int
    accumulation_millis: int
    cancelled_widenings: int
    metadata: DatasetMetadataProto
    def __init__(self, name: _Optional[str] = ..., rectilinear: _Optional[_Union[DatasetProto.Rectilinear, _Mapping]] = ..., curvilinear: _Optional[_Union[DatasetProto.Curvilinear, _Mapping]] = ..., swath: _Optional[_Union[DatasetProto.Swath, _Mapping]] = ..., timing: _Optional[str] = ..., calendar: _Optional[str] = ..., variables: _Optional[_Iterable[_Union[DatasetProto.Variable, _Mapping]]] = ..., halo: _Optional[_Union[HaloProto, _Mapping]] = ..., ingest_halo: _Optional[_Union[HaloProto, _Mapping]] = ..., reader_options: _Optional[_Mapping[str, str]] = ..., generation: _Optional[int] = ..., accumulation_millis: _Optional[int] = ..., cancelled_widenings: _Optional[int] = ..., metadata: _Optional[_Union[DatasetMetadataProto, _Mapping]] = ...) -> None: ...

class DatasetMetadataProto(_message.Message):
    __slots__ = ("attributes", "variables", "box", "spacing_millimetres")
    class Variable(_message.Message):
        __slots__ = ("name", "attributes")
        NAME_FIELD_NUMBER: _ClassVar[int]
        ATTRIBUTES_FIELD_NUMBER: _ClassVar[int]
        name: str
        attributes: _containers.RepeatedCompositeFieldContainer[_attribute_pb2.AttributeProto]
        def __init__(self, name: _Optional[str] = ..., attributes: _Optional[_Iterable[_Union[_attribute_pb2.AttributeProto, _Mapping]]] = ...) -> None: ...
    ATTRIBUTES_FIELD_NUMBER: _ClassVar[int]
    VARIABLES_FIELD_NUMBER: _ClassVar[int]
    BOX_FIELD_NUMBER: _ClassVar[int]
    SPACING_MILLIMETRES_FIELD_NUMBER: _ClassVar[int]
    attributes: _containers.RepeatedCompositeFieldContainer[_attribute_pb2.AttributeProto]
    variables: _containers.RepeatedCompositeFieldContainer[DatasetMetadataProto.Variable]
    box: EdgesProto
    spacing_millimetres: int
    def __init__(self, attributes: _Optional[_Iterable[_Union[_attribute_pb2.AttributeProto, _Mapping]]] = ..., variables: _Optional[_Iterable[_Union[DatasetMetadataProto.Variable, _Mapping]]] = ..., box: _Optional[_Union[EdgesProto, _Mapping]] = ..., spacing_millimetres: _Optional[int] = ...) -> None: ...

class TileProto(_message.Message):
    __slots__ = ("trixel", "period")
    TRIXEL_FIELD_NUMBER: _ClassVar[int]
    PERIOD_FIELD_NUMBER: _ClassVar[int]
    trixel: int
    period: TimeRangeProto
    def __init__(self, trixel: _Optional[int] = ..., period: _Optional[_Union[TimeRangeProto, _Mapping]] = ...) -> None: ...

class TileSetProto(_message.Message):
    __slots__ = ("periods",)
    class Period(_message.Message):
        __slots__ = ("period", "runs")
        PERIOD_FIELD_NUMBER: _ClassVar[int]
        RUNS_FIELD_NUMBER: _ClassVar[int]
        period: TimeRangeProto
        runs: _containers.RepeatedScalarFieldContainer[int]
        def __init__(self, period: _Optional[_Union[TimeRangeProto, _Mapping]] = ..., runs: _Optional[_Iterable[int]] = ...) -> None: ...
    PERIODS_FIELD_NUMBER: _ClassVar[int]
    periods: _containers.RepeatedCompositeFieldContainer[TileSetProto.Period]
    def __init__(self, periods: _Optional[_Iterable[_Union[TileSetProto.Period, _Mapping]]] = ...) -> None: ...

class BatchIdProto(_message.Message):
    __slots__ = ("ingest", "number")
    INGEST_FIELD_NUMBER: _ClassVar[int]
    NUMBER_FIELD_NUMBER: _ClassVar[int]
    ingest: str
    number: int
    def __init__(self, ingest: _Optional[str] = ..., number: _Optional[int] = ...) -> None: ...

class CutProto(_message.Message):
    __slots__ = ("dataset", "halo")
    DATASET_FIELD_NUMBER: _ClassVar[int]
    HALO_FIELD_NUMBER: _ClassVar[int]
    dataset: str
    halo: HaloProto
    def __init__(self, dataset: _Optional[str] = ..., halo: _Optional[_Union[HaloProto, _Mapping]] = ...) -> None: ...

class PieceKeyProto(_message.Message):
    __slots__ = ("batch", "tile", "supplement")
    BATCH_FIELD_NUMBER: _ClassVar[int]
    TILE_FIELD_NUMBER: _ClassVar[int]
    SUPPLEMENT_FIELD_NUMBER: _ClassVar[int]
    batch: BatchIdProto
    tile: TileProto
    supplement: HaloProto
    def __init__(self, batch: _Optional[_Union[BatchIdProto, _Mapping]] = ..., tile: _Optional[_Union[TileProto, _Mapping]] = ..., supplement: _Optional[_Union[HaloProto, _Mapping]] = ...) -> None: ...

class Receipt(_message.Message):
    __slots__ = ("node", "disk", "tiles", "starts")
    NODE_FIELD_NUMBER: _ClassVar[int]
    DISK_FIELD_NUMBER: _ClassVar[int]
    TILES_FIELD_NUMBER: _ClassVar[int]
    STARTS_FIELD_NUMBER: _ClassVar[int]
    node: str
    disk: str
    tiles: TileSetProto
    starts: int
    def __init__(self, node: _Optional[str] = ..., disk: _Optional[str] = ..., tiles: _Optional[_Union[TileSetProto, _Mapping]] = ..., starts: _Optional[int] = ...) -> None: ...

class CompletenessProof(_message.Message):
    __slots__ = ("signature", "incomplete_slots")
    SIGNATURE_FIELD_NUMBER: _ClassVar[int]
    INCOMPLETE_SLOTS_FIELD_NUMBER: _ClassVar[int]
    signature: Receipt
    incomplete_slots: bytes
    def __init__(self, signature: _Optional[_Union[Receipt, _Mapping]] = ..., incomplete_slots: _Optional[bytes] = ...) -> None: ...

class OwnedTimesProto(_message.Message):
    __slots__ = ("period", "times")
    PERIOD_FIELD_NUMBER: _ClassVar[int]
    TIMES_FIELD_NUMBER: _ClassVar[int]
    period: TimeRangeProto
    times: TimeRangeProto
    def __init__(self, period: _Optional[_Union[TimeRangeProto, _Mapping]] = ..., times: _Optional[_Union[TimeRangeProto, _Mapping]] = ...) -> None: ...

class UnitExtentProto(_message.Message):
    __slots__ = ("times", "trixels")
    TIMES_FIELD_NUMBER: _ClassVar[int]
    TRIXELS_FIELD_NUMBER: _ClassVar[int]
    times: TimeRangeProto
    trixels: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, times: _Optional[_Union[TimeRangeProto, _Mapping]] = ..., trixels: _Optional[_Iterable[int]] = ...) -> None: ...

class BatchManifest(_message.Message):
    __slots__ = ("footprint", "units", "times", "cells", "bytes", "receipts", "owned_times", "largest_piece", "unit_extents")
    FOOTPRINT_FIELD_NUMBER: _ClassVar[int]
    UNITS_FIELD_NUMBER: _ClassVar[int]
    TIMES_FIELD_NUMBER: _ClassVar[int]
    CELLS_FIELD_NUMBER: _ClassVar[int]
    BYTES_FIELD_NUMBER: _ClassVar[int]
    RECEIPTS_FIELD_NUMBER: _ClassVar[int]
    OWNED_TIMES_FIELD_NUMBER: _ClassVar[int]
    LARGEST_PIECE_FIELD_NUMBER: _ClassVar[int]
    UNIT_EXTENTS_FIELD_NUMBER: _ClassVar[int]
    footprint: TileSetProto
    units: _containers.RepeatedScalarFieldContainer[int]
    times: TimeRangeProto
    cells: int
    bytes: int
    receipts: _containers.RepeatedCompositeFieldContainer[Receipt]
    owned_times: _containers.RepeatedCompositeFieldContainer[OwnedTimesProto]
    largest_piece: int
    unit_extents: _containers.RepeatedCompositeFieldContainer[UnitExtentProto]
    def __init__(self, footprint: _Optional[_Union[TileSetProto, _Mapping]] = ..., units: _Optional[_Iterable[int]] = ..., times: _Optional[_Union[TimeRangeProto, _Mapping]] = ..., cells: _Optional[int] = ..., bytes: _Optional[int] = ..., receipts: _Optional[_Iterable[_Union[Receipt, _Mapping]]] = ..., owned_times: _Optional[_Iterable[_Union[OwnedTimesProto, _Mapping]]] = ..., largest_piece: _Optional[int] = ..., unit_extents: _Optional[_Iterable[_Union[UnitExtentProto, _Mapping]]] = ...) -> None: ...

class IngestManifest(_message.Message):
    __slots__ = ("ingest", "dataset", "halo", "steps", "granules", "batches", "seen_version", "experiments")
    INGEST_FIELD_NUMBER: _ClassVar[int]
    DATASET_FIELD_NUMBER: _ClassVar[int]
    HALO_FIELD_NUMBER: _ClassVar[int]
    STEPS_FIELD_NUMBER: _ClassVar[int]
    GRANULES_FIELD_NUMBER: _ClassVar[int]
    BATCHES_FIELD_NUMBER: _ClassVar[int]
    SEEN_VERSION_FIELD_NUMBER: _ClassVar[int]
    EXPERIMENTS_FIELD_NUMBER: _ClassVar[int]
    ingest: str
    dataset: str
    halo: HaloProto
    steps: _containers.RepeatedScalarFieldContainer[int]
    granules: _containers.RepeatedScalarFieldContainer[str]
    batches: _containers.RepeatedCompositeFieldContainer[BatchManifest]
    seen_version: int
    experiments: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, ingest: _Optional[str] = ..., dataset: _Optional[str] = ..., halo: _Optional[_Union[HaloProto, _Mapping]] = ..., steps: _Optional[_Iterable[int]] = ..., granules: _Optional[_Iterable[str]] = ..., batches: _Optional[_Iterable[_Union[BatchManifest, _Mapping]]] = ..., seen_version: _Optional[int] = ..., experiments: _Optional[_Iterable[str]] = ...) -> None: ...

class DeleteRequest(_message.Message):
    __slots__ = ("id", "dataset", "steps", "granule", "timeout_millis", "seen_version")
    ID_FIELD_NUMBER: _ClassVar[int]
    DATASET_FIELD_NUMBER: _ClassVar[int]
    STEPS_FIELD_NUMBER: _ClassVar[int]
    GRANULE_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    SEEN_VERSION_FIELD_NUMBER: _ClassVar[int]
    id: str
    dataset: str
    steps: TimeRangeProto
    granule: str
    timeout_millis: int
    seen_version: int
    def __init__(self, id: _Optional[str] = ..., dataset: _Optional[str] = ..., steps: _Optional[_Union[TimeRangeProto, _Mapping]] = ..., granule: _Optional[str] = ..., timeout_millis: _Optional[int] = ..., seen_version: _Optional[int] = ...) -> None: ...

class JobRecord(_message.Message):
    __slots__ = ("id", "text", "regions", "snapshot", "home", "detached", "datasets", "user")
    ID_FIELD_NUMBER: _ClassVar[int]
    TEXT_FIELD_NUMBER: _ClassVar[int]
    REGIONS_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    HOME_FIELD_NUMBER: _ClassVar[int]
    DETACHED_FIELD_NUMBER: _ClassVar[int]
    DATASETS_FIELD_NUMBER: _ClassVar[int]
    USER_FIELD_NUMBER: _ClassVar[int]
    id: str
    text: str
    regions: str
    snapshot: int
    home: str
    detached: bool
    datasets: _containers.RepeatedScalarFieldContainer[str]
    user: str
    def __init__(self, id: _Optional[str] = ..., text: _Optional[str] = ..., regions: _Optional[str] = ..., snapshot: _Optional[int] = ..., home: _Optional[str] = ..., detached: _Optional[bool] = ..., datasets: _Optional[_Iterable[str]] = ..., user: _Optional[str] = ...) -> None: ...
