"""A Zarr store that takes a result's groups in any order."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np
import zarr
from numcodecs import zstd
from zarr.codecs import ZstdCodec

from trixel.boxes import box_shape, parts_of
from trixel.errors import bad_argument
from trixel.result.header import Header, Values
from trixel.result.slabs import SLAB_GROUPS

_ZSTD_LEVEL = 1


class ZarrTable:
    """Its chunks are a `SlabTable`'s slabs. Each write must lie in one, and no two in the same at once."""

    def __init__(self, path: Path) -> None:
        self._path = path

    def begin(self, header: Header) -> None:
        if "zarr.json" in header.entries:
            raise bad_argument("Zarr keeps the name 'zarr.json' for itself. Rename that entry.")
        group = zarr.create_group(self._path, attributes=header.attributes)
        for name, coordinate in header.coordinates.items():
            kind = str if coordinate.dtype == object else coordinate.dtype
            names = [str(dimension) for dimension in coordinate.dims]
            array = group.create_array(
                name, shape=coordinate.shape, dtype=kind, dimension_names=names, attributes=coordinate.attrs
            )
            array[...] = coordinate.values
        sides = dict(zip(header.sizes, box_shape(header.shape, SLAB_GROUPS), strict=True))
        self._header = header
        self._entries = {
            name: group.create_array(
                name,
                dtype=np.float64,
                fill_value=np.nan,
                attributes=attributes,
                shape=tuple(header.sizes_of(name).values()),
                chunks=tuple(sides[each] for each in header.sizes_of(name)),
                dimension_names=list(header.sizes_of(name)),
                compressors=ZstdCodec(level=_ZSTD_LEVEL),
            )
            for name, attributes in header.entries.items()
        }

    def write(self, first_group: int, entries: Sequence[Values]) -> None:
        for whole, parts in parts_of(self._header.shape, first_group, entries):
            for (name, array), part in zip(self._entries.items(), parts, strict=True):
                if not (own := self._header.own_part(name, whole, part)):
                    continue
                box, values = own
                if values.shape == array.chunks and box is not ...:
                    self._write_chunk(array, box, values)
                else:
                    array[box] = values

    def _write_chunk(self, array: Any, box: tuple[slice, ...], values: Values) -> None:
        """The library would take as long again. A chunk that is absent has the fill value."""
        if not np.isnan(values).all():
            index = tuple(edge.start // side for edge, side in zip(box, array.chunks, strict=True))
            path = self._path / array.path / array.metadata.encode_chunk_key(index)
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(zstd.compress(values.astype("<f8", copy=False).data, _ZSTD_LEVEL))
