"""Puts the values of one query on the cells of another."""

from collections.abc import Iterator, Mapping
from dataclasses import replace

from trixel.errors import bad_job
from trixel.query import logic
from trixel.query.expression import Call, Expression, Level, Text, call, rewrite
from trixel.query.frames import Cells, Join, Stage, Variable
from trixel.query.grouping import as_reduction, without_position
from trixel.query.model import Query

_BY_DISTANCE = ("nearest", "radius", "trixel")


def partner_of(query: Query, dimension: str) -> Variable | None:
    """A variable of the one match that all its values come from, if that partner has the dimension."""
    variables = [each for entry in query.entries.values() for each in _sources(entry)]
    if not variables or any(each.join != variables[0].join for each in variables) or not variables[0].join:
        return None
    shape = variables[0].join.source.shape
    return variables[0] if (shape.has_time if dimension == "time" else dimension in shape.space) else None


def _sources(node: Expression) -> Iterator[Variable]:
    """The variables that give a formula's values, and do not only mask them."""
    if isinstance(node, Variable):
        yield node
    else:
        for child in node.children[isinstance(node, Call) and node.function == "if" :]:
            yield from _sources(child)


def of_partner(partner: Variable, formula: Expression) -> Expression:
    """A formula of the driving cell's `lat`, `lon` or `time`, for the partner's own."""
    assert partner.join
    if "reduce" in dict(partner.join.options):
        raise bad_job("This match finds many partners, so it has no one lat, lon or time. Use the driver's: x.lat.")
    picks = tuple(each.single(each.values[0]) if isinstance(each, Level) else each for each in partner.arguments)
    flat = replace(partner, arguments=picks)
    return rewrite(formula, lambda node: call(f"partner's {node.text}", flat) if isinstance(node, Text) else node)


def matched(partner: Query, driver: Query, options: Mapping[str, str | float]) -> Query:
    cells, partner = partner.on_cells()
    own, theirs = {*driver.on_cells()[0].source.shape.space}, {*cells.source.shape.space}
    if lacking := theirs - own or ((own - theirs) if options["match"] in _BY_DISTANCE else set()):
        raise without_position(lacking)
    variables = {
        name: entry for name, entry in partner.entries.items() if isinstance(entry, Variable) and not entry.join
    }
    if cells == Cells(cells.source) and len(variables) == len(partner.entries):
        join = Join(cells.source, tuple(options.items()))
        entries = {name: replace(entry, join=join) for name, entry in variables.items()}
        # A condition is false where it has no partner.
        tests = {name: logic.truth(entry) for name, entry in entries.items() if logic.is_boolean(entry)}
        return Query(driver.on_cells()[0], entries | tests, driver.pooling)
    if isinstance(cells.source, Stage):
        return matched(as_reduction(partner), driver, options)
    raise bad_job(
        "Only a reduction can be matched, or stored variables with at most their levels selected."
        " Match first, and then select, mask or calculate."
    )
