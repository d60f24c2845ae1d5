"""DuckDB on its own format, with every key precomputed."""

import duckdb

from .tables import QUERY, cell_tables, cloud_tables, to_maps

MOST_DAYS = 1


def start(data, field, cores):
    def make(path):
        with duckdb.connect(path) as database:
            for name, tables in {"cells": cell_tables(data, field), "cloud": cloud_tables(data)}.items():
                database.from_arrow(next(tables)).create(name)
                for table in tables:
                    database.from_arrow(table).insert_into(name)

    path = data.prepared(f"{field.name}-{data.days}d.duckdb", make)
    database = duckdb.connect(path, read_only=True, config={"threads": cores})
    return lambda: to_maps(database.sql(QUERY).to_arrow_table(), data.days)
