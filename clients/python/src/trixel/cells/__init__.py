"""Cells on demand: a stored dataset as a plain, lazy `xarray.Dataset`, which fetches only what is selected of it."""

from trixel.cells.datasets import lazy, opened, rows
from trixel.cells.export import window_of

__all__ = ["lazy", "opened", "rows", "window_of"]
