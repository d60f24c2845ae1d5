"""NOAA's radar mosaics, whose messages declare neither their flags nor their periods. GDAL has their names."""

import csv
import functools
import re
from pathlib import Path
from typing import Any

from trixel_readers.arrays import Unreadable, identifier, misread

DISCIPLINE = 209

# "Missing" and "no coverage" are -1 and -3, except in quantities that may have those values.
_FLAGS = [-99.0, -999.0, -9999.0, -99900.0, -99901.0, -99903.0]
_SMALL_FLAGS = [-1.0, -3.0]
_SIGNED_UNITS = {"dBZ", "dB", "C", "km", "0.001/s"}
# In their rows, the table's name has swallowed the next column, and the others have moved up.
_UNITS = {"MergedRhoHV": "1", "MergedZdr": "dB"}


def describe(parameter: tuple[int, int, int], time: int) -> dict[str, Any]:
    row = _table().get(parameter[1:])
    if row is None:
        raise Unreadable(
            "it is an unknown MRMS product, which may have flags such as -99, -999 or -3 among its values. Convert it"
            " to NetCDF, with cfgrib for example, and list its flags in missing_value"
        )
    name = row["short_name"].partition(",")[0]
    units = _UNITS.get(name, row["unit"])
    described: dict[str, Any] = {
        "name": _identifier(name),
        "long_name": row["name"],
        "units": units,
        "missing_value": _FLAGS if units in _SIGNED_UNITS else _FLAGS + _SMALL_FLAGS,
    }
    if name != row["short_name"]:
        described |= {"long_name": name, "/former_name": _identifier(row["short_name"])}
        described |= misread("gave it false units, and took -1 and -3 for flags")
    if period := re.search(r"QPE_?(\d\d)([HM])", row["short_name"]):
        length = int(period[1]) * (3_600_000 if period[2] == "H" else 60_000)
        return described | {"start": time - length, "forecast_time": None, "statistics": [1]}
    return described


def _identifier(name: str) -> str:
    return identifier(name.replace("-", "M"))


@functools.cache
def _table() -> dict[tuple[int, int], dict[str, str]]:
    from rasterio.env import GDALDataFinder  # Only these files repay the time that it takes.

    with Path(GDALDataFinder().search(), "grib2_table_4_2_local_MRMS.csv").open(encoding="utf-8") as file:
        return {(int(row["cat"]), int(row["subcat"])): row for row in csv.DictReader(file)}
