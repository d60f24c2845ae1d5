"""Writes small GRIB2 files with ecCodes."""

import eccodes
import numpy as np

from trixel_reference.files.formats import LIBRARY_LOCK

DEGREE = 1_000_000


def message(values, *, westward=False, northward=False, **keys):
    """A field of 3 x 4 points, forecast from 2016-01-01. NaN among the values makes a bitmap."""
    rows, columns = [10 * DEGREE, 50 * DEGREE], [340 * DEGREE, 40 * DEGREE]
    rows, columns = rows if northward else rows[::-1], columns[::-1] if westward else columns
    grid = {
        "Ni": 4,
        "Nj": 3,
        "iScansNegatively": int(westward),
        "jScansPositively": int(northward),
        "latitudeOfFirstGridPoint": rows[0],
        "latitudeOfLastGridPoint": rows[1],
        "longitudeOfFirstGridPoint": columns[0],
        "longitudeOfLastGridPoint": columns[1],
        "iDirectionIncrement": 20 * DEGREE,
        "jDirectionIncrement": 20 * DEGREE,
    }
    common = {"centre": 7, "dataDate": 20160101, "dataTime": 0, "bitmapPresent": int(np.isnan(values).any())}
    with LIBRARY_LOCK:
        handle = eccodes.codes_grib_new_from_samples("regular_ll_sfc_grib2")
        for key, value in (grid | common | keys | {"bitsPerValue": 16}).items():
            eccodes.codes_set(handle, key, value)
        eccodes.codes_set_values(handle, np.nan_to_num(np.ravel(values), nan=9999))
        encoded = eccodes.codes_get_message(handle)
        eccodes.codes_release(handle)
    return encoded


def rain(values, steps, *, number=8, member=None):
    """An accumulation over steps such as "0-6". Parameter 8 is an amount, and 52 a rate."""
    template = {"productDefinitionTemplateNumber": 8 if member is None else 11}
    template |= {} if member is None else {"perturbationNumber": member}
    keys = {"parameterCategory": 1, "parameterNumber": number, "typeOfStatisticalProcessing": 1, "stepRange": steps}
    return message(values, **template, **keys)


def write(path, *messages):
    path.write_bytes(b"".join(messages))
    return path
