"""Reads the field's four bytes a cell, and does nothing with them."""

from concurrent.futures import ThreadPoolExecutor

import numba

HAS_ANSWER = False


def start(data, field, cores):
    pool = ThreadPoolExecutor(cores)
    steps = [step.ravel().view("u8") for day in data.mapped(field) for step in day]
    return lambda: list(pool.map(_read, steps))


@numba.njit(nogil=True)
def _read(words):
    seen = words[0]
    for index in range(len(words)):
        seen ^= words[index]
    return seen
