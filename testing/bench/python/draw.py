"""Draws the first day of the main job's result: draw.py RESULT.nc MAP.png"""

import sys

import numpy as np
import xarray
from matplotlib import colormaps, colors
from matplotlib.figure import Figure

LEVELS = [0.01, 0.03, 0.1, 0.3, 1, 3, 10]


def draw(result, picture):
    with xarray.open_dataset(result) as dataset:
        day = dataset["clear_rain"].isel(time=0).load()
    figure = Figure(figsize=(12, 6.8), layout="constrained")
    axes = figure.add_subplot(projection="mollweide")
    palette = colormaps["YlGnBu"].with_extremes(under="white", bad="0.88")
    scale = colors.BoundaryNorm(LEVELS, palette.N, extend="both")
    mesh = axes.pcolormesh(np.radians(day.lon), np.radians(day.lat), day, cmap=palette, norm=scale)
    axes.set_xticklabels([])
    axes.grid(color="0.5", linewidth=0.3)
    axes.set_title(f"Mean rain under a clear sky on {str(day.time.values)[:10]}, from synthetic data\n")
    figure.colorbar(mesh, location="bottom", shrink=0.5, format="%g", label="mm/h (grey: never clear)")
    figure.savefig(picture, dpi=110)


if __name__ == "__main__":
    draw(*sys.argv[1:])
