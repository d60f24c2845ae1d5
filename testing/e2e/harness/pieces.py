"""Pieces made by hand, as in docs/storage-format.md, and the calls of a `BareClient` that ingest them."""

import struct

import google_crc32c

from .bare import client, model, new_id

HOUR = 3_600_000
BUCKET = 96 * HOUR
T0 = 1_577_836_800_000  # 2020-01-01
PERIOD = model.TimeRangeProto(start=T0 // BUCKET * BUCKET, end=(T0 // BUCKET + 1) * BUCKET)
FIRST_STEP = model.TimeRangeProto(start=T0, end=T0 + 1)
HALO = model.HaloProto(millis=HOUR)
# The trixel that holds `create`'s grid, and one that does not.
HOME, FAR = 251, 128
TIMEOUT_MILLIS = 60_000


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def signed(n):
    return varint((n << 1) ^ (n >> 63))


def checksum(data):
    return struct.pack("<I", google_crc32c.value(data))


def block(base, width=0, offsets=b"", top=0):
    """One frame: each cell is `base` plus an offset of `width` bits. `top` claims to bound the offsets."""
    frame = bytes([0b0100, width, 0, top]) + signed(base) + offsets
    body = varint(len(frame)) + frame + struct.pack("<i", 0)
    return body + checksum(body)


def piece(values, rows=2, columns=2, time=T0, layers=1, copies=1):
    """One step, and an owned patch of up to 32 x 64 cells at the grid's corner. Every layer is the block `values`."""
    shape = struct.pack("<I", 1 | 1 << rows % 32) + bytes([1, 0] if columns == 64 else [2, 0, columns, 0])
    patch = bytes([1, 0, 0, 0]) + shape + varint(layers) + varint(len(values)) * layers
    header = bytes([1, 1, 0]) + signed(time) + signed(0) + signed(0) + patch * copies
    return b"TXPC" + struct.pack("<ii", 3, len(header)) + checksum(header) + header + values * layers * copies


def tiles(trixels):
    runs = [number for trixel in sorted(trixels) for number in (trixel, 1)]
    return model.TileSetProto(periods=[model.TileSetProto.Period(period=PERIOD, runs=runs)])


def parcel(ingest, pieces, batch=0):
    """`pieces` maps trixels to bytes."""
    entries = [
        client.TilePiece(tile=model.TileProto(trixel=trixel, period=PERIOD), piece=data)
        for trixel, data in pieces.items()
    ]
    return client.Parcel(batch=model.BatchIdProto(ingest=ingest, number=batch), pieces=entries)


def create_grid(bare, name, latitudes, longitudes, variables, halo=HALO):
    """A dataset of instants, with its axes in microdegrees."""
    dataset = model.DatasetProto(
        name=name,
        timing="INSTANTS",
        calendar="STANDARD",
        halo=halo,
        ingest_halo=halo,
        rectilinear={"latitudes": latitudes, "longitudes": longitudes},
        variables=variables,
    )
    bare.clients.CreateDataset(client.CreateRequest(id=new_id(), dataset=dataset, timeout_millis=TIMEOUT_MILLIS))


def create(bare, name, rows=2, columns=2, layers=1):
    """A grid within `HOME`, of up to 32 x 64 cells. Its first variable is `v`."""
    latitudes = [10_000_000 + 1000 * row for row in range(rows)]
    longitudes = [20_000_000 + 1000 * column for column in range(columns)]
    create_grid(bare, name, latitudes, longitudes, [{"name": f"v{layer or ''}"} for layer in range(layers)])


def replicate_request(ingest, dataset, pieces, batch=0, halo=HALO):
    cut = model.CutProto(dataset=dataset, halo=halo)
    return client.ReplicateRequest(parcel=parcel(ingest, pieces, batch), cut=cut, timeout_millis=TIMEOUT_MILLIS)


def replicate(bare, ingest, dataset, pieces, batch=0):
    """Returns the seal."""
    return bare.clients.Replicate(replicate_request(ingest, dataset, pieces, batch)).seal


def commit_request(ingest, dataset, seals, **fields):
    """`fields` are the manifest's."""
    manifest = {"ingest": ingest, "dataset": dataset, "halo": HALO, "steps": [T0]} | fields
    return client.CommitRequest(manifest=manifest, seals=seals, timeout_millis=TIMEOUT_MILLIS)


def commit(bare, ingest, dataset, seals, **fields):
    """Returns the version."""
    return bare.clients.Commit(commit_request(ingest, dataset, seals, **fields)).version


def store(bare, dataset, pieces):
    """Creates a dataset and ingests a piece for each trixel. Returns the ingest's id and version."""
    ingest = new_id()
    create(bare, dataset)
    return ingest, commit(bare, ingest, dataset, [replicate(bare, ingest, dataset, pieces)])
