"""Zarr's chunks without its library: their shards are mapped, and compiled code hands Blosc their addresses."""

import ctypes

import numba
import numcodecs.blosc
import numpy as np
import zarr

INDEX_CHECKSUM_BYTES = 4

# The C library that numcodecs is built with.
_decompress = ctypes.CDLL(numcodecs.blosc.__file__).blosc_decompress_ctx
_decompress.argtypes = ctypes.c_size_t, ctypes.c_size_t, ctypes.c_size_t, ctypes.c_int
_decompress.restype = ctypes.c_int


class MappedChunks:
    """`addresses` is by the chunks' hours and rows, and is good for as long as this object lives."""

    def __init__(self, store):
        array = zarr.open_array(store)
        self._shards = []
        self._chunks_in_shard = np.floor_divide(array.shards, array.chunks)[:2]
        days, bands, _ = (-(-whole // part) for whole, part in zip(array.shape, array.shards, strict=True))
        self.addresses = np.block([[self._map(store / f"c/{d}/{b}/0") for b in range(bands)] for d in range(days)])

    def _map(self, path):
        shard = np.memmap(path, "u1", "r")
        self._shards.append(shard)
        # A shard ends with each chunk's offset and length.
        index = shard[:-INDEX_CHECKSUM_BYTES][-16 * self._chunks_in_shard.prod() :].view("<u8")
        return index[::2].reshape(self._chunks_in_shard) + np.uint64(shard.ctypes.data)


@numba.njit(nogil=True)
def decode(address, into):
    if _decompress(address, into.ctypes.data, into.nbytes, 1) != into.nbytes:
        raise ValueError("A chunk is damaged. Delete the prepared data.")
