"""A grid so big that jobs on it are large ones. Its values are small whole numbers, so plain sums check the answers."""

from dataclasses import dataclass

import numpy as np

from harness.files import Stored, write_grid

from ..workload.data import Dataset, instant

NAME, DEGREES, STEPS = "bulk", 0.25, 120
# Always true, but slow, so that jobs wait for cores and faults find them half done.
_SLOW = "sin(bulk.v + lon) < 2"


@dataclass
class Bulk(Dataset):
    """A unit is an hour since 2016."""

    units = range(STEPS)

    def write(self, folder, units, random):
        lat, lon = (np.arange(-end + DEGREES / 2, end, DEGREES) for end in (90, 180))
        values = random.integers(-1, 8, (len(units), len(lat), len(lon)), np.int8)
        stored = Stored(values, {"_FillValue": np.int8(-1)})
        return [write_grid(folder / "steps.nc", lat, lon, list(units), {"v": stored})]


def large_job(random):
    """Has a small result, so that a busy site may hand it to another."""
    return _job(0, STEPS, random.choice([5, 10, 30]), where=_SLOW)


def large_map(random):
    """Is released in bands."""
    return _job(24 * random.randrange(3), 72, 0.5, where=_SLOW)


def heavy_small_job(random):
    """Is scanned at all sites. Each cell is its own partner."""
    join = {"other": {"dataset": NAME, "match": "nearest", "km": 0.01}}
    return _job(24 * random.randrange(4), 48, 10, "other", join=join)


def _job(first, hours, degrees, alias=NAME, **clauses):
    """Returns the job, and the details that the checker needs of it."""
    job = {"from": NAME, "time": [instant(first), instant(first + hours)], **clauses}
    job["group"] = {"degrees": degrees, "time": "day"}
    job["compute"] = {"n": f"count({alias}.v)", "total": f"sum({alias}.v)"}
    return job, {"bulk": True, "hours": [first, first + hours], "degrees": degrees}
