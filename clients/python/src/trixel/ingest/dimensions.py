"""Describes a further dimension of data in memory, as the command's reader would describe a file's."""

import numpy as np
import xarray as xr
from numcodecs.checksum32 import CRC32C
from xarray.conventions import encode_cf_variable

from trixel.ingest.description import text_of
from trixel.ingest.positions import unfit
from trixel.labels import BETWEEN_LABELS, CUT_SHORT, TIMEDELTA, Meaning
from trixel.v1.model_pb2 import DatasetProto

_MAX_MEANING = 200
_CALENDARS = {"gregorian": "standard", "proleptic_gregorian": "standard", "365_day": "noleap", "366_day": "all_leap"}


def described(array: xr.DataArray, name: str, stored: DatasetProto.Variable | None) -> DatasetProto.Dimension:
    """Durations are given in the units of the dataset that they join."""
    axis = array[name]
    held = next((each for each in (stored.dimensions if stored else ()) if each.name == name), None)
    # Release 0.3 passed over labels that are not the dimension's own coordinate.
    if name not in array.coords and (held is None or held.labels or held.meaning):
        axis = next((each for each in array.coords.values() if each.dims == (name,) and is_text(each)), axis)
    if is_text(axis):
        return of_text(name, axis)
    if axis.dtype.kind == "m" and held and (meaning := Meaning.of(held)).scale[0] == "duration":
        values = [meaning.number_of(each) for each in axis.values]
        return DatasetProto.Dimension(name=name, values=values, meaning=held.meaning, time_kind=TIMEDELTA)
    if axis.dtype.kind not in "iufmM" and not hasattr(axis.values.flat[0], "calendar"):
        raise unfit(f"the coordinate '{name}' holds no numbers, text or times. Give it some, or select one value")
    encoded = axis.variable if axis.dtype.kind in "iuf" else encode_cf_variable(axis.variable.to_base_variable())
    return DatasetProto.Dimension(
        name=name, values=encoded.values.tolist(), meaning=encoded.attrs.get("units"), time_kind=time_kind(encoded)
    )


def is_text(axis: xr.DataArray) -> bool:
    return axis.dtype.kind in "OSTU" and all(isinstance(each, str | bytes) for each in axis.values.flat)


def of_text(name: str, axis: xr.DataArray) -> DatasetProto.Dimension:
    labels = [text_of(each) for each in axis.values]
    meaning = BETWEEN_LABELS.join(labels) if len(labels) > 1 else ""
    if len(meaning) > _MAX_MEANING:
        meaning = f"{meaning[: _MAX_MEANING - len(CUT_SHORT)]}{CUT_SHORT}{_crc32c(meaning.encode()).hex()}"
    return DatasetProto.Dimension(name=name, values=np.arange(len(labels)), meaning=meaning, labels=labels)


def time_kind(encoded: xr.Variable) -> str:
    if not Meaning(str(encoded.attrs.get("units"))).is_of_dates:
        return TIMEDELTA if str(encoded.attrs.get("dtype")).startswith("timedelta64") else ""
    calendar = str(encoded.attrs.get("calendar", "standard")).lower()
    return _CALENDARS.get(calendar, calendar)


def _crc32c(text: bytes) -> bytes:
    return bytes(CRC32C().encode(text)[-4:])
