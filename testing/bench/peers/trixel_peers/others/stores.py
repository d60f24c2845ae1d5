"""The data as Zarr, in the chunks and codecs that were fastest (journal/measurements/peers.md)."""

import numcodecs
import numpy as np
import xarray as xr
import zarr

from ..data import CLOUD, DENSE, HOURS, PACKED, RAIN, SHOWERS, SKY, SURFACE, TEMPERATURE, in_parallel

# What lz4hc writes is faster to read than what lz4 does.
LZ4 = numcodecs.Blosc("lz4hc", 9, numcodecs.Blosc.NOSHUFFLE)
# Without a shuffle, lz4 cannot shrink a dense field at all.
SHUFFLED_LZ4 = numcodecs.Blosc("lz4hc", 5, numcodecs.Blosc.SHUFFLE)
CODECS = dict.fromkeys((RAIN, CLOUD, SHOWERS, SKY), LZ4) | dict.fromkeys(
    (DENSE, PACKED, SURFACE, TEMPERATURE), SHUFFLED_LZ4
)
ZSTD_ROWS = 180
SHARD_ROWS = 360


def zarr_store(data, field, rows):
    """In chunks of whole rows, so that no group lies in two."""
    codec = CODECS[field]

    def make(path):
        days = [xr.open_dataset(file, chunks={}, mask_and_scale=False) for file in data.files(field)]
        whole = xr.concat(days, "time").chunk(time=HOURS, lat=rows, lon=-1).drop_encoding()
        encoding = {field.variable: {"compressors": [codec]}}
        whole.to_zarr(path, zarr_format=2, encoding=encoding, write_empty_chunks=True)

    return data.prepared(f"{field.name}-{data.days}d-{HOURS}x{rows}-{_name(codec)}.zarr", make)


def sharded_store(data, field, rows):
    """A Zarr 3 array in chunks of an hour, which fit a core's cache. A file holds many of them."""
    codec, (all_rows, columns) = CODECS[field], field.grid.shape
    shuffle = "shuffle" if codec.shuffle else "noshuffle"

    def make(path):
        array = zarr.create_array(
            path,
            shape=(data.days * HOURS, all_rows, columns),
            dtype=field.dtype,
            chunks=(1, rows, columns),
            shards=(HOURS, SHARD_ROWS, columns),
            compressors=zarr.codecs.BloscCodec(cname=codec.cname, clevel=codec.clevel, shuffle=shuffle),
            config={"write_empty_chunks": True},
        )
        for day, values in enumerate(data.mapped(field)):
            array[day * HOURS : (day + 1) * HOURS] = values

    return data.prepared(f"{field.name}-{data.days}d-1x{rows}-in-{SHARD_ROWS}-{_name(codec)}.zarr", make)


def _name(codec):
    return "-".join(str(value) for value in codec.get_config().values())


def zstd_bytes(data, field):
    """The size of the chunks of a Zarr store with zstd at its default level, shuffled or not, whichever is less."""

    def sizes(day):
        starts = range(0, day.shape[1], ZSTD_ROWS)
        chunks = (np.ascontiguousarray(day[hour, row : row + ZSTD_ROWS]) for hour in range(HOURS) for row in starts)
        codecs = numcodecs.Zstd(3), numcodecs.Blosc("zstd", 3, numcodecs.Blosc.SHUFFLE)
        return np.sum([[len(codec.encode(chunk)) for codec in codecs] for chunk in chunks], axis=0)

    def make(path):
        path.write_text(str(np.sum(in_parallel(sizes, data.mapped(field)), axis=0).min()))

    return int(data.prepared(f"{field.name}-{data.days}d-zstd-bytes.txt", make).read_text())
