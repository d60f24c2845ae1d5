"""A result several times the size of any heap that it passes through, while the nodes that carry it die."""

from concurrent.futures import ThreadPoolExecutor

import netCDF4
import numpy as np

from harness.cluster import Cluster, eventually
from harness.files import write_grid
from harness.mirror import Mirror
from trixel_reference import compare

DAYS = 3653
JOB = {
    "from": "rain",
    "time": ["2016-01-01", "2026-01-01"],
    "group": {"degrees": 1, "time": "day"},
    "compute": {"rain": "mean(rain.rate)", "samples": "count(rain.rate)", "wettest": "max(rain.rate)"},
}


def bytes_on_disk(file):
    try:
        return file.stat().st_blocks * 512
    except FileNotFoundError:
        # The writer removes blocks that it had set aside.
        return 0


def test_a_result_of_over_3_8_gb_passes_through_heaps_of_1_gib(tmp_path, random):
    lat, lon = np.arange(-87.5, 90, 5), np.arange(-177.5, 180, 5)
    rate = np.float32(random.lognormal(0, 3, (DAYS, len(lat), len(lon))))
    rain = write_grid(tmp_path / "rain.nc", lat, lon, 24 * np.arange(DAYS), {"rate": rate})
    output = tmp_path / "result.nc"

    with Cluster(tmp_path / "cluster", heap="1g", tile_level=1, bucket="16d") as cluster, ThreadPoolExecutor() as pool:
        mirror = Mirror(cluster, tmp_path)
        mirror.load("rain", rain)
        files_before = set(tmp_path.iterdir())
        job = mirror.write(JOB)
        running = pool.submit(cluster.json, "run", job, "-o", output, env={"TRIXEL_HEAP": "1g"})

        def bytes_written():
            new = set(tmp_path.iterdir()) - files_before
            return sum(bytes_on_disk(file) for path in new for file in (path, *path.glob("**/*")))

        eventually(lambda: running.done() or bytes_written() > 200e6, "the result is under way")
        cluster.kill(*cluster.names()[:2])
        report = running.result()

    try:
        assert report["retried_tasks"] > 0
        assert report["cells_scanned"] == rate.size
        assert output.stat().st_size > 3.8e9
        with netCDF4.Dataset(output) as result:
            result.set_auto_mask(False)
            for first in range(0, DAYS, 100):
                days = slice(first, first + 100)
                # Each cell is alone in its group.
                expected = np.full((len(rate[days]), 180, 360), np.nan)
                expected[:, 2::5, 2::5] = rate[days]
                np.testing.assert_array_equal(result["rain"][days], expected)
                np.testing.assert_array_equal(result["wettest"][days], expected)
                np.testing.assert_array_equal(result["samples"][days], ~np.isnan(expected))
        compare(output, mirror.reference.run(JOB | {"time": ["2020-02-27", "2020-03-03"]}), sample=True)
    finally:
        output.unlink()
