"""Times `match: nearest` against scipy's cKDTree, on the same points and one core.

    .venv/bin/python testing/bench/nearest/compare.py [--km 10] [--orbits 2] [--repeats 7]

The points are two polar orbiters' swaths, one flying a little behind the other. Both sides build their index and
find every driving cell's partner, and the answers are compared. scipy starts from unit vectors in memory, and the
best of its settings counts. Trixel starts from pieces in memory, so it also checks and decodes positions and values.
Times are the medians of CPU time; like a node that has been serving, Trixel has had some runs before.
"""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
from scipy.spatial import cKDTree

ROOT = Path(__file__).resolve().parents[3]
WARM_UP_RUNS = 60
EARTH_KM = 6371.0088
ORBIT_SECONDS = 5933
SCANS_PER_ORBIT = 4000
CELLS_PER_SCAN = 250
SWATH_KM = 2330
INCLINATION = np.radians(98.2)


def swath(orbits, node_degrees, lag_seconds):
    """Latitudes and longitudes in microdegrees and times in milliseconds, scan by scan."""
    flown = np.arange(round(orbits * SCANS_PER_ORBIT))[:, None] / SCANS_PER_ORBIT
    seconds = flown * ORBIT_SECONDS + lag_seconds
    along = 2 * np.pi * (flown + lag_seconds / 1e5)
    across = np.linspace(-0.5, 0.5, CELLS_PER_SCAN) * SWATH_KM / EARTH_KM
    x, forward, aside = np.cos(along) * np.cos(across), np.sin(along) * np.cos(across), np.sin(across)
    y = forward * np.cos(INCLINATION) - aside * np.sin(INCLINATION)
    z = forward * np.sin(INCLINATION) + aside * np.cos(INCLINATION)
    longitudes = np.degrees(np.arctan2(y, x)) + node_degrees - seconds * 360 / 86400
    columns = (
        np.rint(np.degrees(np.arcsin(z)) * 1e6),
        (np.rint(longitudes * 1e6) + 180e6) % 360e6 - 180e6,
        np.broadcast_to(np.rint(seconds * 1000), x.shape),
    )
    return np.stack([column.ravel() for column in columns]).astype(np.int64)


def unit_vectors(points):
    latitudes, longitudes = np.radians(points[:2] / 1e6)
    radii = np.cos(latitudes)
    return np.column_stack([radii * np.cos(longitudes), radii * np.sin(longitudes), np.sin(latitudes)])


def time_scipy(drivers, partners, km, repeats):
    """The median seconds of each setting, and each driving cell's partner or -1."""
    drivers, partners = unit_vectors(drivers), unit_vectors(partners)
    chord = 2 * np.sin(km / EARTH_KM / 2)
    medians = {}
    for name, settings in {
        "defaults": {},
        "unbalanced": {"balanced_tree": False},
        "unbalanced, not compacted": {"balanced_tree": False, "compact_nodes": False},
        "unbalanced, not compacted, leaves of 32": {"balanced_tree": False, "compact_nodes": False, "leafsize": 32},
    }.items():
        seconds = []
        for _ in range(repeats):
            start = time.process_time()
            distances, found = cKDTree(partners, **settings).query(drivers, distance_upper_bound=chord)
            seconds.append(time.process_time() - start)
        medians[name] = statistics.median(seconds)
    return medians, np.where(np.isfinite(distances), found, -1)


def build():
    """The java command that ./trixel would use, with its class path."""
    script = """
        root=$1
        for part in common jdk build; do source "$root/scripts/$part.sh"; done
        find_jdk && ensure_build && printf '%s\\n' "$JAVA_HOME/bin/java" -cp "$bench_class_path"
    """
    done = subprocess.run(["bash", "-c", script, "bash", ROOT], check=True, stdout=subprocess.PIPE, text=True)
    return done.stdout.splitlines()


def time_trixel(drivers, partners, km, repeats, java):
    """The seconds of each run, and each driving cell's partner or -1."""
    with tempfile.TemporaryDirectory() as folder:
        drivers.astype(">i8").tofile(Path(folder, "drivers"))
        partners.astype(">i8").tofile(Path(folder, "partners"))
        command = [*java, f"@{ROOT}/scripts/jvm.options", "-Xms1g", "-Xmx1g", "-XX:+UseG1GC"]
        command += ["org.trixel.bench.nearest.NearestBenchmark", folder, str(km), str(WARM_UP_RUNS + repeats)]
        seconds = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)
        return seconds, np.fromfile(Path(folder, "found"), ">i4")


def check_agreement(drivers, partners, ours, theirs, km):
    """Answers may differ only where distances agree to the millimetre, which is what Trixel rounds them to."""
    differing = np.flatnonzero(ours != theirs)

    def kilometres(found):
        chords = np.linalg.norm(unit_vectors(drivers[:, differing]) - unit_vectors(partners[:, found]), axis=1)
        return np.where(found >= 0, 2 * np.arcsin(chords / 2) * EARTH_KM, km)

    if np.any(np.abs(kilometres(ours[differing]) - kilometres(theirs[differing])) > 1e-6):
        raise SystemExit("Trixel and scipy found partners at different distances.")
    return len(differing)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--km", type=float, default=10)
    parser.add_argument("--orbits", type=float, default=2, help="of a million cells each; at most 16")
    parser.add_argument("--repeats", type=int, default=7)
    parser.add_argument("--core", type=int, default=-1, help="which of the available cores to run on (Linux only)")
    options = parser.parse_args()
    java = build()
    if hasattr(os, "sched_setaffinity"):
        os.sched_setaffinity(0, {sorted(os.sched_getaffinity(0))[options.core]})

    drivers, partners = swath(options.orbits, 0, 0), swath(options.orbits, 1.3, 170)
    runs, ours = time_trixel(drivers, partners, options.km, options.repeats, java)
    medians, theirs = time_scipy(drivers, partners, options.km, options.repeats)
    ties = check_agreement(drivers, partners, ours, theirs, options.km)

    warm = statistics.median(runs[WARM_UP_RUNS:])
    count = drivers.shape[1]
    print(f"{count} cells each, {np.mean(ours >= 0):.1%} matched within {options.km} km, {ties} differ by a tie")
    for name, seconds in medians.items():
        print(f"{seconds / count * 1e9:6.0f} ns a cell  cKDTree, {name}")
    print(f"{runs[0] / count * 1e9:6.0f} ns a cell  Trixel, first run of a fresh JVM")
    print(f"{warm / count * 1e9:6.0f} ns a cell  Trixel, once compiled")
    print(f"{min(medians.values()) / warm:.2f} times as fast as the best cKDTree")


if __name__ == "__main__":
    main()
