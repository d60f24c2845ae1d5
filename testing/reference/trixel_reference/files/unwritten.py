"""The numbers of an HDF5 dataset that were never written, for which the libraries give whatever lies in memory."""

import h5py
import numpy as np

from ..errors import require
from .packings import numbers


def without_unwritten(stored, dataset):
    """Makes them missing. `stored` is longer than the dataset if an unlimited dimension is."""
    settings = dataset.id.get_create_plist()
    is_filled = settings.get_fill_time() != h5py.h5d.FILL_TIME_NEVER
    if stored.dtype.kind not in "iuf" or (is_filled and stored.shape == dataset.shape):
        return stored
    known = np.zeros(stored.shape, bool)
    within = known[(*map(slice, dataset.shape), ...)]

    def note(chunk):
        within[tuple(slice(at, at + n) for at, n in zip(chunk.chunk_offset, dataset.chunks, strict=True))] = True

    if is_filled or not dataset.chunks:
        within[...] = is_filled or dataset.id.get_storage_size() > 0
    else:
        dataset.id.chunk_iter(note)
    if known.all():
        return stored
    if stored.dtype.kind == "f":
        return np.where(known, stored, stored.dtype.type(np.nan))
    marks = [mark for name in ("_FillValue", "missing_value") for mark in numbers(dataset.attrs.get(name, []))]
    marks = [mark for mark in marks if -(256**stored.itemsize) // 2 <= mark < 256**stored.itemsize]
    if is_filled and settings.fill_value_defined() == h5py.h5d.FILL_VALUE_USER_DEFINED:
        marks.append(dataset.fillvalue)
    require(marks, f"part of {dataset.name} was never written, and no number means missing")
    return np.where(known, stored, marks[0].astype(stored.dtype))
