"""DuckDB on its own format, with every key precomputed."""

import duckdb

from ..data import HOURS
from .tables import CLEAR_CELLS, MASK_CELLS, TOTALS, cell_tables, cloud_tables, to_maps

# More would take gigabytes, and minutes to load.
MAX_DAYS = 1


def start(data, field, cores):
    def make(path):
        with duckdb.connect(path) as database:
            for name, tables in {"cells": cell_tables(data, field), "cloud": cloud_tables(data)}.items():
                database.from_arrow(next(tables)).create(name)
                for table in tables:
                    database.from_arrow(table).insert_into(name)

    path = data.prepared(f"{field.name}-{data.days}d.duckdb", make)
    database = duckdb.connect(path, read_only=True, config={"threads": cores, "perfect_ht_threshold": 20})
    query = TOTALS.format(" UNION ALL ".join(map(_clear_cells_of, range(data.days * HOURS))))
    return lambda: to_maps(database.sql(query).to_arrow_table(), data.days)


def _clear_cells_of(hour):
    """A join for each hour is faster than one for all, since its hash table is small."""
    keys = f"BETWEEN {hour * MASK_CELLS} AND {(hour + 1) * MASK_CELLS - 1}"
    return f"({CLEAR_CELLS} AND cells.cell {keys} AND cloud.cell {keys})"
