"""What a new dataset keeps for people to read, as `trixel dataset create` would take it from a file."""

from collections.abc import Hashable, Iterable, Iterator, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from trixel.cells.axes import noted
from trixel.ingest.dimensions import is_text
from trixel.ingest.positions import Integers, Positions
from trixel.labels import COORDINATE
from trixel.query.area import MICRO, TURN
from trixel.v1.attribute_pb2 import AttributeProto
from trixel.v1.model_pb2 import DatasetMetadataProto, EdgesProto

_KEPT = (
    "title long_name flag_meanings flag_values flag_masks standard_name cell_methods summary description institution"
    " source references license comment"
).split()
_MAX_TEXT = 1000
_EARTH_RADIUS_MILLIMETRES = 6_371_008_800
# A narrower gap is taken for that between the columns of a global grid.
_LEAST_GAP = 5 * MICRO


def metadata_of(positions: Positions, names: Iterable[str]) -> DatasetMetadataProto:
    metadata = DatasetMetadataProto(attributes=_attributes(positions.data.attrs))
    metadata.MergeFrom(noted(positions.given_axes, positions.data[positions.longitude].values))
    data, further = positions.data, dict[Hashable, None]()
    for name in names:
        metadata.variables.add(name=name, attributes=_attributes(data[name].attrs))
        further |= dict.fromkeys(each for each in data[name].dims if each not in positions.dimensions)
    for each in further:
        if each in data.coords or not any(other.dims == (each,) and is_text(other) for other in data.coords.values()):
            index = AttributeProto(name="index", text="file" if each in data.coords else "none")
            metadata.variables.add(name=f"{COORDINATE}{each}", attributes=[index])
    if positions.schema.HasField("curvilinear"):
        latitudes, longitudes = (each.reshape(positions.rows_and_columns) for each in positions.per_cell.values())
        is_placed = positions.is_placed.reshape(positions.rows_and_columns)
        metadata.box.CopyFrom(_box(latitudes[is_placed], longitudes[is_placed]))
        metadata.spacing_millimetres = _spacing(latitudes, longitudes, is_placed)
    return metadata


def _attributes(attributes: Mapping[Any, Any]) -> Iterator[AttributeProto]:
    for name in _KEPT:
        kind = np.asarray(value := attributes.get(name, ())).dtype.kind
        if isinstance(value, str):
            yield AttributeProto(name=name, text=value if name == "flag_meanings" else value[:_MAX_TEXT])
        elif kind in "iu":
            yield AttributeProto(name=name, integers=np.ravel(value).astype(np.int64).tolist())
        elif kind == "f" and np.size(value):
            yield AttributeProto(name=name, numbers=np.ravel(value).tolist())


def _box(latitudes: Integers, longitudes: Integers) -> EdgesProto:
    meridians = np.unique(longitudes)
    gaps = np.diff(meridians, prepend=meridians[-1] - TURN)
    first = gaps.argmax() if gaps.max() > _LEAST_GAP else 0
    return EdgesProto(
        south=latitudes.min().item(), north=latitudes.max().item(), west=meridians[first], east=meridians[first - 1]
    )


def _spacing(latitudes: Integers, longitudes: Integers, is_placed: NDArray[np.bool_]) -> int:
    """The median distance along rows, to two digits."""
    north, east = np.radians(latitudes / MICRO), np.radians(longitudes / MICRO)
    points = np.stack([np.cos(north) * np.cos(east), np.cos(north) * np.sin(east), np.sin(north)])
    chords = np.linalg.norm(np.diff(points), axis=0)[is_placed[:, 1:] & is_placed[:, :-1]]
    return int(float(f"{np.median(chords) * _EARTH_RADIUS_MILLIMETRES:.2g}")) if chords.size else 0
