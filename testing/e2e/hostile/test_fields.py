"""Every field of every client's request, set to absurd values one at a time. The fields are read from the protocol."""

import pytest

from harness.bare import BareClient, client, error_code, grpc, new_id, refusal
from harness.sound_requests import JOB, SOUND_REQUESTS, TIMEOUT, create_datasets, submessage, submission

LONG_LIST = 20_000
# These mean that the node stumbled, where it should have refused or answered.
FAULTS = {"INTERNAL", "UNKNOWN", "DEADLINE_EXCEEDED", "UNAVAILABLE", "NODE_UNREACHABLE", "CANCELLED"}


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1, "heap": "1g"}


def absurd_values(field):
    return {
        field.CPPTYPE_INT32: [-(2**31), -1, 0, 2**31 - 1],
        field.CPPTYPE_UINT32: [0, 1, 3, 2**31, 2**32 - 1],
        field.CPPTYPE_INT64: [-(2**63), -1, 0, 2**50, 2**63 - 1],
        field.CPPTYPE_DOUBLE: [float("nan"), float("inf"), -1.0],
        field.CPPTYPE_BOOL: [True],
        field.CPPTYPE_ENUM: [-1, 1, 2, 3, 99],
        field.CPPTYPE_STRING: [b"", b"\xff" * 99] if field.type == field.TYPE_BYTES else ["", "../%s\0", "é" * 300_000],
    }[field.cpp_type]


def spoilers(descriptor):
    """Yields descriptions, and functions that each spoil one field of a message of that type."""
    for field in descriptor.fields:
        name = field.name
        if field.message_type and field.message_type.GetOptions().map_entry:
            continue
        if field.message_type:
            if field.is_repeated:
                yield f"{name}: many", lambda m, n=name: [getattr(m, n).add() for _ in range(LONG_LIST)]
            yield f"{name}: absent", lambda m, n=name: m.ClearField(n)
            for path, spoil in spoilers(field.message_type):
                yield f"{name}.{path}", lambda m, f=field, s=spoil: s(submessage(m, f))
        elif field.is_repeated:
            for value in absurd_values(field):
                yield f"{name}: {value!r:.30}", lambda m, n=name, v=value: getattr(m, n).append(v)
            many = absurd_values(field)[:1] * LONG_LIST
            yield f"{name}: many", lambda m, n=name, v=many: getattr(m, n).extend(v)
        else:
            for value in absurd_values(field):
                yield f"{name}: {value!r:.30}", lambda m, n=name, v=value: setattr(m, n, v)


@pytest.fixture(scope="module", autouse=True)
def datasets(cluster, assert_healthy):
    with BareClient(cluster) as bare:
        create_datasets(bare)


def test_every_method_with_fields_is_tried():
    methods = client.DESCRIPTOR.services_by_name["Clients"].methods
    assert {method.name for method in methods if method.input_type.fields} == set(SOUND_REQUESTS)


@pytest.mark.parametrize("method", SOUND_REQUESTS)
def test_no_value_of_any_field_makes_a_node_stumble(bare, cluster, method, request):
    if method.startswith("Recover"):
        bare = BareClient(cluster, as_authority=True)
        request.addfinalizer(bare.channel.close)
        assert "has a leader" in refusal(bare.clients.Recover, SOUND_REQUESTS["Recover"]())[1]
    faults = []
    for what, spoil in spoilers(SOUND_REQUESTS[method]().DESCRIPTOR):
        request = SOUND_REQUESTS[method]()
        if method == "ChangeMembers":
            request.names[:] = cluster.names()
        spoil(request)
        try:
            reply = getattr(bare.clients, method)(
                iter([request]) if method in ("Ingest", "RecoverFrom") else request, timeout=120
            )
            if isinstance(reply, grpc.Call):
                list(reply)
        except grpc.RpcError as error:
            if error_code(error) in FAULTS or "Exception" in error.details():
                faults.append(f"{what} -> {error_code(error)} {error.details()[:200]}")
    assert not faults, "\n".join(faults)


@pytest.mark.parametrize("job_id", ["../../../escape", "", "1-1-1-1-1", new_id().upper()[:-1] + "A"], ids=range(4))
def test_a_jobs_id_is_a_uuid(bare, job_id):
    request = client.SubmitRequest(id=job_id, text=JOB, **TIMEOUT)
    assert refusal(bare.clients.Submit, request)[0] == "BAD_ARGUMENT"
    assert refusal(bare.clients.Fetch, client.FetchRequest(submission=request))[0] == "BAD_ARGUMENT"


def test_a_fetch_cannot_name_one_job_and_submit_another(bare):
    request = submission()
    request.text = JOB.replace("target", "canary")
    assert refusal(bare.clients.Fetch, client.FetchRequest(job=new_id(), submission=request))[0] == "BAD_ARGUMENT"


@pytest.mark.parametrize("change", [{"user": "u" * 129}, {"timeout_millis": -1}, {"timeout_millis": 2**62}], ids=str)
def test_users_and_timeouts_are_bounded(bare, change):
    request = submission()
    request.MergeFrom(client.SubmitRequest(**change))
    assert refusal(bare.clients.Submit, request)[0] == "BAD_ARGUMENT"


def test_an_id_that_is_used_again_does_not_get_the_first_jobs_answer(bare):
    first = submission()
    first.text = JOB.replace("target", "canary")
    confirmation = bare.clients.Submit(first)
    assert bare.clients.Submit(first) == confirmation

    for change in [{"text": first.text.replace("count", "sum")}, {"snapshot": confirmation.snapshot - 1}]:
        second = client.SubmitRequest(**{"id": first.id, "text": first.text} | TIMEOUT | change)
        assert refusal(bare.clients.Fetch, client.FetchRequest(submission=second))[0] == "BAD_ARGUMENT"
