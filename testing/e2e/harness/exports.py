"""Compares exported files, as the reference reads them, with the cells that the reference holds."""

from pathlib import Path

import numpy as np

from trixel_reference import Archive
from trixel_reference.calendars import parse_instant


def export(mirror, name, folder, *, time=None, region=None, **options):
    """Exports a dataset, checks every bit of it, and returns the files."""
    window = [*(["--time", *time] if time else []), *(["--region", *region] if region else [])]
    report = mirror.cluster.json("export", name, "-o", folder, *window, **options)
    files, dataset = [Path(file) for file in report["files"]], mirror.reference.dataset(name)
    assert files == sorted(folder.iterdir())
    wanted = _cells(dataset, report["snapshot"], time, region)
    assert report["cells"] == sum(len(table) for table in wanted.values())
    found = {}
    if files:
        copy = Archive()
        copy.create(name, files[0], timeless=dataset.schema.timeless)
        copy.ingest(name, *files)
        found = _cells(copy.dataset(name), copy.version, None, None)
    assert found.keys() == wanted.keys(), name
    for key in wanted:
        assert np.array_equal(found[key], wanted[key]), f"{name} differs at {key}"
    return files


def _cells(dataset, snapshot, time, region):
    """For each unit and its bounds, a row of bits for each cell. A granule's rows keep their order."""
    tables = {}
    for unit in dataset.units_at(snapshot):
        lat, lon = unit.positions.latitude, unit.positions.longitude
        times, kept = np.zeros_like(lat) if unit.times is None else unit.times, np.ones(len(lat), bool)
        if time and not dataset.schema.timeless:
            start, end = (parse_instant(text, dataset.schema.calendar) for text in time)
            kept &= (start <= times) & (times < end)
        if region:
            south, north, west, east = np.rint(np.multiply(region, 1e6))
            kept &= (south <= lat) & ((lat < north) | (north == 90e6))
            kept &= (west <= lon) & (lon < east) if west < east else (west <= lon) | (lon < east)
        values = [
            np.where(np.isnan(each), np.nan, each).reshape(len(lat), -1) for _, each in sorted(unit.values.items())
        ]
        table = np.column_stack([lat, lon, times, *(each.view(np.int64) for each in values)])[kept]
        if len(table):
            is_swath = dataset.schema.geometry == "swath"
            tables[unit.key, unit.bounds] = table if is_swath else table[np.lexsort((table[:, 1], table[:, 0]))]
    return tables
