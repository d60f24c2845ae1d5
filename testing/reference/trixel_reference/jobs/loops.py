"""Sets of numbers, the loop variables that run through them, and groups by value."""

import math
import re
from dataclasses import dataclass
from typing import Any

import numpy as np

from ..cells import Schema
from ..errors import require
from ..units import scale_of
from .expressions import AGGREGATES, Variable, parse_expression
from .fields import NUMBER, mapping, number
from .functions import FUNCTIONS
from .labels import Labels, Loop
from .time_fields import TIME_FIELDS

_MOST = 1_000_000
_TAKEN = {"lat", "lon", "null", "date", "weight", "and", "or", "not", *TIME_FIELDS}
_TAKEN |= {name for name, _ in [*FUNCTIONS, *AGGREGATES]}


def parse_set(document: Any, schemas: dict[str, Schema]) -> Labels:
    meaning = None
    if isinstance(document, list) and not all(re.fullmatch(NUMBER, str(each)) for each in document):
        document = {"labels": document}
    if isinstance(document, dict):
        if "labels" in document:
            meaning = [str(each) for each in mapping(document, "a set", optional=("labels", "values"))["labels"]]
            document = {"values": range(len(meaning))} | document
            require(len(set(meaning)) == len(meaning) == len(document["values"]), "a set has distinct labels")
        else:
            units = mapping(document, "a set", required=("values", "units"), optional=())["units"]
            meaning = units if scale_of(str(units)) else None
        members = [number(each, "a member") for each in document["values"]]
    elif isinstance(document, list):
        members = [number(each, "a member") for each in document]
    elif ends := re.fullmatch(r"([+-]?\d+) *\.\. *([+-]?\d+)", str(document)):
        members = range(int(ends[1]), int(ends[2]) + 1)
    else:
        alias, _, name = str(document).partition(".")
        require(alias in schemas, f"{document!r} is no set")
        having = [Labels.of(each, name) for each in schemas[alias].variables.values() if name in each.further]
        require(having, f"there is no dimension {document!r}")
        members, meaning = having[0].numbers, having[0].meaning
    require(1 <= len(members) <= _MOST, "a set has from 1 to 1,000,000 members")
    require(len(set(members)) == len(members) and np.isfinite(members).all(), "a set has distinct numbers")
    return Labels(tuple(np.array(members, np.float64) + 0.0), meaning)


def check_name(name: str) -> None:
    require(re.fullmatch(r"[A-Za-z_]\w*", name, re.ASCII) and name not in _TAKEN, f"{name!r} cannot be a variable")


def parse_loops(document: Any, schemas: dict[str, Schema]) -> dict[str, Loop]:
    for name in mapping(document, "for_each"):
        check_name(name)
    loops = {
        name: Loop(parse_set(members, schemas), is_of_a_dimension=isinstance(members, str) and ".." not in members)
        for name, members in document.items()
    }
    require(math.prod(len(each.members.numbers) for each in loops.values()) <= _MOST, "there are too many visits")
    return loops


@dataclass
class By:
    of: object
    labels: np.ndarray
    last_edge: float | None = None  # for bins
    meaning: str | list[str] | None = None  # the labels' units, or the text of each

    def take_labels(self, loops: dict[str, Loop]) -> None:
        """Once it is known which levels the loop variables pick."""
        if isinstance(self.of, Variable) and not self.of.alias and self.of.name in loops and self.last_edge is None:
            self.meaning = loops[self.of.name].labelled(Labels(tuple(self.labels), self.meaning)).meaning

    def assign(self, values: np.ndarray) -> np.ndarray:
        """Each value's group, or -1."""
        order = np.argsort(self.labels)
        groups = order[np.searchsorted(self.labels[order], values, side="right") - 1]
        if self.last_edge is None:
            return np.where(self.labels[groups] == values, groups, -1)
        return np.where((self.labels[0] <= values) & (values < self.last_edge), groups, -1)


def parse_by(document: Any, loops: dict[str, Loop], schemas: dict[str, Schema], calendar: Any) -> dict[str, By]:
    require(len(mapping(document, "by")) <= 8, "there are more than 8 of 'by'")
    found = {}
    for name, options in document.items():
        if options == "each":
            require(name in loops, f"{name!r} is no loop variable")
            found[name] = By(Variable(None, name), np.array(loops[name].members.numbers))
            continue
        mapping(options, name, required=["of"], optional=("values", "bins"))
        require(len(options) == 2, "give either values or bins")
        of = parse_expression(options["of"], calendar)
        if "values" in options:
            members = parse_set(options["values"], schemas)
            found[name] = By(of, np.array(members.numbers), meaning=members.meaning)
        else:
            require(isinstance(options["bins"], list), "bins are a list")
            edges = np.array([number(edge, "an edge") for edge in options["bins"]])
            require(len(edges) >= 2 and np.all(edges[:-1] < edges[1:]), "the edges must rise")
            found[name] = By(of, edges[:-1], edges[-1])
    return found
