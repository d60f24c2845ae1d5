"""sin and cos of finite numbers, by fdlibm's algorithms and in its order of operations, so with its bits.

fdlibm is Copyright (C) 1993-2004 by Sun Microsystems, Inc. Permission to use, copy, modify, and distribute this
software is freely granted, provided that this notice is preserved.
"""

import math
from itertools import count

from .words import from_high_word, high_word, horner

SIN_FIRST = -1.66666666666666324348e-01
SIN_SERIES = (
    8.33333333332248946124e-03,
    -1.98412698298579493134e-04,
    2.75573137070700676789e-06,
    -2.50507602534068634195e-08,
    1.58969099521155010221e-10,
)
COS_SERIES = (
    4.16666666666666019037e-02,
    -1.38888888888741095749e-03,
    2.48015872894767294178e-05,
    -2.75573143513906633035e-07,
    2.08757232129817482790e-09,
    -1.13596475577881948265e-11,
)
# Successive 33-bit pieces of pi / 2, each with all that remains after it.
HALF_PI = (
    (1.57079632673412561417e00, 6.07710050650619224932e-11),
    (6.07710050630396597660e-11, 2.02226624879595063154e-21),
    (2.02226624871116645580e-21, 8.47842766036889956997e-32),
)
DIGIT = 1 << 24


def sin(x):
    return _sin(x, None) if high_word(x) <= 0x3FE921FB else _turned(x, 0)


def cos(x):
    return _cos(x, 0.0) if high_word(x) <= 0x3FE921FB else _turned(x, 1)


def _turned(x, quarter_turns):
    n, head, tail = _reduce(abs(x))
    if x < 0:
        n, head, tail = -n, -head, -tail
    n += quarter_turns
    value = _cos(head, tail) if n & 1 else _sin(head, tail)
    return -value if n & 2 else value


def _sin(x, tail):
    if high_word(x) < 0x3E400000:
        return x
    z = x * x
    v, r = z * x, horner(z, SIN_SERIES)
    return x + v * (SIN_FIRST + z * r) if tail is None else x - ((z * (0.5 * tail - v * r) - tail) - v * SIN_FIRST)


def _cos(x, tail):
    word = high_word(x)
    if word < 0x3E400000:
        return 1.0
    z = x * x
    r = z * horner(z, COS_SERIES)
    quarter = 0.0 if word < 0x3FD33333 else 0.28125 if word > 0x3FE90000 else from_high_word(word - 0x200000)
    return (1 - quarter) - ((0.5 * z - quarter) - (z * r - x * tail))


def _reduce(x):
    """Returns n, and x - n * pi / 2 as a head and a tail."""
    word = high_word(x)
    if word > 0x413921FB:
        return _reduce_large(x)
    if word < 0x4002D97C:
        r, w = x - HALF_PI[0][0], HALF_PI[0][1]
        if word == 0x3FF921FB:
            r, w = r - HALF_PI[1][0], HALF_PI[1][1]
        return 1, r - w, (r - (r - w)) - w
    n = int(x * 6.36619772367581382433e-01 + 0.5)
    r, w = x - n * HALF_PI[0][0], n * HALF_PI[0][1]
    if n >= 32 or word == high_word(n * math.pi / 2):
        for (piece, rest), bits_lost in zip(HALF_PI[1:], (16, 49), strict=True):
            if (word >> 20) - (high_word(r - w) >> 20) <= bits_lost:
                break
            before, r = r, r - n * piece
            w = n * rest - ((before - r) - n * piece)
    return n, r - w, (r - (r - w)) - w


def _reduce_large(x):
    """Payne and Hanek's reduction in 24-bit digits, dropping the same digits of the product as fdlibm does."""
    exponent = math.frexp(x)[1] - 24
    significand = int(math.ldexp(x, 48 - exponent))
    digits = [significand >> shift & DIGIT - 1 for shift in (48, 24, 0)]
    skipped = max(0, (exponent - 3) // 24)
    first_weight = exponent - 24 * (skipped + 1)
    for terms in count(5):
        product = 0
        for i in range(skipped, skipped + terms):
            product = product * DIGIT + sum(d * TWO_OVER_PI[i - j] for j, d in enumerate(digits) if i >= j)
        one = 1 << 24 * (terms - 1) - first_weight
        n = (2 * product + one) // (2 * one)
        fraction = product - n * one
        if abs(fraction) >= DIGIT**4:
            break
    head, tail = _times_half_pi(abs(fraction), first_weight - 24 * (terms - 1))
    return (n, head, tail) if fraction > 0 else (n, -head, -tail)


def _times_half_pi(integer, exponent):
    shifts = range((integer.bit_length() - 1) // 24 * 24, -1, -24)
    digits = [math.ldexp(integer >> shift & DIGIT - 1, exponent + shift) for shift in shifts]
    terms = [_add_up(HALF_PI_DIGITS[k] * digits[i - k] for k in range(min(i, 4) + 1)) for i in range(len(digits))]
    head = _add_up(reversed(terms))
    return head, _add_up([terms[0] - head, *terms[1:]])


def _add_up(terms):
    """Not `sum`, which compensates for rounding since Python 3.12."""
    total = 0.0
    for term in terms:
        total += term
    return total


def _scaled_pi(bits):
    """pi * 2**bits by Machin's formula, wrong only in the last few bits."""

    def arctan_of_inverse(n):
        return sum((-1) ** k * ((1 << bits) // ((2 * k + 1) * n ** (2 * k + 1))) for k in range(bits // 4))

    return 16 * arctan_of_inverse(5) - 4 * arctan_of_inverse(239)


_BITS = 1700
_PI = _scaled_pi(_BITS)
TWO_OVER_PI = [(2 << _BITS + 24 * (i + 1)) // _PI % DIGIT for i in range(66)]
HALF_PI_DIGITS = [math.ldexp((_PI >> _BITS - 22 - 24 * i) % DIGIT, -23 - 24 * i) for i in range(5)]
