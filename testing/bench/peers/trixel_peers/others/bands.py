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


def in_bands(days, reduce_band, run_all):
    """`reduce_band(day, first_row, totals)` adds a band to its part of the result."""

    def compute():
        totals = np.zeros((2, days, GROUP_ROWS, GROUP_COLUMNS))

        def task(day, row):
            reduce_band(day, row, totals[:, day, row // SIDE : (row + BAND_ROWS) // SIDE])

        run_all(task, [(day, row) for day in range(days) for row in range(0, ROWS, BAND_ROWS)])
        return finish(totals)

    return compute
