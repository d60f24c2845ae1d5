"""Exports a dataset through the command, which has the decoder of stored cells."""

from pathlib import Path
from typing import Any

import numpy as np

from trixel import command, times
from trixel.catalog import Catalog
from trixel.errors import bad_argument


def write(catalog: Catalog, name: str, folder: Path, time: Any, region: Any) -> list[Path]:
    if not (isinstance(name, str) and name.isidentifier()):
        raise bad_argument(f"{name!r} is not the name of a dataset.")
    federation = catalog.federation
    words = command.flags(
        {"output": folder, "snapshot": catalog.snapshot, "timeout": f"{federation.timeout_seconds:.3f}s"}
    )
    if time is not None:
        if np.shape(time) != (2,):
            raise bad_argument(f"time must be (start, end), not {time!r}.")
        calendar = catalog.describe(name).shape.calendar
        words += ["--time", *(times.iso(times.period_of(label, calendar)[0], calendar) for label in time)]
    if region is not None:
        if np.shape(region) != (4,) or np.asarray(region).dtype.kind not in "iuf":
            raise bad_argument(f"region must be (south, north, west, east) in degrees, not {region!r}.")
        words += ["--region", *(str(float(edge)) for edge in region)]
    report = command.run("export", name, *words, environment=command.environment_of(federation))
    return [Path(file) for file in report["files"]]
