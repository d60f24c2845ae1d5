"""The data as rows for the SQL engines, with the join's and the groups' keys worked out beforehand."""

import numpy as np
import pyarrow as pa

from ..data import CLOUD, COARSE, COARSE_COLUMN, COARSE_ROW, HOURS
from .kernel import COLUMNS, GROUP_COLUMNS, GROUP_ROWS, ROWS, SIDE, finish

MASK_CELLS = COARSE.shape[0] * COARSE.shape[1]
GROUPS = GROUP_ROWS * GROUP_COLUMNS
CLEAR_CELLS = "SELECT grp, value FROM cells JOIN cloud USING (cell) WHERE mask = 0"
TOTALS = "SELECT grp, sum(value) AS total, count(value) AS samples FROM ({}) GROUP BY grp"


def cell_tables(data, field):
    """An hour at a time. A missing value is a null."""
    cells = (COARSE_ROW[:, None] * COARSE.shape[1] + COARSE_COLUMN).ravel().astype("i4")
    groups = (np.arange(ROWS)[:, None] // SIDE * GROUP_COLUMNS + np.arange(COLUMNS) // SIDE).ravel().astype("i4")
    for hour, step in enumerate(step for day in data.mapped(field) for step in day):
        values = pa.array(step.ravel(), from_pandas=True)
        yield pa.table({"cell": cells + hour * MASK_CELLS, "grp": groups + hour // HOURS * GROUPS, "value": values})


def cloud_tables(data):
    for hour, step in enumerate(step for day in data.mapped(CLOUD) for step in day):
        yield pa.table({"cell": np.arange(MASK_CELLS, dtype="i4") + hour * MASK_CELLS, "mask": step.ravel()})


def to_maps(table, days):
    totals = np.zeros((2, days * GROUPS))
    totals[:, table["grp"].to_numpy()] = table["total"].fill_null(0).to_numpy(), table["samples"].to_numpy()
    return finish(totals)
