"""A result's dimensions, coordinates and attributes. The nodes describe them, as they do for the command's files."""

from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import Any, Self, TypeAlias

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from trixel.query import infinities
from trixel.v1.attribute_pb2 import AttributeProto
from trixel.v1.result_pb2 import LayoutProto

Values: TypeAlias = NDArray[np.float64]


def attributes_of(attributes: Iterable[AttributeProto]) -> dict[str, Any]:
    def value(attribute: AttributeProto) -> Any:
        numbers = [*attribute.integers, *attribute.numbers]
        return numbers[0] if len(numbers) == 1 else numbers or attribute.text

    return {attribute.name: value(attribute) for attribute in attributes}


@dataclass(frozen=True)
class Header:
    """All of it as a file would hold it, before xarray has decoded it. `entries` gives each one's attributes."""

    sizes: dict[str, int]
    coordinates: dict[str, xr.Variable]
    entries: dict[str, dict[str, Any]]
    counts: list[str]
    attributes: dict[str, Any]
    # The dimensions along which an entry only repeats its values, and which it does not have in a file.
    lacking: Mapping[str, Collection[str]] = field(default_factory=dict)

    @classmethod
    def of(cls, layout: LayoutProto) -> Self:
        message = layout.header
        lengths = {dimension.name: dimension.length for dimension in message.dimensions}
        coordinates = {}
        for each in message.coordinates:
            values = np.array(each.texts, object) if each.texts else np.frombuffer(each.values, "<f8").astype(each.type)
            shaped = values.reshape([lengths[name] for name in each.dimensions])
            coordinates[each.name] = xr.Variable(tuple(each.dimensions), shaped, attributes_of(each.attributes))
        sizes = {name: lengths[name] for name in message.entries[0].dimensions}
        entries = {each.name: attributes_of(each.attributes) for each in message.entries}
        for attributes in entries.values():
            if "long_name" in attributes:
                attributes["long_name"] = infinities.without_mark(attributes["long_name"])
        counts = [entry.name for entry in layout.entries if entry.is_count]
        return cls(sizes, coordinates, entries, counts, attributes_of(message.attributes))

    @property
    def shape(self) -> tuple[int, ...]:
        return tuple(self.sizes.values())

    def sizes_of(self, entry: str) -> dict[str, int]:
        return {name: length for name, length in self.sizes.items() if name not in self.lacking.get(entry, ())}

    def own_part(self, entry: str, box: Any, values: Values) -> tuple[Any, Values] | None:
        """A box of groups, without the dimensions that the entry lacks. None unless it has the first place of those."""
        axes = [axis for axis, name in enumerate(self.sizes) if name in self.lacking.get(entry, ())]
        if not axes:
            return box, values
        if any(box[axis].start for axis in axes):
            return None
        own = tuple(each for axis, each in enumerate(box) if axis not in axes)
        return own or ..., np.array(values[tuple(0 if axis in axes else slice(None) for axis in range(len(box)))])

    def check(self, entries: Iterable[Values]) -> None:
        """Refuses values to which an infinity has mattered."""
        for each in entries if self._is_marked else ():
            infinities.check(each)

    @cached_property
    def _is_marked(self) -> bool:
        return infinities.is_marked(str(self.attributes.get("job")))

    def with_last(self, labels: NDArray[np.int64]) -> Self:
        """The nodes leave a sparse dimension empty, since its labels are known only once all groups have come."""
        empty = self.coordinates[name := list(self.sizes)[-1]]
        filled = xr.Variable(empty.dims, labels.astype(empty.dtype), empty.attrs)
        return replace(self, sizes=self.sizes | {name: len(labels)}, coordinates=self.coordinates | {name: filled})

    def decoded(self, values: Mapping[str, Any]) -> xr.Dataset:
        """The dataset that xarray would open from such a file."""
        entries = {name: xr.Variable(tuple(self.sizes), values[name], attrs) for name, attrs in self.entries.items()}
        variables = self.coordinates | entries
        # Some releases of xarray would take every number of "seconds" or "days" for a duration.
        numbers = {name: False for name, each in variables.items() if "dtype" not in each.attrs}
        return xr.decode_cf(xr.Dataset(variables, attrs=self.attributes), decode_timedelta=numbers)
