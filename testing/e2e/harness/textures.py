"""Fields with the regularities that a scan's shortcuts rely on, each close to where they stop holding.

`random` is a numpy generator, and a shape is (steps, rows, columns).
"""

import numpy as np

from .files import Stored


def pick(random, choices):
    return choices[random.integers(len(choices))]


def floats(random, shape, zeros):
    """Float32 of which about the share `zeros` is zero."""
    with np.errstate(all="ignore"):
        values = pick(random, [_steady, _steady, _drifting, _fickle, _patchwork, _cancelling])(random, shape)
        values = values.astype(np.float32)
    if zeros:
        values[_blobs(random, shape) < zeros] = 0
    if random.random() < 0.2:
        values[random.random(shape) < 1e-4] = -0.0
    values[_holes(random, shape)] = np.nan
    return values


def doubles(random, shape):
    """Some have no more digits than a float32."""
    values = floats(random, shape, pick(random, [0, 0.85])).astype(np.float64)
    values *= 1 + random.random(shape) * pick(random, [0, 2.0**-50, 2.0**-24])
    return values * pick(random, [1, 1, 2.0**-930, 2.0**890])


def codes(random, shape):
    """To be `packed`."""
    low, high = pick(random, [(-32767, 32768), (0, 3000), (32700, 32768), (-8, 8), (0, 16)])
    values = random.integers(low, high, shape).astype(np.int16)
    values[_blobs(random, shape) < pick(random, [0, 0, 0.85])] = 0
    values[_holes(random, shape)] = -32768
    return values


def packed(random, values):
    """Draws a packing for one file."""
    number = pick(random, [np.float32, np.float64])
    scale = pick(random, [0.01, 1 / 16, -0.003, 1, random.uniform(0.001, 0.02), 1e-20])
    offset = pick(random, [0, 0, 273.15, -100 * scale, random.uniform(-300, 300)])
    return Stored(values, {"scale_factor": number(scale), "add_offset": number(offset), "_FillValue": np.int16(-32768)})


def classes(random, shape, count):
    """A mask, which lacks its higher classes at some steps."""
    counts = np.where(random.random((shape[0], 1, 1)) < 0.8, count, random.integers(1, count + 1, (shape[0], 1, 1)))
    values = np.floor(_blobs(random, shape) * counts).astype(np.float32)
    values[_holes(random, shape)] = np.nan
    return values


def _steady(random, shape):
    kind = pick(random, [_brimming, _brimming, _brimming, _close, _close, _rounded, _rounded, _spread, _any_bits])
    return kind(random, shape)


def _drifting(random, shape):
    exponents = np.cumsum(random.integers(-1, 2, shape[0]) * pick(random, [1, 2, 7]))
    return _steady(random, shape) * 2.0 ** exponents[:, None, None]


def _fickle(random, shape):
    runs = np.split(np.arange(shape[0]), np.flatnonzero(random.random(shape[0]) < 0.2))
    return np.concatenate([_steady(random, (len(run), *shape[1:])) for run in runs])


def _patchwork(random, shape):
    rows, columns = np.ogrid[: shape[1], : shape[2]]
    return np.choose((rows // 45 + columns // 100) % 3, [_steady(random, shape) for _ in range(3)])


def _cancelling(random, shape):
    """Later steps undo the large values of earlier ones, so a bit lost along the way is not hidden by rounding."""
    values = _brimming(random, shape)
    half = shape[0] // 2
    early, late = values[:half], values[half : 2 * half]
    late[...] = np.where(abs(early) > abs(values).max() / 4, -early, early * random.uniform(1, 1.1))
    return values


def _brimming(random, shape):
    """Most are just under a power of two, and the rest so much smaller that sums need about 53 bits."""
    large = 2 - random.random(shape) * pick(random, [2.0**-20, 2.0**-6, 1])
    small = (1 + random.random(shape) * pick(random, [2.0**-18, 1])) * 2.0 ** -random.integers(5, 33)
    values = np.where(random.random(shape) < pick(random, [0.002, 0.05, 0.5]), small, large)
    return values * _signs(random, shape) * 2.0 ** pick(random, [0, 0, 0, 4, -9, 30, -100, -120, 127])


def _close(random, shape):
    """Like temperatures: within a few binades, or a few float32 of a power of two."""
    centre = pick(random, [288, 256, 1, -1024, 101325, 2.0**-126, 2.0**-140, 2.0**127])
    return centre * (1 + random.uniform(-1, 1, shape) * pick(random, [0, 2.0**-21, 0.001, 0.1, 0.5, 0.9, 0.995]))


def _rounded(random, shape):
    step = pick(random, [0.01, 0.01, 1 / 16, 1 / 16, 0.1, 0.001, 0.0001, 2.0**-10, 1, 1])
    lowest, span = pick(random, [0, 0, 27315, 2**24 - 9, 2**31 - 200]), 2 ** pick(random, [2, 4, 8, 13, 16, 24, 31, 40])
    return (lowest + random.integers(0, span, shape)) * step * _signs(random, shape)


def _spread(random, shape):
    if random.random() < 0.4:
        return random.gamma(pick(random, [0.3, 0.5, 2]), 4, shape)
    return random.lognormal(0, pick(random, [0.5, 1, 2, 3, 8]), shape) * _signs(random, shape)


def _any_bits(random, shape):
    """Subnormals alone, or every float32 but NaNs and infinities."""
    bits = random.integers(0, pick(random, [2**5, 2**23, 2**25, 0x7F800000]), shape, np.uint32)
    return bits.view(np.float32) * _signs(random, shape)


def _signs(random, shape):
    return np.where(random.random(shape) < pick(random, [0, 0, 0, 0.001, 0.5, 1]), -1.0, 1.0)


def _holes(random, shape):
    return _blobs(random, shape) < pick(random, [0, 0, 0.001, 0.05, 0.4])


def _blobs(random, shape):
    """Uniform in [0, 1), and constant over slanted boxes of one size."""
    height, width = pick(random, [(1, 1), (3, 7), (3, 7), (9, 21), (50, 110)])
    rows, columns = np.ogrid[: shape[1], : shape[2]]
    coarse = random.random((shape[0], shape[1] // height + 1, sum(shape[1:]) // width + 1))
    return coarse[:, rows // height, (columns + rows // 2) // width]
