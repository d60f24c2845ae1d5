"""Positions in whole microdegrees: distances, trixels, grids and polygons."""
