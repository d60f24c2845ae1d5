"""Small datasets within one tile, made through the bare client."""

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
