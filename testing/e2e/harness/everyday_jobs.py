"""Random jobs over a `Landscape`, simple enough for the scans' shortcuts, with thresholds on its own values."""

import json
from random import Random

import numpy as np

from .landscape import instant

_AGGREGATES = [f"{name}({{}})" for name in ["sum"] * 4 + ["mean"] * 4 + ["count", "min", "max", "std", "var"]]
_AGGREGATES += ["mean({}, cos(radians(lat)))", "mean({}, {v})"]
_FORMS = ["{v} + {v}", "{v} - {v}", "{v} * {v}", "{v} / {v}", "{x} * {x}", "{x} - 273.15", "{x} * 3600", "-{x}"]
_FORMS += ["abs({x})", "sqrt({x} * {x} + {v} * {v})", "{test}", "if({test}, {x}, 0)", "if({test}, {v}, {v})"]
_FORMS += ["least({x}, {v})", "greatest({x}, 0)", "floor({x} / 3)", "{x} + 1", "{x} * lat + lon", "missing({x})"]
# Steps that overflow or divide by zero, and then would come back to a finite number.
_FORMS += ["1 / ({x} * 1e308)", "least({x} * 1e307, 1)", "1 / (1 / {x})", "{v} / ({x} / {v})", "({x} * 1e308 > 0)"]
_CONDITIONS = ["{}"] * 6 + ["{} and {}", "{} and {}", "{} or {}", "not {}", "not ({} and {})", "({} or not {}) and {}"]
_PERIODS = [None, None, None, "hour", "day", "day", "month", "hour_of_day", "day_of_year"]
_MAX_GROUPS = 2_000_000


class EverydayJobs:
    def __init__(self, landscape, seed):
        self.land, self.random = landscape, Random(seed)
        self.pick = self.random.choice

    def of_grids(self):
        driver = self.pick(["fine"] * 12 + ["same", "coarse", "uneven", "globe"])
        partners = self.random.sample(sorted(self.land.grids), self.pick([0, 1, 1, 1, 2]))
        return self._job(driver, {name: self._cell(name) for name in partners})

    def of_swaths(self):
        driver, other = self.random.sample(["imager", "sounder"], 2)
        grid = self.pick(sorted(self.land.grids))
        near = {"match": "nearest", "km": self.pick([3, 7, 7, 12]), "within": self.pick(["15m", "1h", "1h", "3h"])}
        near |= self.pick([{}] * 5 + [{"direction": "backward"}])
        around = near | {"match": "radius", "reduce": self.pick(["sum", "mean", "count", "max", "min"])}
        cell = {grid: self._cell(grid)}
        return self._job(
            driver, self.pick([{}, cell, cell, *[{other: near}] * 3, cell | {other: near}, {other: around}])
        )

    def _cell(self, name):
        within = {"within": self.pick(["0s", "30m", "1h", "3h", "3h"])} | self.pick([{}, {}, {"direction": "backward"}])
        return {"match": "cell"} | ({} if name == "land" else within)

    def _job(self, driver, joins):
        prefix, hours = self.land.prefix, self.land.hours
        self._driver = prefix + driver
        self._partners = {f"p_{name}": prefix + name for name in joins}
        start, end = self.pick([(hours[0], hours[-1] + 9)] * 2 + [(self.pick(hours[:30]), self.pick(hours[36:]) + 0.1)])
        job = {"from": self._driver, "time": [instant(start), instant(end)]}
        if joins:
            job["join"] = {f"p_{name}": {"dataset": prefix + name, **join} for name, join in joins.items()}
        if self.random.random() < 0.5:
            job["region"] = self._region()
        if self.random.random() < (0.85 if joins else 0.5):
            job["where"] = self._condition()
        if group := self._group(job.get("region"), end - start):
            job["group"] = group
        return job | {"compute": self._entries()}

    def _entries(self):
        """Mostly of one and the same value, as a shortcut may need."""
        value, entries = self._value(), {}
        for number in range(self.pick([1, 1, 2, 2, 3])):
            value = self._value() if self.random.random() < 0.2 else value
            entries[f"e{number}"] = self.pick(_AGGREGATES).format(value, v=self._variable(0.5))
        return entries

    def _value(self):
        form = "{x}" if self.random.random() < 0.6 else self.pick(_FORMS)
        while "{v}" in form:
            form = form.replace("{v}", self._variable(0.4), 1)
        return form.format(x=self._variable(0.25), test=f"({self._test()})")

    def _variable(self, of_partner, masks=1):
        alias = (
            self.pick(list(self._partners)) if self._partners and self.random.random() < of_partner else self._driver
        )
        names = sorted(self._dataset(alias).schema.variables)
        weights = [masks if name in ("few", "many") else 4 if name[-1].isdigit() else 2 for name in names]
        return f"{alias}.{self.random.choices(names, weights)[0]}"

    def _dataset(self, alias):
        return self.land.mirror.reference.dataset(self._partners.get(alias, alias))

    def _condition(self):
        form = self.pick(_CONDITIONS)
        return form.format(*(self._test() for _ in range(form.count("{}"))))

    def _test(self):
        variable = self._variable(0.7, masks=7)
        low, high = sorted([self._threshold(variable), self._threshold(variable)])
        operator = self.pick(["<", "<=", ">", ">=", "!=", "=="])
        others = [f"{high!r} {operator} {variable}", f"{low!r} < {variable} <= {high!r}", f"missing({variable}) == 0"]
        return self.pick([f"{variable} {operator} {self.pick([low, high])!r}"] * 9 + others)

    def _threshold(self, variable):
        """A stored value, the extreme of a step, or a number that only just differs from one."""
        alias, name = variable.split(".")
        values = self.pick(self._dataset(alias).units_at(self.land.mirror.reference.version)).values[name]
        values = values[~np.isnan(values) & (values != 0)]
        if not len(values) or self.random.random() < 0.15:
            return self.pick([0.0, 0.0, -0.0, 0.5, 5e-324, -1.0, 1e39])
        value = float(self.pick([self.pick(values)] * 4 + [values.max(), values.min()]))
        neighbours = [value * (1 + sign * 2.0**-bits) for sign in (-1, 1) for bits in (25, 52)]
        return self.pick([value] * 5 + neighbours + [float(f"{value:.7g}")])

    def _corners(self):
        """On the centres of cells, or on their edges."""
        size = self.land.size
        for axis in (self.land.lat, self.land.lon):
            third = len(axis) // 3
            yield [
                round(float(self.pick(part)) + self.pick([0, size / 2]), 6) for part in (axis[:third], axis[-third:])
            ]

    def _region(self):
        (south, north), lon = self._corners()
        west, east = (round((each + 180) % 360 - 180, 6) for each in lon)
        return {"south": south, "north": north, "west": west, "east": east}

    def _group(self, region, hours):
        period = self.pick(_PERIODS)
        periods = {None: 1, "hour": hours, "day": hours / 24 + 1, "month": 2, "hour_of_day": 24, "day_of_year": 366}
        area = np.ptp(self.land.lat) * np.ptp(self.land.lon) if region else 180 * 360
        sizes = [0.1, 0.25, 0.3, 0.5, 0.5, 1, 1, 1, 2, 2.5, 5, 7, 30]
        sizes = [size for size in sizes if area / size**2 * periods[period] < _MAX_GROUPS]
        space = self.pick([{"degrees": self.pick(sizes)}] * 7 + [{}, {"trixel": self.pick([1, 3, 5, 8])}, None])
        return ({"regions": self._regions_file()} if space is None else space) | ({"time": period} if period else {})

    def _regions_file(self):
        """Overlapping boxes and triangles."""
        features = []
        for corners in (3, 4, 4):
            (south, north), (west, east) = self._corners()
            ring = [[west, south], [min(east, 180), south], [min(east, 180), north], [west, north]][:corners]
            if east - west > 180:
                edges = zip(ring, [*ring[1:], ring[0]], strict=True)
                ring = [at for a, b in edges for at in (a, [round((a[0] + b[0]) / 2, 6), round((a[1] + b[1]) / 2, 6)])]
            features.append({"type": "Feature", "geometry": {"type": "Polygon", "coordinates": [[*ring, ring[0]]]}})
        path = self.land.mirror.folder / f"regions-{self.random.getrandbits(48):x}.geojson"
        path.write_text(json.dumps({"type": "FeatureCollection", "features": features}))
        return str(path)
