"""GRIB2 on regular grids, read by ecCodes, in float32 as cfgrib gives it. A file has one parameter."""

import re
from contextlib import suppress
from datetime import UTC, datetime

import numpy as np

from ..errors import require
from .conventions import integrated
from .stored import Stored

_LEVELS = {1: None, 100: "isobaric", 101: "sea_level", 102: "altitude", 103: "height", 105: "hybrid", 106: "depth"}
_STATISTICS = {"instant": None, "accum": None, "avg": "average", "max": "maximum", "min": "minimum"}
_MRMS = 209
_ERRORS = (6, 7)  # of a forecast, and of an analysis
_FIRST_LOCAL_NUMBER = 192
_NONE = 255


def is_grib(path):
    return path.is_file() and _header(path) is not None


def _header(path):
    with path.open("rb") as file:
        return re.match(rb"[\t\n\r\0 -~]*?(?=GRIB...[\1\2])", file.read(1 << 16), re.DOTALL)


def _messages(path):
    from cfgrib.messages import Message  # slow to load, and seldom needed

    with path.open("rb", buffering=0) as file, suppress(EOFError):
        file.seek(_header(path).end())
        while True:
            yield Message.from_file(file)


def grib_variables(path, accumulation):
    messages = list(_messages(path))
    periods = [_period(message) for message in messages]
    lengths = {end - start for start, end in periods}
    is_interval = messages[0]["stepType"] != "instant"
    if is_interval:
        require(accumulation or len(lengths) == 1, "choose an accumulation length")
        length = accumulation or lengths.pop()
        messages = [m for m, (start, end) in zip(messages, periods, strict=True) if end - start == length > 0]
        require(messages, "no accumulation has that length")
    first = messages[0]
    require(first["edition"] == 2 and first["gridType"] == "regular_ll", "only regular grids of GRIB2 are read")
    require(first["discipline"] != _MRMS, "MRMS does not declare its flags")

    require(all(m["productDefinitionTemplateNumber"] in (0, 1, 8, 11) for m in messages), "not a plain forecast")
    require(len({m["typeOfGeneratingProcess"] in _ERRORS for m in messages}) == 1, "a file has one parameter")
    layers = {(_level(m), _level(m, "Second")) for m in messages}
    require(len(layers) == len(dict(layers)), "different layers begin at one level")

    kind = _LEVELS[first["typeOfFirstFixedSurface:int"]]
    kind = kind if first["typeOfSecondFixedSurface:int"] == _NONE else f"{kind}_layer"
    keys = {"time": _period, "member": lambda m: m.get("perturbationNumber", 0), kind or "surface": _level}
    axes = {name: sorted(set(map(key, messages))) for name, key in keys.items()}
    grid = ("lon", "lat") if first["jPointsAreConsecutive"] else ("lat", "lon")
    shape = [first["Nj" if name == "lat" else "Ni"] for name in grid]
    values = np.full([*map(len, axes.values()), *shape], np.nan, np.float32)
    for message in messages:
        field = np.reshape(message["values"], shape)
        index = tuple(axes[name].index(key(message)) for name, key in keys.items())
        values[index] = np.where(message["bitmapPresent"] & (field == message["missingValue"]), np.nan, field)

    bounds = np.array(axes.pop("time"), np.float64)
    further = {name: each for name, each in axes.items() if len(each) > 1}
    levels = [] if kind in further else [f"{level:g}" for level in layers.pop() if level]
    numbers = [first[key] for key in ("discipline", "parameterCategory", "parameterNumber")]
    is_local = max(numbers) >= _FIRST_LOCAL_NUMBER
    parameter = "parameter {} {} {}".format(*numbers) if is_local else first["parameterName"]
    error = first["typeOfGeneratingProcess"] in _ERRORS and "error"
    words = [parameter, _STATISTICS[first["stepType"]], error, kind, *levels]
    name = re.sub("[^a-z0-9]+", "_", " ".join(filter(None, words)).lower())
    units = "" if is_local else first["parameterUnits"]
    attributes = {"units": integrated(units) if first["stepType"] == "accum" else units}
    time = {"units": "milliseconds since 1970-01-01"}
    variables = [Stored.in_memory(axis, (axis,), np.array(each, np.float64)) for axis, each in further.items()]
    if is_interval:
        attributes["Grib_Statistical_Interval_Type"], time["bounds"] = first["stepType"], "bounds"
        variables.append(Stored.in_memory("bounds", ("time", "end"), bounds))
    if "perturbationNumber" in first and "member" not in further:
        variables.append(Stored.in_memory("realization", (), np.array(first["perturbationNumber"])))
    if is_local:
        attributes["coordinates"] = "centre"
        variables.append(Stored.in_memory("centre", (), np.array(first["centre:int"])))
    for axis, key, direction in [("lat", "latitudes", "north"), ("lon", "longitudes", "east")]:
        degrees = np.reshape(first[key], shape).take(0, axis=1 - grid.index(axis))
        variables.append(Stored.in_memory(axis, (axis,), degrees, units=f"degrees_{direction}"))
    values = values.reshape(len(bounds), *map(len, further.values()), *shape)
    return [
        *variables,
        Stored.in_memory("time", ("time",), bounds[:, 1], **time),
        Stored.in_memory(name, ("time", *further, *grid), values, **attributes),
    ]


def _period(message):
    """In milliseconds. An instant's start is its end."""
    start = datetime(*(message[key] for key in ("year", "month", "day", "hour", "minute", "second")), tzinfo=UTC)
    message["stepUnits"] = "s"
    return tuple(1000 * (int(start.timestamp()) + message[f"{key}:int"]) for key in ("startStep", "endStep"))


def _level(message, which="First"):
    scale = message[f"scaleFactorOf{which}FixedSurface"]
    if message[f"typeOf{which}FixedSurface:int"] == _NONE:
        return 0
    return message[f"scaledValueOf{which}FixedSurface"] / 10**scale if abs(scale) < 127 else 0
