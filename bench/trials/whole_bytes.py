"""Bits a cell of three real fields in blocks of 32 x 64 cells, if codes were whole bytes or places in a dictionary.

A model: every cell as a code, and zstd over a block, with 32 bytes for its headers.
"""

import sys

import netCDF4
import numpy as np
from numcodecs import Zstd

FIELDS = {
    "Stage IV": ("test_stageiv_xyt.nc", "Total_precipitation_surface_1_Hour_Accumulation"),
    "cloud type": ("SAFNWC_MSG3_CT___201304290415_BEL_________.h5", "CT"),
    "AMSR2 rain": ("SS_AMSR2-L2B_v08_r38622-v02.0-fv01.0.nc", "rain_rate"),
}


def blocks(values):
    for row in range(0, values.shape[1], 32):
        for column in range(0, values.shape[2], 64):
            yield values[:32, row : row + 32, column : column + 64].ravel()


def as_bytes(block):
    return Zstd(1).encode(block.tobytes())


def by_dictionary(block):
    words, places = np.unique(block, return_inverse=True)
    return Zstd(1).encode(words.tobytes() + places.astype(np.uint8 if len(words) <= 256 else np.uint16).tobytes())


for name, (file, variable) in FIELDS.items():
    source = netCDF4.Dataset(f"{sys.argv[1]}/{file}")
    source.set_auto_maskandscale(False)
    values = source[variable][...]
    values = values.reshape(-1, *values.shape[-2:])
    sizes = [sum(len(way(block)) + 32 for block in blocks(values)) for way in (as_bytes, by_dictionary)]
    print(name, values.shape, [round(8 * size / values.size, 2) for size in sizes])
