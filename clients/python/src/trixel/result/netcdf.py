"""A NetCDF file that takes a result's groups in any order."""

import math
import mmap
import secrets
from collections.abc import Generator, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import xarray as xr
from xarray.backends.netCDF4_ import NETCDF4_PYTHON_LOCK

from trixel.boxes import parts_of
from trixel.result.drop_behind import DropBehindFile
from trixel.result.header import Header, Values

# The NetCDF library crashes if two threads call it at once, even for different files. xarray calls it too.
_LIBRARY = NETCDF4_PYTHON_LOCK


class NetcdfTable:
    """The library writes the header and the coordinates, and leaves contiguous room for each entry.

    The values go straight there, since the library is slow for each write, and would fill the page cache.
    """

    def __init__(self, path: Path) -> None:
        self._path = path
        self._values: DropBehindFile | None = None

    def begin(self, header: Header) -> None:
        self.header = header
        with _LIBRARY, netCDF4.Dataset(self._path, "w") as self._file:
            self._write_header(header)
            marks = [self._mark_end(name) for name in header.entries if all(header.shape)]
        sizes = [8 * math.prod(header.sizes_of(name).values()) for name in header.entries]
        self._starts = _starts_of(self._path, list(zip(marks, sizes, strict=False)))
        self._values = DropBehindFile(self._path)

    def _write_header(self, header: Header) -> None:
        self._file.setncatts(header.attributes)
        for dimension, length in xr.Dataset(header.coordinates).sizes.items():
            self._file.createDimension(str(dimension), length)
        for name, coordinate in header.coordinates.items():
            kind = str if coordinate.dtype == object else coordinate.dtype
            self._define(name, kind, coordinate.dims, coordinate.attrs)[...] = coordinate.values
        # Every value will be written, so filling the file first would only double the work.
        self._file.set_fill_off()
        for name, attributes in header.entries.items():
            self._define(name, np.float64, tuple(header.sizes_of(name)), attributes, np.nan)

    def _mark_end(self, name: str) -> bytes:
        """The library does not tell where it puts a variable, so its last value is at first a random one."""
        variable = self._file.variables[name]
        assert variable.chunking() == "contiguous"
        mark = np.float64(1 + secrets.randbits(52) / 2**52)
        variable[tuple(length - 1 for length in variable.shape) or ...] = mark
        return mark.tobytes()

    def write(self, first_group: int, entries: Sequence[Values]) -> None:
        assert self._values
        for name, start, values in zip(self.header.entries, self._starts, entries, strict=True):
            for first, run in self._runs(name, first_group, values):
                self._values.write(start + 8 * first, np.ascontiguousarray(run, np.float64).view(np.uint8).data)

    def _runs(self, name: str, first_group: int, values: Values) -> Iterator[tuple[int, Values]]:
        if name not in self.header.lacking:
            yield first_group, values
            return
        shape = tuple(self.header.sizes_of(name).values())
        for box, (part,) in parts_of(self.header.shape, first_group, [values]):
            if own := self.header.own_part(name, box, part):
                first = np.ravel_multi_index([each.start for each in own[0]], shape) if shape else 0
                yield int(first), own[1].ravel()

    def read(self, boxes: Iterable[tuple[slice, ...]]) -> Generator[dict[str, Values]]:
        """Once all has been written."""
        with _LIBRARY:
            file = netCDF4.Dataset(self._path)
            file.set_auto_maskandscale(False)
        try:
            for box in boxes:
                with _LIBRARY:
                    values = {name: file.variables[name][box or ...] for name in self.header.entries}
                yield values
        finally:
            with _LIBRARY:
                file.close()

    def close(self) -> None:
        if self._values:
            self._values.close()

    def _define(self, name: str, kind: Any, dimensions: Any, attributes: Any, fill: float | None = None) -> Any:
        variable = self._file.createVariable(name, kind, dimensions, fill_value=fill)
        variable.setncatts(attributes)
        variable.set_auto_maskandscale(False)
        return variable


def _starts_of(path: Path, marks: list[tuple[bytes, int]]) -> list[int]:
    """Large variables lie in the order of their marks, so a search from the end reads next to nothing of them."""
    starts: list[int] = []
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as content:
        for mark, size in reversed(marks):
            at = content.rfind(mark, 0, starts[-1] if starts else len(content))
            starts.append((at if at >= 0 else content.rfind(mark)) + len(mark) - size)
            if starts[-1] <= 0:
                raise OSError("the NetCDF library has left no room for the values")
    return starts[::-1]
