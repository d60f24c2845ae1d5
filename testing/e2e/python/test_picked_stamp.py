"""A step that is picked by its stamp lies in the selection whose `coords` list it."""

import numpy as np
import pandas as pd
import pytest

from harness.files import Stored, write_grid
from harness.known import load
from harness.users import User
from trixel.errors import Refused


def test_a_months_last_mean_can_be_picked_from_that_month(mirror):
    ends, means = 24 * np.arange(1, 41), Stored(np.ones((40, 2, 2)), {"cell_methods": "time: mean"})
    file = write_grid(mirror.folder / "m.nc", [0, 1], [0, 1], ends, {"v": means}, bounds=np.stack([ends - 24, ends], 1))
    load(mirror.cluster, "m", file)
    x, last = User.add(mirror.cluster, "ada").store()["m"].v, pd.Timestamp("2016-02-01")
    january, february = x.sel(time="2016-01"), x.sel(time="2016-02")
    for picked in (january.sel(time=last), x.sel(time=last).sel(time="2016-01")):
        assert picked.coords["time"].shape == () and picked.coords["time"] == last
        assert (picked + x.sel(time=last)).count().compute() == 4
    with pytest.raises(KeyError):
        february.sel(time=last)
    with pytest.raises(Refused, match="No time is selected"):
        x.sel(time=last).sel(time="2016-02").count().compute()
    assert not february.sel(time=slice(None, last)).coords["time"].size
