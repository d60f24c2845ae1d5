"""ODIM's composites and other products on a map, through h5py and pyproj."""

from collections import Counter
from contextlib import ExitStack
from datetime import datetime
from pathlib import Path
from typing import Any, TypeAlias

import h5py
import numpy as np
import pyproj

from trixel_readers import positions
from trixel_readers.arrays import (
    CHUNK_CELLS,
    TIME,
    Array,
    ArrayFile,
    Unreadable,
    aside,
    identifier,
    milliseconds,
    misread_until_04,
    text,
)

_UNITS = {"DBZH": "dBZ", "DBZV": "dBZ", "TH": "dBZ", "TV": "dBZ", "RATE": "mm h-1", "ACRR": "mm", "VIL": "kg m-2"}
_FORMER_AMOUNTS = ("RATE", "ACRR", "VIL")
_AMOUNTS = (*_FORMER_AMOUNTS, "URATE")
_PACKING = ("gain", "offset", "nodata", "undetect")

# Its numbers, and what the file says of them.
_Image: TypeAlias = tuple[Any, dict[str, Any]]


def read(path: Path, resources: ExitStack) -> ArrayFile:
    file = resources.enter_context(h5py.File(path, "r"))
    # What a group does not say, it takes from the one above it.
    images = [
        (data["data"], _said(file, "what") | _said(dataset, "what") | _said(data, "what"))
        for name, dataset in file.items()
        if name.startswith("dataset")
        for inner, data in dataset.items()
        if inner.startswith("data")
    ]
    series = _series(images)
    arrays = _positions(_said(file, "where") | _said(file["dataset1"], "where")) + _time(series)
    arrays += [_variable(name, steps) for name, steps in series.items()]
    return ArrayFile("ODIM", arrays, {"source": _said(file, "what").get("source")} | aside(_said(file, "how")))


def _said(group: Any, kind: str) -> dict[str, Any]:
    given = group[kind].attrs if kind in group else {}
    return {name: np.ravel(value)[0] if np.size(value) == 1 else value for name, value in given.items()}


def _series(images: list[_Image]) -> dict[str, list[_Image]]:
    """Each variable's images, earliest first. A nowcast has one for each lead time."""
    by_kind: dict[tuple[str, ...], list[_Image]] = {}
    for data, what in images:
        kind = tuple(text(what[part]) for part in ("quantity", "product", "prodpar") if part in what)
        by_kind.setdefault(kind, []).append((data, what))
    counts = Counter(kind[0] for kind in by_kind)
    series = {identifier("_".join(kind) if counts[kind[0]] > 1 else kind[0]): by_kind[kind] for kind in by_kind}
    if len(series) < len(by_kind):
        raise Unreadable("two of its products would get the same name. Keep one in each file")
    for steps in (steps for steps in series.values() if len(steps) > 1):
        steps.sort(key=lambda image: _end(image[1]))
    return series


def _variable(name: str, steps: list[_Image]) -> Array:
    first, said = steps[0]
    quantity, product = text(said["quantity"]), text(said.get("product", ""))

    def read_box(box: tuple[slice, ...]) -> Any:
        data, what = steps[box[0].start]
        stored = data[box[1:]]
        values = stored.astype(np.float64) * float(what.get("gain", 1)) + float(what.get("offset", 0))
        for mark, meaning in [("undetect", 0 if _is_undetect_zero(what) else np.nan), ("nodata", np.nan)]:
            values[stored == float(what.get(mark, np.nan))] = meaning
        return values

    is_level = product in ("PPI", "CAPPI", "PCAPPI")
    attributes = {
        "units": _UNITS.get(quantity),
        "coordinates": "latitude longitude",
        "cell_methods": "time: sum" if quantity == "ACRR" else None,
        "level": said.get("prodpar") if is_level else None,
    }
    if quantity not in _FORMER_AMOUNTS and any(_is_undetect_zero(what) for _, what in steps):
        attributes |= misread_until_04("took the pixels where nothing was detected for missing")
    rest = _said(first.parent.parent, "how") | _said(first.parent, "how")
    rest |= {key: said[key] for key in said if key not in ("quantity", "prodpar", *_PACKING)}
    if "prodpar" in said and not is_level:
        parts = np.ravel(said["prodpar"])
        rest["prodpar"] = " ".join(f"{part:g}" if parts.dtype.kind in "iuf" else text(part) for part in parts)
    shape, chunks = (len(steps), *first.shape), (1, min(len(first), 1 + CHUNK_CELLS // first.shape[1]), first.shape[1])
    return Array(name, ("time", "y", "x"), shape, np.dtype(np.float64), read_box, attributes | aside(rest), chunks)


def _is_undetect_zero(what: dict[str, Any]) -> bool:
    if "undetect" not in what or what["undetect"] == what.get("nodata"):
        return False
    value = float(what["undetect"]) * float(what.get("gain", 1)) + float(what.get("offset", 0))
    return value == 0 or text(what["quantity"]) in _AMOUNTS


def _at(what: dict[str, Any], which: str) -> int:
    return milliseconds(datetime.strptime(text(what[f"{which}date"]) + text(what[f"{which}time"]), "%Y%m%d%H%M%S"))


def _end(what: dict[str, Any]) -> int:
    return _at(what, "end" if "endtime" in what else "")


def _time(series: dict[str, list[_Image]]) -> list[Array]:
    """The nominal time, but a sum has its own period, and each of several steps its own end."""
    sums = [steps for steps in series.values() if text(steps[0][1]["quantity"]) == "ACRR"]
    periods = {tuple((_at(what, "start"), _end(what)) for _, what in steps) for steps in sums}
    if len(periods) > 1:
        raise Unreadable("it has accumulations over different periods. Keep one in each file")
    longest = max(series.values(), key=len)
    times = [_end(what) for _, what in longest] if len(longest) > 1 else []
    for name, steps in series.items():
        if times and (len(set(times)) < len(times) or [_end(what) for _, what in steps] != times):
            raise Unreadable(f"it does not have one image of {name} at each of its times. Keep one in each file")
    if not periods:
        return [Array.of("time", ("time",), times or [_at(longest[0][1], "")], TIME)]
    (bounds,) = periods
    return [
        Array.of("time", ("time",), [end for _, end in bounds], TIME | {"bounds": "time_bounds"}),
        Array.of("time_bounds", ("time", "ends"), bounds, {}),
    ]


def _positions(where: dict[str, Any]) -> list[Array]:
    projection = pyproj.Proj(text(where["projdef"]), preserve_units=False)
    (left, bottom), (right, top) = (projection(where[f"{at}_lon"], where[f"{at}_lat"]) for at in ("LL", "UR"))
    shape, across, up = (int(where["ysize"]), int(where["xsize"])), float(where["xscale"]), float(where["yscale"])
    if not np.allclose([(top - bottom) / up, (right - left) / across], shape, rtol=0, atol=1.5):
        raise Unreadable("its corners do not agree with the number and the size of its pixels. Correct them")
    # Most producers give the outer corners, as ODIM asks, and some the outer centres. The middle is the same.
    west, north = (left + right - shape[1] * across) / 2, (bottom + top + shape[0] * up) / 2
    return positions.of_map(projection.crs, positions.Placement(across, 0, west, 0, -up, north), shape, ("y", "x"))
