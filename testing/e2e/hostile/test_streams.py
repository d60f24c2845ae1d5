"""The streaming ingest call, driven from Python: what it stores, refuses and survives."""

import numpy as np

from harness.bare import BareClient, ingest
from harness.cluster import concurrently
from harness.files import write_grid, write_swath
from harness.streams import Request, Stream, describe, grid_source, slab, swath_source

HOUR = 3_600_000
T0 = 1_451_606_400_000  # 2016-01-01
LAT, LON = np.arange(-85.0, 90, 10), np.arange(-175.0, 180, 10)
CELLS = len(LAT) * len(LON)
END = Request(end=Request.End())


def grid_file(mirror, name, values):
    hours = np.arange(len(values))
    return write_grid(mirror.folder / f"{name}.nc", LAT, LON, hours, {"v": values}, units="hours since 2016-01-01")


def new_grid(mirror, bare, name):
    mirror.create(name, grid_file(mirror, name, np.ones((1, len(LAT), len(LON)), np.float32)))
    return describe(bare, name)


def new_track(mirror, bare, name):
    points = np.zeros(3)
    mirror.create(name, write_swath(mirror.folder / f"{name}.nc", points, points, points, {"v": points.astype("f4")}))
    return describe(bare, name)


def totals(name, **job):
    compute = {"total": f"sum({name}.v)", "cells": f"count({name}.v)", "top": f"max({name}.v)"}
    return {"from": name, "time": ["2016-01-01", "2016-01-02"], "group": {"degrees": 30}, "compute": compute} | job


def record(mirror, name, values, version):
    """Tells the reference what a stream has committed."""
    mirror.reference.ingest(name, grid_file(mirror, f"{name}-{version}", values), version=version)


def constant(value):
    return np.full((1, len(LAT), len(LON)), value, np.float32)


def test_slabs_of_any_size_give_the_cells_that_a_file_would(mirror, bare, random):
    dataset = new_grid(mirror, bare, "sliced")
    values = random.normal(size=(3, len(LAT), len(LON))).astype(np.float32)
    values[random.random(values.shape) < 0.1] = np.nan
    values[0, 0, :2] = np.inf, -np.inf
    slabs = [slab(part) for part in np.split(values.ravel(), [1, 37, CELLS + 5, 3 * CELLS - 1])]

    with Stream(bare, dataset, max_cells=values.size) as stream:
        staged = stream.stage(grid_source(dataset, T0 + HOUR * np.arange(3)), *slabs)
        committed = stream.commit()

    assert (staged.cells, staged.dropped, committed.replaced) == (values.size, 0, 0)
    record(mirror, "sliced", values, committed.version)
    mirror.check(totals("sliced", group={"degrees": 10, "time": "hour"}))


def test_what_is_malformed_is_refused_and_changes_nothing(mirror, bare, cluster):
    grid, track = new_grid(mirror, bare, "strict"), new_track(mirror, bare, "strict_track")
    source, ones, one = grid_source(grid, [T0]), np.ones(CELLS, np.float32), np.ones(1, np.float32)
    point = swath_source(track, "g", 1)
    other = type(grid)()
    other.CopyFrom(grid)
    other.variables[0].units = "furlongs"
    scaled = slab(ones[1:])
    scaled.slab.layers[0].scale = 2
    endless = slab(ones)
    endless.slab.layers[0].scale = float("nan")
    # A Zstandard frame of 1,000 blocks, each a run of 128 KiB.
    bomb = b"\x28\xb5\x2f\xfd\x00\x58" + b"\x02\x00\x10\x00" * 999 + b"\x03\x00\x10\x00"
    cases = {
        "a slab before any source": (grid, [slab(ones)], "BAD_ARGUMENT"),
        "too few cells": (grid, [source, slab(ones[1:])], "BAD_ARGUMENT"),
        "too many cells": (grid, [source, slab(np.ones(CELLS + 1, np.float32))], "BAD_ARGUMENT"),
        "a slab too many": (grid, [source, slab(ones), slab(ones)], "BAD_ARGUMENT"),
        "a false count": (grid, [source, slab(one, cells=CELLS)], "BAD_ARGUMENT"),
        "a vast count": (grid, [source, slab(one, cells=2**31 - 1)], "BAD_ARGUMENT"),
        "two layers": (grid, [source, slab(ones, ones)], "BAD_ARGUMENT"),
        "packing that changes": (grid, [source, slab(one), scaled], "BAD_ARGUMENT"),
        "packing that is no number": (grid, [source, endless], "BAD_ARGUMENT"),
        "not compressed": (grid, [source, slab(ones, is_compressed=True)], "BAD_ARGUMENT"),
        "a bomb": (grid, [source, slab(np.frombuffer(bomb, "u1"), cells=CELLS, is_compressed=True)], "BAD_ARGUMENT"),
        "another shape": (grid, [grid_source(grid, [T0], rows=36, columns=18), slab(ones)], "BAD_ARGUMENT"),
        "no schema": (grid, [grid_source(grid, [T0], schema=None), slab(ones)], "BAD_ARGUMENT"),
        "other units": (grid, [grid_source(other, [T0]), slab(ones)], "SCHEMA_MISMATCH"),
        "a step twice": (grid, [source, slab(ones), source, slab(ones)], "BAD_FILE"),
        "steps out of order": (grid, [grid_source(grid, [T0 + 1, T0]), slab(ones), slab(ones)], "BAD_ARGUMENT"),
        "the end of time": (grid, [grid_source(grid, [2**63 - 1]), slab(ones)], "BAD_ARGUMENT"),
        "unwanted bounds": (grid, [grid_source(grid, [T0], bounds=bytes(16)), slab(ones)], "BAD_ARGUMENT"),
        "a million steps": (grid, [grid_source(grid, np.arange(900_000))], "BAD_ARGUMENT"),
        "beyond a pole": (track, [point, slab(one, lat=[90_000_001], lon=[0], times=[T0])], "BAD_ARGUMENT"),
        "not wrapped": (track, [point, slab(one, lat=[0], lon=[180_000_000], times=[T0])], "BAD_ARGUMENT"),
        "a point without a time": (track, [point, slab(one, lat=[0], lon=[0])], "BAD_ARGUMENT"),
        "a vast row": (track, [swath_source(track, "g", 2**30, columns=2**30)], "BAD_ARGUMENT"),
        "vastly many rows": (track, [swath_source(track, "g", 2**31 - 1)], "BAD_ARGUMENT"),
    }
    version = cluster.status()["version"]

    codes = {}
    for name, (dataset, requests, _) in cases.items():
        with Stream(bare, dataset) as stream:
            stream.send(*requests, END)
            codes[name] = stream.failure()[0]

    assert codes == {name: code for name, (_, _, code) in cases.items()}
    assert cluster.status()["version"] == version


def test_a_curvilinear_grid_must_have_its_datasets_positions_at_every_step(mirror, bare):
    lat, lon = np.array([[10.0, 11.0], [12.0, 13.5]]), np.array([[20.0, 21.5], [20.5, 22.0]])
    values = np.ones((1, 2, 2), np.float32)
    mirror.create("curved", write_grid(mirror.folder / "curved.nc", lat, lon, [0], {"v": values}))
    dataset = describe(bare, "curved")
    source = grid_source(dataset, [T0, T0 + HOUR], rows=2, columns=2)
    honest, moved = (slab(values, lat=lat * 1e6 + shift, lon=lon * 1e6) for shift in (0, 1))

    with Stream(bare, dataset) as stream:
        assert stream.stage(source, honest, honest).cells == 8
    with Stream(bare, dataset) as stream:
        stream.send(source, honest, moved, END)
        assert stream.failure()[0] == "SCHEMA_MISMATCH"


def test_an_ingest_that_fails_over_takes_effect_once(mirror, bare, cluster):
    dataset = new_grid(mirror, bare, "once")
    cells = grid_source(dataset, [T0]), slab(constant(1))
    with BareClient(cluster, cluster.names()[1]) as other:
        with Stream(bare, dataset) as first:
            attempt = first.stage(*cells).attempt
            version = first.commit().version
        with Stream(other, dataset, earlier_attempt=attempt) as second:
            assert second.receive().committed == ingest.IngestReply.Committed(version=version)
        record(mirror, "once", constant(1), version)
        with Stream(other, new_grid(mirror, bare, "unrelated"), earlier_attempt=attempt) as unrelated:
            assert unrelated.failure()[0] == "BAD_ARGUMENT"

        with Stream(bare, dataset) as slow:
            attempt = slow.stage(grid_source(dataset, [T0]), slab(constant(2))).attempt
            with Stream(other, dataset, earlier_attempt=attempt) as second:
                assert second.receive().HasField("accepted")
            slow.confirm()
            assert slow.failure()[0] == "STALE_INGEST"

    mirror.check(totals("once"))


def test_a_commit_that_was_overtaken_needs_its_client_again(mirror, bare):
    dataset = new_grid(mirror, bare, "overtaken")
    with Stream(bare, dataset, max_cells=CELLS) as old:
        old.stage(grid_source(dataset, [T0]), slab(constant(1)))
        mirror.ingest("overtaken", grid_file(mirror, "newer", constant(2)))
        old.confirm()
        assert old.receive().HasField("staged")
        mirror.check(totals("overtaken"))
        committed = old.commit()

    assert committed.replaced == 1
    record(mirror, "overtaken", constant(1), committed.version)
    mirror.check(totals("overtaken"))


def test_a_commit_sent_twice_does_not_answer_the_next_question(mirror, bare):
    dataset = new_grid(mirror, bare, "doubled")
    with Stream(bare, dataset, max_cells=CELLS) as old:
        old.stage(grid_source(dataset, [T0]), slab(constant(1)))
        mirror.ingest("doubled", grid_file(mirror, "doubled-newer", constant(2)))
        old.confirm()
        old.confirm()
        assert old.receive().HasField("staged")
        assert old.failure()[0] == "BAD_ARGUMENT"
    mirror.check(totals("doubled"))


def test_a_stalled_client_gives_way_to_other_ingests(mirror, bare, cluster):
    """An ingest of so many files does not declare its size, and so needs the memory that the stalled one has."""
    dataset = new_grid(mirror, bare, "stalled")
    files = [
        write_grid(
            mirror.folder / f"late{hour}.nc", LAT, LON, [hour], {"v": constant(3)}, units="hours since 2016-01-01"
        )
        for hour in range(257)
    ]
    with Stream(bare, dataset) as stalled:
        assert stalled.receive().HasField("accepted")
        mirror.ingest("stalled", *files, node=cluster.names()[0], timeout="5m")
        assert stalled.failure()[0] == "OVERLOADED"
    mirror.check(totals("stalled", time=["2016-01-01", "2016-02-01"]))


def test_points_scattered_over_millennia_are_refused_before_they_fill_the_heap(mirror, bare, random, assert_healthy):
    dataset = new_track(mirror, bare, "scattered")
    count, slabs = 200_000, 10

    def points():
        lat, lon = (random.integers(-limit, limit, count) for limit in (90_000_000, 180_000_000))
        return slab(np.ones(count, np.float32), lat=lat, lon=lon, times=random.integers(0, 2**50, count))

    with Stream(bare, dataset) as stream:
        stream.send(swath_source(dataset, "g", count * slabs), *(points() for _ in range(slabs)), END)
        assert stream.failure()[0] == "LIMIT_EXCEEDED"
    assert_healthy()


def test_many_large_ingests_at_one_node_take_turns(mirror, cluster, random, assert_healthy):
    lat, lon = np.arange(-89.875, 90, 0.25), np.arange(-179.875, 180, 0.25)
    files = [
        write_grid(
            mirror.folder / f"crowd{day}.nc",
            lat,
            lon,
            24 * day + np.arange(4),
            {"v": random.random((4, len(lat), len(lon)))},
            units="hours since 2016-01-01",
        )
        for day in range(6)
    ]
    mirror.create("crowd", files[0])

    concurrently(lambda file: mirror.ingest("crowd", file, node=cluster.names()[0], timeout="10m"), files)

    mirror.check(totals("crowd", region={"south": -10, "north": 10, "west": 170, "east": -170}))
    assert_healthy()
