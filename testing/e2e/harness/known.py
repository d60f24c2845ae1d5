"""Tests of the bugs that are still open. Each asserts the right behaviour, and is expected to fail."""

import pytest


class BrokenPromise(Exception):
    """No AssertionError, so that a set-up that fails is never taken for the bug."""


def known_bug(number, *, strict=True):
    """Marks a test whose `promise` is broken today. Once that is kept, the test fails until this mark is removed."""
    return pytest.mark.xfail(reason=f"{number}, a known issue in README.md", raises=BrokenPromise, strict=strict)


def promise(is_kept, seen):
    if not is_kept:
        raise BrokenPromise(str(seen))
