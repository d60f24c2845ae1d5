"""A step is replaced unasked only by the same run of the same forecasting system."""

import importlib

import eccodes
import numpy as np
import pandas as pd
import pytest

from harness import grib
from harness.cells import load
from harness.notebook_data import grid

importlib.import_module("harness.protocol")
tx = importlib.import_module("trixel")

pytestmark = [pytest.mark.usefixtures("one_jvm"), pytest.mark.filterwarnings("ignore:Consolidated metadata")]

LEADS = 3, 9, 15, 21
ECMWF = {"centre": 98, "setLocalDefinition": 1}


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1}


def message(edition, **keys):
    handle = eccodes.codes_grib_new_from_samples(f"regular_ll_sfc_grib{edition}")
    for key, value in keys.items():
        eccodes.codes_set(handle, key, value)
    encoded = eccodes.codes_get_message(handle)
    eccodes.codes_release(handle)
    return encoded


def in_memory(hour, days, by_lead=False):
    leads = pd.to_timedelta(np.tile(LEADS, len(days)), "h")
    starts = pd.to_datetime([f"2020-01-{day:02} {hour:02}:00" for day in days]).repeat(len(LEADS))
    data = grid(1, ["x"], [0, 1], [0, 1], time=starts + leads)
    data.time.attrs["standard_name"] = "time"
    values, role = (leads, "forecast_period") if by_lead else (starts, "forecast_reference_time")
    return data.assign_coords(run=("time", values.values, {"standard_name": role}))


def runs(folder, form, hour, days):
    path = folder / f"{hour}_{days[0]}.{form}"
    if form.startswith("grib"):
        keys = [{"dataDate": 20200100 + day, "dataTime": 100 * hour, "step": lead} for day in days for lead in LEADS]
        return grib.write(path, *(message(form[-1], **each) for each in keys))
    data = in_memory(hour, days, by_lead=form == "zarr")
    (data.to_zarr if form == "zarr" else data.to_netcdf)(path)
    return path


@pytest.mark.parametrize("form", ["grib1", "grib2", "nc", "zarr"])
def test_each_step_of_several_runs_knows_its_own(mirror, tmp_path, form):
    load(mirror, form, runs(tmp_path, form, 0, [1, 2, 3]))
    assert "2020-01-01T12:00:00Z" in mirror.cluster.call("ingest", form, runs(tmp_path, form, 12, [1, 2, 3])).failed()
    assert mirror.cluster.json("ingest", form, runs(tmp_path, form, 0, [2, 3, 5]))["replaced"] == 8
    assert mirror.cluster.json("ingest", form, runs(tmp_path, form, 12, [2, 3]), replace=True)["replaced"] == 6


def test_arrays_know_their_runs_as_their_file_does(mirror, tmp_path):
    load(mirror, "arrays", runs(tmp_path, "nc", 0, [1, 2, 3]))
    with tx.connect(mirror.cluster.env()["TRIXEL_URL"], mirror.cluster.env()["TRIXEL_TOKEN"]) as store:
        assert store.ingest("arrays", in_memory(0, [2, 3, 5]), time="time")["replaced"] == 8
        with pytest.raises(tx.Refused, match="the runs of run was"):
            store.ingest("arrays", in_memory(12, [2, 3]), time="time")


@pytest.mark.parametrize(
    ("edition", "definition", "key"),
    [
        (1, 15, "systemNumber"),
        (1, 15, "methodNumber"),
        (1, 18, "dataOrigin"),
        (1, 13, "directionNumber"),
        (1, 13, "frequencyNumber"),
        (2, 15, "systemNumber"),
        (2, 18, "dataOrigin"),
    ],
)
def test_a_series_with_other_labels_of_ecmwf_does_not_replace(mirror, tmp_path, edition, definition, key):
    def file(value):
        keys = ECMWF | {"localDefinitionNumber": definition, key: value}
        return grib.write(tmp_path / f"{value}.grib", message(edition, **keys))

    load(mirror, name := f"{key}{edition}", file(7))
    assert mirror.cluster.json("ingest", name, file(7))["replaced"] == 1
    assert "the labels of" in mirror.cluster.call("ingest", name, file(78)).failed()


def test_labels_are_the_same_whichever_library_reads_them(mirror, tmp_path):
    seasonal = message(2, **ECMWF, localDefinitionNumber=15, systemNumber=51)
    load(mirror, "libraries", grib.write(tmp_path / "a.grib", seasonal))
    with_edition_1 = grib.write(tmp_path / "b.grib", seasonal, message(1, shortName="msl"))
    assert mirror.cluster.json("ingest", "libraries", with_edition_1)["replaced"] == 1
