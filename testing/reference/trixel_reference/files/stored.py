"""A file's variable, whatever the format."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np


@dataclass(eq=False)
class Stored:
    path: str
    dimensions: tuple[str, ...]
    attributes: dict
    dtype: np.dtype
    load: Callable[[], np.ndarray]
    missing: tuple = ()  # arrays of the stored numbers that mean no value
    subtracted: float = 0.0  # from the stored number, before it is scaled
    refusal: str | None = None  # why its values cannot be used
    is_netcdf: bool = False
    zarr_fill: float | None = None

    @classmethod
    def in_memory(cls, name, dimensions, values, **attributes):
        return cls(name, dimensions, attributes, values.dtype, lambda: values)

    @property
    def name(self):
        return self.path.rsplit("/", 1)[-1]

    def text(self, attribute, default=""):
        value = self.attributes.get(attribute, default)
        return value.decode() if isinstance(value, bytes) else str(value)
