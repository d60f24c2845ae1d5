"""Random histories of ingests, replacements, deletions and widenings, read back at random versions."""

from datetime import datetime, timedelta

import numpy as np
import pytest

from harness.fields import random_fields
from harness.files import write_grid
from harness.mirror import each_of
from harness.random_jobs import assert_telling, random_jobs
from harness.world import MIDNIGHTS, World

pytestmark = pytest.mark.usefixtures("one_jvm")
TILE_SIZE = "base"  # Larger and older datasets have these, and the jobs cross more edges.


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 3, "nodes_per_site": 1, "bucket": "1d"}


def test_every_version_of_a_random_history(mirror, seed, random, job_count):
    worlds = [World(seed + 100 * n, mirror.folder / f"world-{n}").with_swaths() for n in range(3)]
    lat, lon = np.sort(random.choice(np.arange(-90, 91), 25, replace=False)), np.arange(0, 360, 10)
    hours = (MIDNIGHTS[:, None] + [-1, -0.5, 0, 1]).ravel()

    def steps(name):
        times = np.sort(random.choice(hours, 8, replace=False))
        bounds = times[:, None] + random.choice([0, 1, 12, 60], (8, 2)) * [-1, 1] + [0, 0.25]
        return write_grid(mirror.folder / name, lat, lon, times, random_fields(random, (8, 25, 36)), bounds=bounds)

    def replace_steps(number):
        mirror.ingest("steps", steps(f"steps-{number}.nc"))

    def delete_steps(_):
        ends = np.sort(random.choice(hours, 2, replace=False))
        mirror.delete("steps", time=[(datetime(2016, 1, 1) + timedelta(hours=hour)).isoformat() for hour in ends])

    def replace_granules(_):
        files = worlds[random.integers(3)].sources["orbit"].files
        mirror.ingest("orbit", *random.choice(files, 2, replace=False), replace=True)

    def delete_granule(_):
        mirror.delete("orbit", granule=random.choice(worlds[0].sources["orbit"].files).name)

    def widen(number):
        name = random.choice(["steps", "orbit"])
        mirror.alter(name, halo_km=200 + 20 * number, halo_time=f"{3 + number}h", force=True)

    world = worlds[0]
    world.sources = {"orbit": world.sources["orbit"]}
    world.load(mirror)
    first = mirror.load("steps", steps("steps.nc"))
    changes = [replace_steps, replace_granules, widen] * 3 + [delete_steps, delete_granule] * 2
    for number, change in enumerate(random.permutation(changes)):
        change(number)
    jobs = random_jobs(
        world,
        mirror.reference,
        job_count,
        groups=("degrees", "regions"),
        matches=("cell", "nearest", "radius", "window"),
    )
    versions = random.integers(first, mirror.reference.version + 1, len(jobs)).tolist()
    assert_telling(each_of(zip(jobs, versions, strict=True), lambda case: mirror.check(case[0], snapshot=case[1])))
