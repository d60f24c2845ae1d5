"""Checked access to the parts of a job's document."""

import math

from ..errors import Refused, require

NUMBER = r"[+-]?[\d.]+([eE][+-]?\d+)?"


def mapping(value, what, *, required=(), optional=None):
    """With `optional`, any other key is refused."""
    require(isinstance(value, dict), f"{what} must be a mapping")
    for key in required:
        require(key in value, f"{what} needs {key!r}")
    for key in value:
        require(optional is None or key in (*required, *optional), f"{what} has an unknown key {key!r}")
    return value


def number(value, what):
    try:
        require(math.isfinite(float(value)), f"{what} must be finite")
    except (TypeError, ValueError) as error:
        raise Refused(f"{what} must be a number") from error
    return float(value)


def whole(value, what, least=-math.inf, greatest=math.inf):
    value = number(value, what)
    require(value == int(value) and least <= value <= greatest, f"{what} must be whole, from {least} to {greatest}")
    return int(value)
