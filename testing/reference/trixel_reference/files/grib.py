"""GRIB2 on regular grids, read by ecCodes, in float32 as cfgrib gives it. A file has one parameter."""

import re
from contextlib import suppress
from datetime import UTC, datetime
from itertools import dropwhile

import numpy as np

from ..errors import require
from .conventions import integrated
from .stored import Stored

_LEVELS = {1: None, 100: "isobaric", 101: "sea_level", 102: "altitude", 103: "height", 105: "hybrid", 106: "depth"}
_LEVELS |= {10: "atmosphere", 200: "atmosphere"}
_STATISTICS = {0: "average", 1: "accumulation", 2: "maximum", 3: "minimum"}
_SECONDS = {0: 60, 1: 3600, 2: 86400, 10: 3 * 3600, 11: 6 * 3600, 12: 12 * 3600, 13: 1}
_NEGATIVELY_PERTURBED = 2
_MRMS = 209
_INLAND_WATER = [1, 2]
_PROCESSES = {6: "error", 7: "error", 9: "climatology", 18: "difference", 20: "increment", 21: "increment"}
_PROCESSES |= {23: "anomaly"} | dict.fromkeys([*range(5), 8, *range(10, 18), 19, 22, 255])
_FIRST_LOCAL_NUMBER = 192
_NONE = 255
_MISSING = 2**31 - 1  # as ecCodes gives it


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
    require(all(m.get("typeOfCalendar:int", 0) not in (1, 2) for m in messages), "GRIB2 is read in the real calendar")
    periods = [_period(message) for message in messages]
    lengths = {end - start for start, end in periods}
    is_interval = bool(_statistics(messages[0]))
    if is_interval:
        require(accumulation or len(lengths) == 1, "choose an accumulation length")
        length = accumulation or lengths.pop()
        messages = [m for m, (start, end) in zip(messages, periods, strict=True) if end - start == length > 0]
        require(messages, "no accumulation has that length")
    first = messages[0]
    require(
        first["edition"] == 2 and first["gridType"] in ("regular_ll", "regular_gg"),
        "only regular grids of GRIB2 are read",
    )
    require(first["discipline"] != _MRMS, "MRMS does not declare its flags")

    require(all(m["productDefinitionTemplateNumber"] in (0, 1, 8, 11) for m in messages), "not a plain forecast")
    require(all(m["typeOfGeneratingProcess"] in _PROCESSES for m in messages), "an unknown generating process")
    require(len({_PROCESSES.get(m["typeOfGeneratingProcess"]) for m in messages}) == 1, "a file has one parameter")
    layers = {(_level(m), _level(m, "Second")) for m in messages}
    require(len(layers) == len(dict(layers)), "different layers begin at one level")

    require(len({(_surfaces(m), *_statistics(m)) for m in messages}) == 1, "a file has one parameter")
    surface, second_surface = _surfaces(first)
    kind = _LEVELS.get(surface, f"level{surface}")
    kind = kind and (kind if second_surface == _NONE else f"{kind}_layer")
    keys = {"time": _period, "member": _member, kind or "surface": _level}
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
    levels = [] if kind in further else [f"{level:g}" for level in min(layers) if level]
    numbers = [first[key] for key in ("discipline", "parameterCategory", "parameterNumber")]
    is_local = max(numbers) >= _FIRST_LOCAL_NUMBER
    parameter = "parameter {} {} {}".format(*numbers) if is_local else first["parameterName"]
    parameter = f"inland {parameter}" if numbers[:2] == _INLAND_WATER and not is_local else parameter
    process = _PROCESSES.get(first["typeOfGeneratingProcess"])
    statistics = _statistics(first)
    words = [parameter, " of ".join(statistics).removeprefix("accumulation"), process, kind, *levels]
    name = re.sub("[^a-z0-9]+", "_", " ".join(filter(None, words)).lower())
    units = "" if is_local else first["parameterUnits"]
    attributes = {"units": integrated(units) if "accumulation" in statistics else units, "coordinates": ""}
    time = {"units": "milliseconds since 1970-01-01"}
    variables = [Stored.in_memory(axis, (axis,), np.array(each, np.float64)) for axis, each in further.items()]
    if is_interval:
        attributes["Grib_Statistical_Interval_Type"], time["bounds"] = statistics[0], "bounds"
        variables.append(Stored.in_memory("bounds", ("time", "end"), bounds))
    if "perturbationNumber" in first and "member" not in further:
        variables.append(Stored.in_memory("realization", (), np.array(_member(first))))
    if is_local:
        attributes["coordinates"] += " centre"
        variables.append(Stored.in_memory("centre", (), np.array(first["centre:int"])))
    if second_surface != _NONE:
        attributes["second_levels"] = np.array([end for _, end in sorted(layers)], np.float64)
    if second_surface not in (_NONE, surface):
        attributes["coordinates"] += " second_surface"
        variables.append(Stored.in_memory("second_surface", (), np.array(second_surface)))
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
    if message.get("numberOfTimeRange", 1) > 1:
        parts = ("year", "month", "day", "hour", "minute", "second")
        end = datetime(*(message[f"{part}OfEndOfOverallTimeInterval"] for part in parts), tzinfo=UTC).timestamp()
        length, unit = (
            message.message_get(key, int)[0] for key in ("lengthOfTimeRange", "indicatorOfUnitForTimeRange")
        )
        require(unit in _SECONDS, "its interval has no fixed length")
        return 1000 * (int(end) - int(length) * _SECONDS[unit]), 1000 * int(end)
    message["stepUnits"] = "s"
    return tuple(1000 * (int(start.timestamp()) + message[f"{key}:int"]) for key in ("startStep", "endStep"))


def _statistics(message):
    """From the outermost inwards. A mean of means is a mean."""
    if "numberOfTimeRange" not in message:
        return []
    outer, *inner = np.ravel(message.message_get("typeOfStatisticalProcessing", int)).tolist()
    codes = [outer, *dropwhile(lambda code: code == outer, inner)]
    return [_STATISTICS.get(code, f"statistic{code}") for code in codes]


def _member(message):
    is_negative = message.get("typeOfEnsembleForecast") == _NEGATIVELY_PERTURBED
    return message.get("perturbationNumber", 0) * (-1 if is_negative else 1)


def _surfaces(message):
    return message["typeOfFirstFixedSurface:int"], message["typeOfSecondFixedSurface:int"]


def _level(message, which="First"):
    """A missing scale is 0."""
    scale, digits = (message[f"{key}Of{which}FixedSurface"] for key in ("scaleFactor", "scaledValue"))
    if message[f"typeOf{which}FixedSurface:int"] == _NONE or digits == _MISSING:
        return 0
    return digits / 10**scale if abs(scale) < 127 else digits
