"""The two 32-bit words of a float64, which fdlibm's algorithms are stated in, and their polynomials."""

import struct


def high_word(x):
    """Without the sign."""
    return struct.unpack(">I", struct.pack(">d", x)[:4])[0] & 0x7FFFFFFF


def from_high_word(word):
    return struct.unpack(">d", struct.pack(">II", word, 0))[0]


def without_low_word(x):
    return struct.unpack(">d", struct.pack(">d", x)[:4] + bytes(4))[0]


def horner(x, coefficients):
    """c0 + x * (c1 + x * (c2 + ...))"""
    total = coefficients[-1]
    for coefficient in reversed(coefficients[:-1]):
        total = coefficient + x * total
    return total
