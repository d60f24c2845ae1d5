"""What only an operator may do. With the token that all users share, it is refused, and changes nothing."""

from harness.bare import BareClient, client, compaction, refusal, tile_map
from harness.cluster import concurrently

USER = {"TRIXEL_OPERATOR_TOKEN": ""}


def settings(cluster):
    """As a user sees them, who needs no further token to look."""
    commands = ["retention", "compaction", "splitting", "map", "status", "dataset list"]
    retention, compacting, splitting, tiles, status, datasets = concurrently(
        lambda command: cluster.json(*command.split(), env=USER), commands
    )
    return {
        "retention": (retention["keep_versions"], retention["keep_jobs"]),
        "compaction": (compacting["enabled"], compacting["quiet"], compacting["many"]),
        "splitting": splitting,
        "splits": (tiles["splits"], tiles["pending_splits"]),
        "members": [(node["name"], node["weight"], node["state"]) for node in status["nodes"]],
        "datasets": datasets,
    }


def test_a_users_commands_exit_2_and_change_nothing(cluster):
    node = cluster.names()[-1]
    changes = [
        "retention --keep-versions 1s --keep-jobs 1s",
        "compaction --off",
        "splitting off",
        "split --at=25,-80 --time 2024-09-26",
        "dataset drop canary --yes",
        f"member weight {node} 2",
        f"member drain {node} --no-wait",
        f"member resume {node}",
        f"member remove {node}",
    ]
    before = settings(cluster)
    for outcome in concurrently(lambda change: cluster.call(*change.split(), json=True, env=USER), changes):
        assert "TRIXEL_OPERATOR_TOKEN" in outcome.failed(2)
    assert settings(cluster) == before


def test_the_nodes_refuse_a_change_whatever_the_client(cluster):
    """A field that is set to its default is a change too."""
    with BareClient(cluster, operator_token=cluster.env()["TRIXEL_TOKEN"]) as user:
        for method, request in [
            (user.clients.Retain, client.RetainRequest(wanted={})),
            (user.clients.Compaction, compaction.CompactionRequest(change={"enabled": False})),
            (user.clients.SetSplitting, tile_map.SplittingRequest(change={"on": False})),
            (user.clients.SplitTiles, tile_map.SplitRequest()),
            (user.clients.DropDataset, client.DropRequest()),
            (user.clients.ChangeMembers, client.MembersRequest()),
        ]:
            assert refusal(method, request)[0] == "BAD_TOKEN"


def test_an_operator_may(cluster):
    assert cluster.json("retention", keep_jobs="2d")["keep_jobs"] == "2d"
    assert cluster.json("compaction", many=32)["many"] == 32
    assert cluster.json("split", "--at=25,-80", time="2024-09-26")["split"]
