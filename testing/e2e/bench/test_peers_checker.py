"""The checker of `./trixel bench peers` accepts Trixel's answer to the main job, and no answer a little off it."""

import numpy as np
import pytest
import xarray as xr

from harness.cluster import Cluster
from trixel_peers import check
from trixel_peers.data import CLOUD, HOURS, RAIN, write_netcdf
from trixel_peers.jobs import MAIN

# Two degrees by two, from the corner at which the groups begin.
SIDE = 10
CENTRES = RAIN.grid.inset + RAIN.grid.step * np.arange(2 * SIDE)
CORNER = np.s_[:, 0, 0, 0]
EVERYONE = ["Trixel: main", "a peer: main"]


@pytest.fixture(scope="module")
def cells(seed):
    random, shape = np.random.default_rng(seed), (HOURS, len(CENTRES), len(CENTRES))
    # Eighths, so that numpy's sums are exact. The last group is never clear.
    rain, cloud = random.integers(1, 800, shape) / 8, random.integers(0, 3, shape)
    cloud[:, SIDE:, SIDE:] = 1
    return {RAIN: rain, CLOUD: cloud}


@pytest.fixture(scope="module")
def exact(cells):
    clear = cells[CLOUD] == 0
    sums, counts = (part.reshape(1, HOURS, 2, SIDE, 2, SIDE).sum((1, 3, 5)) for part in (cells[RAIN] * clear, clear))
    with np.errstate(invalid="ignore"):
        return np.stack([sums / counts, counts])


@pytest.fixture(scope="module")
def trixels_answer(cells, tmp_path_factory):
    folder = tmp_path_factory.mktemp("peers")
    with Cluster(folder / "cluster", sites=1, nodes_per_site=1) as cluster:
        for field, values in cells.items():
            file = folder / f"{field.name}.nc"
            write_netcdf(file, field.variable, values.astype(field.dtype), 0, CENTRES, CENTRES)
            cluster.call("dataset", "create", field.name, like=file).succeeded()
            cluster.call("ingest", field.name, file).succeeded()
        (folder / "main.yaml").write_text(MAIN.text(days=1))
        cluster.call("run", folder / "main.yaml", output=folder / "main.nc").succeeded()
    result = xr.load_dataset(folder / "main.nc").sel(lat=[0.5, 1.5], lon=[0.5, 1.5])
    return np.stack([result["value"], result["samples"]]).astype("f8")


@pytest.fixture
def answer(trixels_answer):
    return trixels_answer.copy()


@pytest.fixture
def blamed(exact, trixels_answer):
    """Who is called wrong for giving an answer in one timed run of three."""

    def judge(answer):
        timed = {"main": check.worst(check.compare(run, exact) for run in (trixels_answer, answer, trixels_answer))}
        return check.wrong_answers({"jobs": timed, "peers": {"a peer": timed}})

    return judge


def test_the_right_answer_passes(answer, blamed):
    assert np.isnan(answer[0]).sum() == 1
    assert blamed(answer) == []


def test_the_last_bit_of_a_value_is_wrong_only_for_trixel(answer, blamed):
    answer[CORNER][0] = np.nextafter(answer[CORNER][0], np.inf)
    assert blamed(answer) == ["Trixel: main"]


@pytest.mark.parametrize("factor", [1 + 1e-11, -1, np.inf, np.nan])
def test_a_wrong_value_is_caught(answer, blamed, factor):
    answer[CORNER][0] *= factor
    assert blamed(answer) == EVERYONE


def test_a_wrong_count_is_caught(answer, blamed):
    answer[CORNER][1] += 1
    assert blamed(answer) == EVERYONE


@pytest.mark.parametrize("left", [(np.nan, 0), (0, 0)], ids=["called empty", "never written"])
def test_a_missing_group_is_caught(answer, blamed, left):
    answer[CORNER] = left
    assert blamed(answer) == EVERYONE


def test_an_empty_group_that_was_never_written_is_caught(answer, blamed):
    assert blamed(np.nan_to_num(answer)) == EVERYONE


def test_an_answer_cut_short_is_caught(answer, blamed):
    assert blamed(answer.ravel()[:-1]) == EVERYONE
