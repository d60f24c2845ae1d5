"""Cuts the job into bands of rows, a day each, that need no merging."""

import dask.threaded
import numpy as np

from .kernel import GROUP_COLUMNS, GROUP_ROWS, ROWS, SIDE, finish

BAND_ROWS = 90


def on_dask(cores):
    """A bare graph on Dask's threads: its collections would add time to build and optimise one."""

    def run_all(function, tasks):
        graph = {("band", *task): (function, *task) for task in tasks}
        dask.threaded.get(graph, list(graph), num_workers=cores)

    return run_all


def in_bands(days, reduce_band, run_all, periods_a_day=1):
    """`reduce_band(day, first_row, totals)` adds a band to its part of the result: by period, if a day has several."""

    def compute():
        totals = np.zeros((2, days, periods_a_day, GROUP_ROWS, GROUP_COLUMNS))

        def task(day, row):
            part = totals[:, day, :, row // SIDE : (row + BAND_ROWS) // SIDE]
            reduce_band(day, row, part if periods_a_day > 1 else part[:, 0])
            finish(part)

        run_all(task, [(day, row) for day in range(days) for row in range(0, ROWS, BAND_ROWS)])
        return totals

    return compute
