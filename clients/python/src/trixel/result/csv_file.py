"""Copies a result from a NetCDF file to CSV, with a line for each group."""

import itertools
import math
import re
from collections.abc import Iterator, Mapping
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import orjson
import xarray as xr
from numpy.typing import NDArray

from trixel.boxes import boxes
from trixel.result.header import Header, Values
from trixel.result.netcdf import NetcdfTable

_VALUES_AT_ONCE = 1 << 16
# How a formula may begin, with the full-width signs that East Asian spreadsheets take too.
_FORMULA = re.compile(r"[\t\r\n]|\W*?[-=+@\uff0d\uff1d\uff0b\uff20]")
_NEEDS_QUOTES = re.compile(r'[",\r\n]')


def copy_as_csv(table: NetcdfTable, path: Path) -> None:
    header = table.header
    labels = _labels(header)
    cuts = partial(boxes, header.shape, _VALUES_AT_ONCE // len(header.entries))
    with path.open("w", encoding="utf-8", newline="") as file, closing(table.read(cuts())) as parts:
        file.write(",".join([*labels, *header.entries]) + "\n")
        for box, values in zip(cuts(), parts, strict=True):
            columns: list[Any] = [each[box] for each in labels.values()]
            for numbers in _numbers(values, header):
                columns += [numbers, np.array(",", object)]
            columns[-1] = np.array("\n", object)
            file.write("".join(np.stack(np.broadcast_arrays(*columns), axis=-1).ravel().tolist()))


def _labels(header: Header) -> dict[str, NDArray[Any]]:
    """For each coordinate, the field of every group, with its comma. Each label is written out only once."""
    given = {name: each for name, each in header.coordinates.items() if each.dims and {*each.dims} <= {*header.sizes}}
    decoded = xr.decode_cf(
        xr.Dataset(coords=given), decode_times=xr.coders.CFDatetimeCoder(use_cftime=True), decode_timedelta=False
    )
    labels = {}
    for name in given:
        fields = np.array([_field(label) + "," for label in decoded[name].values.ravel().tolist()], object)
        shape = [length if dimension in given[name].dims else 1 for dimension, length in header.sizes.items()]
        labels[name] = np.broadcast_to(fields.reshape(shape), header.shape)
    return labels


def _numbers(entries: Mapping[str, Values], header: Header) -> Iterator[NDArray[Any]]:
    """Each group's text for neighbouring entries of one type. orjson writes floats ten times as fast as Python."""
    for is_count, names in itertools.groupby(entries, header.counts.__contains__):
        values = np.stack([entries[name] for name in names], axis=-1).astype(np.int64 if is_count else np.float64)
        text = orjson.dumps(values.reshape(-1, values.shape[-1]), option=orjson.OPT_SERIALIZE_NUMPY).decode()
        # A result has no infinities, which would be null too.
        rows = text[2:-2].replace("null", "NaN").split("],[")
        yield np.fromiter(rows, object, len(rows)).reshape(values.shape[:-1])


def _field(label: Any) -> str:
    if isinstance(label, int | float):
        return "NaN" if math.isnan(label) else repr(label)
    if not isinstance(label, str):
        return str(label.isoformat(timespec="milliseconds")).removesuffix(".000")
    # Quotation marks do not stop a spreadsheet from computing a field, but an apostrophe before it does.
    text = "'" + label if _FORMULA.match(label) else label
    return '"' + text.replace('"', '""') + '"' if _NEEDS_QUOTES.search(text) else text
