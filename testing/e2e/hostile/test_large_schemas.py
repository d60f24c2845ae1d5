"""A dataset with the longest axes makes no small request costly."""

import contextlib

import pytest

from harness.bare import error_code, grpc
from harness.pieces import create_grid
from harness.streams import Stream, describe

ROWS = 2_000_000


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1, "heap": "1g"}


def outcome(stream):
    try:
        return stream.receive().WhichOneof("step")
    except grpc.RpcError as error:
        return error_code(error)


def test_ingests_that_declare_one_cell_are_charged_for_their_dataset(bare, assert_healthy):
    """Each could keep 24 MB alive, if its dataset were dropped and created again in between."""
    create_grid(bare, "tall", range(ROWS), [0, 100], [{"name": "v"}])
    dataset = describe(bare, "tall")
    with contextlib.ExitStack() as streams:
        started = [streams.enter_context(Stream(bare, dataset, max_cells=1)) for _ in range(9)]
        assert {outcome(stream) for stream in started} == {"accepted", "OVERLOADED"}
    assert_healthy()
