"""Seeded datasets that crowd round the places and times where a distributed answer is likeliest to go wrong."""

from dataclasses import dataclass

import numpy as np

from trixel_reference.geometry.htm import clearance, trixel_corners
from trixel_reference.geometry.sphere import Positions, microdegrees, wrap

from .cluster import concurrently
from .fields import random_fields
from .files import write_grid, write_swath

# In hours since 2016: a new year, and four midnights in a row round the leap day, so some are edges of buckets.
MIDNIGHTS = np.array([0, 1392, 1416, 1440, 1464])
MILLISECOND = 1 / 3_600_000


@dataclass
class Source:
    files: list
    options: dict
    has_steps: bool = False


class World:
    def __init__(self, seed, folder):
        self.seed, self.folder = seed, folder
        self.random = np.random.default_rng(seed)
        self.spots = self._awkward_spots()
        self.sources = {}

    def load(self, mirror):
        """Each dataset enters at another site. Its halo is forced, since the tiles may be very small."""
        sites = mirror.cluster.sites()

        def load_one(numbered):
            number, (name, source) = numbered
            mirror.load(name, *source.files, site=sites[number % len(sites)], force=True, **source.options)

        concurrently(load_one, enumerate(self.sources.items()))
        return self

    def with_grids(self):
        random = self.random
        hours = self._steps([-1, 0, 0.5])
        even = np.arange(-87.5, 90, 5), np.arange(2.5, 360, 5)
        self._grid("even", *even, hours, halo_km=800, halo_time="3h")
        # These centres lie on the poles, on trixel edges, and on the edges of the cells of `even`.
        nodes = np.arange(90, -91, -7.5), np.arange(-180, 180, 7.5)
        self._grid("nodes", *nodes, self._steps([-0.5, 0]), format="NETCDF3_CLASSIC", halo_time="1d")
        uneven = [np.unique(random.uniform(-end, end, end // 3).round(2)).astype(np.float32) for end in (90, 179)]
        self._grid("uneven", *uneven, self._steps([-0.25, 0.25, 2]), order=("lon", "time", "lat"), halo_km=100)
        pacific = np.float32(np.arange(-1.45, 1.5, 0.1).round(2)), np.float32(np.arange(178.05, 182, 0.1).round(2))
        self._grid("pacific", *pacific, self._steps([-1, 0, 1]), format="NETCDF3_64BIT_OFFSET", halo_km=60)
        arctic = 89.9 - random.choice([0, 0.15, 0.4]) - np.arange(8) / 2, np.arange(355.0, 0, -10)
        self._grid("arctic", *arctic, self._steps([-MILLISECOND, 0]), halo_km=200, halo_time="6h")
        self._grid("land", np.arange(-80.5, 85, 4), np.arange(-178.5, 180, 6), None, halo_km=300)
        days = np.array([-1, 0, 57, 58, 59, 60]) * 24
        daily = {"calendar": "noleap", "bounds": np.stack([days, days + 24], axis=1)}
        self._grid("daily", np.arange(-85.0, 90, 10), np.arange(-175.0, 180, 10), days + 12, **daily)
        return self

    def with_bounds_and_noleap(self):
        """Grids whose bounds leave gaps, overlap, or lie off the middle, at steps round a day that they lack."""
        hours = np.array([-1, 0, 56, 57, 58, 58.5, 59, 59.5, 60, 61]) * 24
        for name, end in (("gapped", 1), ("skewed", 0)):
            axes, bounds = [], {}
            for axis, limit in (("lat", 90), ("lon", 180)):
                edges = np.unique([-limit, limit, *self.random.integers(-limit, limit, 24)])
                pairs = np.column_stack([edges[:-1], edges[1:]]).astype(float)
                pairs = pairs[self.random.random(len(pairs)) >= 0.3 * end]
                axes.append(pairs[:, 0] + np.diff(pairs)[:, 0] * self.random.choice([0, 0.25, 0.5, 0.75], len(pairs)))
                bounds[axis] = pairs + [0, 1] * self.random.choice([0, 0, 0, -5e-5, 0.3], (len(pairs), 1))
            self._grid(name, *axes, hours, calendar="noleap", cell_bounds=bounds, halo_km=300, halo_time="3d")
        return self

    def with_swaths(self):
        self._swath("orbit", (40, 12), self._off_inner_edges, halo_km=150, halo_time="2h")
        self._swath("ship", (300,), self._off_inner_edges, halo_km=60)
        self._swath("lattice", (30, 10), lambda lat, lon: (lat, lon), halo_km=100, halo_time="30m")
        self._grid("mosaic", *self._off_inner_edges(*self._scatter((20, 25))), self._steps([-1, 0]), halo_km=120)
        self._grid("stations", *self._scatter((1, 200)), None, halo_km=80)
        return self

    def with_mixed_tiles(self):
        """Deals the three sizes of tile to the grids that have steps."""
        names = [name for name, source in self.sources.items() if source.has_steps]
        for number, name in enumerate(self.random.permutation(names)):
            self.sources[name].options["tiles"] = ("long", "longest", "base")[number % 3]
        return self

    def _awkward_spots(self):
        """Poles, root corners and edges, the antimeridian, and corners and edges of deeper trixels."""
        spots = [(90, 0), (-90, 0), (0, 0), (0, 180), (0, -90), (45, 90), (self.random.integers(-80, 80), -180)]
        for level in (1, 2, 3, 4):
            somewhere = Positions(self.random.integers(-80e6, 80e6, 1), self.random.integers(-180e6, 180e6, 1))
            a, b, _ = (corner[0] for corner in trixel_corners(somewhere, level))
            x, y, z = a if level % 2 == 0 else a + 2 * b
            spots.append(np.degrees([np.arctan2(z, np.hypot(x, y)), np.arctan2(y, x)]).round(6))
        return np.array(spots, np.float64)

    def _scatter(self, shape):
        """Round the spots. Most are on a lattice, which makes exact ties, or a microdegree off it."""
        random, size = self.random, int(np.prod(shape))
        centres = self.spots[random.integers(len(self.spots), size=size)]
        offsets = random.integers(-4, 5, (size, 2)) * 0.25 * random.choice([0, 1, 1, 1], (size, 1))
        offsets += random.choice([0, 0, 0, 1e-6, -1e-6], (size, 2))
        offsets += random.normal(0, 0.5, (size, 2)) * (random.random((size, 1)) < 0.3)
        lat, lon = (centres + offsets).T
        lon = lon + np.where(np.abs(centres[:, 0]) == 90, random.integers(0, 24, size) * 15, 0)
        lat = np.where(np.abs(lat) > 90, np.sign(lat) * 180 - lat, lat)
        return lat.round(6).reshape(shape), lon.round(6).reshape(shape)

    def _off_inner_edges(self, lat, lon):
        """Nudges cells off the edges where ownership is the implementation's choice, so that their ids are fixed."""
        while True:
            unsure = clearance(Positions(microdegrees(lat.ravel()), wrap(microdegrees(lon.ravel()))), 20) < 1e-11
            if not unsure.any():
                return lat, lon
            lat, lon = (x + unsure.reshape(x.shape) * self.random.integers(-2, 3, x.shape) * 1e-6 for x in (lat, lon))
            lat = lat.clip(-90, 90)

    def _steps(self, round_midnight):
        return (MIDNIGHTS[:, None] + round_midnight).ravel()

    def _grid(self, name, lat, lon, hours, *, halo_km=None, halo_time=None, bounds=None, **layout):
        shape = (len(lat), len(lon)) if np.ndim(lat) == 1 else np.shape(lat)
        files = []
        for number, steps in enumerate([None] if hours is None else np.array_split(np.arange(len(hours)), 2)):
            fields = random_fields(self.random, shape if hours is None else (len(steps), *shape))
            times, ends = (None if each is None else each[steps] for each in (hours, bounds))
            path = self.folder / f"{name}-{number}.nc"
            files.append(write_grid(path, lat, lon, times, fields, bounds=ends, **layout))
        self._add(name, files, halo_km=halo_km, halo_time=halo_time, timeless=hours is None or None)
        self.sources[name].has_steps = hours is not None

    def _swath(self, name, shape, place, **halo):
        """Granules overlap in time and place, and are not ingested in order of name."""
        random, files = self.random, []
        for granule in ("b", "a10", "c", "a9"):
            lat, lon = place(*self._scatter(shape))
            timed = shape[: random.integers(1, len(shape) + 1)]
            near = [-2, -1, -0.5, -MILLISECOND, 0, 0, 0, MILLISECOND, 0.5, 1, 1 + MILLISECOND]
            hours = random.choice(MIDNIGHTS, timed) + random.choice(near, timed)
            for array, bad in ((lat, np.nan), (lat, 90.5), (lon, np.inf), (hours, np.nan)):
                array.flat[random.integers(array.size)] = bad
            files.append(
                write_swath(self.folder / f"{name}-{granule}.nc", lat, lon, hours, random_fields(random, shape))
            )
        self._add(name, files, **halo)

    def _add(self, name, files, **options):
        self.sources[name] = Source(files, {key: value for key, value in options.items() if value is not None})
