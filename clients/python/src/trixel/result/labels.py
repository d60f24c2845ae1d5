"""What a result in a notebook has beyond its file: xarray's names for cycles, regions' labels, and the job's id."""

import xarray as xr

from trixel.query import written
from trixel.query.frames import CYCLES
from trixel.query.regions import Regions, regions


def labelled(result: xr.Dataset, job_id: str, file: Regions | None) -> xr.Dataset:
    """`file` is the regions that were sent beside the job's text, if they are at hand."""
    result.attrs["job_id"] = job_id
    if "region" in result.dims:
        if features := _regions_of(result.attrs["job"], file):
            result.attrs["regions"] = features.text
            labels = features.labels()
            result = result.assign_coords(region=[labels[int(index)] for index in result["region"].values])
        elif "region_name" in result.coords:
            result = result.assign_coords(region=result["region_name"].values)
    names = {name: cycle.name for name, cycle in CYCLES.items() if name in result.dims and cycle.name not in result}
    return result.rename(names) if names else result


def _regions_of(text: str, file: Regions | None) -> Regions | None:
    """The job's own; or those of its stages, if they agree, since `region` is then a dimension that it has kept."""
    job = written.parse(text)
    groups = [job["group"]] if "regions" in job["group"] else written.groups_of(job)
    found = {
        source and regions(source, name=str(group.get("label", "name")))
        for group in groups
        if "regions" in group
        for source in [file if isinstance(group["regions"], str) else group["regions"]]
    }
    return found.pop() if len(found) == 1 else None
