"""Describes a field of edition 2. The numbers are those of WMO's code tables."""

import re
from datetime import datetime
from typing import Any

import numpy as np

from trixel_readers.arrays import Unreadable, milliseconds
from trixel_readers.grib import mrms
from trixel_readers.grib.keys import Keys

_PLAIN = {0, 1, 8, 11, 60, 61}
_DERIVED, _PROBABILITIES, _PERCENTILES, _SPATIAL = {2, 12}, {5, 9}, {6, 10}, {15}
_SATELLITES, _CHEMICALS, _AEROSOLS = {31, 32, 33, 34}, {40, 41, 42, 43}, {44, 45, 46, 48, 49}
_UNIT_SECONDS = {0: 60, 1: 3600, 2: 86400, 10: 3 * 3600, 11: 6 * 3600, 12: 12 * 3600, 13: 1}
_DATE = ("year", "month", "day", "hour", "minute", "second")
_NEGATIVELY_PERTURBED = 2
_MODEL_CALENDARS = (1, 2)


def describe(keys: Keys) -> dict[str, Any]:
    if keys.get("typeOfCalendar") in _MODEL_CALENDARS:
        raise Unreadable("its calendar has years of 360 or 365 days. Convert it to NetCDF that names that calendar")
    parameter = keys["discipline"], keys["parameterCategory"], keys["parameterNumber"]
    described: dict[str, Any] = {"parameter": parameter, "centre": keys["centre"]}
    name = keys.text("parameterName")
    if max(parameter) < 192 and not re.fullmatch(r"\d+|unknown|Reserved", name):
        described |= {"name": words(name), "units": keys.text("parameterUnits")}
    try:
        described |= _quantity(keys) | _level(keys) | _time(keys)
        if "perturbationNumber" in keys:
            sign = -1 if keys.get("typeOfEnsembleForecast") == _NEGATIVELY_PERTURBED else 1
            described["member"] = sign * keys["perturbationNumber"]
        if parameter[0] == mrms.DISCIPLINE:
            described |= mrms.describe(parameter, described["end"])
    except Unreadable as refusal:
        described["refusal"] = str(refusal)
        described.setdefault("qualifier", f"_template_{keys['productDefinitionTemplateNumber']}")
    return described


def words(name: str) -> str:
    return re.sub(r"^(?=\d)", "_", "_".join(re.findall("[a-z0-9]+", name.lower())))


def _quantity(keys: Keys) -> dict[str, Any]:
    """Whatever in the template makes the field another quantity goes into its name."""
    template = keys["productDefinitionTemplateNumber"]
    if template in _PROBABILITIES:
        lower, upper, kind = _number(keys, "LowerLimit"), _number(keys, "UpperLimit"), keys["probabilityType"]
        events = [f"below{lower}", f"above{upper}", f"between{lower}_and{upper}", f"above{lower}", f"below{upper}"]
        event = events[kind] if kind < len(events) else f"type{kind}{lower}_and{upper}"
        return {"qualifier": f"_probability_{event}", "own_units": "%"}
    if template in _PERCENTILES:
        return {"qualifier": f"_percentile_{keys['percentileValue']}"}
    if template in _DERIVED:
        kind = keys["derivedForecast"]
        name = {0: "mean", 1: "weighted_mean", 2: "deviation", 4: "spread", 8: "minimum", 9: "maximum"}.get(kind)
        return {"qualifier": f"_ensemble_{name or kind}", "own_units": None if name else ""}
    if template in _PLAIN:
        qualifier = ""
    elif template in _SPATIAL:
        qualifier = f"_spatial_{keys['statisticalProcess']}_{keys['spatialProcessing']}"
    elif template in _SATELLITES and keys["NB"] <= 1:
        qualifier = "_wavenumber" + _number(keys, "CentralWaveNumber") if keys["NB"] else ""
    elif template in _CHEMICALS:
        qualifier = f"_constituent_{keys['constituentType']}"
    elif template in _AEROSOLS:
        qualifier = f"_aerosol_{keys['aerosolType']}"
        for measure in ("Size", "Wavelength"):
            limits = _number(keys, f"First{measure}", 1e9) + _number(keys, f"Second{measure}", 1e9)
            qualifier += f"_{measure.lower()}{limits}_nm" if limits.strip("_0") else ""
    else:
        raise Unreadable(
            f"its product template, 4.{template}, is not understood. Convert it to NetCDF, with cfgrib for example"
        )
    return {"qualifier": qualifier, "process": keys["typeOfGeneratingProcess"], "data": keys["typeOfProcessedData"]}


def _number(keys: Keys, name: str, factor: float = 1) -> str:
    value = keys.scaled(name)
    if value is None:
        return ""
    digits = np.format_float_positional(value * factor, precision=10, fractional=False, trim="-")
    return "_" + digits.replace("-", "minus_").replace(".", "p")


def _level(keys: Keys) -> dict[str, Any]:
    if "typeOfFirstFixedSurface" not in keys:
        return {}
    return {
        "surface": keys["typeOfFirstFixedSurface"],
        "second_surface": keys["typeOfSecondFixedSurface"],
        "level": keys.scaled("FirstFixedSurface"),
        "second_level": keys.scaled("SecondFixedSurface"),
    }


def _time(keys: Keys) -> dict[str, Any]:
    valid = reference = _date(keys, "")
    if "forecastTime" in keys and keys["forecastTime"]:
        valid += _length(keys["forecastTime"], keys["indicatorOfUnitOfTimeRange"])
    if "yearOfEndOfOverallTimeInterval" not in keys:
        return {"start": valid, "end": valid, "reference_time": reference}
    end, statistics = _date(keys, "OfEndOfOverallTimeInterval"), keys.each("typeOfStatisticalProcessing")
    unit = keys["indicatorOfUnitForTimeRange"]
    # Months and years have no one length, but the field states both of their ends.
    start = valid if unit in range(3, 8) and valid < end else end - _length(keys["lengthOfTimeRange"], unit)
    return {"start": start, "end": end, "forecast_time": valid, "reference_time": reference, "statistics": statistics}


def _date(keys: Keys, suffix: str) -> int:
    year, month, day, hour, minute, second = (keys[field + suffix] for field in _DATE)
    return milliseconds(datetime(year, month, day, hour, minute, second))


def _length(count: int, unit: int) -> int:
    if unit not in _UNIT_SECONDS:
        raise Unreadable(f"its times are in unit {unit}, of no fixed length. Convert it to NetCDF")
    return count * _UNIT_SECONDS[unit] * 1000
