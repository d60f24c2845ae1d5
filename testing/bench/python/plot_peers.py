"""Plots runs of `bench peers --json`, a dot for each: plot_peers.py PICTURE.png RUN.json..."""

import json
import sys
from pathlib import Path
from statistics import median

from matplotlib.figure import Figure

TITLES = {"main": "Main job", "dense": "Dense field"}


def speeds(runs, job):
    """Millions of cells a second a core in each run, by contestant."""
    found = {}
    for run in runs:
        for name, jobs in ({"Trixel": run.get("jobs", {})} | run["peers"]).items():
            if job in jobs:
                found.setdefault(name, []).append(jobs[job]["cells_per_second_per_core"] / 1e6)
    return found


def plot(picture, *paths):
    runs = [json.loads(Path(path).read_text()) for path in paths]
    figure = Figure(figsize=(11, 3.8), layout="constrained")
    for axes, (job, title) in zip(
        figure.subplots(1, len(TITLES), sharex=True, sharey=True), TITLES.items(), strict=True
    ):
        for name, values in speeds(runs, job).items():
            colour = "tab:blue" if name == "Trixel" else "0.88" if name.startswith("limit") else "0.65"
            axes.barh(name, median(values), color=colour)
            axes.plot(values, [name] * len(values), "k.", markersize=4)
            axes.annotate(f"{median(values):,.0f}", (max(values), name), (5, -3), textcoords="offset points")
        axes.set(title=title, xlabel="million cells/s a core")
        axes.margins(x=0.18)
    axes.invert_yaxis()
    figure.savefig(picture, dpi=110)


if __name__ == "__main__":
    plot(*sys.argv[1:])
