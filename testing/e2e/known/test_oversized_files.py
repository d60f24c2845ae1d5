"""A default node takes every sound file, whatever its shape."""

import numpy as np
import pytest

from harness.files import write_grid
from harness.known import known_bug, promise

CELLS, STEPS = 500_000, 120_000


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1, "heap": "1g"}


def one_long_row(path):
    lat, lon = np.linspace(-60, 60, CELLS)[None], np.linspace(-170, 170, CELLS)[None]
    return write_grid(path, lat, lon, [0], {"v": np.ones((1, 1, CELLS), np.float32)})


def many_steps(path):
    return write_grid(path, [10, 11], [10, 11], np.arange(STEPS) / 60, {"v": np.ones((STEPS, 2, 2), np.float32)})


@known_bug("The cost of B26's fix")
@pytest.mark.parametrize("write", [one_long_row, many_steps])
def test_a_sound_file_is_taken(mirror, tmp_path, write):
    file = write(tmp_path / "sound.nc")
    mirror.cluster.call("dataset", "create", write.__name__, like=file).succeeded()
    outcome = mirror.cluster.call("ingest", write.__name__, file)
    promise(outcome.status == 0, outcome)
