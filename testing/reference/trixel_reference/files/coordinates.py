"""Finds a file's latitude and longitude."""

import re

from ..errors import require


def named(variables, name):
    found = [v for v in variables if v.path == name.strip("/")] or [v for v in variables if v.name == name]
    require(len(found) == 1, f"the file has {len(found)} variables named {name!r}")
    return found[0]


def find_position(variables, hint, standard_name, direction, wanted=None):
    if hint:
        return named(variables, hint)
    units = re.compile(f"degrees?_?({direction}|{direction[0]})", re.IGNORECASE)
    found = [
        v
        for v in without_bounds(variables)
        if units.fullmatch(v.text("units")) or v.text("standard_name") == standard_name
    ]
    found = [v for v in found if v.dimensions] or found
    if len(found) > 1:
        data = [named(variables, name) for name in wanted or ()] or variables
        votes = {position: sum(_names(variable, position) for variable in data) for position in found}
        found = [position for position in found if votes[position] == max(votes.values())]
    require(len(found) == 1, f"the file has {len(found)} candidates for {standard_name}")
    return found[0]


def _names(variable, position):
    """Whether the variable has it as an axis, or lists it among its coordinates."""
    group = variable.path.removesuffix(variable.name)
    listed = [name.lstrip("/") for name in variable.text("coordinates").split()]
    is_listed = any(position.path in (name, group + name) for name in listed)
    return variable is not position and (is_listed or position.name in variable.dimensions)


def without_bounds(variables):
    bounds = {v.text("bounds") for v in variables}
    return [v for v in variables if v.name not in bounds]
