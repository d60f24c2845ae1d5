"""A timeless grid that comes in many files gives the answers of the same cells in one."""

import numpy as np
import pytest

from harness.files import write_grid

pytestmark = pytest.mark.usefixtures("one_jvm")

# Across the antimeridian, in steps that are no whole number of microdegrees.
LAT, LON = -2 + (np.arange(36) + 0.5) / 9, 178 + (np.arange(48) + 0.5) / 9


def write_part(folder, values, row, column, shift=0.0):
    """Twelve cells square, and one more where it overlaps the next. North is at the top."""
    rows, columns = slice(12 * row, 12 * row + 13), slice(12 * column, 12 * column + 13)
    lon = (LON[columns] + shift + 180) % 360 - 180
    path = folder / f"{row}-{column}.nc"
    write_grid(path, LAT[rows][::-1], lon, None, {"v": values[rows, columns][::-1]})
    return rows, columns


@pytest.fixture
def parts(tmp_path):
    (tmp_path / "parts").mkdir()
    (tmp_path / "parts" / "README.txt").write_text("Heights")
    return tmp_path / "parts"


def test_a_mosaic_with_holes_and_overlaps_reads_as_one_file(mirror, tmp_path, parts, random):
    values = random.random((LAT.size, LON.size)).astype(np.float32)
    covered = np.full_like(values, np.nan)
    for row, column in [(0, 0), (0, 1), (1, 1), (2, 0), (2, 3), (1, 3)]:
        place = write_part(parts, values, row, column)
        covered[place] = values[place]
    mirror.load("whole", write_grid(tmp_path / "whole.nc", LAT, LON, None, {"v": covered}), timeless=True)

    cluster = mirror.cluster
    cluster.call("dataset", "create", "tiled", like=parts, timeless=True, mosaic=True).succeeded()
    cluster.call("ingest", "tiled", parts / "0-0.nc").failed()
    assert cluster.json("ingest", "tiled", parts, mosaic=True)["cells"] == values.size

    compute = {"same": "sum(tiled.v == whole.v)", "present": "count(tiled.v)"}
    report = mirror.run({"from": "tiled", "join": {"whole": {"match": "cell"}}, "compute": compute}, ".csv")
    last_line = report["output"].read_text().split()[-1]
    assert [float(number) for number in last_line.split(",")] == [np.isfinite(covered).sum()] * 2


def test_files_that_make_no_mosaic_are_refused(mirror, parts, random):
    cluster, values = mirror.cluster, random.random((LAT.size, LON.size))
    write_part(parts, values, 0, 0)
    write_part(parts, values, 0, 1)
    cluster.call("dataset", "create", "pair", like=parts, timeless=True, mosaic=True).succeeded()

    write_part(parts, values + 1, 0, 1)
    assert "overlaps" in cluster.call("ingest", "pair", parts, mosaic=True).failed()
    write_part(parts, values.astype(np.float32), 0, 1)
    assert "type of number" in cluster.call("ingest", "pair", parts, mosaic=True).failed()
    write_part(parts, values, 0, 1, shift=0.05)
    assert "no rectangle" in cluster.call("ingest", "pair", parts, mosaic=True).failed()
    assert "evenly" in cluster.call("dataset", "create", "odd", like=parts, timeless=True, mosaic=True).failed()
    (parts / "0-1.nc").write_bytes(b"")
    assert "0-1.nc" in cluster.call("ingest", "pair", parts, mosaic=True).failed()
    assert cluster.json("dataset", "show", "pair")["cells"] == 0


def test_bounds_that_the_mosaic_would_not_keep_are_refused(mirror, parts):
    def write(half):
        for west in (0, 4):
            lon = west + np.arange(4.0)
            bounds = {"lon": np.column_stack([lon - half, lon + half])}
            write_grid(parts / f"{west}.nc", [0, 1], lon, None, {"v": np.ones((2, 4))}, cell_bounds=bounds)

    def create(name, **options):
        return cluster.call("dataset", "create", name, timeless=True, **({"like": parts, "mosaic": True} | options))

    cluster, lon = mirror.cluster, np.arange(8.0)
    write(0.5)
    create("midway").succeeded()
    cluster.json("ingest", "midway", parts, mosaic=True)
    write(0.25)
    assert "other extents" in cluster.call("ingest", "midway", parts, mosaic=True).failed()
    assert "--ignore" in create("thinned").failed()
    create("widened", ignore="lon_bnds").succeeded()
    cluster.json("ingest", "widened", parts, mosaic=True)

    bounds = {"lon": np.column_stack([lon - 0.25, lon + 0.25])}
    whole = write_grid(parts.parent / "whole.nc", [0, 1], lon, None, {"v": np.ones((2, 8))}, cell_bounds=bounds)
    create("thinned", like=whole, mosaic=None).succeeded()
    cluster.json("ingest", "thinned", parts, mosaic=True)
    write(0.5)
    assert "other extents" in cluster.call("ingest", "thinned", parts, mosaic=True).failed()
