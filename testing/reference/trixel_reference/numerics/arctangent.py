"""atan2 of finite numbers, by fdlibm's algorithm and in its order of operations, so with its bits.

fdlibm is Copyright (C) 1993-2004 by Sun Microsystems, Inc. Permission to use, copy, modify, and distribute this
software is freely granted, provided that this notice is preserved.
"""

import math

from .words import high_word, horner

# The arctangents of 1/2, 1, 3/2 and infinity, each with what its rounding lost.
ANCHORS = (
    (4.63647609000806093515e-01, 2.26987774529616870924e-17),
    (7.85398163397448278999e-01, 3.06161699786838301793e-17),
    (9.82793723247329054082e-01, 1.39033110312309984516e-17),
    (1.57079632679489655800e00, 6.12323399573676603587e-17),
)
SERIES = (
    3.33333333333329318027e-01,
    -1.99999999998764832476e-01,
    1.42857142725034663711e-01,
    -1.11111104054623557880e-01,
    9.09088713343650656196e-02,
    -7.69187620504482999495e-02,
    6.66107313738753120669e-02,
    -5.83357013379057348645e-02,
    4.97687799461593236017e-02,
    -3.65315727442169155270e-02,
    1.62858201153657823623e-02,
)
PI_REST = 1.2246467991473531772e-16


def atan2(y: float, x: float) -> float:
    points_west = math.copysign(1, x) < 0
    if y == 0:
        return math.copysign(math.pi if points_west else 0, y)
    if x == 0:
        return math.copysign(math.pi / 2, y)
    steepness = high_word(y) - high_word(x) >> 20
    if steepness > 60:
        angle = math.pi / 2 + PI_REST / 2
    else:
        angle = 0.0 if points_west and steepness < -60 else _atan(abs(y / x))
    return math.copysign(math.pi - (angle - PI_REST) if points_west else angle, y)


def _atan(x: float) -> float:
    if x >= 2.0**66:
        return ANCHORS[3][0] + ANCHORS[3][1]
    if x < 7 / 16:
        return x if x < 2.0**-29 else x - _correction(x)
    if x < 11 / 16:
        (high, low), x = ANCHORS[0], (2 * x - 1) / (2 + x)
    elif x < 19 / 16:
        (high, low), x = ANCHORS[1], (x - 1) / (x + 1)
    elif x < 39 / 16:
        (high, low), x = ANCHORS[2], (x - 1.5) / (1 + 1.5 * x)
    else:
        (high, low), x = ANCHORS[3], -1 / x
    return high - ((_correction(x) - low) - x)


def _correction(x: float) -> float:
    """x - atan(x), for a small x."""
    square = x * x
    fourth = square * square
    return x * (square * horner(fourth, SERIES[::2]) + fourth * horner(fourth, SERIES[1::2]))
