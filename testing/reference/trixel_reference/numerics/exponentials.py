"""exp, log and pow of finite numbers, by fdlibm's algorithms and in its order of operations, so with its bits.

fdlibm is Copyright (C) 1993-2004 by Sun Microsystems, Inc. Permission to use, copy, modify, and distribute this
software is freely granted, provided that this notice is preserved.
"""

import math

from .words import from_high_word, high_word, horner, without_low_word

LN2_HIGH, LN2_LOW = 6.93147180369123816490e-01, 1.90821492927058770002e-10
INVERSE_LN2 = 1.44269504088896338700e00
EXP_SERIES = (
    1.66666666666666019037e-01,
    -2.77777777770155933842e-03,
    6.61375632143793436117e-05,
    -1.65339022054652515390e-06,
    4.13813679705723846039e-08,
)
LOG_ODD = (6.666666666666735130e-01, 2.857142874366239149e-01, 1.818357216161805012e-01, 1.479819860511658591e-01)
LOG_EVEN = (3.999999999940941908e-01, 2.222219843214978396e-01, 1.531383769920937332e-01)
POW_SERIES = (
    5.99999999999994648725e-01,
    4.28571428578550184252e-01,
    3.33333329818377432918e-01,
    2.72728123808534006489e-01,
    2.30660745775561754067e-01,
    2.06975017800338417784e-01,
)


def exp(x):
    if x > 7.09782712893383973096e02:
        return math.inf
    if x < -7.45133219101941108420e02:
        return 0.0
    word = high_word(x)
    if word < 0x3E300000:
        return 1 + x
    if word <= 0x3FD62E42:
        c = x - x * x * horner(x * x, EXP_SERIES)
        return 1 - ((x * c) / (c - 2) - x)
    k = int(math.copysign(1, x) if word < 0x3FF0A2B2 else INVERSE_LN2 * x + math.copysign(0.5, x))
    high, low = x - k * LN2_HIGH, k * LN2_LOW
    x = high - low
    c = x - x * x * horner(x * x, EXP_SERIES)
    return _scale(1 - ((low - (x * c) / (2 - c)) - high), k)


def log(x):
    if x <= 0:
        return math.nan
    x, k = _normalise(x)
    word = high_word(x) & 0xFFFFF
    if (word + 0x95F64) & 0x100000:
        x, k = x / 2, k + 1
    f = x - 1
    if (word + 2) & 0xFFFFF < 3:
        r = f * f * (0.5 - 0.33333333333333333 * f)
        return k * LN2_HIGH - ((r - k * LN2_LOW) - f)
    s = f / (2 + f)
    z = s * s
    w = z * z
    r = z * horner(w, LOG_ODD) + w * horner(w, LOG_EVEN)
    if (word - 0x6147A) | (0x6B851 - word) > 0:
        half_square = 0.5 * f * f
        return k * LN2_HIGH - ((half_square - (s * (half_square + r) + k * LN2_LOW)) - f)
    return k * LN2_HIGH - ((s * (f - r) - k * LN2_LOW) - f)


def power(x, y):
    if y == 0:
        return 1.0
    if x == 0:
        return 0.0 if y > 0 else math.inf
    if x < 0 and y != math.floor(y):
        return math.nan
    if y in (1, -1, 2, 0.5):
        return x if y == 1 else 1 / x if y == -1 else x * x if y == 2 else math.sqrt(x)
    sign = -1.0 if x < 0 and y % 2 == 1 else 1.0
    x = abs(x)
    if x == 1:
        return sign
    is_huge = high_word(y) > 0x41E00000
    if is_huge and not 0x3FEFFFFF <= high_word(x) <= 0x3FF00000:
        return sign * (math.inf if (x > 1) == (y > 0) else 0.0)
    t1, t2 = _log2_near_one(x) if is_huge else _log2(x)
    y1 = without_low_word(y)
    return sign * _exp2(y1 * t1, (y - y1) * t1 + y * t2)


def _log2_near_one(x):
    t = x - 1
    w = (t * t) * (0.5 - t * (0.3333333333333333333333 - t * 0.25))
    u = 1.44269502162933349609e00 * t
    v = t * 1.92596299112661746887e-08 - w * INVERSE_LN2
    t1 = without_low_word(u + v)
    return t1, v - (t1 - u)


def _log2(x):
    """As a short head and a tail."""
    x, n = _normalise(x)
    word = high_word(x) & 0xFFFFF
    k = int(0x3988E < word < 0xBB67A)
    if word >= 0xBB67A:
        x, n = x / 2, n + 1
    base, base_high, base_low = (1.5, 5.84962487220764160156e-01, 1.35003920212974897128e-08) if k else (1.0, 0.0, 0.0)
    u, v = x - base, 1 / (x + base)
    s = u * v
    s_high = without_low_word(s)
    t_high = from_high_word(((high_word(x) >> 1) | 0x20000000) + 0x80000 + (k << 18))
    s_low = v * ((u - s_high * t_high) - s_high * (x - (t_high - base)))
    s2 = s * s
    r = s2 * s2 * horner(s2, POW_SERIES) + s_low * (s_high + s)
    s2 = s_high * s_high
    t_high = without_low_word(3 + s2 + r)
    u, v = s_high * t_high, s_low * t_high + (r - ((t_high - 3) - s2)) * s
    p_high = without_low_word(u + v)
    z_high = 9.61796700954437255859e-01 * p_high
    z_low = -7.02846165095275826516e-09 * p_high + (v - (p_high - u)) * 9.61796693925975554329e-01 + base_low
    t1 = without_low_word(((z_high + z_low) + base_high) + n)
    return t1, z_low - (((t1 - n) - base_high) - z_high)


def _exp2(high, low):
    z = low + high
    if not math.isfinite(z):
        return math.inf if high > 0 else 0.0
    if z > 1024 or (z == 1024 and low + 8.0085662595372944372e-17 > z - high):
        return math.inf
    if z < -1075 or (z == -1075 and low <= z - high):
        return 0.0
    n = int(math.copysign(math.floor(abs(z) + 0.5), z)) if high_word(z) > 0x3FE00000 else 0
    high -= n
    t = without_low_word(low + high)
    u = t * 6.93147182464599609375e-01
    v = (low - (t - high)) * 6.93147180559945286227e-01 + t * -1.90465429995776804525e-09
    z = u + v
    w = v - (z - u)
    t1 = z - z * z * horner(z * z, EXP_SERIES)
    return _scale(1 - (((z * t1) / (t1 - 2) - (w + z * w)) - z), n)


def _normalise(x):
    """Returns m in [1, 2) and k, with x = m * 2**k."""
    fraction, exponent = math.frexp(x)
    return 2 * fraction, exponent - 1


def _scale(x, exponent):
    try:
        return math.ldexp(x, exponent)
    except OverflowError:
        return math.inf
