"""Finds the marks for missing cells that xarray leaves among an array's values."""

import re
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from trixel.errors import Refused
from trixel.ingest.positions import unfit

# NetCDF's, which lies in the cells that were never written.
_DEFAULT_FILL = 9.969209968386869e36
_FLOAT32 = np.finfo(np.float32)
_NO_UNITS = re.compile(r"(?i)|1|-|none|n/?a|unknown|dimensionless|unitless|no.?units?|(flag|class|categ|code|enum).*")
_SHARE = re.compile(r"(?is)(?!.*(flag|quality|status|mask|class|type)).*(concentration|fraction).*")


def in_both_precisions(number: float) -> set[float]:
    """1e30 comes out of float32 as 1.0000000150474662e30, and that was written as 1e30."""
    if not float(_FLOAT32.tiny) <= abs(number) <= float(_FLOAT32.max) * (1 + 2**-25):
        return {number}
    narrow = np.float32(number)
    return {number, float(str(narrow)) if float(narrow) == number else float(narrow)}


def left_in(array: xr.DataArray | xr.Variable) -> NDArray[Any]:
    """xarray compares floats with a mark only as it is written, and knows no default fill.

    A value that equals a mark as written was put there since, and so is data.
    """
    if array.dtype.kind != "f" or np.dtype(array.encoding.get("dtype", array.dtype)).kind != "f":
        return np.zeros(0)
    fills, others = (_numbers(array.encoding.get(key)) for key in ("_FillValue", "missing_value"))
    stated = [*fills, *others, *([_DEFAULT_FILL] if np.isnan(fills).all() else [])]
    with np.errstate(over="ignore"):
        marks = np.array([each for mark in stated for each in in_both_precisions(float(mark))]).astype(array.dtype)
        marks = marks[~np.isin(marks, np.hstack([fills, others]))]
        marks *= np.asarray(array.encoding.get("scale_factor", 1)).item()
        marks += np.asarray(array.encoding.get("add_offset", 0)).item()
    return np.unique(marks[np.isfinite(marks)])


def was_passed_over(array: xr.DataArray, mark: float) -> bool:
    """Whether release 0.3 stored it as a value."""
    return "_FillValue" in array.encoding or float(mark) != _DEFAULT_FILL


def former_reading(array: xr.DataArray) -> Refused:
    return unfit(
        f"its dataset is from an earlier release, which took the marks for missing cells in '{array.name}' for values."
        " Create the dataset again; or if it holds none of those, give ignore='former-reading'"
    )


def may_be_in_doubt(array: xr.DataArray) -> bool:
    return bool(_flags(array).size or _unpacked_marks(array).size)


def check_doubts(array: xr.DataArray, values: NDArray[Any]) -> None:
    """Refuses these values of it if some may be no measurements, by the rules of the class DoubtfulMarks."""
    if not may_be_in_doubt(array):
        return
    values = values[np.isfinite(values)]
    reach = abs(_packing(array)[0]) / 2 if _holds_packed_integers(array) else 0
    flags = [abs(values - flag) <= max(reach, abs(flag) * _FLOAT32.eps) for flag in _flags(array)]
    if (is_flag := np.any(flags, axis=0)).any() and not (is_flag.all() and _numbers_classes(array)):
        raise unfit(
            f"'{array.name}' has flag_values, such as {values[is_flag][0]:g}, among its measurements. If those cells"
            " are missing, mask them with where(); if not, remove that attribute"
        )
    for mark in _unpacked_marks(array):
        if (abs(values - mark) <= reach).any() and not values.min() < mark - reach < mark + reach < values.max():
            raise unfit(
                f"some cells of '{array.name}' unpack to its missing_value, {mark:g}. If they are missing, mask them"
                " with where(); if not, remove that from its encoding"
            )


def _numbers_classes(array: xr.DataArray) -> bool:
    """Flags that count up from 0 or 1 may be all that it has, whatever its units. Others may fill a cloudy day."""
    flags = np.unique(_numbers(array.attrs.get("flag_values")))
    return len(flags) > 1 and flags[0] in (0, 1) and bool((np.diff(flags) == 1).all())


def _flags(array: xr.DataArray) -> NDArray[np.float64]:
    """Those of a quantity, in the terms of its values."""
    flags, (scale, offset) = _numbers(array.attrs.get("flag_values")), _packing(array)
    names = f"{array.name} {array.attrs.get('standard_name', '')} {array.attrs.get('long_name', '')}"
    is_quantity = scale != 1 or not _NO_UNITS.fullmatch(str(array.attrs.get("units", ""))) or _SHARE.fullmatch(names)
    if "flag_masks" in array.attrs or not is_quantity:
        return flags[:0]
    if _holds_packed_integers(array) and (flags % 1).any():
        return flags
    if str(array.encoding.get("_Unsigned")).lower() == "true":
        flags = flags % 256 ** np.dtype(array.encoding.get("dtype", array.dtype)).itemsize
    return flags * scale + offset


def _unpacked_marks(array: xr.DataArray) -> NDArray[np.float64]:
    marks = np.ravel(np.asarray(array.encoding.get("missing_value", ())))
    if marks.dtype.kind != "f" or not _holds_packed_integers(array):
        return np.zeros(0)
    half = 256 ** np.dtype(array.encoding["dtype"]).itemsize // 2
    is_stored = np.isin(marks, [*_numbers(array.encoding.get("_FillValue")), -half, 1 - half, half - 1, 2 * half - 1])
    return _numbers(marks[~is_stored])


def _holds_packed_integers(array: xr.DataArray) -> bool:
    return _packing(array) != (1, 0) and np.dtype(array.encoding.get("dtype", float)).kind in "iu"


def _packing(array: xr.DataArray) -> tuple[float, float]:
    return float(np.ravel(array.encoding.get("scale_factor", 1))[0]), float(
        np.ravel(array.encoding.get("add_offset", 0))[0]
    )


def _numbers(attribute: Any) -> NDArray[np.float64]:
    numbers = np.ravel(attribute)
    return numbers.astype(np.float64) if numbers.dtype.kind in "iuf" else np.zeros(0)
