"""Sets of numbers, the loop variables that run through them, and groups by value."""

import math
import re
from dataclasses import dataclass
from typing import Any

import numpy as np

from ..cells import Schema
from ..errors import require
from .expressions import AGGREGATES, Variable, parse_expression
from .fields import mapping, number
from .functions import FUNCTIONS
from .time_fields import TIME_FIELDS

_MOST = 1_000_000
_TAKEN = {"lat", "lon", "null", "date", "weight", "and", "or", "not", *TIME_FIELDS}
_TAKEN |= {name for name, _ in [*FUNCTIONS, *AGGREGATES]}


def parse_set(document: Any, schemas: dict[str, Schema]) -> np.ndarray:
    if isinstance(document, list):
        members = [number(each, "a member") for each in document]
    elif ends := re.fullmatch(r"([+-]?\d+) *\.\. *([+-]?\d+)", str(document)):
        members = range(int(ends[1]), int(ends[2]) + 1)
    else:
        alias, _, name = str(document).partition(".")
        require(alias in schemas, f"{document!r} is no set")
        having = [each.further[name] for each in schemas[alias].variables.values() if name in each.further]
        require(having, f"there is no dimension {document!r}")
        members = having[0]
    require(1 <= len(members) <= _MOST, "a set has from 1 to 1,000,000 members")
    require(len(set(members)) == len(members) and np.isfinite(members).all(), "a set has distinct numbers")
    return np.array(members, np.float64) + 0.0


def check_name(name: str) -> None:
    require(re.fullmatch(r"[A-Za-z_]\w*", name, re.ASCII) and name not in _TAKEN, f"{name!r} cannot be a variable")


def parse_loops(document: Any, schemas: dict[str, Schema]) -> dict[str, np.ndarray]:
    for name in mapping(document, "for_each"):
        check_name(name)
    loops = {name: parse_set(members, schemas) for name, members in document.items()}
    require(math.prod(map(len, loops.values())) <= _MOST, "there are too many visits")
    return loops


@dataclass
class By:
    of: object
    labels: np.ndarray
    last_edge: float | None = None  # for bins

    def assign(self, values: np.ndarray) -> np.ndarray:
        """Each value's group, or -1."""
        order = np.argsort(self.labels)
        groups = order[np.searchsorted(self.labels[order], values, side="right") - 1]
        if self.last_edge is None:
            return np.where(self.labels[groups] == values, groups, -1)
        return np.where((self.labels[0] <= values) & (values < self.last_edge), groups, -1)


def parse_by(document: Any, loops: dict[str, np.ndarray], schemas: dict[str, Schema], calendar: Any) -> dict[str, By]:
    require(len(mapping(document, "by")) <= 8, "there are more than 8 of 'by'")
    found = {}
    for name, options in document.items():
        if options == "each":
            require(name in loops, f"{name!r} is no loop variable")
            found[name] = By(Variable(None, name), loops[name])
            continue
        mapping(options, name, required=["of"], optional=("values", "bins"))
        require(len(options) == 2, "give either values or bins")
        of = parse_expression(options["of"], calendar)
        if "values" in options:
            found[name] = By(of, parse_set(options["values"], schemas))
        else:
            require(isinstance(options["bins"], list), "bins are a list")
            edges = np.array([number(edge, "an edge") for edge in options["bins"]])
            require(len(edges) >= 2 and np.all(edges[:-1] < edges[1:]), "the edges must rise")
            found[name] = By(of, edges[:-1], edges[-1])
    return found
