"""Small requests whose replies, or whose planning, are large because of what was stored earlier."""

import contextlib
import json

import pytest

from harness.bare import BareClient, client, error_code, model, new_id, refusal
from harness.cluster import PATIENCE_SECONDS

WAIT = {"timeout_millis": 120_000}
DAY = ["2016-01-01", "2016-01-02"]


@pytest.fixture(scope="module")
def cluster_options():
    """With as many carrier threads as an overloaded node adds, since their usual number hides what each call costs."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("JDK_JAVA_OPTIONS", "-Djdk.virtualThreadScheduler.parallelism=128")
        yield {"sites": 1, "nodes_per_site": 1, "heap": "1g", "processors": 2}


def creation(name, rows=2, variables=({"name": "v"},)):
    grid = {"latitudes": range(-89_000_000, -89_000_000 + 90 * rows, 90), "longitudes": [0, 1000]}
    dataset = model.DatasetProto(
        name=name, timing="INSTANTS", calendar="STANDARD", rectilinear=grid, variables=variables
    )
    return client.CreateRequest(id=new_id(), dataset=dataset, **WAIT)


def submission(job):
    return client.SubmitRequest(id=new_id(), text=json.dumps(job), **WAIT)


@pytest.fixture(scope="module")
def tall(cluster):
    """An empty dataset whose description has 8 MB."""
    with BareClient(cluster) as bare:
        bare.clients.CreateDataset(creation("tall", rows=1_900_000))


def test_units_that_a_result_would_repeat_for_each_entry_have_a_limit(bare):
    request = creation("wordy", variables=[{"name": "v", "units": "m" * 1_000_000}])
    assert refusal(bare.clients.CreateDataset, request)[0] == "LIMIT_EXCEEDED"


def test_many_describe_a_large_dataset_at_once(cluster, tall, assert_healthy):
    request = client.DescribeRequest(dataset="tall", **WAIT).SerializeToString()
    with contextlib.ExitStack() as stack:
        readers = [stack.enter_context(BareClient(cluster)) for _ in range(40)]
        assert all(reader.clients.Ping(client.Empty()).ready for reader in readers)
        methods = [
            reader.channel.unary_unary("/trixel.v1.Clients/DescribeDatasets", response_deserializer=len)
            for reader in readers
        ]
        calls = [method.future(request, timeout=PATIENCE_SECONDS) for method in methods * 10]
        # A reader that falls too far behind is cut off.
        assert {error_code(call) for call in calls} <= {"OK", "UNAVAILABLE"}
    with BareClient(cluster) as bare:
        page = bare.clients.DescribeDatasets(client.DescribeRequest(dataset="tall", **WAIT), timeout=PATIENCE_SECONDS)
    assert len(page.datasets[0].dataset.rectilinear.latitudes) == 1_900_000
    assert_healthy()


def test_jobs_that_take_hours_to_plan_hold_up_no_other(bare, tall, assert_healthy):
    joins = {
        f"p{n}": {"dataset": "tall", "match": "window", "rows": n, "columns": 1, "reduce": "sum"} for n in range(40)
    }
    job = {"from": "tall", "time": DAY, "join": joins, "halo": "exchange", "compute": {"total": "sum(p0.v)"}}
    calls = [bare.clients.Fetch(client.FetchRequest(submission=submission(job))) for _ in range(300)]
    assert_healthy()
    for call in calls:
        call.cancel()
    assert_healthy()


def test_a_selection_among_thousands_of_dimensions_with_one_name(bare):
    variables = [{"name": f"{n:x}", "dimensions": [{"name": "z", "values": [n]}]} for n in range(40_000)]
    bare.clients.CreateDataset(creation("levels", variables=variables))
    aliases = [f"p{n}" for n in range(20)]
    job = {
        "from": "levels",
        "time": DAY,
        "join": {alias: {"dataset": "levels", "match": "cell"} for alias in aliases},
        "select": {alias: {"z": 10} for alias in aliases},
        "compute": {"total": "sum(p0.a)"},
    }
    assert bare.clients.Explain(submission(job), timeout=PATIENCE_SECONDS).cells == 0
