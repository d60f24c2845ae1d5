"""What a result in a notebook has beyond its file: xarray's names for cycles, regions' labels, and the job's id."""

import xarray as xr

from trixel.query import written
from trixel.query.frames import CYCLES
from trixel.query.regions import Regions


def labelled(result: xr.Dataset, job_id: str | None, features: Regions | None, nodes: written.Nodes) -> xr.Dataset:
    """`features` is what its regions are numbered by, if that is at hand."""
    if job_id:
        result.attrs["job_id"] = job_id
    if "region" in result.dims:
        if features := features or _regions_in_job(result, nodes):
            result.attrs["regions"] = features.text
            labels = features.labels()
            result = result.assign_coords(region=[labels[int(index)] for index in result["region"].values])
        elif "region_name" in result.coords:
            result = result.assign_coords(region=result["region_name"].values)
    names = {name: cycle.name for name, cycle in CYCLES.items() if name in result.dims and cycle.name not in result}
    return result.rename(names) if names else result


def _regions_in_job(result: xr.Dataset, nodes: written.Nodes) -> Regions | None:
    """The job's own; or, if the nodes say that it has kept a stage's, those that all its stages have."""
    if "coordinates" not in result.attrs["job"]:
        # No GeoJSON stands in it.
        return None
    job = written.parse(result.attrs["job"], nodes)
    kept = written.groups_of(job) if "region_name" in result.coords else []
    return written.features_of([job["group"]] if "regions" in job["group"] else kept)
