"""The main job, and small global datasets for it."""

import itertools

import numpy as np

from .files import write_grid

MAIN_JOB = {
    "from": "rain",
    "join": {"cloud": {"match": "cell", "within": "30m"}},
    "time": ["2016-01-01", "2016-01-03"],
    "where": "cloud.mask == 0",
    "group": {"degrees": 5, "time": "day"},
    "compute": {"clear_rain": "mean(rain.rate)", "samples": "count(rain.rate)"},
}


class Weather:
    """Each call gives new values, so ingesting a day again changes the answer."""

    def __init__(self, random, folder):
        self.random, self.folder = random, folder
        self._numbers = itertools.count()

    def rain(self, day):
        def rate(shape):
            return {"rate": np.float32(self.random.lognormal(0, 8, shape) * (self.random.random(shape) < 0.3))}

        return self._write(np.arange(-89.0, 90, 2), np.arange(-179.0, 180, 2), day, rate)

    def cloud(self, day):
        def mask(shape):
            return {"mask": np.int8(self.random.random(shape) < 0.6)}

        return self._write(np.arange(90.0, -91, -3), np.arange(0.0, 360, 3), day, mask)

    def _write(self, lat, lon, day, make):
        path = self.folder / f"weather-{next(self._numbers)}.nc"
        return write_grid(path, lat, lon, 24 * day + np.arange(24), make((24, len(lat), len(lon))))
