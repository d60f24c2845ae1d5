"""Four global grids, of which one has month-long steps and one no time, and a swath.

They are small, with few units so that they are often replaced. Every write has random values of its own, so an
answer shows which writes it saw.
"""

import os
from dataclasses import dataclass
from datetime import datetime, timedelta

import numpy as np

from harness.files import write_grid, write_swath

# In hours since 2016. They straddle two edges of the default buckets, so that halos in time matter.
HOURS = [edge + half / 2 for edge in (72, 168) for half in range(-6, 6)]
# The time and the bounds of 30-day means. They overlap, and each begins or ends among the hours above.
MONTHS = [(24, -648, 72), (84, -550, 170), (144, 70, 790), (204, 168, 888)]


def instant(hours):
    return (datetime(2016, 1, 1) + timedelta(hours=hours)).isoformat()


@dataclass
class Dataset:
    """The halo is the widest that has been acknowledged."""

    name: str
    halo_km: int
    halo_minutes: int = 60
    tiles: str = "base"

    units = range(len(HOURS))
    timeless = False
    ingest_options = ()


@dataclass
class Grid(Dataset):
    degrees: int = 10
    delay_hours: float = 0
    unread_variables: int = 0

    def write(self, folder, units, random):
        """Returns the paths of one or two files."""
        lat, lon = _axes(self.degrees)
        paths = []
        for part in np.array_split(sorted(units), random.integers(1, min(2, len(units)) + 1)):
            times, bounds = self._steps(part)
            values = _values(random, (len(part), len(lat), len(lon)))
            values |= {f"unread{number}": np.ones_like(values["v"]) for number in range(self.unread_variables)}
            paths.append(write_grid(folder / f"steps-{part[0]}.nc", lat, lon, times, values, bounds=bounds))
        return paths

    def deletion(self, first):
        units = list(self.units[first : first + 2])
        return units, {"time": [instant(HOURS[units[0]]), instant(HOURS[units[-1]] + 0.5)]}

    def _steps(self, units):
        return [HOURS[unit] + self.delay_hours for unit in units], None


@dataclass
class Monthly(Grid):
    """Steps with long bounds are stored in two ways at once."""

    units = range(len(MONTHS))

    def deletion(self, first):
        hour = MONTHS[first][0]
        return [first], {"time": [instant(hour), instant(hour + 1)]}

    def _steps(self, units):
        return [MONTHS[unit][0] for unit in units], [MONTHS[unit][1:] for unit in units]


@dataclass
class Timeless(Dataset):
    """Its one unit can be replaced, but not deleted."""

    units = range(1)
    timeless = True

    def write(self, folder, _units, random):
        lat, lon = _axes(15)
        return [write_grid(folder / "all.nc", lat, lon, None, _values(random, (len(lat), len(lon))))]


@dataclass
class Swath(Dataset):
    def write(self, folder, units, random):
        return [self._granule(folder, unit, random) for unit in units]

    def deletion(self, first):
        return [first], {"granule": f"granule-{first}.nc"}

    def _granule(self, folder, unit, random):
        """Round the equator and the antimeridian, where four root trixels meet. A replacement lies elsewhere."""
        shape = (16, 8)
        lat = random.uniform(-12, 12) + random.uniform(-12, 12, shape)
        lon = random.uniform(155, 205) + random.uniform(-20, 20, shape)
        lat[0, : random.integers(3)] = np.nan
        times = HOURS[unit] + np.linspace(-0.2, 0.2, shape[0])
        return write_swath(folder / f"granule-{unit}.nc", lat, lon, times, _values(random, shape))


@dataclass
class Storm(Swath):
    """Each granule makes the tiles where it falls hot. Only operators add it to the others."""

    units = range(4)
    ingest_options = ("--replace",)  # A replacement comes at another time.

    def _granule(self, folder, unit, random):
        shape = (80, 80)
        lat = random.uniform(-85, 85) + random.uniform(-4, 4, shape)
        lon = random.uniform(-180, 180) + random.uniform(-4, 4, shape)
        times = random.choice(HOURS) + np.linspace(-1, 1, shape[0])
        return write_swath(folder / f"granule-{unit}.nc", lat, lon, times, _values(random, shape))


def _axes(degrees):
    return (np.arange(-end + degrees / 2, end, degrees) for end in (90, 180))


def _values(random, shape):
    values = random.normal(size=shape) * 10.0 ** random.integers(-3, 4, shape)
    return {"v": np.where(random.random(shape) < 0.05, np.nan, values)}


def datasets(suffix, places_months=False):
    """A grid with bounds and over 8,192 values a step has its long steps placed, and not copied to every node."""
    rain, cloud, monthly = os.environ.get("TRIXEL_CHAOS_TILES", "base,base,base").split(",")
    return (
        Grid(f"rain{suffix}", halo_km=1200, tiles=rain),
        Grid(f"cloud{suffix}", halo_km=0, tiles=cloud, degrees=12, delay_hours=0.25),
        Swath(f"orbit{suffix}", halo_km=400),
        Monthly(f"monthly{suffix}", halo_km=900, tiles=monthly, degrees=15, unread_variables=28 * places_months),
        Timeless(f"relief{suffix}", halo_km=900),
    )
