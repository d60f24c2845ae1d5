"""Puts the values of one query on the cells of another."""

from collections.abc import Mapping
from dataclasses import replace

from trixel.errors import bad_job
from trixel.query.expression import Variable
from trixel.query.frames import Cells, Join, Stage
from trixel.query.grouping import as_reduction
from trixel.query.model import Query


def matched(partner: Query, driver: Query, options: Mapping[str, str | float]) -> Query:
    cells, partner = partner.on_cells()
    variables = {
        name: entry for name, entry in partner.entries.items() if isinstance(entry, Variable) and not entry.join
    }
    if cells == Cells(cells.source) and len(variables) == len(partner.entries):
        join = Join(cells.source, tuple(options.items()))
        entries = {name: replace(entry, join=join) for name, entry in variables.items()}
        return Query(driver.on_cells()[0], entries, driver.pooling)
    if isinstance(cells.source, Stage):
        return matched(as_reduction(partner), driver, options)
    raise bad_job(
        "Only a reduction can be matched, or stored variables with at most their levels selected."
        " Match first, and then select, mask or calculate."
    )
