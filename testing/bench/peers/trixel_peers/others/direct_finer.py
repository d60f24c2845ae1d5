"""The peer to beat, on the mean of a finer partner's positive values at the driver's cells that are not missing."""

from collections.abc import Callable

import numba
import numpy as np

from ..data import COARSE, FINE, HOURS, Data
from ..jobs import Job
from .bands import BAND_ROWS, in_bands, on_dask
from .chunks import MappedChunks, decode
from .kernel import ANY_ORDER, COLUMNS, GROUP_COLUMNS, SIDE
from .stores import sharded_store

COARSE_ROWS, COARSE_COLUMNS = COARSE.shape
COARSE_SIDE = COARSE_COLUMNS // GROUP_COLUMNS
FINE_ROW, FINE_COLUMN = (indexes.astype("u4") for indexes in FINE.holders(COARSE))


def start(data: Data, job: Job, cores: int) -> Callable[[], np.ndarray]:
    driver = MappedChunks(sharded_store(data, job.driver, COARSE_SIDE))
    partner = MappedChunks(sharded_store(data, job.partners[0], SIDE))

    def reduce_band(day: int, row: int, totals: np.ndarray) -> None:
        hours = slice(day * HOURS, (day + 1) * HOURS)
        _reduce(driver.addresses[hours], partner.addresses[hours], row // SIDE, totals)

    return in_bands(data.days, reduce_band, on_dask(cores))


@numba.njit(nogil=True, fastmath=ANY_ORDER)
def _reduce(driver_chunks: np.ndarray, partner_chunks: np.ndarray, first_group: int, totals: np.ndarray) -> None:
    driver, partner = np.empty((2 * COARSE_SIDE, COARSE_COLUMNS), np.float32), np.empty((SIDE, COLUMNS), np.float32)
    for group in range(first_group, first_group + BAND_ROWS // SIDE):
        sums, counts = np.zeros(COARSE_COLUMNS), np.zeros(COARSE_COLUMNS, np.int32)
        first = group * COARSE_SIDE
        # The top row of groups owns the pole.
        has_pole = first + COARSE_SIDE == COARSE_ROWS - 1
        for hour in range(HOURS):
            decode(partner_chunks[hour, group], partner)
            for chunk in range(1 + has_pole):
                decode(driver_chunks[hour, group + chunk], driver[chunk * COARSE_SIDE : (chunk + 1) * COARSE_SIDE])
            for row in range(COARSE_SIDE + has_pole):
                _add_row(driver[row], partner[FINE_ROW[first + row] % SIDE], sums, counts)
        for column in range(COARSE_COLUMNS):
            totals[0, group - first_group, column // COARSE_SIDE] += sums[column]
            totals[1, group - first_group, column // COARSE_SIDE] += counts[column]


@numba.njit(nogil=True, fastmath=ANY_ORDER)
def _add_row(driver: np.ndarray, partner: np.ndarray, sums: np.ndarray, counts: np.ndarray) -> None:
    for column in range(COARSE_COLUMNS):
        value = partner[FINE_COLUMN[column]]
        sums[column] += value if value > 0 else np.float32(0)
        counts[column] += (value > 0) & (driver[column] == driver[column])
