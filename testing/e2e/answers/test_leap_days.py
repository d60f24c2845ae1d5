"""A `noleap` mean that is stamped with its end, 1 March, counts on 28 February, however long it is."""

import numpy as np
import pytest

from harness.files import Stored, write_grid
from harness.saves import check_saved, save

pytestmark = pytest.mark.usefixtures("one_jvm")

SPRING = {"time": ["2016-01-01", "2016-05-01"]}


def write_means(path, days):
    """Between those days of a `noleap` 2016."""
    hours = 24 * np.array(days)
    means = Stored(np.ones((len(days) - 1, 2, 2)), {"cell_methods": "time: mean"})
    bounds = np.c_[hours[:-1], hours[1:]]
    return write_grid(path, [0, 1], [0, 1], hours[1:], {"v": means}, bounds=bounds, calendar="noleap")


def last_days(name):
    return SPRING | {"from": name, "where": "day == days_in_month", "compute": {"x": f"count({name}.v)"}}


@pytest.mark.parametrize(("name", "days"), [("months", [0, 31, 59, 90]), ("dekads", [21, 31, 41, 51, 59, 69, 79, 90])])
def test_no_mean_lands_on_29_february(mirror, name, days):
    mirror.load(name, write_means(mirror.folder / f"{name}.nc", days))
    daily = SPRING | {"from": name, "group": {"grid": name, "time": "day"}, "compute": {"v": f"mean({name}.v)"}}
    staged = {"with": {"daily": daily}, "from": "daily", "compute": {"x": "count(daily.v)"}}

    assert mirror.check(staged)["expected"].values["x"].item() == 4 * (len(days) - 1)
    assert mirror.check(last_days(name))["expected"].values["x"].item() == 4 * 3
    save(mirror, f"daily_{name}", daily)
    check_saved(mirror, f"daily_{name}", daily)
