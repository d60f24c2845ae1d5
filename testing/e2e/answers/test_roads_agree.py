"""A job in two stages gives the reference's answer, also if its first stage is saved, or written and ingested."""

import numpy as np
import pytest

from harness.cluster import eventually
from harness.files import Stored, write_grid
from harness.saves import save
from trixel_reference import compare

pytestmark = pytest.mark.usefixtures("one_jvm")

LEVELS = [500.0, 850.0]


@pytest.fixture(scope="module", params=[3, 4], ids="{}-sites".format)
def cluster_options(request):
    return {"sites": request.param, "nodes_per_site": 1, "no_compaction": True}


class Drawn:
    """A dataset round the end of February 2016, and two jobs of which the second reads the first."""

    def __init__(self, random, name):
        def one_of(*choices):
            return choices[random.integers(len(choices))]

        self.random, self.name = random, name
        self.calendar, length = one_of("standard", "noleap", "360_day"), one_of(6, 12, 24)
        self.starts = np.arange(24.0 * 55, 24 * 64, length)
        self.bounds = np.stack([self.starts, self.starts + length], 1)
        self.method = one_of(None, "mean", "mean", "sum", "point")
        self.stamps = self.starts + (one_of(0, 0.5, 1, 1) * length if self.method else 0)
        south, west, (y, x) = one_of(-70, -3, 48), one_of(-2, 88, 177), np.mgrid[:4, :5]
        self.lat, self.lon = south + np.arange(4.0), west + np.arange(5.0)
        if random.random() < 0.4:
            self.lat, self.lon = south + y + x / 8, west + x + y / 4
        self.has_levels = random.random() < 0.4

        period = one_of("step", "step", "day", "12h", "2d")
        days = {"standard": "2016-03-04", "noleap": "2016-03-04", "360_day": "2016-03-03"}[self.calendar]
        time = ["2016-02-26T07:00", "2016-03-03T18:00"] if period == "step" else ["2016-02-25", days]
        self.first = {"from": name, "time": time, "group": {"grid": name, "time": period}}
        self.first["compute"] = {"v": f"{one_of('mean', 'max', 'sum')}({name}.v)"}
        if self.has_levels:
            self.first |= {"for_each": {"height": f"{name}.level"}, "select": {name: {"level": "height"}}}
            self.first["group"]["by"] = {"height": "each"}
        self.time = [one_of("2016-02-20", "2016-02-27T05:00", "2016-02-28"), one_of("2016-03-01", "2016-03-02T13:00")]
        self.period, self.aggregate = one_of("step", "day", "month", "3d"), one_of("mean", "min", "sum")

    def write(self, path, steps):
        shape = self.lat.shape if self.lat.ndim == 2 else (4, 5)
        dimensions = ("y", "x") if self.lat.ndim == 2 else ("lat", "lon")
        options = {"calendar": self.calendar, "bounds": self.bounds[steps] if self.method else None}
        if self.has_levels:
            shape, dimensions, options["levels"] = (2, *shape), ("level", *dimensions), {"level": LEVELS}
        values = self.random.normal(size=(len(self.stamps[steps]), *shape))
        values[self.random.random(values.shape) < 0.1] = np.nan
        attributes = {"units": "K"} | ({"cell_methods": f"time: {self.method}"} if self.method else {})
        field = Stored(values, attributes, ("time", *dimensions))
        return write_grid(path, self.lat, self.lon, self.stamps[steps], {"v": field}, **options)

    def second(self, source):
        job = {"from": source, "time": self.time, "group": {"grid": source, "time": self.period}}
        job["compute"] = {"v": f"{self.aggregate}({source}.v)", "n": f"count({source}.v)"}
        return job | ({"select": {source: {"height": LEVELS[1]}}} if self.has_levels else {})


def check_roads(mirror, drawn, turn):
    saved, written = f"{drawn.name}_saved", f"{drawn.name}_file{turn}"
    site = str(drawn.random.choice(mirror.cluster.sites()))
    staged = mirror.write({"with": {"s": drawn.first}} | drawn.second("s"))
    expected = mirror.reference.run(staged, mirror.reference.version)
    outcome = mirror.cluster.call("run", staged, "-o", staged.with_suffix(".nc"), site=site)
    if outcome.status == 0:
        compare(staged.with_suffix(".nc"), expected)
    else:
        assert len(mirror.cluster.sites()) > 3 and "is unreduced" in outcome.failed(), outcome
    save(mirror, saved, drawn.first, site=site)
    file = mirror.check(drawn.first, site=site)["output"]
    mirror.cluster.call("dataset", "create", written, like=file).succeeded()
    mirror.cluster.call("ingest", written, file).succeeded()
    for source in saved, written:
        print(source, vars(drawn))
        compare(mirror.run(drawn.second(source), site=site)["output"], expected)


def test_stages_saves_and_files_agree(mirror, cluster_options, seed, job_count):
    cluster, random = mirror.cluster, np.random.default_rng([seed, cluster_options["sites"]])
    cases = [Drawn(random, f"d{number}") for number in range(job_count // 8)]
    for drawn in cases:
        parts = [slice(0, 3), slice(3, 5), slice(5, None)]
        files = [drawn.write(mirror.folder / f"{drawn.name}_{part.start}.nc", part) for part in parts]
        mirror.create(drawn.name, files[-1])
        for file in files:
            mirror.ingest(drawn.name, file)
        check_roads(mirror, drawn, 0)
        mirror.ingest(drawn.name, drawn.write(mirror.folder / f"{drawn.name}_again.nc", slice(2, -2, 2)))

    cluster.call("compaction", on=True, quiet="0s").succeeded()
    eventually(lambda: cluster.json("compaction")["batches_replaced"] >= len(cases), "the ingests are compacted")
    for drawn in cases:
        check_roads(mirror, drawn, 1)
