"""Lists a GRIB file's fields, each as an array. The class EccodesFields reads their attributes, and stacks them."""

import functools
import io
import os
import struct
from collections.abc import Iterator
from contextlib import ExitStack, closing
from pathlib import Path

import eccodes
import numpy as np

from trixel_readers.arrays import EAST, NORTH, Array, ArrayFile, Box, Numbers, Unreadable, aside
from trixel_readers.grib import edition1, edition2, grids
from trixel_readers.grib.keys import Keys

_MAX_GAP_BYTES = 1 << 16
_PADDING = bytes(range(33))
_POSITIONS = {(0, 191, 1): NORTH, (0, 191, 2): EAST}

_ECMWF = 98
_MARS_LABELS_END, _MAX_LABELS_END = 17, 256
_TIMED_DEFINITIONS = (11, 36)
# What tells series apart in ECMWF's local definitions of edition 1, beside class, stream and experiment.
_LABELS = {
    "type": "marsType",
    "system": "systemNumber",
    "method": "methodNumber",
    "origin": "dataOrigin",
    "model": "marsModel",
    "direction": "directionNumber",
    "frequency": "frequencyNumber",
    "satellite": "satelliteIdentifier",
    "instrument": "instrumentIdentifier",
    "band": "band",
    "channel": "channelNumber",
    "iteration": "iterationNumber",
    "component": "componentIndex",
    "quantile": "mars.quantile",
    "reforecast": "referenceDate",
}


def read(path: Path, resources: ExitStack) -> ArrayFile:
    # ecCodes shares the file's position, so it must have no buffer.
    file = resources.enter_context(io.FileIO(path))
    eccodes.codes_grib_multi_support_on()
    resources.callback(eccodes.codes_grib_multi_support_reset_file, file)
    by_digest: dict[str, grids.Grid] = {}
    fields: list[Array] = []
    editions = set()
    for keys, offset, place in _fields(file):
        editions.add(keys["edition"])
        digest = keys.text("md5GridSection")
        if digest not in by_digest:
            by_digest[digest] = grids.grid_of(keys, str(len(by_digest) + 1) if by_digest else "")
        grid = by_digest[digest]
        attributes = (edition1 if keys["edition"] == 1 else edition2).describe(keys) | aside({"origin": _origin(keys)})
        attributes["/labels"] = _labels_of_edition_1(keys) if keys["edition"] == 1 else _labels_of_edition_2(keys)
        values = functools.partial(_values, file, offset, place, grid)
        name = f"field{len(fields)}"
        fields.append(
            Array(name, grid.dimensions, grid.shape, np.dtype("f4"), values, attributes, grid.shape, grid.refusal)
        )
    positions = [array for grid in by_digest.values() for array in grid.positions or _positions_among(fields, grid)]
    return ArrayFile(" and ".join(f"GRIB{edition}" for edition in sorted(editions)), fields + positions)


def _origin(keys: Keys) -> str:
    """Who made the field and how, in the words of the class GribMessages."""
    origin = (
        f"centre={keys['centre']}/{keys.get('subCentre')}"
        f" process={keys.get('generatingProcessIdentifier')}/{keys.get('backgroundProcess')}"
        f" status={keys.get('productionStatusOfProcessedData')}"
    )
    if version := keys.text("experimentVersionNumber"):
        origin += f" class={keys.get('marsClass')} stream={keys.get('marsStream')} expver={version}"
    return origin


def _labels_of_edition_1(keys: Keys) -> str:
    return " ".join(f"{name}={keys.text(key)}" for name, key in _LABELS.items() if key in keys)


def _labels_of_edition_2(keys: Keys) -> str:
    """In the words of the class GribMessages."""
    length = min(keys.get("section2Length"), _MAX_LABELS_END)
    if keys["centre"] != _ECMWF or length < _MARS_LABELS_END:
        return ""
    section = eccodes.codes_get_message(keys.handle)[(start := keys["offsetSection2"]) : start + length]
    definition, kind = struct.unpack_from(">5xH2xH", section)
    rest = "" if definition in _TIMED_DEFINITIONS else section[_MARS_LABELS_END:].hex()
    return f"type={kind}" + (f" local{definition}={rest}" if rest else "")


def _fields(file: io.FileIO) -> Iterator[tuple[Keys, int, int]]:
    """Each with where its message begins and its place in that. ecCodes alone would pass over a damaged message."""
    offset = end = place = 0
    while handle := eccodes.codes_grib_new_from_file(file):
        with closing(Keys(handle)) as keys:
            place += 1
            if file.tell() != end:
                offset, place = keys["offset"], 0
                if offset - end > _MAX_GAP_BYTES or end and b"7777" in os.pread(file.fileno(), offset - end, end):
                    raise _no_message_after(end)
                end = file.tell()
            yield keys, offset, place
    file.seek(end)
    while rest := file.read(_MAX_GAP_BYTES):
        if rest.strip(_PADDING):
            raise _no_message_after(end)


def _no_message_after(offset: int) -> Unreadable:
    return Unreadable(
        f"it is damaged or truncated (what follows byte {offset} is not a message). Copy or download it again"
    )


def _values(file: io.FileIO, offset: int, place: int, grid: grids.Grid, box: Box) -> Numbers:
    eccodes.codes_grib_multi_support_reset_file(file)
    file.seek(offset)
    for _ in range(place):
        eccodes.codes_release(eccodes.codes_grib_new_from_file(file))
    with closing(Keys(eccodes.codes_grib_new_from_file(file))) as keys:
        return grid.arrange(keys.values())[box]


def _positions_among(fields: list[Array], grid: grids.Grid) -> list[Array]:
    """A model on an unstructured grid gives its positions as two fields. Those are taken out of the list."""
    own = [field for field in fields if field.dimensions == grid.dimensions]
    found = {field.attributes["parameter"]: field for field in own if field.attributes["parameter"] in _POSITIONS}
    if len(found) < len(_POSITIONS):
        return []
    for field in own:
        field.refusal = ""
    for parameter, field in found.items():
        fields.remove(field)
        field.attributes = dict(_POSITIONS[parameter])
        field.name = field.attributes["standard_name"] + grid.suffix
    return list(found.values())
