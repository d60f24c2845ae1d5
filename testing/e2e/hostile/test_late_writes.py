"""A write that its client gave up on overwrites nothing newer, and writers of one unit do not lock each other out."""

import numpy as np
import pytest

from harness.bare import BareClient, client, compaction, error_code, grpc, model, new_id, tile_map
from harness.cluster import PATIENCE_SECONDS, concurrently
from harness.files import write_grid, write_swath
from harness.streams import Stream, describe, grid_source, slab

T0 = 1_451_606_400_000  # 2016-01-01
UNITS = "hours since 2016-01-01"
FIRST_HOUR = ("2016-01-01T00:00", "2016-01-01T01:00")
LAT, LON = np.arange(-60.0, 90, 60), np.arange(-150.0, 180, 60)


def step(mirror, value):
    values = np.full((1, len(LAT), len(LON)), value, np.float32)
    return write_grid(mirror.folder / f"{new_id()}.nc", LAT, LON, [0], {"v": values}, units=UNITS)


def total(name):
    return {"from": name, "time": list(FIRST_HOUR), "compute": {"total": f"sum({name}.v)"}}


def granule(mirror, value):
    folder = mirror.folder / new_id()
    folder.mkdir()
    points = np.zeros(3)
    return write_swath(folder / "orbit.nc", points, points, points, {"v": points + value}, units=UNITS)


def overtake(mirror, name, newer, send):
    """Has a request wait at a frozen node while a newer file is acknowledged elsewhere.

    The call stays open, as a node finds it that has not yet heard of its client's end.
    """
    frozen, other, _ = mirror.cluster.names()
    mirror.cluster.freeze(frozen)
    try:
        call = send()
        mirror.ingest(name, newer, node=other)
    finally:
        mirror.cluster.thaw(frozen)
    return call


@pytest.mark.parametrize("kind", ["delete", "drop"])
def test_a_write_held_at_a_frozen_node_is_refused(mirror, bare, kind):
    name = f"held_{kind}"
    fields = {"dataset": name, "seen_version": mirror.load(name, granule(mirror, 1))}
    wait = {"timeout_millis": 1000 * PATIENCE_SECONDS}
    method, request = {
        "delete": (bare.clients.Delete, model.DeleteRequest(id=new_id(), granule="orbit.nc", **fields, **wait)),
        "drop": (bare.clients.DropDataset, client.DropRequest(id=new_id(), **fields, **wait)),
    }[kind]

    call = overtake(mirror, name, granule(mirror, 2), lambda: method.future(request, timeout=PATIENCE_SECONDS))

    with pytest.raises(grpc.RpcError) as refused:
        call.result()
    assert error_code(refused.value) == "WRITE_CONFLICT"
    mirror.check(total(name))


def test_a_change_of_weight_held_at_a_frozen_node_is_refused(cluster, bare):
    frozen, other, _ = cluster.names()
    wait = {"timeout_millis": 1000 * PATIENCE_SECONDS}
    seen = bare.clients.ChangeMembers(client.MembersRequest(**wait)).registry_index
    request = client.MembersRequest(names=[other], weight=3, seen_registry_index=seen, **wait)
    cluster.freeze(frozen)
    try:
        call = bare.clients.ChangeMembers.future(request, timeout=PATIENCE_SECONDS)
        cluster.call("member", "weight", other, 1, node=other).succeeded()
    finally:
        cluster.thaw(frozen)

    assert call.exception() and error_code(call.exception()) == "WRITE_CONFLICT"
    assert bare.clients.ChangeMembers(client.MembersRequest(names=[other], **wait)).nodes[0].weight == 1


@pytest.mark.parametrize("kind", ["compaction", "splitting"])
def test_a_setting_held_at_a_frozen_node_is_refused(cluster, bare, kind):
    frozen, other, _ = cluster.names()
    wait = {"timeout_millis": 1000 * PATIENCE_SECONDS}
    method, request, switch, settings_of = {
        "compaction": (bare.clients.Compaction, compaction.CompactionRequest, "enabled", lambda reply: reply.settings),
        "splitting": (bare.clients.SetSplitting, tile_map.SplittingRequest, "on", lambda reply: reply),
    }[kind]
    seen = settings_of(method(request(**wait)))
    was_on = getattr(seen, switch)
    late = request(change={switch: not was_on, "log_index": seen.log_index}, **wait)
    cluster.freeze(frozen)
    try:
        call = method.future(late, timeout=PATIENCE_SECONDS)
        word = "on" if was_on else "off"
        cluster.call(kind, f"--{word}" if kind == "compaction" else word, node=other).succeeded()
    finally:
        cluster.thaw(frozen)

    assert call.exception() and error_code(call.exception()) == "WRITE_CONFLICT"
    assert getattr(settings_of(method(request(**wait))), switch) == was_on


def test_a_streamed_commit_held_at_a_frozen_node_waits_for_its_clients_word(mirror, cluster):
    mirror.load("held_stream", step(mirror, 1))
    with BareClient(cluster) as bare:
        dataset = describe(bare, "held_stream")
        with Stream(bare, dataset) as stream:
            stream.stage(grid_source(dataset, [T0]), slab(np.full(len(LAT) * len(LON), 3, np.float32)))
            overtake(mirror, "held_stream", step(mirror, 2), stream.confirm)
            assert stream.receive().HasField("staged")
    mirror.check(total("held_stream"))


def test_concurrent_writers_of_one_step_all_succeed_and_say_what_they_replaced(mirror, cluster):
    files = [step(mirror, value) for value in range(6)]
    mirror.create("contended", files[0])

    def write(number):
        options = {"node": cluster.names()[number % 3]}
        if number < len(files):
            return cluster.json("ingest", "contended", files[number], **options) | {"file": files[number]}
        return cluster.json("delete", "contended", "--time", *FIRST_HOUR, **options)

    for receipt in sorted(concurrently(write, range(8), threads=8), key=lambda each: each["version"]):
        if "file" in receipt:
            expected = mirror.reference.ingest("contended", receipt["file"], version=receipt["version"])
            assert receipt["replaced"] == expected["replaced"]
        else:
            mirror.reference.delete("contended", time=FIRST_HOUR, version=receipt["version"])
    mirror.check(total("contended"))
    mirror.ingest("contended", files[0])
    assert "replaced 1 step" in cluster.call("ingest", "contended", files[1]).succeeded().stdout
