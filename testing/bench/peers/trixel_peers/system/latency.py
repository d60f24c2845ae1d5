"""What takes waiting rather than scanning: an ingest's acknowledgement, and a point's long series from cold disks."""

import os
import statistics
from contextlib import suppress

import numpy as np

from ..data import FINE, START, say, write_netcdf

ROUND_TRIPS_MS = (40, 80, 120)
FAR_SITES = ("--sites", 3, "--nodes-per-site", 5, "--round-trip-ms", ",".join(map(str, ROUND_TRIPS_MS)))
WARM_UP_INGESTS = 8
TIMED_INGESTS = 10

# One square degree of the rain's grid, from 10 N and 20 E.
LATITUDES, LONGITUDES = FINE.latitudes[1000:1010], FINE.longitudes[2000:2010]
SERIES_END = "2025-01-01"
SERIES_HOURS = int((np.datetime64(SERIES_END) - np.datetime64(START)) / np.timedelta64(1, "h"))
SERIES = """
from: {0}
time: [{1}, {2}]
region: {{south: 10.3, north: 10.4, west: 20.5, east: 20.6}}
group: {{time: hour}}
reuse: false
compute: {{rain: mean({0}.rate)}}
"""


def acknowledgements(federation, seed):
    """Each ingest is one step of 100 cells, so its transfer takes no time. A client at each site takes its turn."""
    say("Timing acknowledgements")
    files = [federation.folder / f"step-{hour}.nc" for hour in range(WARM_UP_INGESTS + TIMED_INGESTS)]
    for hour, (file, step) in enumerate(zip(files, _showers(seed, len(files)), strict=True)):
        write_netcdf(file, "rate", step[None], hour, LATITUDES, LONGITUDES)
    figures = {}
    for site in federation.sites():
        federation.command("dataset", "create", site, "--like", files[0])
        with federation.client(site) as client:
            seconds = [client.ask(ingest=site, file=file)["seconds"] for file in files][WARM_UP_INGESTS:]
        median = statistics.median(seconds)
        figures[site] = {
            "seconds": seconds,
            "median_seconds": median,
            "longest_round_trips": median * 1000 / max(ROUND_TRIPS_MS),
        }
    return figures


def series(federation, seed):
    """Two like datasets: one is read as soon as the nodes are up, and the other once that has warmed their code."""
    say("Timing a ten-year series")
    values, file = _showers(seed, SERIES_HOURS), federation.folder / "decade.nc"
    write_netcdf(file, "rate", values, 0, LATITUDES, LONGITUDES)
    for name in "first", "second":
        federation.command("dataset", "create", name, "--like", file)
        federation.command("ingest", name, file)
    federation.cluster("down")
    federation.cluster("up")
    with federation.client() as client:
        client.ask(describe="first")
        _evict(federation.folder / "nodes")
        runs = [_series(client, "first", values[:, 3, 5]) for _ in range(6)]
        _evict(federation.folder / "nodes")
        runs.append(_series(client, "second", values[:, 3, 5]))
    seconds = [elapsed for elapsed, _ in runs]
    return {
        "just_started_seconds": seconds[0],
        "cold_seconds": seconds[-1],
        "warm_seconds": statistics.median(seconds[1:-1]),
        "bit_exact": all(is_exact for _, is_exact in runs),
    }


def _series(client, name, expected):
    seconds, fetch = client.run(SERIES.format(name, START, SERIES_END))
    return seconds, np.array_equal(fetch(), expected)


def _showers(seed, hours):
    random, shape = np.random.default_rng(seed), (hours, len(LATITUDES), len(LONGITUDES))
    return np.where(random.random(shape) < 0.13, random.exponential(size=shape), 0).astype("f4")


def _evict(folder):
    """Drops these files from the page cache, which needs no privilege and leaves other programs' alone."""
    os.sync()
    for path in folder.rglob("*"):
        with suppress(IsADirectoryError, FileNotFoundError), open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
