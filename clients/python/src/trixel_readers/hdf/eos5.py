"""The grids of HDF-EOS5, whose positions are only in the structural metadata."""

import re
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import h5py

from trixel_readers.arrays import Array, ArrayFile, aside, identifier, text
from trixel_readers.hdf import products, structure


def read(path: Path, resources: ExitStack) -> ArrayFile:
    file = resources.enter_context(h5py.File(path, "r"))
    information = file["HDFEOS INFORMATION"]
    parts = sorted((name for name in information if name.startswith("StructMetadata.")), key=lambda n: (len(n), n))
    metadata = "".join(text(information[name][()]) for name in parts)
    grids = structure.objects(metadata, "Grid")
    arrays = []
    for owner, grid in grids.items():
        of_grid = aside(_own(file[f"HDFEOS/GRIDS/{owner}"])) if f"HDFEOS/GRIDS/{owner}" in file else {}
        for name, dimensions in structure.fields(grid).items():
            field = file.get(f"HDFEOS/GRIDS/{owner}/Data Fields/{name}")
            if field is not None:
                along = tuple(structure.dimension(each, owner, len(grids)) for each in dimensions)
                own = _own(field) | of_grid
                arrays.append(Array(identifier(name), along, field.shape, field.dtype, field.__getitem__, own))
        arrays += structure.place(grid, arrays, len(grids))
    further = file.get("HDFEOS/ADDITIONAL/FILE_ATTRIBUTES")
    attributes = _own(file) | ({} if further is None else _own(further))
    products.restate_packing(arrays, attributes)
    products.declare_unsigned(arrays)
    structure.name_apart(arrays, metadata)
    return ArrayFile("HDF-EOS5", arrays, attributes | _own(information))


def _own(owner: Any) -> dict[str, Any]:
    return {name: owner.attrs[name] for name in owner.attrs if not re.fullmatch("(DIMENSION|REFERENCE)_LIST", name)}
