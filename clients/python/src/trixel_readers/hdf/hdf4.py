"""HDF4 and HDF-EOS2, through pyhdf."""

import os
import re
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import numpy as np
import pyhdf.VS  # noqa: F401 (HDF.vstart needs it, and does not import it)
from pyhdf.HDF import HDF
from pyhdf.SD import SD, SDC

from trixel_readers.arrays import Array, ArrayFile, Box, Numbers, identifier, text
from trixel_readers.hdf import fills, products, structure

_TYPES = {SDC.INT8: "i1", SDC.UINT8: "u1", SDC.UCHAR8: "u1", SDC.INT16: "i2", SDC.UINT16: "u2", SDC.INT32: "i4"}
_TYPES |= {SDC.UINT32: "u4", SDC.FLOAT32: "f4", SDC.FLOAT64: "f8"}
_TAI93 = {"standard_name": "time", "units": "seconds since 1993-01-01", "long_name": "TAI time"}


def read(path: Path, resources: ExitStack) -> ArrayFile:
    file = SD(os.fspath(path))
    resources.callback(file.end)
    attributes = _attributes(file)
    parts = [name for name in attributes if name.startswith("StructMetadata.")]
    metadata = "".join(text(attributes.pop(name)) for name in parts)
    owner_count = len(re.findall(r"\b(Swath|Grid)Name\b", metadata))
    arrays = []
    for index in range(file.info()[0]):
        dataset = file.select(index)
        resources.callback(dataset.endaccess)
        arrays.append(_array(dataset, owner_count))
    if "SwathName" in metadata:
        attributes.setdefault("cdm_data_type", "swath")
        _add_tables(path, metadata, arrays, owner_count)
    _declare_coordinates(arrays, metadata)
    if not any(array.attributes.get("standard_name") == "latitude" for array in arrays):
        for grid in structure.objects(metadata, "Grid").values():
            arrays += structure.place(grid, arrays, owner_count)
        arrays += products.place_trmm_grid(arrays, attributes)
    products.restate_packing(arrays, attributes)
    products.declare_unsigned(arrays)
    fills.declare(arrays)
    structure.name_apart(arrays, metadata)
    return ArrayFile("HDF4", arrays, attributes)


def _array(dataset: Any, owner_count: int) -> Array:
    name, rank, lengths, kind, _ = dataset.info()

    def own(dimension: str) -> str:
        name, _, owner = dimension.partition(":")
        return "" if name.startswith("fakeDim") else structure.dimension(name, owner, owner_count)

    def read_box(box: Box) -> Numbers:
        return np.asarray(dataset.get([part.start for part in box], [part.stop - part.start for part in box]))

    dimensions = tuple(own(dataset.dim(axis).info()[0]) for axis in range(rank))
    name = (dataset.iscoordvar() and dimensions[0]) or identifier(name)
    shape = tuple(np.ravel(lengths).tolist())
    return Array(name, dimensions, shape, np.dtype(_TYPES.get(kind, "S1")), read_box, _attributes(dataset))


def _attributes(owner: Any) -> dict[str, Any]:
    return {
        name: np.array(value, _TYPES[kind]) if kind in _TYPES else text(value)
        for name, (value, _, kind, _) in owner.attributes(full=True).items()
    }


def _add_tables(path: Path, metadata: str, arrays: list[Array], owner_count: int) -> None:
    """A swath keeps its fields of one dimension in tables, and some products keep the fields' attributes there too."""
    names = set(re.findall(r'FieldName="([^"]*)"', metadata))
    tables = dict(_tables(path, names))
    for owner, swath in (structure.objects(metadata, "Swath") if names & set(tables) else {}).items():
        for name, dimensions in structure.fields(swath).items():
            if name in tables and len(dimensions) == 1:
                along = (structure.dimension(dimensions[0], owner, owner_count),)
                arrays.append(Array.of(identifier(name), along, np.ravel(tables[name]), {}))
                if metadata.count(f'FieldName="{name}"') > 1:
                    arrays[-1].refusal = "several swaths have a field of that name. Keep one swath in each file"
    by_name = {array.name: array for array in arrays}
    for name, value in tables.items():
        field, _, attribute = (f"{name[4:]}._FillValue" if name.startswith("_FV_") else name).rpartition(".")
        if field in names and identifier(field) in by_name:
            by_name[identifier(field)].attributes.setdefault(attribute.replace("missing", "missing_value"), value)


def _tables(path: Path, fields: set[str]) -> Iterator[tuple[str, Any]]:
    with ExitStack() as resources:
        file = HDF(os.fspath(path))
        resources.callback(file.close)
        tables = file.vstart()
        resources.callback(tables.end)
        for name, _, reference, records, columns, *_ in tables.vdatainfo(listAttr=1):
            if records and columns == 1 and {name.removeprefix("_FV_"), name.rpartition(".")[0]} & fields:
                table = tables.attach(reference)
                resources.callback(table.detach)
                kind = table.fieldinfo()[0][1]
                values = [record[0] for record in table.read(records)]
                if kind in _TYPES:
                    yield name, np.array(values, _TYPES[kind])
                else:
                    yield name, "".join(value if isinstance(value, str) else chr(value) for value in values)


def _declare_coordinates(arrays: list[Array], metadata: str) -> None:
    """HDF-EOS reserves these names, and HDF4 products are older than CF's ways to say so."""
    for array in arrays:
        if array.name.lower() in ("latitude", "longitude"):
            array.attributes.setdefault("standard_name", array.name.lower())
        is_time = array.name == "Time" and 'GeoFieldName="Time"' in metadata
        if is_time and " since " not in text(array.attributes.get("units", "")):
            array.attributes |= _TAI93
