"""All that an `xarray.Dataset` says of itself, as its file would say it. The node judges what is harmless."""

import hashlib
import re
from collections.abc import Iterable
from typing import Any

import numpy as np
import xarray as xr
from xarray.conventions import encode_cf_variable

from trixel.ingest.positions import Positions

_MAX_LETTERS = 100
_LETTERS_SHOWN = 80


def facts_of(positions: Positions, names: Iterable[str]) -> dict[str, str]:
    """`names` are the variables that are stored."""
    data = positions.data
    facts = {f":{key}": text_of(value) for key, value in data.attrs.items()}
    facts |= {f"{name}:{key}": text_of(value) for name in names for key, value in data[name].attrs.items()}
    for name, each in data.variables.items():
        is_single = each.size == 1 and name not in positions.names and not {*each.dims} & {*positions.dimensions}
        if is_single and "grid_mapping_name" not in each.attrs:
            facts[str(name)] = _single_value(each)
    return {place: _abbreviated(value) for place, value in facts.items()}


def text_of(value: Any) -> str:
    """A number is its shortest decimal, so that it is the same in every type."""
    if isinstance(value, np.ndarray | list | tuple):
        return " ".join(map(text_of, value.ravel() if isinstance(value, np.ndarray) else value))
    if isinstance(value, float | np.floating):
        digits = np.format_float_positional(value + 0, trim="-")
        return digits.replace("nan", "NaN").replace("inf", "Infinity")
    given = value if isinstance(value, bytes) else str(value).encode(errors="surrogateescape")
    return given.decode(errors="backslashreplace").strip()


def _single_value(variable: xr.Variable) -> str:
    if variable.dtype.kind in "Mm" or hasattr(variable.values.flat[0], "calendar"):
        variable = encode_cf_variable(variable.compute())
    units = re.sub("[ T]00:00:00$", "", str(variable.attrs.get("units", "")))
    return f"{text_of(variable.values)} {units}".strip()


def _abbreviated(text: str) -> str:
    """As the node would, so that a long attribute need not be sent."""
    if len(text) <= _MAX_LETTERS:
        return text
    return f"{text[:_LETTERS_SHOWN]}... #{hashlib.sha256(text.encode()).hexdigest()[:12]}"
