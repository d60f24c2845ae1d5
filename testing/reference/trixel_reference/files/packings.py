"""The signs and valid ranges of stored numbers, by "Values" in docs/reference/files.md."""

import numpy as np


def numbers(value):
    """Numbers keep their type, so that large integers stay exact. Text counts if it is a number."""
    array = np.ravel(value)
    try:
        return array if array.dtype.kind in "iuf" else array.astype(np.float64)
    except (ValueError, TypeError):
        return np.array([])


def valid_ends(attributes, dtype):
    """The bounds of the stored numbers, and those of the unpacked values. Each may be None."""
    if numbers(attributes.get("valid_range", [])).size == 2:
        ends = list(numbers(attributes["valid_range"]))
    else:
        ends = [next(iter(numbers(attributes.get(name, []))), None) for name in ("valid_min", "valid_max")]
    if dtype.kind == "f":
        return ends, [None, None]
    is_packed = {"scale_factor", "add_offset"} & set(attributes)
    unpacked = [end if end is not None and is_packed and end.dtype.kind == "f" else None for end in ends]
    ends = [
        int(end) if end is not None and other is None and np.isfinite(end) else None
        for end, other in zip(ends, unpacked, strict=True)
    ]
    if dtype.kind == "u" and (ends[1] or 0) < 0:
        count = 256**dtype.itemsize
        ends = [end + count if -count // 2 <= (end or 0) < 0 else end for end in ends]
    return ends, unpacked


def integer_type(attributes, dtype):
    """With the sign that `_Unsigned` gives it."""
    sign = attributes.get("_Unsigned", "")
    kind = {"true": "u", "false": "i"}.get((sign.decode() if isinstance(sign, bytes) else str(sign)).lower())
    return np.dtype(f"{kind or dtype.kind}{dtype.itemsize}")


def shows_unsigned_bytes(attributes, dtype):
    (low, high), _ = valid_ends(attributes, dtype)
    return dtype == np.int8 and None not in (low, high) and low >= 0 and 128 <= high <= 255
