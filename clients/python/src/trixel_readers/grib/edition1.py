"""Describes a field of edition 1 in the terms of edition 2."""

from datetime import datetime
from typing import Any

from trixel_readers.arrays import identifier, milliseconds
from trixel_readers.grib.keys import Keys

# For each kind of level, that of code table 4.5, and the power of ten between their units.
_SURFACES = {100: (100, 2), 101: (100, 3), 102: (101, 0), 103: (102, 0), 104: (102, 2), 105: (103, 0), 106: (103, 2)}
_SURFACES |= {107: (104, -4), 108: (104, -2), 109: (105, 0), 110: (105, 0), 111: (106, -2), 112: (106, -2)}
_SURFACES |= {113: (107, 0), 160: (160, 0), 200: (10, 0)} | {kind: (kind, 0) for kind in range(1, 10)}
_LAYERS = {101, 104, 106, 108, 110, 112, 114, 116, 120, 121, 128, 141}
_OTHER_SURFACES = 1000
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
        described |= {
            "name": identifier(keys.text("shortName") if name == "unknown" else name),
            "long_name": keys.text("name"),
            "units": keys.text("units").replace("**", "").replace("~", ""),
        }
    time = _time(keys)
    return described | _level(keys) | time | {"qualifier": f"{described['qualifier']}{time.get('qualifier', '')}"}


def _level(keys: Keys) -> dict[str, Any]:
    kind = keys["indicatorOfTypeOfLevel"]
    surface, power = _SURFACES.get(kind, (_OTHER_SURFACES + kind, 0))
    if keys.text("typeOfLevel") == "isobaricInPa":
        surface = 100
    if kind not in _LAYERS:
        return {"surface": surface, "level": float(f"{keys['level']}e{power}")}
    top, bottom = (float(f"{keys[key]}e{power}") for key in ("topLevel", "bottomLevel"))
    return {"surface": surface, "second_surface": surface, "level": top, "second_level": bottom}


def _time(keys: Keys) -> dict[str, Any]:
    indicator, step_type = keys["timeRangeIndicator"], keys.text("stepType")
    if keys["dataDate"] < 10101:
        return {"refusal": "it is a climatology without a year. Give it one, with `grib_set -s dataDate=...`"}
    reference = milliseconds(datetime.strptime(f"{keys['dataDate']:08}{keys['dataTime']:04}", "%Y%m%d%H%M"))
    if indicator in _MEANS_OF_RUNS:
        # Centres fill in the number and the spacing of the runs in different ways, so no bounds are known.
        return {"start": reference, "end": reference, "qualifier": "_average"}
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
