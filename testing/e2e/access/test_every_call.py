"""Every call of the protocol, with every kind of bad token and by every lesser user. A new call must get a row here."""

import pytest

from harness import web
from harness.bare import BareClient, client, compaction, error_code, grpc, new_id, peer, refusal, tile_map
from harness.cluster import PATIENCE_SECONDS, eventually
from harness.sound_requests import SOUND_REQUESTS, TIMEOUT, create_datasets, rights_change, submission
from harness.users import User

CALLS = client.DESCRIPTOR.services_by_name["Clients"].methods
# Each may do all that those before may, to the restricted datasets that the sound requests name.
LADDER = ["stranger", "reader", "writer", "owner", "operator"]
LEAST_USER = {
    **dict.fromkeys(["Ping", "Status", "ShowUpgrade", "ListJobs", "ListVersions", "ListTags"], "stranger"),
    **dict.fromkeys(["CreateDataset", "ListLanes"], "stranger"),
    **dict.fromkeys(["DescribeDatasets", "ShowMap", "Explain", "Submit", "Fetch", "ShowJob"], "reader"),
    **dict.fromkeys(["ListExport", "Export", "ReadCells", "ReadRows", "Save"], "reader"),
    **dict.fromkeys(["AlterDataset", "Ingest", "CommitParts", "AbortParts", "Delete"], "writer"),
    **dict.fromkeys(["ChangeRights", "CancelJob"], "owner"),
    **dict.fromkeys(["ChangeUser", "ListUsers", "ReadAudit", "ChangeTag", "DropDataset", "Retain"], "operator"),
    **dict.fromkeys(["Backup", "ReleaseBackups", "RestoreDataset"], "operator"),
    **dict.fromkeys(["ChangeMembers", "FinalizeUpgrade"], "operator"),
    **dict.fromkeys(["Compaction", "Healing", "SplitTiles", "SetSplitting"], "operator"),
}
FOR_NO_USER = ["Recover", "RecoverFrom"]
NOT_FOR_THE_ROLE_READ = {"CreateDataset", "ListLanes", "Save"}
REFUSALS = {"BAD_TOKEN", "FORBIDDEN"}


def outcome(bare, method, request):
    try:
        is_stream = next(each for each in CALLS if each.name == method).client_streaming
        reply = getattr(bare.clients, method)(iter([request]) if is_stream else request, timeout=PATIENCE_SECONDS)
        if isinstance(reply, grpc.Call):
            list(reply)
    except grpc.RpcError as error:
        return error_code(error)
    return "OK"


@pytest.fixture(scope="module")
def users(cluster):
    roles = {"operator": "operator", "onlooker": "read"}
    users = {name: User.add(cluster, name, role=roles.get(name)) for name in [*LADDER, "onlooker"]}
    with users["owner"].bare() as bare:
        create_datasets(bare)
    for dataset in ("target", "spare"):
        cluster.json("dataset", "restrict", dataset)
        for name, right in {"reader": "read", "writer": "write", "onlooker": "write"}.items():
            cluster.json("dataset", "grant", dataset, name, right)
    return users


@pytest.fixture(scope="module")
def requests(users):
    """Each asks for the most that its call can do."""

    def owners_export():
        with users["owner"].bare() as bare:
            bare.clients.ListExport(SOUND_REQUESTS["ListExport"]())
        return SOUND_REQUESTS["Export"]()

    def owners_job():
        with users["owner"].bare() as bare:
            return client.JobRequest(job=bare.clients.Submit(submission()).job, **TIMEOUT)

    return (
        {method.name: client.Empty for method in CALLS}
        | SOUND_REQUESTS
        | {
            "Compaction": lambda: compaction.CompactionRequest(change={"many": 9}, **TIMEOUT),
            "SetSplitting": lambda: tile_map.SplittingRequest(change={"on": False}, **TIMEOUT),
            "ChangeRights": lambda: client.RightsRequest(change=rights_change("spare", restricted=True), **TIMEOUT),
            "Healing": lambda: client.HealingRequest(change={}, **TIMEOUT),
            "ShowJob": owners_job,
            "Export": owners_export,
            "Save": lambda: client.SaveRequest(
                job=owners_job().job, dataset=f"s{new_id()[:8]}", catalog_timeout_millis=20_000, **TIMEOUT
            ),
            "CancelJob": owners_job,
        }
    )


@pytest.fixture(scope="module")
def bad_tokens(cluster, users):
    expired, revoked = User.add(cluster, "expired", role="operator", expires="1s"), User.add(cluster, "revoked")
    cluster.json("user", "revoke", "revoked")
    with expired.bare() as bare:
        eventually(lambda: outcome(bare, "Ping", client.Empty()) != "OK", "the token has expired")
    good = users["operator"].token
    authority, secret = good.split(".")
    return {
        "missing": "",
        "malformed": "operator",
        "random": f"{authority}.{'9e' * 32}",
        "forged": good[:-1] + ("1" if good.endswith("0") else "0"),
        "of another entry": f"{authority}.{0:016x}{secret[16:]}",
        "of another federation": f"{'0' * 64}.{secret}",
        "only the operator's": cluster.env()["TRIXEL_OPERATOR_TOKEN"],
        "expired": expired.token,
        "revoked": revoked.token,
    }


def test_every_call_has_a_row():
    assert {*LEAST_USER, *FOR_NO_USER} == {method.name for method in CALLS}


def test_a_bad_token_opens_no_call_even_beside_the_operators(cluster, bad_tokens):
    for kind, token in bad_tokens.items():
        with BareClient(cluster, token=token) as bare:
            for method in [*CALLS, *peer.DESCRIPTOR.services_by_name["Peers"].methods]:
                call = bare.channel.unary_stream(f"/{method.containing_service.full_name}/{method.name}")
                assert refusal(call, b"")[0] == "BAD_TOKEN", (kind, method.name)


def test_a_bad_token_opens_nothing_over_http(cluster, bad_tokens, requests):
    base = cluster.nodes()[0]["http"]
    for kind, token in bad_tokens.items():
        for path in ("metrics", f"results/{requests['ShowJob']().job}/.zmetadata"):
            assert web.status(f"{base}/{path}", token) == 401, (kind, path)
        for method in CALLS:
            assert web.status(f"{base}/api/{method.name}", token, method="POST", json={}) == 401, (kind, method.name)


def test_no_user_may_make_a_nodes_call(users):
    with users["operator"].bare() as bare:
        for method in peer.DESCRIPTOR.services_by_name["Peers"].methods:
            assert refusal(bare.channel.unary_stream(f"/trixel.v1.Peers/{method.name}"), b"")[0] == "BAD_TOKEN"


@pytest.mark.parametrize("method", FOR_NO_USER)
def test_no_token_is_enough_to_recover(cluster, users, requests, method):
    for token in (users["operator"].token, cluster.env()["TRIXEL_TOKEN"]):
        with BareClient(cluster, token=token) as bare:
            assert outcome(bare, method, requests[method]()) == "BAD_TOKEN"


@pytest.mark.parametrize("method", LEAST_USER)
def test_a_call_admits_its_least_user_and_refuses_each_lesser_one(cluster, users, requests, method):
    place = LADDER.index(LEAST_USER[method])
    refuses_onlooker = place > LADDER.index("reader") or method in NOT_FOR_THE_ROLE_READ
    before = cluster.json("audit"), cluster.json("dataset", "list")

    for name in LADDER[:place] + ["onlooker"] * refuses_onlooker:
        # The operator's token counts only beside the federation's own.
        with BareClient(cluster, token=users[name].token) as bare:
            assert outcome(bare, method, requests[method]()) in REFUSALS, name
    assert (cluster.json("audit"), cluster.json("dataset", "list")) == before

    for name in LADDER[place:] + ["onlooker"] * (not refuses_onlooker):
        with users[name].bare() as bare:
            assert outcome(bare, method, requests[method]()) not in REFUSALS | {"INTERNAL"}, name
