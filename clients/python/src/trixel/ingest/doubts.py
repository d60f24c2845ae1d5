"""Notices what the command's reader might ask about, if an `xarray.Dataset` were a file. It settles nothing.

Without the command a doubt is a refusal, so each rule keeps close to the reader's.
"""

import re
from collections.abc import Iterator, Mapping
from fnmatch import fnmatchcase
from typing import Any

import numpy as np
import xarray as xr
from xarray.conventions import encode_cf_variable

from trixel.ingest import packings, variables
from trixel.ingest.description import text_of
from trixel.ingest.positions import DURATION_UNITS, Positions
from trixel.ingest.products import Products, says, words_of

_OF_CF = re.compile(
    r"_.*|valid_(range|min|max)|standard_error_multiplier|units|comment|source|references|institution|history"
)
_NO_UNITS = re.compile(r"|1|-|none|n/a|unknown", re.IGNORECASE)
_LEVEL = re.compile(r"([\d.]+) ?(h?Pa|mb|mbar|m)")
_LEAD = "lead ?(time)?s?|fhr|fhour|frtime|(forecast|fcst) ?(hour|time|period|step|horizon)s?"
_OF_TIME = rf"{_LEAD}|\w*(time|date|yymm|ymd)\w*|year|month|day|doy|hour|utc|m?jd"
_NO_RIVAL = r"written|creat\w*|process\w*|bounds?|bnds|forecast (reference time|period)|timestep"
_AMOUNT = r"precip\w*|rain\w*|a?pr?cp|tp|snowfall|snowmelt|runoff|evapo\w*|radiation|flux|sunshine"
_PER_AREA = re.compile(r"[mc]m|in(ch(es)?)?|(kg|[kM]?J|W[sh])(m-2|/m2)")
_PER_TIME = re.compile(r"(s|hr?|hour|d|day|month|yr?|year|a)-1|/(s|hr?|hour|d|day|month|yr?|year|a)\b")
_START = r"ref(erence|time|date)?|init\w*|base(time|date)?|start(time)?|analysis|run(time)?|issu\w*|cycle|epoch"
_OBSERVING = r"obs|obs(erv|date|time)\w*|valid(ity|date|time)?|verif\w*|acq\w*|sensing|measure\w*|coverage"
_OF_ANOTHER_TIME = rf"{_LEAD}|forecast\w*|fcst|fc|horizon|tau|prediction|{_OBSERVING}"
_PLATFORM = re.compile(
    r"(?i)(^|[^a-z])((sub)?sat(ellite)?|spacecraft|sc|platform|sub_?point|ssp|nadir)([^a-z]|$|lat|lon)"
)
_TIME_OR_LEVEL = re.compile(r"(?i)time|lev|layer|depth|height|altitude|pressure")
_STEPS_SEEN = 64
_CELLS_SEEN = 4096
_MAX_CONSTANTS = 64


class Doubts:
    """`reading` is the dataset's, with this ingest's options. `names` are the variables that are to be stored."""

    def __init__(self, positions: Positions, names: list[str], reading: Mapping[str, str]) -> None:
        self._positions, self._data, self._reading = positions, positions.data, reading
        self._arrays = [self._data[name] for name in names if name in self._data]
        self._products = Products(self._data.attrs)
        self._held = pairs_of(reading.get("constant", ""))

    def __iter__(self) -> Iterator[str]:
        """Each is to follow "since"."""
        for array in self._arrays:
            yield from self._of_attributes(array)
            if self._positions.schema.timing == "INSTANTS" and not self._positions.schema.HasField("swath"):
                yield from self._of_steps(array)
        stored = {array.name for array in self._arrays} | self._positions.names
        for name in self._data.variables:
            if name not in stored and self._is_open(str(name)):
                yield from self._of_neighbour(self._data[name])
        yield from self._of_positions()
        yield from self._of_numbers()
        yield from self._of_packings()

    def constants(self) -> dict[str, str]:
        """The round numbers that may be a level or a member, by their places."""
        return {
            place: text_of(number)
            for place, number in self._round_numbers().items()
            if place[0] != ":" or " " not in words_of(place) or says(place, "h?pa|mbar") or self._is_chosen(place)
        }

    def _round_numbers(self) -> dict[str, np.float32]:
        def may_matter(place: str) -> bool:
            owner, _, name = place.rpartition(":")
            if self._is_chosen(place):
                return True
            if owner:
                return self._is_listed(name, "held")
            return not self._is_listed(name, "attributes", "arrays", "varying")

        found = [
            (place, number)
            for place, number in self._numbers().items()
            if np.float32(f"{number:.4g}") == number and may_matter(place) and not {",", "="} & {*place}
        ]
        return dict(found[:_MAX_CONSTANTS])

    def _numbers(self) -> dict[str, np.float32]:
        said = {f":{key}": value for key, value in self._data.attrs.items() if not str(key).startswith("_")}
        said |= {place: level[1] for place in said if (level := _LEVEL.fullmatch(str(said[place])))}
        said |= {f"{array.name}:{key}": value for array in self._arrays for key, value in array.attrs.items()}
        for name, each in self._data.data_vars.items():
            is_plain = each.attrs.keys() <= {"long_name", "description", "comment"}
            if each.size == 1 and (name in self._held or (is_plain and not each.ndim)):
                said[str(name)] = each.values
        found = {place: _numbers_in(value) for place, value in said.items()}
        return {place: np.float32(each[0]) for place, each in found.items() if len(each) == 1 and abs(each[0]) < 1e38}

    def _is_listed(self, name: object, *lists: str) -> bool:
        return says(name, self._products.pattern(*lists))

    def _is_chosen(self, place: str) -> bool:
        name = place.rpartition(":")[2]
        return bool(re.fullmatch(self._products.pattern("chosen"), words_of(name))) and not re.search(r"\d", name)

    def _is_ignored(self, place: str) -> bool:
        items = self._reading.get("ignore", "").split(",")
        return any(fnmatchcase(each, item) for item in items for each in (place, place.rpartition(":")[2]))

    def _is_open(self, place: str) -> bool:
        name = place.rpartition(":")[2]
        is_of_named_time = self._reading.keys() & {"time", "timeless"} and says(name, _OF_TIME)
        return not (is_of_named_time or self._is_ignored(place) or self._held.keys() & {place, name})

    def _of_numbers(self) -> Iterator[str]:
        for place, number in self._numbers().items():
            if np.float32(self._held.get(place) or number) != number and not self._is_ignored(place):
                yield f"its {place.lstrip(':')} is {number:g}, but the dataset's is {self._held[place]}"
            if number and says(place.rpartition(":")[2], _LEAD) and self._is_open(place):
                yield f"its {place.lstrip(':')} may be a lead time"
        if any(map(_may_be_counts, self._arrays)):
            for place, number in self._round_numbers().items():
                if 0 < number < 1 and self._is_open(place) and not self._is_chosen(place):
                    yield f"its {place.lstrip(':')} may be the scale of its integers"

    def _of_positions(self) -> Iterator[str]:
        latitude, longitude = self._data[self._positions.latitude], self._data[self._positions.longitude]
        for position in filter(_may_be_counts, (latitude, longitude)):
            yield from self._of_attributes(position)
        if "latitude" not in self._reading and any(self._may_be_platform(latitude, each) for each in self._arrays):
            yield f"'{latitude.name}' may be its platform's position and not its cells', and latitude= does not say"
        others = [
            str(name)
            for name, each in self._data.data_vars.items()
            if each.dims == latitude.dims != (latitude.name,)
            and name not in self._positions.names
            and re.fullmatch(r"(decimal )?deg(ree)?s?|°", str(each.attrs.get("units")).lower())
            and not ("standard_name" in each.attrs or self._is_listed(_title(each), "angles"))
        ]
        if len(others) > 1 and "latitude" not in self._reading and latitude.name not in self._data.coords:
            yield f"its positions may be among {', '.join(others)}, and latitude= does not say"

    def _may_be_platform(self, latitude: xr.DataArray, array: xr.DataArray) -> bool:
        own = sum(self._data.sizes[each] > 1 for each in self._positions.space)
        axes = (array[each] for each in array.dims if each not in self._positions.dimensions)
        further = sum(axis.size > 1 and not _is_time_or_level(axis) for axis in axes)
        if own < 2 and further and _PLATFORM.search(f"{latitude.name} {latitude.attrs.get('long_name', '')}"):
            return True
        return not own and further > 1 and latitude.name not in array.coords

    def _of_packings(self) -> Iterator[str]:
        """Of those that are stated apart from their variable, or in words."""
        others = [name for name, each in self._data.data_vars.items() if each.ndim < len(self._positions.dimensions)]
        others += [key for key, value in self._data.attrs.items() if {*_numbers_in(value)} - {0, 1}]
        for array in self._arrays if "packing" not in self._reading else ():
            is_counts = _may_be_counts(array)
            for name in others:
                if packings.may_be_packing_of(name, array.name, is_counts=is_counts):
                    yield f"{name} may be the packing of '{array.name}'"
            for key, value in array.attrs.items() if is_counts else ():
                if packings.may_unpack_counts(key, text_of(value), _numbers_in(value)):
                    yield f"the attribute {key} may be the packing of '{array.name}'"

    def _of_attributes(self, array: xr.DataArray) -> Iterator[str]:
        for key, value in array.attrs.items():
            if _OF_CF.fullmatch(str(key)) or not self._is_open(f"{array.name}:{key}"):
                continue
            numbers = _numbers_in(value)
            may_mark = numbers and self._is_listed(key, "marks") and not self._is_listed(key, "no-marks")
            if may_mark or (any(numbers) and not self._is_listed(key, "attributes")):
                yield f"nothing explains the attribute {key} of '{array.name}'"
        listed = str(array.encoding.get("coordinates") or array.attrs.get("coordinates", "")).split()
        for name in () if self._positions.latitude in listed or "latitude" in self._reading else listed:
            is_needed = not re.fullmatch(self._products.pattern("absent"), words_of(name)) and self._is_open(name)
            if is_needed and name not in self._data.variables and name not in array.dims:
                yield f"'{array.name}' lists the coordinate {name}, which it lacks"

    def _of_neighbour(self, array: xr.DataArray) -> Iterator[str]:
        """Of an array that is neither stored nor gives the cells' positions or times."""
        steps = {*self._positions.dimensions} - {*self._positions.space}
        units = str(array.attrs.get("units", ""))
        if self._may_be_time(array, units):
            yield f"'{array.name}' may give its cells' times, and time= does not say"
        levels = {each for stored in self._arrays for each in stored.dims} - {*self._positions.dimensions}
        if steps & {*array.dims} and levels & {*array.dims} and {*array.dims} <= steps | levels:
            yield f"its levels, '{array.name}', may change from step to step"
        if array.name in self._data.coords or array.dtype.kind not in "iuf":
            return
        is_bare = array.attrs.keys() <= {"units"} and _NO_UNITS.fullmatch(units)
        may_lead = DURATION_UNITS.fullmatch(units) and not self._is_listed(_title(array), "lengths")
        if (array.size == 1 or {*array.dims} <= steps) and (is_bare or may_lead):
            if not self._is_listed(array.name, "arrays") and array.any():
                yield f"nothing explains the array '{array.name}'"

    def _may_be_time(self, array: xr.DataArray, units: str) -> bool:
        if "time" in self._reading or self._positions.time in (None, "valid_time") or says(_title(array), _NO_RIVAL):
            return False
        if array.dtype.kind in "Mm" or DURATION_UNITS.fullmatch(units):
            return array.dtype.kind == "M" or not self._positions.schema.HasField("rectilinear")
        time = self._data[self._positions.time]
        is_start = says(re.sub(r"(?is) (since|after|from|relative to) .*", "", _title(time)), _START)
        # Such as the hour or the water year of each time.
        if {*array.squeeze().dims} <= {*time.dims} and not (is_start or says(_title(array), _OF_ANOTHER_TIME)):
            return False
        return says(array.name, _OF_TIME) and not re.fullmatch(self._products.pattern("arrays"), words_of(array.name))

    def _of_steps(self, array: xr.DataArray) -> Iterator[str]:
        """Of steps without bounds."""
        totals = pairs_of(self._reading.get("totals", "")).get(str(array.name))
        method = next((each for each in variables.methods_in_time(self._positions, array)[-1:] if each != "point"), "")
        is_known = array.name in self._products.items("accumulations") + self._products.totals()
        is_named = _is_named_as_accumulation(array)
        if not totals and method != "sum" and (is_known or (is_named and not method) or self._grows(array)):
            yield f"'{array.name}' may hold running totals, and totals= does not say"
        if method and totals != "running" and "stamps" not in self._reading:
            time = self._data[self._positions.time]
            begins_late = time.size > 1 and (time.dt.day == 1).all() and time.dt.month[:2].values.tolist() == [2, 3]
            has_sign = begins_late or self._products.have("stamps-ends") or says(_title(time), "end|ending")
            arrays = self._data.variables
            linked = {str(each.attrs.get("bounds", each.encoding.get("bounds"))) for each in arrays.values()}
            has_bounds = any(_are_bounds_that_end_at(arrays[name], time.variable) for name in arrays.keys() - linked)
            if has_bounds or (has_sign and variables.lie_on_edges(self._positions)):
                yield f"'{array.name}' may be stamped at its end, and stamps= does not say"

    def _grows(self, array: xr.DataArray) -> bool:
        """Whether it may be an amount, and all its cells move one way at most steps."""
        units, space, is_named = _plain_units(array), self._positions.space, says(_title(array), _AMOUNT)
        is_per_area = _PER_AREA.fullmatch(units)
        is_amount = is_named and (
            is_per_area or re.fullmatch("m(ofwater.*)?|s", units) if units else array.name == "tp"
        )
        is_unknown = array.attrs.get("standard_name", "") in ("", "unknown")
        may_be_amount = is_amount or (is_unknown and (is_per_area or units == "m" or _NO_UNITS.fullmatch(units)))
        if len(self._positions.steps) < 3 or not may_be_amount:
            return False
        time, reach = self._positions.dimensions[0], round(_CELLS_SEEN ** (1 / max(1, len(space)))) // 2
        middles = {each: array.sizes[each] // 2 for each in space}
        corner = {each: slice(max(0, middle - reach), middle + reach) for each, middle in middles.items()}
        part = array.variable[dict.fromkeys(array.dims, slice(1)) | corner | {time: slice(_STEPS_SEEN)}]
        values = part.transpose(time, ...).values.astype(np.float64).reshape(part.sizes[time], -1)
        values[~np.isfinite(values)] = np.nan
        noise = max(1e-4 * np.nan_to_num(abs(values)).max(), 1.5 * abs(array.encoding.get("scale_factor", 0)))
        for sign in (1, -1):
            changes = sign * np.nan_to_num(np.diff(values, axis=0))
            falls = changes.min(axis=1) < -noise
            rises = changes[~falls & changes.any(axis=1)]
            if len(rises) >= max(2, falls.sum()) and not (falls[1:] & falls[:-1]).any() and (sign * values > 0).any():
                is_uneven = len(rises) > 2 and changes[~falls].min() < rises.max() / 4
                leads = np.diff(rises)
                shifts = ((leads > noise).any(axis=0) & (leads < -noise).any(axis=0)).any()
                if is_amount or (is_uneven and (shifts or is_per_area)):
                    return True
        return False


def pairs_of(items: str) -> dict[str, str]:
    return dict(each.partition("=")[::2] for each in items.split(",") if each)


def _numbers_in(value: Any) -> list[float]:
    try:
        return [float(each) for each in text_of(value).split()]
    except ValueError:
        return []


def _are_bounds_that_end_at(array: xr.Variable, time: xr.Variable) -> bool:
    """Nothing links them, so xarray may have left them as numbers in the time's units."""
    vertices = [each for each in array.dims if each not in time.dims]
    if len(vertices) != 1 or array.sizes[vertices[0]] != 2 or array.ndim != time.ndim + 1:
        return False
    if array.dtype.kind in "iuf" and "units" in time.encoding:
        time = encode_cf_variable(time.to_base_variable())
    elif array.dtype.kind != time.dtype.kind or type(array.values.flat[0]) is not type(time.values.flat[0]):
        return False
    ends = np.sort(array.transpose(*time.dims, ...).values)
    return bool(((ends[..., 0] < time.values) & (ends[..., 1] == time.values)).any())


def _title(array: xr.DataArray) -> str:
    said = (array.attrs.get(key, "") for key in ("standard_name", "long_name", "description"))
    return " ".join(map(str, (array.name, *said)))


def _is_time_or_level(axis: xr.DataArray) -> bool:
    is_pressure = re.fullmatch("(?i)h?pa|mb(ar)?|millibars?", str(axis.attrs.get("units")))
    is_vertical = "positive" in axis.attrs or axis.attrs.get("axis") == "Z"
    return bool(is_pressure or is_vertical or _TIME_OR_LEVEL.search(str(axis.name)))


def _plain_units(array: xr.DataArray) -> str:
    return re.sub(r"[\s*^.]", "", str(array.attrs.get("units", "")))


def _is_named_as_accumulation(array: xr.DataArray) -> bool:
    title, units = _title(array), str(array.attrs.get("units"))
    if says(title, r"(ac)?cumul(?!us)\w*(?! mode)|accum|running (total|sum)"):
        return "GRIB_stepType" in array.attrs or not _PER_TIME.search(_plain_units(array))
    # These are ECMWF's spellings.
    if units == "m":
        return bool(re.fullmatch(".* (precipitation|evaporation|runoff)", str(array.attrs.get("long_name"))))
    return units in ("J m**-2", "m of water equivalent") and says(title, _AMOUNT)


def _may_be_counts(array: xr.DataArray) -> bool:
    is_explained = {"scale_factor", "flag_values", "flag_masks"} & {*array.encoding, *array.attrs}
    return np.dtype(array.encoding.get("dtype", array.dtype)).kind in "iu" and not is_explained
