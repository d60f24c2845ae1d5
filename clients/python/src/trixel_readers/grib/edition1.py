"""Describes a field of edition 1 in the terms of edition 2."""

from datetime import datetime
from typing import Any

from trixel_readers.arrays import identifier, milliseconds, misread
from trixel_readers.grib.keys import Keys

# For each kind of level, that of code table 4.5, and the power of ten between their units.
_SURFACES = {100: (100, 2), 101: (100, 3), 102: (101, 0), 103: (102, 0), 104: (102, 2), 105: (103, 0), 106: (103, 2)}
_SURFACES |= {107: (104, -4), 108: (104, -2), 109: (105, 0), 110: (105, 0), 111: (106, -2), 112: (106, -2)}
_SURFACES |= {113: (107, 0), 160: (160, 0), 200: (10, 0)} | {kind: (kind, 0) for kind in range(1, 10)}
_LAYERS = {101, 104, 106, 108, 110, 112, 114, 116, 120, 121, 128, 141}
_OTHER_SURFACES = 1000
_ECMWF = 98
_FIRST_LOCAL = 128
# The statistics of seasonal forecasts' months, other than means, by ECMWF's type of data.
_OF_MONTHS = {"fcmax": 2, "fcmin": 3, "fcstdev": 6}
_STATISTICS = {"avg": 0, "accum": 1, "max": 2, "min": 3, "diff": 4}
# Code table 5: means of several analyses or forecasts, such as a month's.
_MEANS_OF_RUNS = {51, 113, 115, 116, 117, 123, 128, 129, 130, 131, 133, 137, 138, 139, 140}
# ECMWF's types of data that give the parameter itself, and not its spread, error, anomaly or the like.
_PLAIN_TYPES = {"", "an", "fc", "cf", "pf", "fg", "ia", "oi", "3v", "4v"}


def describe(keys: Keys) -> dict[str, Any]:
    kind = keys.text("marsType")
    is_member = kind in ("cf", "pf") or (kind in _PLAIN_TYPES and keys.get("totalNumber")) or keys.get("number")
    described = {
        "parameter": (keys["table2Version"], keys["indicatorOfParameter"]),
        "centre": keys["centre"],
        "member": keys.get("number") if is_member else None,
        "qualifier": "" if kind in _PLAIN_TYPES else identifier(f"_{kind}"),
    }
    if keys.text("name") not in ("unknown", "Experimental product"):
        name = keys.text("cfVarName")
        name = identifier(keys.text("shortName") if name == "unknown" else name)
        if _is_guessed(keys):
            described |= {"/former_name": name} | misread("took its name and units from another centre's table")
        else:
            units = keys.text("units").replace("**", "").replace("~", "")
            described |= {"name": name, "long_name": keys.text("name"), "units": units}
    time = _time(keys)
    return described | _level(keys) | time | {"qualifier": f"{described['qualifier']}{time.get('qualifier', '')}"}


def _follows_ecmwf(keys: Keys) -> bool:
    return _ECMWF in (keys["centre"], keys["subCentre"])


def _is_guessed(keys: Keys) -> bool:
    """Where ecCodes lacks a centre's own table, it falls back on ECMWF's of that number."""
    is_local = max(keys["table2Version"], keys["indicatorOfParameter"]) >= _FIRST_LOCAL
    return is_local and not _follows_ecmwf(keys) and keys.text("paramId") == keys.text("paramIdECMF")


def _level(keys: Keys) -> dict[str, Any]:
    kind = keys["indicatorOfTypeOfLevel"]
    surface, power = _SURFACES.get(kind, (_OTHER_SURFACES + kind, 0))
    if keys.text("typeOfLevel") == "isobaricInPa":
        surface = 100
    if kind not in _LAYERS:
        return {"surface": surface, "level": float(f"{keys['level']}e{power}")}
    top, bottom = (float(f"{keys[key]}e{power}") for key in ("topLevel", "bottomLevel"))
    return {"surface": surface, "second_surface": surface, "level": top, "second_level": bottom}


def _date(keys: Keys, kind: str) -> int:
    return milliseconds(datetime.strptime(f"{keys[kind + 'Date']:08}{keys[kind + 'Time']:04}", "%Y%m%d%H%M"))


def _time(keys: Keys) -> dict[str, Any]:
    indicator, step_type = keys["timeRangeIndicator"], keys.text("stepType")
    if keys["dataDate"] < 10101:
        return {"refusal": "it is a climatology without a year. Give it one, with `grib_set -s dataDate=...`"}
    reference = _date(keys, "data")
    year, month = divmod(keys.get("verifyingMonth"), 100)
    if 0 < year < 9999 and 1 <= month <= 12:
        return {
            "start": milliseconds(datetime(year, month, 1)),
            "end": milliseconds(datetime(year + month // 12, month % 12 + 1, 1)),
            "reference_time": reference,
            "statistics": [_OF_MONTHS.get(keys.text("marsType"), 0)],
            "/qualified": "true",
        } | misread("took a month's mean for an instant in the next month")
    if indicator in _MEANS_OF_RUNS:
        # Centres fill in the number and the spacing of the runs in different ways, so no bounds are known.
        # ECMWF's first run may begin in the month before, and its step leads into the month.
        time = _date(keys, "validity") if _follows_ecmwf(keys) else reference
        moved = misread("dated a mean by the start of its first run") if time != reference else {}
        return {"start": time, "end": time, "qualifier": "_average"} | moved
    if indicator not in (0, 1, 2, 3, 4, 5, 10) or keys["unitOfTimeRange"] in range(3, 8):
        return {
            "refusal": f"its time range (indicator {indicator}, unit {keys['unitOfTimeRange']}) is not understood."
            " Convert it to NetCDF, with CDO for example"
        }
    start, end = (reference + 1000 * keys.seconds(step) for step in ("startStep", "endStep"))
    if indicator in (0, 1, 10):
        # ECMWF's forecasts give their running totals as instants.
        is_total = "accum" in (step_type, keys.text("stepTypeForConversion"))
        return {"start": end, "end": end, "reference_time": reference, "GRIB_stepType": "accum" if is_total else None}
    # Indicator 2 gives an interval and no statistic. ecCodes calls it a maximum, also for minima.
    return {
        "start": start,
        "end": end,
        "reference_time": reference,
        "statistics": [255 if indicator == 2 else _STATISTICS[step_type]],
    }
