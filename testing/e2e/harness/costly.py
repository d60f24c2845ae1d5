"""Jobs and datasets that cost a node far more memory than their size suggests."""

import json

import numpy as np
import yaml

from . import pieces
from .bare import client, new_id, tile_map
from .cluster import PATIENCE_SECONDS
from .files import write_grid
from .pieces import BUCKET, HOME, HOUR, PERIOD, T0, TIMEOUT_MILLIS
from .streams import describe, grid_source, slab

DAY = ["2016-01-01", "2016-01-02"]
RAIN = {"from": "rain", "time": DAY}
LEVELS, STEPS = 240, 32
SMALL_BOX = {"south": 10, "north": 20, "west": 10, "east": 30}
BY_REGIONS = RAIN | {"region": SMALL_BOX, "group": {"regions": "any.geojson"}, "compute": {"n": "count(rain.v)"}}


def load_rain(mirror, seed):
    values = np.random.default_rng(seed).gamma(1, 2, (24, 180, 360)).astype(np.float32)
    grid = np.arange(-89.5, 90), np.arange(-179.5, 180), np.arange(24)
    mirror.load("rain", write_grid(mirror.folder / "rain.nc", *grid, {"v": values}))


def regions(rings):
    features = [{"type": "Feature", "geometry": {"type": "Polygon", "coordinates": [ring]}} for ring in rings]
    return json.dumps({"type": "FeatureCollection", "features": features}, separators=(",", ":"))


def overlapping(count):
    return regions([[[-170, -80], [0, -80], [170, -80], [170, 80], [0, 80], [-170, 80]]] * count)


def quantiles(count):
    return {f"q{i}": f"quantile(rain.v, {i / count})" for i in range(count)}


def zigzag(corners):
    """Few characters, and every edge in every band of latitude."""
    return regions([[[i % 9, i % 2 * 9] for i in range(corners)]])


def submission(job, regions=""):
    return client.SubmitRequest(
        id=new_id(), text=yaml.safe_dump(job, width=1 << 20), regions=regions, timeout_millis=60_000
    )


def fetch(bare, request):
    fetching = client.FetchRequest(
        job=request.id, timeout_millis=60_000, catalog_timeout_millis=60_000, submission=request
    )
    return bare.clients.Fetch(fetching, timeout=PATIENCE_SECONDS)


def create(bare, name, rows, columns, spacing, halo_hours=1, levels=()):
    halo = {"millis": halo_hours * HOUR}
    dimensions = [{"name": f"d{index}", "values": range(count)} for index, count in enumerate(levels)]
    latitudes = range(10_000_000, 10_000_000 + rows * spacing, spacing)
    longitudes = range(20_000_000, 20_000_000 + columns * spacing, spacing)
    pieces.create_grid(bare, name, latitudes, longitudes, [{"name": "v", "dimensions": dimensions}], halo)
    return describe(bare, name)


def create_dense(bare, name):
    latitudes = [degrees * 10**6 + 100 * row for degrees in (10, 12) for row in range(16)]
    variable = {"name": "v", "dimensions": [{"name": "level", "values": range(LEVELS)}]}
    pieces.create_grid(bare, name, latitudes, range(20_000_000, 20_006_400, 100), [variable])
    return describe(bare, name)


def stage_dense(stream, dataset, bucket, seed):
    """Half of the rows are constant, and half have a short period, so together they compress a hundredfold.

    The leaf that gets only the second half takes it for noise.
    """
    random = np.random.default_rng(seed)

    def step():
        return slab(*(np.r_[np.ones(1024), np.resize(1 + random.random(61), 1024)] for _ in range(LEVELS)))

    stream.stage(grid_source(dataset, T0 + bucket * BUCKET + np.arange(STEPS)), *(step() for _ in range(STEPS)))


def split_request(bucket, levels=0, parts=1):
    """Splits are for good, so each test has a bucket of its own, counted from that of `T0`."""
    period = {"start": PERIOD.start + bucket * BUCKET, "end": PERIOD.end + bucket * BUCKET}
    return tile_map.SplitRequest(
        tiles=[{"trixel": HOME, "period": period}],
        shape={"levels": levels, "parts": parts},
        timeout_millis=TIMEOUT_MILLIS,
    )
