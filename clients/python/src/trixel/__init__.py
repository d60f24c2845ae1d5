"""The Python client of Trixel: lazy arrays that compile to one job, which runs where the cells are.

import trixel as tx
store = tx.connect()
rain = store["rain"].rate.sel(time=slice("2015", "2024"))
clear = rain.where(store["cloud"].match_cell(rain, within="30min").mask == 0)
ds = clear.groupby(tx.degrees(1), time="1D").agg(clear_rain="mean", samples="count").open()
"""

from trixel.api.groups import by, degrees, grid, trixels
from trixel.errors import CoverageWarning, Error, Refused, Unavailable
from trixel.jobs import Job
from trixel.labelled.arrays import Array, Dataset, GroupBy
from trixel.query.regions import regions
from trixel.store import Store, connect, local

__all__ = [
    "Array",
    "CoverageWarning",
    "Dataset",
    "Error",
    "GroupBy",
    "Job",
    "Refused",
    "Store",
    "Unavailable",
    "by",
    "connect",
    "degrees",
    "grid",
    "local",
    "regions",
    "trixels",
]
