import contextlib

import numpy as np
import pytest
import xarray as xr

import trixel as tx
from harness.cluster import Cluster, trixel
from harness.known import known_bug, promise
from harness.samples import grid, save


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("federation") / "cluster", sites=1, nodes_per_site=1) as cluster:
        yield cluster


@known_bug("B1148")
def test_a_daily_mean_does_not_follow_a_lone_mean_of_eight_days(cluster, tmp_path):
    def mean(first, days):
        data = grid(np.ones((1, 2, 2)), [24 * first + 12 * days], cell_methods="time: mean")
        data.time.attrs["bounds"] = "time_bnds"
        bounds = (("time", "sides"), [[24.0 * first, 24.0 * (first + days)]])
        return save(data.assign(time_bnds=bounds), tmp_path / f"{days}.nc")

    cluster.call("dataset", "create", "means", like=mean(0, 8)).succeeded()
    cluster.call("ingest", "means", tmp_path / "8.nc").succeeded()
    outcome = cluster.call("ingest", "means", mean(20, 1))
    promise(outcome.status == 2, outcome)


@known_bug("B1175")
def test_bounds_that_coarsen_left_along_one_axis_are_asked_about(tmp_path):
    fine = grid(np.ones((1, 2, 2))).reindex(lat=np.arange(0.5, 12), fill_value=1)
    fine["lat_bnds"] = (("lat", "sides"), fine.lat.values[:, None] + [-0.5, 0.5])
    coarse = fine.coarsen(lat=2).mean()
    coarse.lat.attrs = {"units": "degrees_north", "bounds": "lat_bnds"}
    outcome = trixel("inspect", save(coarse, tmp_path / "a.nc"))
    promise(outcome.status == 2, outcome)


@known_bug("B842")
def test_halves_of_two_members_exports_are_refused_though_their_files_are_gone(cluster, tmp_path):
    with tx.connect(cluster.env()["TRIXEL_URL"], cluster.env()["TRIXEL_TOKEN"]) as store:
        halves = []
        for member in 1, 2:
            store.ingest(f"m{member}", grid(np.full((1, 2, 2), member)).assign_coords(realization=member), create=True)
            cluster.call("export", f"m{member}", "-o", tmp_path / f"m{member}").succeeded()
            (file,) = (tmp_path / f"m{member}").glob("*.nc")
            halves.append(xr.load_dataset(file).isel(lon=[member - 1]))
            file.unlink()
        with contextlib.suppress(tx.Refused):
            store.ingest("both", xr.concat(halves, "lon", data_vars="minimal"), create=True)
        promise("both" not in store, "the join was stored as the first member")
