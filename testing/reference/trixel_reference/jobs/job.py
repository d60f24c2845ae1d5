"""Reads a job and checks it against the datasets."""

import re
from dataclasses import dataclass
from pathlib import Path

import yaml

from ..calendars import parse_instant
from ..errors import Refused, require
from .expressions import WEIGHT, Aggregate, Variable, evaluate, leaves, parse_expression
from .fields import NUMBER, mapping, number
from .groups import parse_groups
from .join import Join, parse_join, wants_exchange
from .labels import Labels, Loop, number_of_label
from .loops import By, parse_by, parse_loops
from .region import Region, parse_region
from .running import Running, parse_running
from .stamps import shifts_of
from .time_fields import TIME_FIELDS

_OPTIONAL_KEYS = ("join", "time", "region", "where", "group", "select", "halo", "for_each", "reuse")
_OPTIONAL_KEYS += ("running", "restart")


@dataclass
class Job:
    driver_alias: str
    driver: object
    joins: dict[str, Join]
    time: tuple[int, int] | None
    region: Region
    where: object
    time_groups: object
    by: dict[str, By]
    space_groups: object
    entries: dict[str, object]
    aggregates: list[Aggregate]
    levels: dict[Variable, list]  # for each variable used and each further dimension: its coordinates, and the choice
    loops: dict[str, Loop]
    shifts: tuple[int, ...]  # milliseconds by which its variables take a step that is stamped at its end to be earlier
    running: Running


def parse_job(source, find_dataset, folder=Path()):
    """Of a job without `with`. Its regions file is sought in the folder."""
    document = mapping(load(source), "the job", required=("from", "compute"), optional=_OPTIONAL_KEYS)
    alias = str(document["from"])
    driver = find_dataset(alias)
    joins = _parse_joins(document, driver, find_dataset)
    of_stage = None if "time" in document else getattr(driver, "default_time", None)
    time = of_stage or _parse_time(document.get("time"), driver.schema.calendar)
    region = parse_region(document.get("region", {}))

    calendar = driver.schema.calendar
    require(str(document.get("reuse", True)).lower() in ("true", "false"), "reuse must be true or false")
    schemas = {alias: driver.schema} | {name: join.dataset.schema for name, join in joins.items()}
    loops = parse_loops(document.get("for_each", {}), schemas)
    in_time, in_space = parse_groups(document.get("group", {}), time, driver.schema, region, folder, find_dataset)
    by = parse_by(document.get("group", {}).get("by", {}), loops, schemas, calendar)
    where = parse_expression(document.get("where", "1"), calendar)
    entries = {name: parse_expression(text, calendar) for name, text in mapping(document["compute"], "compute").items()}
    dimensions = [*in_time.dimensions, *by, *in_space.dimensions, *getattr(in_space, "positions", ())]
    require(len(set(dimensions)) == len(dimensions), "a 'by' is named like another dimension")
    aggregates = _checked_aggregates(entries, dimensions)
    running = parse_running(document, time, driver.schema, loops)
    unweighted = [where, *(each.of for each in by.values()), *running.starts.values(), *running.nexts.values()]
    per_cell = [*unweighted, *(x for each in aggregates for x in each.arguments)]
    names = {"lat", "lon", *loops, *(TIME_FIELDS if calendar else ())}
    select = _parse_select(mapping(document.get("select", {}), "select", optional=schemas), schemas, names, calendar)
    require(not any(WEIGHT in leaves(each) for each in unweighted), "only aggregates can use 'weight'")
    names |= {"weight"} if "regrid" in document.get("group", {}) else set()
    names |= running.nexts.keys()
    levels = _resolve_variables(per_cell, schemas, select, names, loops, joins)
    for each in by.values():
        each.take_labels(loops)
    driving = getattr(in_space, "driving", None) or region
    selves = [name for name, join in joins.items() if join.dataset is driver]
    read = [each.name for each in levels if each.alias == alias] or [
        each.name for each in levels if each.alias in selves
    ]
    shifts = shifts_of(driver, read, [aggregated_names([each], [alias], levels) for each in aggregates])
    groups = in_time, by, in_space
    return Job(alias, driver, joins, time, driving, where, *groups, entries, aggregates, levels, loops, shifts, running)


def aggregated_names(aggregates: list[Aggregate], aliases: list[str], levels: dict[Variable, list]) -> list[str]:
    found = [leaf for each in aggregates for leaf in leaves(each.arguments[0])]
    return [leaf.name for leaf in found if leaf in levels and leaf.alias in aliases]


class _PlainLoader(yaml.BaseLoader):
    """Refuses what YAML would leave out of a job: tags, anchors, keys without a value, and keys that come twice."""

    def compose_node(self, parent, index):
        event = self.peek_event()
        require(event.anchor is None and event.tag is None, "tags, anchors and aliases are not accepted")
        node = super().compose_node(parent, index)
        if isinstance(node, yaml.MappingNode):
            require(len({str(key.value) for key, _ in node.value}) == len(node.value), "a key is given twice")
        require(node.value != "", "a key has no value")
        return node


def load(source):
    if isinstance(source, dict):
        return source
    try:
        # Every scalar stays text: 2015-02-30 is a date in some calendars, but not in YAML's.
        return yaml.load(source.read_text() if isinstance(source, Path) else source, _PlainLoader)
    except (OSError, yaml.YAMLError) as error:
        raise Refused(f"cannot read the job: {error}") from error


def _parse_joins(document, driver, find_dataset):
    joins = {}
    for alias, options in mapping(document.get("join", {}), "join").items():
        require(re.fullmatch(r"[A-Za-z_]\w*", alias, re.ASCII), f"{alias!r} is not a valid alias")
        require(alias != document["from"], "a self-join needs an alias of its own")
        joins[alias] = parse_join(alias, options, driver, find_dataset, wants_exchange(document))
    return joins


def _parse_time(document, calendar):
    if calendar is None:
        return None
    require(isinstance(document, list | tuple) and len(document) == 2, "time must be [start, end]")
    start, end = (parse_instant(text, calendar) for text in document)
    require(start < end, "the start must be before the end")
    return start, end


def _checked_aggregates(entries, dimensions):
    require(entries, "compute is empty")
    for name, entry in entries.items():
        require(name not in dimensions, f"{name!r} is a dimension of the result")
        require(leaves(entry), f"{name!r} has no aggregate")
        for leaf in leaves(entry):
            require(isinstance(leaf, Aggregate), f"{name!r} has a variable outside an aggregate")
            if leaf.name == "quantile":
                q = leaf.arguments[1]
                require(not leaves(q) and 0 <= evaluate(q, None) <= 1, "q must be a constant in [0, 1]")
    return list(dict.fromkeys(leaf for entry in entries.values() for leaf in leaves(entry)))


def _parse_select(document, schemas, names, calendar):
    """Returns an expression for each alias and dimension."""
    select = {}
    for alias, chosen in document.items():
        further = {name: Labels.of(each, name) for each in schemas[alias].variables.values() for name in each.further}
        for name, text in mapping(chosen, f"select for {alias!r}", optional=further).items():
            named = number_of_label(text, further[name], names - {"lat", "lon", *TIME_FIELDS})
            if named is not None or re.fullmatch(NUMBER, str(text)):
                select[alias, name] = number(text, name) if named is None else named
                require(further[name].numbers.count(select[alias, name]) == 1, f"{text} is not a level just once")
                continue
            select[alias, name] = parse_expression(text, calendar)
            allowed = {Variable(None, each) for each in names}
            require(set(leaves(select[alias, name])) <= allowed, f"{text!r} cannot select")
    return select


def _resolve_variables(expressions, schemas, select, names, loops, joins):
    levels = {}
    for leaf in (leaf for expression in expressions for leaf in leaves(expression)):
        require(isinstance(leaf, Variable), "an aggregate is inside another, or in 'where'")
        if leaf.alias is None:
            require(leaf.name in names, f"there is no {leaf.name}")
            continue
        require(leaf.alias in schemas, f"there is no {leaf}")
        if leaf.name not in schemas[leaf.alias].variables:
            require(leaf.name in ("lat", "lon", "time"), f"there is no {leaf}")
            require(leaf.name != "time" or not schemas[leaf.alias].timeless, f"{leaf.alias} is timeless")
            require(leaf.alias not in joins or not joins[leaf.alias].reduce, f"{leaf.alias} has many partners")
            continue
        levels[leaf], variable = [], schemas[leaf.alias].variables[leaf.name]
        for name, values in variable.further.items():
            require((leaf.alias, name) in select or name in loops, f"{leaf} needs a choice of {name!r}")
            choice = select.get((leaf.alias, name), Variable(None, name))
            loop = loops.get(choice.name) if isinstance(choice, Variable) else None
            levels[leaf].append((loop.coordinates_of(Labels.of(variable, name)) if loop else values, choice))
    return levels
