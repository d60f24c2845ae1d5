"""The checks of reshaping and retention accept a sound history, and reject each spoilt copy for the right reason."""

import pytest

from trixel_chaos.checker import errors, liveness, reshaping, retention

INITIAL_MEMBERS = [f"n{number}" for number in range(15)]
EXPIRED, FORGOTTEN = "Version 1 has expired.", "There is no job 'j'."


def command(kind, began, reply, **details):
    """It takes a second. A reply that is text is a refusal."""
    refused = isinstance(reply, str)
    reply = {"error": {"code": "CODE", "message": reply}} if refused else reply
    sent = {"event": "command", "id": began, "kind": kind, "arguments": [kind], "client": "c", "site": None}
    outcome = {"began": began, "ended": began + 1, "status": 2 if refused else 0, "reply": reply, "stderr": ""}
    return sent | outcome | {"bad": False, "timeout": 60, "may_expire": kind in ("run", "result")} | details


def status(began, names, **details):
    nodes = [{"name": name, "state": "active", "slots": 9, "voter": True, "bytes_stored": 1} for name in names]
    return command("status", began, {"version": 2, "survives": "much", "promised": "much", "nodes": nodes}, **details)


@pytest.fixture
def events():
    return {
        "mode": {"event": "reshaping"},
        "kept": {"event": "retention", "keep_versions": 8, "keep_jobs": 40},
        "first status": status(0, INITIAL_MEMBERS),
        "ingest": command("ingest", 2, {"version": 1}),
        "replacement": command("ingest", 10, {"version": 2}),
        "old run": command("run", 12, {"snapshot": 1}, snapshot=1),
        "expired": command("run", 20, EXPIRED, snapshot=1),
        "late result": command("result", 30, {"snapshot": 1}, snapshot=1, submitted=5),
        "forgotten": command("result", 50, FORGOTTEN, snapshot=1, submitted=5),
        "drop": command("dataset drop", 52, {"version": 3}),
        "split": command("split", 54, {}, waits=True),
        "early map": command("map", 56, {"splits": 2}),
        "join": command("cluster add-node", 58, {"nodes": [{"name": "new"}]}),
        "removal": command("member remove", 60, {}, node="n0", waits=True),
        "departure": {"event": "departure", "id": 0, "node": "n0", "stopped": True},
        "death": {"event": "death", "id": 0, "node": "n0", "ended": 62},
        "map": command("map", 64, {"splits": 2}),
        "last status": status(66, [*INITIAL_MEMBERS[1:], "new"]),
        "compaction": command("compaction", 68, {"batches_made": 1}),
        "settling": {"event": "settling", "what": "all", "began": 64, "ended": 67, "settled": True},
    }


def broken(events):
    events = list(events.values())
    commands = [each for each in events if each["event"] == "command"]
    found = [violation for checker in (liveness, reshaping, retention) for violation in checker.violations(events)]
    return {violation.check for violation in [*found, *errors.violations(None, commands)]}


def test_a_sound_history_passes(events):
    assert broken(events) == set()


@pytest.mark.parametrize("label", ["split", "compaction", "drop", "forgotten", "late result"])
def test_a_run_in_which_something_never_happened(events, label):
    del events[label]
    assert broken(events) == {"exercised"}


@pytest.mark.parametrize(
    ("label", "change", "expected"),
    [
        ("expired", {"began": 13, "ended": 14}, {"kept"}),
        ("forgotten", {"submitted": 20}, {"kept"}),
        ("forgotten", {"reply": {"error": {"code": "CODE", "message": "No."}}}, {"kept"}),
        ("forgotten", {"may_expire": False}, {"clear-error", "goes-on", "exercised"}),
        ("old run", {"began": 22, "ended": 23}, {"stays-expired"}),
        ("old run", command("run", 12, EXPIRED, snapshot=None), {"kept", "goes-on"}),
        ("early map", {"reply": {"splits": 3}}, {"split-for-good"}),
        ("settling", {"settled": False}, {"settles"}),
        ("departure", {"stopped": False}, {"members"}),
        ("first status", {"drained": "n0"}, {"members"}),
        ("last status", status(66, [*INITIAL_MEMBERS, "new"]), {"members"}),
        ("death", {"node": "n1"}, {"recovers"}),
        ("death", {"ended": 59}, {"recovers"}),
    ],
)
def test_a_broken_promise(events, label, change, expected):
    events[label] |= change
    assert broken(events) == expected


def test_a_split_may_be_held_up_only_by_a_fault(events):
    events["held up"] = command("split", 70, "Stuck.", status=3, waits=True)
    events["early map"]["reply"]["splits"] = events["map"]["reply"]["splits"] = 3
    assert broken(events) == {"goes-on"}

    times = {"began": 69, "injected": 69, "healing": 72, "ended": 72}
    events["fault"] = {"event": "fault", "id": 0, "kind": "partition:pair", "sites": [], "covered": True, **times}
    assert broken(events) == set()

    events["fault"] |= {"kind": "partition:pair@joined", "cue": None}
    assert broken(events) == {"exercised"}
