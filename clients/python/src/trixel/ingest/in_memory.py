"""Streams an `xarray.Dataset` to a node as plain cells, a few megabytes at a time. It needs no command and no file."""

import math
import re
import uuid
import warnings
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from typing import Any, TypeAlias

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from trixel import times
from trixel.boxes import boxes
from trixel.catalog import Catalog
from trixel.cells.axes import convention
from trixel.errors import bad_argument
from trixel.ingest import as_file, conventions, leap_days, marks, series, variables
from trixel.ingest.description import facts_of
from trixel.ingest.doubts import Doubts, pairs_of
from trixel.ingest.exported import Export
from trixel.ingest.metadata import metadata_of
from trixel.ingest.positions import Positions, unfit
from trixel.rpc import bulk_upload
from trixel.rpc.upload import Upload
from trixel.v1.common_pb2 import Empty
from trixel.v1.datasets_pb2 import CreateRequest
from trixel.v1.ingest_pb2 import IngestRequest, Slab, SlabSourceProto
from trixel.v1.model_pb2 import DatasetProto, HaloProto

_OPTIONS = "variables halo_km halo_time force replace timeless swath latitude longitude time timeout".split()
_OPTIONS += ["totals", "restart", "stamps", "gaps"]
_COORDINATES = ("latitude", "longitude", "time")
_LENGTH = r"\d{1,9}[smhd]"
_RESTART = re.compile(rf"never|falls|(?!0)({_LENGTH}|([1-9]\d? ?)?(month|year)s?)(\+{_LENGTH})?")
_SLAB_BYTES = 2 << 20
_ALL = slice(None)
# What an earlier release misread is kept out of the datasets that lack these rules.
_RULES = 4
_RULES_OF_MARKS = 3
_FOUND = f"rules={_RULES}"
_FOUND_BY_READER = f"series=as in a file,{_FOUND}"

# Creates a dataset of that name for the cells.
_Creation: TypeAlias = Callable[[Catalog, str], None]


def store(
    catalog: Catalog, name: str, data: xr.Dataset, is_new: bool, granule: str | None, options: Mapping[str, Any]
) -> dict[str, Any]:
    """Raises `conventions.Unusual`, having changed nothing, if only the command can read it."""
    if others := {key for key in options.keys() - _OPTIONS if options[key] not in (None, False)}:
        raise conventions.Unusual(f"it has the option '{min(others)}'")
    known = None if is_new else catalog.describe(name).message.dataset
    if export := Export.of(data):
        cells, create = _read_export(export, known, granule, options)
    else:
        cells, create = _read(data, known, granule, options)
    if known is None:
        create(catalog, name)
        known = catalog.describe(name).message.dataset
    report = _send(catalog, known, cells, granule, options)
    return report | {"dropped": report["dropped"] + cells.positions.cells_left_out}


def _read_export(
    export: Export, known: DatasetProto | None, granule: str | None, options: Mapping[str, Any]
) -> tuple["_Cells", _Creation]:
    positions = export.positions({**options, "totals": _totals(options)})
    check_granule(granule, is_swath=positions.schema.HasField("swath"))
    export.check_constants(known.reader_options if known else {})
    names = _names(known, options, export.names)
    cells = _Cells(positions, export.schema(positions, names, known), export.facts, is_export=True)
    given = {key: value for key, value in options.items() if value is not None and key not in _COORDINATES}
    options = export.totals(names) | given | {"timeless": positions.time is None}
    reading = {"constant": export.constants, "repeated": export.repeated, "found": _FOUND_BY_READER}
    return cells, partial(_create, cells, options, _answers(reading, options))


def _read(
    data: xr.Dataset, known: DatasetProto | None, granule: str | None, options: Mapping[str, Any]
) -> tuple["_Cells", _Creation]:
    reading = dict(known.reader_options) if known else {}
    conventions.check_layout(data, {**reading, **options})
    named = {role: reading[role] for role in _COORDINATES if reading.get(role) in data.variables}
    positions = Positions(
        xr.decode_cf(data, decode_timedelta=False),
        {**named, **options, "ignore": reading.get("ignore")},
        is_timeless=known.timing == "TIMELESS" if known else bool(options.get("timeless")),
        is_swath=bool(options.get("swath") or (known and known.reader_options.get("swath") == "true")),
    )
    if positions.stray_bounds:
        raise conventions.Unusual(f"its bounds '{positions.stray_bounds}' are not two numbers that enclose each cell")
    names = _names(known, options, variables.names_in(positions))
    leap_days.settle(positions, names, known)
    if known and not known.HasField("is_noleap") and positions.schema.is_noleap:
        warnings.warn(
            f"Dataset '{known.name}' is from an earlier release, so jobs count 29 February, which the noleap calendar"
            " lacks. To mend that, create it again.",
            stacklevel=2,
        )
    check_granule(granule, is_swath=positions.schema.HasField("swath"))
    stored = known.variables if known else ()
    running = {each.name: "running" for each in stored if each.time_method == variables.RUNNING_TOTAL}
    conventions.check_meaning(positions, names, {**running, **_totals(options)})
    schema = variables.schema_of(positions, names, known, _totals(options), options.get("stamps"))
    cells = _Cells(positions, schema, joins_former_dataset=known is not None and is_former(known, options))
    answers = _answers(reading, options)
    # A dataset of an earlier release has no answers, and its files are asked nothing.
    is_asked = known is None or "reading" in reading
    doubts = Doubts(positions, names, answers)
    for doubt in doubts if is_asked else ():
        raise conventions.Unusual(doubt)
    if known is None:
        if options.get("gaps") != "real":
            conventions.check_gaps(positions)
        conventions.check_repeats(positions, names)
        # Refused values must not leave an empty dataset behind.
        cells.check_ranges()
        if inspected := as_file.raise_doubts(positions, {**options, "variables": names}):
            settled = inspected["reading"] | {"found": _FOUND_BY_READER}
        else:
            settled = {} if granule else {"constant": _items(doubts.constants())}
        answers |= {key: settled[key] for key in ("constant", "unchecked-amounts", "found") if settled.get(key)}
    else:
        inspected = as_file.check_later(positions, names, answers) if is_asked else None
    is_readers = not re.fullmatch(r"rules=\d+", reading.get("found", ""))
    series.complete(schema, positions, inspected, known, is_readers=is_readers)
    return cells, partial(_create, cells, options, answers)


def is_former(dataset: DatasetProto, options: Mapping[str, Any]) -> bool:
    """Whether it was created with earlier rules for marks, and the user has not vouched for its cells."""
    rules = int(pairs_of(dataset.reader_options.get("found", "")).get("rules", 1))
    return (
        rules < _RULES_OF_MARKS
        and "former-reading" not in f"{dataset.reader_options.get('ignore')} {options.get('ignore')}"
    )


def _names(known: DatasetProto | None, options: Mapping[str, Any], usable: list[str]) -> list[str]:
    if known:
        return [each.name for each in known.variables]
    chosen = options.get("variables") or usable
    return chosen.split(",") if isinstance(chosen, str) else chosen


def _send(
    catalog: Catalog, known: DatasetProto, cells: "_Cells", granule: str | None, options: Mapping[str, Any]
) -> dict[str, Any]:
    timeout = times.duration_millis(options["timeout"]) / 1000 if "timeout" in options else None
    steps, replace = cells.positions.steps, bool(options.get("replace"))
    values = sum(cells.positions.data[each.name].size for each in cells.schema.variables)
    if len(steps) > bulk_upload.MAX_PART_STEPS or (len(steps) > 1 and values >= 2 * bulk_upload.MIN_PART_VALUES):
        lanes = bulk_upload.list_lanes(catalog.federation)
        if lanes.lanes and len(runs := bulk_upload.divide(steps, values // len(steps), lanes, known)) > 1:
            parts = [partial(cells.requests, run) for run in runs]
            return bulk_upload.BulkUpload(catalog.federation, known, timeout, lanes, replace=replace).run(parts)
    upload = Upload(catalog.federation, known, timeout, may_replace_namesake=replace)
    return upload.run(cells.source(granule), cells.slabs, math.prod(cells.shape))


def check_granule(granule: str | None, *, is_swath: bool) -> None:
    if is_swath != bool(granule):
        raise bad_argument("A swath in memory needs a granule, the name by which it is replaced. A grid takes none.")


def _totals(options: Mapping[str, Any]) -> Mapping[str, str]:
    totals = options.get("totals") or {}
    return pairs_of(totals) if isinstance(totals, str) else totals


def _items(pairs: Mapping[str, str]) -> str:
    return ",".join(map("=".join, pairs.items()))


def _answers(reading: Mapping[str, str], options: Mapping[str, Any]) -> dict[str, str]:
    """A dataset's reading, with the options in its terms."""
    given = {option: "true" for option in ("timeless", "swath") if options.get(option)}
    given |= {key: str(options[key]) for key in (*_COORDINATES, "stamps", "gaps") if options.get(key)}
    given["totals"] = _items({**pairs_of(reading.get("totals", "")), **_totals(options)})
    return {key: value for key, value in {**reading, **given}.items() if value}


def _create(cells: "_Cells", options: Mapping[str, Any], reading: dict[str, str], catalog: Catalog, name: str) -> None:
    halo = HaloProto(
        millimetres=round(float(options.get("halo_km", 0)) * 1e6),
        millis=times.duration_millis(options.get("halo_time", "1h")),
    )
    metadata = metadata_of(cells.positions, (each.name for each in cells.schema.variables))
    # The command of release 0.3 refuses a reading of version 2.
    reading = {"found": _FOUND, "reading": "2" if cells.show_corrections() else "1"} | reading
    if "running" in _totals(options).values() and (cells.schema.timing == "INSTANTS" or "restart" in options):
        if not _RESTART.fullmatch(str(options.get("restart"))):
            raise bad_argument(
                "Say when the running totals start again, as in restart='1d', 'month', 'never' or 'falls'."
            )
        reading["restart"] = options["restart"]
    dataset = DatasetProto(name=name, halo=halo, ingest_halo=halo, metadata=metadata, reader_options=reading)
    dataset.MergeFrom(cells.schema)
    request_id, force = str(uuid.uuid4()), bool(options.get("force"))
    request = partial(
        CreateRequest, id=request_id, dataset=dataset, force=force, step_sample=_step_sample(cells.positions)
    )
    catalog.federation.call("CreateDataset", lambda ms: request(timeout_millis=ms, reader="CHECKED"), Empty)


def _step_sample(positions: Positions) -> CreateRequest.StepSample:
    """The node chooses the size of the tiles by it."""
    intervals = np.sort(np.diff(np.sort(positions.steps)))
    spans = np.ptp(np.c_[positions.bounds.reshape(-1, 2), positions.steps], axis=1) if positions.bounds.size else [0]
    median = int(intervals[(len(intervals) - 1) // 2]) if len(intervals) else 0
    return CreateRequest.StepSample(interval_millis=median, span_millis=int(max(spans)))


class _Cells:
    def __init__(
        self,
        positions: Positions,
        schema: DatasetProto,
        facts: dict[str, str] | None = None,
        *,
        is_export: bool = False,
        joins_former_dataset: bool = False,
    ) -> None:
        self._joins_former_dataset = joins_former_dataset
        self._is_export = is_export
        self._has_corrected = False
        self.positions = positions
        self.schema = schema
        self.shape = [positions.data.sizes[name] for name in positions.dimensions]
        self._arrays = [positions.data[each.name] for each in schema.variables]
        if not (self._arrays and self.shape) or 0 in self.shape:
            raise unfit("it has no cells, or no variable with a number for each")
        self._marks = {each.name: () if is_export else marks.left_in(each) for each in self._arrays}
        self._facts = facts or facts_of(positions, [each.name for each in schema.variables])
        self._cells_at_once = _SLAB_BYTES // (16 + 8 * sum(each.size // math.prod(self.shape) for each in self._arrays))

    def source(self, granule: str | None, steps: slice = _ALL) -> SlabSourceProto:
        rows, columns = self.positions.rows_and_columns
        return SlabSourceProto(
            name="The data in memory",
            schema=self.schema,
            rows=rows,
            columns=columns,
            steps=self.positions.steps[steps].astype("<i8").tobytes(),
            bounds=self.positions.bounds[steps].astype("<i8").tobytes(),
            granule=granule,
            first_longitude=convention(self.positions.data[self.positions.longitude].values) if granule else None,
            said=SlabSourceProto.Said(facts=self._facts),
            experiment=""
            if granule or self.positions.time is None
            else variables.experiment_of(self.positions.data.attrs),
        )

    def requests(self, steps: slice) -> Iterator[IngestRequest]:
        """Those that send a run of a grid's steps."""
        yield IngestRequest(source=self.source(None, steps))
        yield from (IngestRequest(slab=slab) for slab in self.slabs(steps))

    def slabs(self, steps: slice = _ALL) -> Iterator[Slab]:
        first, end, _ = steps.indices(self.shape[0])
        for outer, *inner in boxes([end - first, *self.shape[1:]], self._cells_at_once):
            box = (slice(first + outer.start, min(end, first + outer.stop)), *inner)
            layers = [layer for array in self._arrays for layer in self._layers(array, box)]
            slab = Slab(cells=len(layers[0]))
            for layer in layers:
                slab.layers.add(values=layer.tobytes(), is_float64=layer.itemsize == 8)
            for field, values in self.positions.per_cell.items():
                setattr(slab, field, np.broadcast_to(values, self.shape)[box].tobytes())
            yield slab

    def show_corrections(self) -> bool:
        """Whether the first slab has a mark that release 0.3 stored as a value."""
        next(self.slabs())
        return self._has_corrected

    def check_ranges(self) -> None:
        for array in self._arrays:
            if variables.valid_range(array) != (-np.inf, np.inf) or marks.may_be_in_doubt(array):
                for box in boxes(self.shape, self._cells_at_once):
                    self._layers(array, box)

    def _layers(self, array: xr.DataArray, box: tuple[slice, ...]) -> NDArray[Any]:
        """A row of the box's values for each combination of the further dimensions."""
        dimensions = self.positions.dimensions
        part = array.variable[dict(zip(dimensions, box, strict=True))].load().transpose(..., *dimensions).values
        for mark in self._marks[array.name]:
            if (is_marked := part == mark).any():
                part = np.where(is_marked, np.nan, part)
                self._has_corrected |= marks.was_passed_over(array, mark)
        if self._has_corrected and self._joins_former_dataset:
            raise marks.former_reading(array)
        if not self._is_export:
            marks.check_doubts(array, part)
        variables.check_range(array, part)
        layers = math.prod(part.shape[: part.ndim - len(dimensions)])
        return part.astype("<f4" if np.can_cast(part.dtype, np.float32) else "<f8", copy=False).reshape(layers, -1)
