"""Pieces made by hand, as in docs/storage-format.md, the retired calls that sent them, and small datasets."""

import struct

import google_crc32c

from .bare import client, model, new_id

HOUR = 3_600_000
BUCKET = 96 * HOUR
T0 = 1_577_836_800_000  # 2020-01-01
PERIOD = model.TimeRangeProto(start=T0 // BUCKET * BUCKET, end=(T0 // BUCKET + 1) * BUCKET)
FIRST_STEP = model.TimeRangeProto(start=T0, end=T0 + 1)
HALO = model.HaloProto(millis=HOUR)
# The trixel that holds `create`'s grid.
HOME = 251
TIMEOUT_MILLIS = 60_000


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def signed(n):
    return varint((n << 1) ^ (n >> 63))


def checksum(data):
    return struct.pack("<I", google_crc32c.value(data))


def block(value):
    """One frame, in which each cell has the value."""
    frame = bytes([0b0100, 0, 0, 0]) + signed(value)
    body = varint(len(frame)) + frame + struct.pack("<i", 0)
    return body + checksum(body)


def piece(values, time=T0):
    """One step, and an owned patch of 2 x 2 cells at the grid's corner. Its layer is the block `values`."""
    patch = bytes([1, 0, 0, 0]) + struct.pack("<I", 0b101) + bytes([2, 0, 2, 0, 1]) + varint(len(values))
    header = bytes([1, 1, 0]) + signed(time) + signed(0) + signed(0) + patch
    return b"TXPC" + struct.pack("<ii", 3, len(header)) + checksum(header) + header + values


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
    return bare.clients.Replicate(replicate_request(ingest, dataset, pieces, batch))


def commit(bare, ingest, dataset, seals, **fields):
    """As a bulk loader did. The call is gone from the protocol, so this writes its fields by hand."""
    manifest = model.IngestManifest(**{"ingest": ingest, "dataset": dataset, "halo": HALO, "steps": [T0]} | fields)
    parts = [(b"\x0a", manifest.SerializeToString()), *((b"\x1a", seal) for seal in seals)]
    request = b"".join(tag + varint(len(part)) + part for tag, part in parts)
    return bare.channel.unary_unary("/trixel.v1.Clients/Commit")(request, timeout=TIMEOUT_MILLIS / 1000)
