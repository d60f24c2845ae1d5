"""Jobs whose answers differ between the rules of earlier formats and the present ones."""

from pathlib import Path
from typing import Any

import netCDF4
import numpy as np

from harness.files import Stored, write_grid
from harness.mirror import Mirror
from trixel_reference.files.formats import LIBRARY_LOCK

ARCTIC = '{"type": "Polygon", "coordinates": [[[-180, 75], [180, 75], [180, 90], [-180, 90], [-180, 75]]]}'
JOB = {
    "from": "ice",
    "time": ["2016-01-01", "2016-01-03"],
    "group": {"regions": "arctic.geojson", "time": "day"},
    "compute": {"cells": "count(ice.area)"},
}
EARLIER_COUNTS, PRESENT_COUNTS = [0, 36], [72, 0]
# Earlier releases saved its maxima as means.
STEPS_JOB = JOB | {"group": {"grid": "ice", "time": "step"}, "compute": {"area": "max(ice.area)"}}
# Before format 8, it counts each cell twice.
ZONAL_JOB = {
    "with": {"zonal": JOB | {"group": {"grid": "ice", "keep": "lat"}}},
    "from": "zonal",
    "group": {"grid": "ice", "regrid": "bilinear"},
    "compute": {"cells": "count(zonal.cells)"},
}


def write_inputs(folder: Path) -> Path:
    """Returns the first day's maximum, stamped at its end, on two rows of which one is at the pole."""
    (folder / "arctic.geojson").write_text(ARCTIC)
    area = Stored(np.ones((1, 2, 36)), {"cell_methods": "time: maximum"})
    return write_grid(folder / "ice.nc", [80, 90], np.arange(0, 360, 10), [24], {"area": area}, bounds=[[0, 24]])


def check(mirror: Mirror, counts: list[int], job: dict[str, Any] = JOB, **options: Any) -> dict[str, Any]:
    report = mirror.run(job, **options)
    with LIBRARY_LOCK, netCDF4.Dataset(report["output"]) as result:
        assert result["cells"][:].ravel().tolist() == counts, report
    return report
