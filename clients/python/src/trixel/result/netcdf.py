"""A NetCDF file that takes a result's groups in any order."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import xarray as xr
from xarray.backends.netCDF4_ import NETCDF4_PYTHON_LOCK

from trixel.boxes import parts_of
from trixel.result.header import Header, Values

# The NetCDF library crashes if two threads call it at once, even for different files. xarray calls it too.
_LIBRARY = NETCDF4_PYTHON_LOCK


class NetcdfTable:
    def __init__(self, path: Path) -> None:
        with _LIBRARY:
            self._file = netCDF4.Dataset(path, "w")

    def begin(self, header: Header) -> None:
        self.header = header
        with _LIBRARY:
            self._write_header(header)

    def _write_header(self, header: Header) -> None:
        self._file.setncatts(header.attributes)
        for dimension, length in xr.Dataset(header.coordinates).sizes.items():
            self._file.createDimension(str(dimension), length)
        for name, coordinate in header.coordinates.items():
            kind = str if coordinate.dtype == object else coordinate.dtype
            self._define(name, kind, coordinate.dims, coordinate.attrs)[...] = coordinate.values
        # Every value will be written, so filling the file first would only double the work.
        self._file.set_fill_off()
        self._entries = [
            self._define(name, np.float64, tuple(header.sizes), attrs, np.nan) for name, attrs in header.entries.items()
        ]

    def write(self, first_group: int, entries: Sequence[Values]) -> None:
        for box, parts in parts_of(self.header.shape, first_group, entries):
            with _LIBRARY:
                for variable, values in zip(self._entries, parts, strict=True):
                    variable[box] = values

    def read(self, box: tuple[slice, ...]) -> dict[str, Values]:
        with _LIBRARY:
            return {
                name: variable[box or ...] for name, variable in zip(self.header.entries, self._entries, strict=True)
            }

    def close(self) -> None:
        with _LIBRARY:
            self._file.close()

    def _define(self, name: str, kind: Any, dimensions: Any, attributes: Any, fill: float | None = None) -> Any:
        variable = self._file.createVariable(name, kind, dimensions, fill_value=fill)
        variable.setncatts(attributes)
        variable.set_auto_maskandscale(False)
        return variable
