"""A step that is picked by its stamp lies in the selection whose `coords` list it."""

import numpy as np
import pandas as pd

from harness.files import Stored, write_grid
from harness.known import known_bug, load, promise
from harness.users import User
from trixel.errors import Error


@known_bug("B460")
def test_a_months_last_mean_can_be_picked_from_that_month(mirror):
    ends, means = 24 * np.arange(1, 41), Stored(np.ones((40, 2, 2)), {"cell_methods": "time: mean"})
    file = write_grid(mirror.folder / "m.nc", [0, 1], [0, 1], ends, {"v": means}, bounds=np.stack([ends - 24, ends], 1))
    load(mirror.cluster, "m", file)
    january = User.add(mirror.cluster, "ada").store()["m"].v.sel(time="2016-01")
    try:
        count = january.sel(time=pd.Timestamp("2016-02-01")).count().compute().item()
    except Error as error:
        count = error
    promise(count == 4, count)
