"""Random variables that are awkward to decode and to add up."""

import numpy as np

from .files import Stored

NAMES = ("wide", "rate", "packed", "flag")


def random_fields(random, shape):
    return {name: make(random, shape) for name, make in zip(NAMES, (wide, rate, packed, flag), strict=True)}


def wide(random, shape):
    """Sixty orders of magnitude, with large values that cancel: sums in plain doubles come out wrong."""
    values = random.normal(size=shape) * 10.0 ** random.integers(-30, 8, shape)
    values = _sprinkle(random, values, [1e30, -1e30, 1e16, -1e16], 0.2)
    return Stored(_sprinkle(random, values, [np.nan, np.inf, -np.inf, -0.0, 5e-324, 9.969209968386869e36], 0.05))


def rate(random, shape):
    values = _sprinkle(random, random.gamma(0.5, 4, shape).astype(np.float32), [0], 0.4)
    attributes = {"units": "mm/h", "_FillValue": np.float32(-9999.9), "missing_value": np.float32(-1)}
    return Stored(_sprinkle(random, values, [-9999.9, -1], 0.08), attributes)


def packed(random, shape):
    """Each file has a packing of its own."""
    number = [np.float32, np.float64][random.integers(2)]
    attributes = {
        "units": "K",
        "scale_factor": number(random.uniform(0.001, 0.02)),
        "add_offset": number(random.uniform(250, 300)),
        "_FillValue": np.int16(-32768),
        "valid_range": np.int16([-3000, 3000]),
    }
    values = random.integers(-3100, 3100, shape).astype(np.int16)
    return Stored(_sprinkle(random, values, [-32768, -3001, -3000, 3000, 3001], 0.05), attributes)


def flag(random, shape):
    values = _sprinkle(random, random.integers(-128, 128, shape).astype(np.int8), [0, 1, -1], 0.5)
    return Stored(values, {"_Unsigned": "true", "_FillValue": np.int8(-1)})


def _sprinkle(random, values, specials, share):
    chosen = random.random(values.shape) < share
    values[chosen] = random.choice(specials, chosen.sum())
    return values
