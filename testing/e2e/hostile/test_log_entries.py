"""Requests that every node would have to apply, and again after each restart, or to keep on its heap."""

import numpy as np
import pytest

from harness.bare import client, error_code, grpc, model, new_id, refusal
from harness.files import write_swath
from harness.streams import Stream, describe, slab, swath_source

WAIT = {"timeout_millis": 120_000}


@pytest.fixture(scope="module")
def track(mirror):
    points = np.zeros(3)
    mirror.create("track", write_swath(mirror.folder / "track.nc", points, points, points, {"v": points}))


def create(name, like, **changes):
    dataset = model.DatasetProto()
    dataset.CopyFrom(like)
    for field in changes:
        dataset.ClearField(field)
    dataset.MergeFrom(model.DatasetProto(name=name, **changes))
    return client.CreateRequest(id=new_id(), dataset=dataset, reader="CHECKED", **WAIT)


def test_a_granule_whose_name_every_batch_would_repeat(bare, track, assert_healthy):
    """Only nodes describe batches; `EntryLimitsTest` puts a manifest of 30,000 with such a name into the log."""
    assert refused_granule(bare, "g" * 2**20)[0] == "LIMIT_EXCEEDED"
    assert_healthy()


def refused_granule(bare, name):
    dataset = describe(bare, "track")
    with Stream(bare, dataset) as stream, pytest.raises(grpc.RpcError) as refused:
        stream.stage(swath_source(dataset, name, 1), slab(np.ones(1), lat=[0], lon=[0], times=[0]))
        stream.commit()
    return error_code(refused.value), refused.value.details()


def test_names_have_a_limit(bare, track):
    code, message = refused_granule(bare, "g" * 256)
    assert code == "LIMIT_EXCEEDED" and "255 bytes" in message
    delete = model.DeleteRequest(id=new_id(), dataset="track", granule="g" * 256, **WAIT)
    assert refusal(bare.clients.Delete, delete)[0] == "LIMIT_EXCEEDED"


def test_datasets_that_make_no_sense_are_refused(bare):
    like = describe(bare, "canary")
    pair = model.DatasetProto.Dimension(values=[0, 1])
    for code, changes in [
        ("BAD_ARGUMENT", {"rectilinear": {"latitudes": [1, 0], "longitudes": [0, 1]}}),
        ("BAD_ARGUMENT", {"variables": [{"name": "v"}, {"name": "v"}]}),
        ("BAD_ARGUMENT", {"timing": "NEVER"}),
        ("LIMIT_EXCEEDED", {"variables": [{"name": "v", "dimensions": [pair] * 32}]}),
        ("LIMIT_EXCEEDED", {"rectilinear": {"latitudes": [0] * 3_000_000, "longitudes": [0, 1]}}),
    ]:
        assert refusal(bare.clients.CreateDataset, create("nonsense", like, **changes))[0] == code, list(changes)


def test_large_datasets_are_refused_before_they_fill_the_heap_and_can_be_listed(bare, cluster, assert_healthy):
    axes = model.DatasetProto.Rectilinear(latitudes=range(200_000), longitudes=range(400_000))
    like, created = describe(bare, "canary"), []
    with pytest.raises(grpc.RpcError) as refused:
        for name in (f"fine{number:02}" for number in range(30)):
            bare.clients.CreateDataset(create(name, like, rectilinear=axes))
            created.append(name)
    assert error_code(refused.value) == "LIMIT_EXCEEDED" and len(created) > 10

    page = bare.clients.DescribeDatasets(client.DescribeRequest(after="canary", **WAIT))
    assert page.has_more and len(page.datasets) == 1
    listed = [dataset["name"] for dataset in cluster.json("dataset", "list")["datasets"]]
    assert [name for name in listed if name.startswith("fine")] == created
    assert_healthy()
