"""Typed access to the keys of one field."""

from dataclasses import dataclass

import eccodes
import numpy as np

from trixel_readers.arrays import Numbers

# ecCodes's own mark is 9999, which may be a value.
_MISSING = float(np.finfo(np.float32).max)


@dataclass(frozen=True)
class Keys:
    handle: int

    def __contains__(self, key: str) -> bool:
        return bool(eccodes.codes_is_defined(self.handle, key))

    def __getitem__(self, key: str) -> int:
        """The first, of a key that a field has several times."""
        return self.each(key)[0]

    def get(self, key: str) -> int:
        return self[key] if key in self else 0

    def each(self, key: str) -> list[int]:
        if eccodes.codes_get_size(self.handle, key) == 1:
            return [eccodes.codes_get_long(self.handle, key)]
        return [int(value) for value in eccodes.codes_get_long_array(self.handle, key)]

    def real(self, key: str) -> float:
        return float(eccodes.codes_get_double(self.handle, key))

    def text(self, key: str) -> str:
        return str(eccodes.codes_get_string(self.handle, key)) if key in self else ""

    def array(self, key: str) -> Numbers:
        return np.asarray(eccodes.codes_get_double_array(self.handle, key))

    def scaled(self, name: str) -> float | None:
        """GRIB2 writes a fraction as digits and a power of ten."""
        digits, scale = f"scaledValueOf{name}", f"scaleFactorOf{name}"
        if digits not in self or eccodes.codes_is_missing(self.handle, digits):
            return None
        return float(f"{self[digits]}e{0 if eccodes.codes_is_missing(self.handle, scale) else -self[scale]}")

    def seconds(self, step: str) -> int:
        eccodes.codes_set(self.handle, "stepUnits", "s")
        return self[step]

    def values(self) -> Numbers:
        """Unpacked in float64 and rounded to float32, as cfgrib gives them."""
        eccodes.codes_set(self.handle, "missingValue", _MISSING)
        values = self.array("values").astype(np.float32)
        values[values == _MISSING] = np.nan
        return values

    def close(self) -> None:
        eccodes.codes_release(self.handle)
