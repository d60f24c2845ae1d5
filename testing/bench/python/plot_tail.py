"""Plots each small job's wait over a run of `bench tail`: plot_tail.py bench-output PICTURE.png"""

import csv
import sys
from pathlib import Path

from matplotlib.figure import Figure

KINDS = ["regional_map", "series", "swath_cell", "swath_nearest", "catalog_write"]
TARGET_SECONDS = {"idle": 0.5, "mix": 2, "beyond_memory": 2, "freeze": 10, "kill": 10}


def read(path):
    with path.open() as file:
        return list(csv.DictReader(file))


def plot(folder, picture):
    attempts, phases = read(Path(folder, "tail.csv")), read(Path(folder, "phases.csv"))
    origin = float(attempts[0]["start"])
    figure = Figure(figsize=(12, 4.5), layout="constrained")
    axes = figure.add_subplot(yscale="log", xlabel="seconds into the run, when due", ylabel="wait in seconds")
    for phase in phases:
        start, end = float(phase["start"]) - origin, float(phase["end"]) - origin
        axes.axvspan(start, end, color="0.93", zorder=0)
        axes.text((start + end) / 2, 1.01, phase["phase"], ha="center", transform=axes.get_xaxis_transform())
        if phase["phase"] in TARGET_SECONDS:
            axes.hlines(TARGET_SECONDS[phase["phase"]], start, end, color="black", linestyle="dashed")
    for kind in KINDS:
        rows = [row for row in attempts if row["kind"] == kind]
        times, waits = [float(row["start"]) - origin for row in rows], [float(row["seconds"]) for row in rows]
        axes.scatter(times, waits, s=6, label=kind, color="0.6" if kind == "catalog_write" else None)
    axes.plot([], [], color="black", linestyle="dashed", label="target for p99")
    figure.legend(loc="outside lower center", ncols=len(KINDS) + 1, frameon=False)
    figure.savefig(picture, dpi=110)


if __name__ == "__main__":
    plot(*sys.argv[1:])
