"""ODIM's composites and other products on a map, through h5py and pyproj."""

from collections import Counter
from contextlib import ExitStack
from datetime import datetime
from pathlib import Path
from typing import Any

import h5py
import numpy as np
import pyproj

from trixel_readers import positions
from trixel_readers.arrays import TIME, Array, ArrayFile, Unreadable, identifier, milliseconds, text

_UNITS = {"DBZH": "dBZ", "DBZV": "dBZ", "TH": "dBZ", "TV": "dBZ", "RATE": "mm h-1", "ACRR": "mm", "VIL": "kg m-2"}
_AMOUNTS = ("RATE", "ACRR", "VIL")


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
    counts = Counter(text(what["quantity"]) for _, what in images)
    arrays = _positions(_said(file, "where") | _said(file["dataset1"], "where")) + _time([what for _, what in images])
    for data, what in images:
        parts = ["quantity"] if counts[text(what["quantity"])] == 1 else ["quantity", "product", "prodpar"]
        arrays.append(_image(identifier("_".join(text(what[part]) for part in parts if part in what)), data, what))
    return ArrayFile("ODIM", arrays, {"source": _said(file, "what").get("source")})


def _said(group: Any, kind: str) -> dict[str, Any]:
    given = group[kind].attrs if kind in group else {}
    return {name: np.ravel(value)[0] if np.size(value) == 1 else value for name, value in given.items()}


def _image(name: str, data: Any, what: dict[str, Any]) -> Array:
    quantity = text(what["quantity"])

    def read_box(box: tuple[slice, ...]) -> Any:
        stored = data[box[1:]]
        values = stored.astype(np.float64) * float(what.get("gain", 1)) + float(what.get("offset", 0))
        for mark, meaning in [("undetect", 0 if quantity in _AMOUNTS else np.nan), ("nodata", np.nan)]:
            values[stored == float(what.get(mark, np.nan))] = meaning
        return values

    attributes = {
        "units": _UNITS.get(quantity),
        "coordinates": "latitude longitude",
        "cell_methods": "time: sum" if quantity == "ACRR" else None,
        "level": what.get("prodpar") if text(what.get("product")) in ("PPI", "CAPPI", "PCAPPI") else None,
    }
    return Array(name, ("time", "y", "x"), (1, *data.shape), np.dtype(np.float64), read_box, attributes)


def _time(whats: list[dict[str, Any]]) -> list[Array]:
    """The nominal time, but a sum has its own period."""

    def at(what: dict[str, Any], which: str) -> int:
        return milliseconds(datetime.strptime(text(what[f"{which}date"]) + text(what[f"{which}time"]), "%Y%m%d%H%M%S"))

    periods = {(at(what, "start"), at(what, "end")) for what in whats if text(what["quantity"]) == "ACRR"}
    if not periods:
        return [Array.of("time", ("time",), [at(whats[0], "")], TIME)]
    if len(periods) > 1:
        raise Unreadable("it has accumulations over different periods. Keep one in each file")
    (period,) = periods
    return [
        Array.of("time", ("time",), period[1:], TIME | {"bounds": "time_bounds"}),
        Array.of("time_bounds", ("time", "ends"), [period], {}),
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
