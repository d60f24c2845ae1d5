"""Notices what may give an `xarray.Dataset` other cells than xarray shows. It interprets none of it.

Such a dataset is written to a file for the command, whose reader alone knows those conventions.
"""

import re
from collections.abc import Hashable, Iterator, Mapping
from typing import Any

import numpy as np
import xarray as xr
from netCDF4 import default_fillvals
from xarray.conventions import encode_cf_variable

from trixel.bounds_notes import MAX_ROUNDING
from trixel.ingest import encodings, variables
from trixel.ingest.description import is_named_as_ids
from trixel.ingest.positions import Positions, has_latitudes
from trixel.query.area import TURN

# Those of a reading that change cells, each with the choices that do not.
_CHOICES = {"packing": "usual", "round_times": "none", "leap_seconds": "ignored", "stamps": "as-given"}
_CHOICES |= {"repeated": "none"}
_STEPS_COMPARED = 8
_MIN_LINES_RESAMPLED = 4
_MAX_LINES_COARSENED = 50
_STRIDE_OF_NCO = re.compile(r"-d ?\w+,[^ ,]*,[^ ,]*,\d")
_DEGREES = r"(decimal[ _])?(deg(rees?)?|°)?[ _]?({0}|{0[0]})?|1|none"
# Attributes are compared by their letters alone.
_OTHER_NAMES = re.compile(r"units?|valid(range|min|max)|unsigned|signedness|calendar(type)?|monthlengths")
_MARKS = re.compile(r".*(fill|missing|nodata|badvalue|undetect).*")
_PACKINGS = re.compile(r".*(scal(e|ing)|offset|slope|intercept|gain|factor|coefficient|multiplier|divisor).*")
_OF_HDF4 = re.compile(r"calibratednt|scalefactorerr|slopeandoffsetusage|geolocationpointer|cellalongswathsampling")
_METHODS = re.compile(r"cellmethods?|onlineoperation|timerep|timeavginfo|averagingtype|statistic|grib(step|statis).*")
_DATE_FIELD = re.compile("year|hour|msec", re.IGNORECASE)
_ZONES = re.compile(r"tz|timezone|utcoffset")
_STATISTIC = re.compile(
    r"(ly|annual|seasonal|time)[ _-](mean|average|total|sum|max|min)|accumul|_amount", re.IGNORECASE
)
_USUAL_METHODS = {"point", "mean", "sum", "maximum", "minimum", "median", "variance", "standard_deviation"}
_OF_A_DATUM = ("crs_wkt", "spatial_ref", "horizontal_datum_name", "geographic_crs_name", "towgs84")
_USUAL_DATUM = re.compile(
    r'(\w+\[")?(GCS_|D_)?(WGS.?(19)?84|World.Geodetic.System.1984|ETRS|European.Terr|NAD83|North.Am\D*1983|un[kd])'
)
_NO_DATUM = re.compile("(?i)(D_)?(unknown|unnamed|undefined|not.specified|sphere|$)")
_ROTATION_IN_WKT = re.compile("(?i)ob_tran|pole rotation")
_GEOGRAPHIC_WKT = re.compile("(?s)(?!.*PROJCR?S).*GEO[GD]CR?S")
_SHIFT_IN_WKT = re.compile(r"TOWGS84\[[^\]]*[1-9]|BOUNDCRS|PRIMEM\[[^,]*,\s*-?[0.]*[1-9]")
LONGEST_TO_SHORTEST_MONTH = 1.11
_MAP_AXIS = re.compile("projection_[xy]_.*|grid_l(at|ong)itude")
_OWN_NAMES = {"units", "valid_range", "valid_min", "valid_max"}


class Unusual(Exception):
    """Its text is the trait, to follow "since"."""


def check_layout(data: xr.Dataset, reading: Mapping[str, Any]) -> None:
    """Before the positions are sought. `reading` has the options, and the reading of the dataset that it joins."""
    for key, value in reading.items():
        if value and _CHOICES.get(key.replace("-", "_"), value) != value:
            raise Unusual(f"it is to be read with {key}={value}")
    parts_of_time = str(reading.get("time")).split(",")
    if len(parts_of_time) > 1 and all(part in data.variables for part in parts_of_time):
        raise Unusual("its times are put together from several arrays")
    if {"azimuth", "range"} <= data.variables.keys():
        raise Unusual("it may be a radar's, whose own position is not its cells'")
    is_mapped = any("grid_mapping" in {*each.attrs, *each.encoding} for each in data.variables.values())
    if is_mapped and not reading.get("latitude") and not has_latitudes(data):
        raise Unusual("only a grid mapping gives its positions")
    has_own_positions = any(each.ndim > 1 and _is_latitude(name, each) for name, each in data.variables.items())
    for name, each in data.variables.items():
        if {"sample_dimension", "instance_dimension"} & each.attrs.keys():
            raise Unusual(f"'{name}' makes it a ragged array")
        is_projection = each.attrs.get("grid_mapping_name", "latitude_longitude") != "latitude_longitude"
        is_projection = is_projection or bool(_ROTATION_IN_WKT.search(_wkt_of(each.attrs)))
        is_projection = is_projection or ("grid_mapping_name" not in each.attrs and "PROJC" in _wkt_of(each.attrs))
        if (is_projection and not has_own_positions) or each.attrs.get("longitude_of_prime_meridian", 0):
            raise Unusual(f"its positions depend on the grid mapping '{name}'")
        if not is_projection and _may_have_other_datum(each.attrs):
            raise Unusual(f"'{name}' may put its positions on another datum than WGS 84")


def _wkt_of(mapping: Mapping[Any, Any]) -> str:
    return str(mapping.get("crs_wkt", mapping.get("spatial_ref", "")))


def _may_have_other_datum(mapping: Mapping[Any, Any]) -> bool:
    if _GEOGRAPHIC_WKT.match(wkt := _wkt_of(mapping)):
        datum = re.search(r'\b(?:DATUM|ENSEMBLE)\[\s*"([^"]*)', wkt)
        if _SHIFT_IN_WKT.search(wkt) or (datum and not (_USUAL_DATUM.match(datum[1]) or _NO_DATUM.match(datum[1]))):
            return True
    names = [str(mapping[key]) for key in _OF_A_DATUM if key in mapping]
    return "grid_mapping_name" in mapping and not all(map(_USUAL_DATUM.match, names))


def check_meaning(positions: Positions, names: list[str], totals: Mapping[str, str]) -> None:
    """`names` are the variables that are to be stored."""
    if any(name not in names or kind not in ("running", "per-step") for name, kind in totals.items()):
        raise Unusual("its totals are not given variable by variable, as in totals={'rain': 'running'}")
    for trait in _traits(positions, [name for name in names if name in positions.data]):
        raise Unusual(trait)
    lengths = np.diff(positions.bounds)
    if lengths.size and lengths.max() > LONGEST_TO_SHORTEST_MONTH * lengths.min():
        for name in (each for each in names if each in positions.data and totals.get(each) != "running"):
            if "sum" in str(positions.data[name].attrs.get("cell_methods")).lower():
                raise Unusual(f"'{name}' has sums over different lengths of time")


def check_gaps(positions: Positions) -> None:
    """For the data that a dataset is created from. `interp` and `coarsen` keep the width of a finer grid's bounds."""
    grid, gapped = positions.schema.rectilinear, []
    for centres, offsets in (grid.latitudes, grid.row_bounds), (grid.longitudes, grid.column_bounds):
        (lower, upper), steps = np.reshape(offsets, (-1, 2)).T, np.diff(centres) % TURN
        if len(lower) >= _MIN_LINES_RESAMPLED and (steps + lower[1:] - upper[:-1] > MAX_ROUNDING).all():
            gapped.append(steps / (upper - lower)[1:])
    may_be_coarsened = len(gapped) == 2 and all(lines[0] <= _MAX_LINES_COARSENED for lines in gapped)
    may_be_coarsened = may_be_coarsened and not _STRIDE_OF_NCO.search(str(positions.data.attrs.get("history")))
    # An axis may have been thinned, if whole lines would fill its gaps.
    if may_be_coarsened or any((abs(lines - lines.round()) > 0.1).any() for lines in gapped):
        raise Unusual("its bounds leave a gap between all its cells, and gaps='real' does not say that they are meant")


def check_repeats(positions: Positions, names: list[str]) -> None:
    """For the data that a dataset is created from. An ocean model's wrap and fold would count twice."""
    if not positions.schema.HasField("curvilinear") or not positions.space:
        return
    along = tuple(each for each in positions.space if positions.data.sizes[each] > 1)
    labels = [positions.data[name] for name, each in positions.data.variables.items() if each.dims == along]
    if len(along) == 1 and any(is_named_as_ids(each) or each.dtype.kind in "OSU" for each in labels):
        return
    places = (positions.per_cell["latitudes"].astype(np.int64) << 32) + positions.per_cell["longitudes"]
    _, place_of, counts = np.unique(places.ravel(), return_inverse=True, return_counts=True)
    if not (shared := np.flatnonzero((counts[place_of] > 1) & positions.is_placed.ravel())).size:
        return
    indices = np.unravel_index(shared, places.shape)
    chosen: dict[Hashable, Any] = dict.fromkeys(positions.dimensions, slice(_STEPS_COMPARED))
    chosen |= {name: xr.Variable("/cell", each) for name, each in zip(positions.space, indices, strict=True)}
    values = (positions.data[name].variable[chosen].transpose("/cell", ...).values for name in names)
    cells = np.column_stack([place_of[shared], *(each.reshape(shared.size, -1) for each in values)])
    distinct = len(np.unique(np.where(np.isfinite(cells), cells, np.inf), axis=0))
    # A list keeps all its entries if some at one place differ, or if they agree only in zeros and gaps.
    is_trivial = len(positions.steps) <= _STEPS_COMPARED and not np.nan_to_num(cells[:, 1:]).any()
    if distinct < shared.size and not (len(along) == 1 and (is_trivial or distinct > np.unique(place_of[shared]).size)):
        raise Unusual("some of its cells only repeat others' positions and values")


def _traits(positions: Positions, names: list[str]) -> Iterator[str]:
    data = positions.data
    yield from _of_position(data[positions.latitude], "latitude", "north")
    yield from _of_position(data[positions.longitude], "longitude", "east")
    is_on_axes = data[positions.latitude].ndim == data[positions.longitude].ndim == 1 and len(positions.space) == 2
    if is_on_axes and positions.schema.HasField("curvilinear") and not positions.is_placed.all():
        yield f"its axis '{positions.latitude}' reaches beyond a pole"
    for axis in (data[each] for name in names for each in data[name].dims if each not in positions.dimensions):
        if axis.size > 1 and _MAP_AXIS.fullmatch(str(axis.attrs.get("standard_name"))):
            yield f"its cells spread along '{axis.name}', but '{positions.latitude}' does not"
    for name in (*positions.names, *names):
        yield from _of_numbers(data[name])
        if encodings.has_unapplied_mark(data[name]):
            yield f"'{name}' gives its missing_value as text or with a sign, which xarray does not apply"
        if _has_default_fill(data[name]):
            yield f"'{name}' has NetCDF's default fill, which may be missing"
    if positions.time is not None:
        yield from _of_time(positions)
    if positions.bounds.size and (positions.bounds[..., 1].ravel() == positions.steps).any():
        for name in names:
            yield from _of_method(positions, data[name])


def _has_default_fill(array: xr.DataArray) -> bool:
    """Of integers, or scaled floats, that came from a file without a fill value."""
    stored = np.dtype(array.encoding.get("dtype", float))
    if (
        stored.kind not in ("iuf" if "scale_factor" in array.encoding else "iu")
        or stored.itemsize == 1
        or "_FillValue" in array.encoding
        or array.dtype.kind not in "iuf"
    ):
        return False
    scale, offset = float(array.encoding.get("scale_factor", 1)), float(array.encoding.get("add_offset", 0))
    fill = np.float64(default_fillvals[stored.str[1:]]) * scale + offset
    return bool((abs(array - fill) < abs(1e-6 * fill if stored.kind == "f" else scale / 2)).any())


def _is_latitude(name: object, variable: xr.Variable) -> bool:
    return bool(re.search("lat|north", f"{name} {variable.attrs.get('units')}", re.IGNORECASE))


def _of_position(array: xr.DataArray, role: str, direction: str) -> Iterator[str]:
    units = str(array.attrs.get("units", "")).strip()
    if not re.fullmatch(_DEGREES.format(direction), units, re.IGNORECASE):
        yield f"'{array.name}' has the units '{units}'"
    title = f"{array.name} {array.attrs.get('long_name', '')}"
    is_other = re.search(
        r"^rl(at|on) |rotated|radian|nominal|satellite|spacecraft|platform|^sat_|west|south", title, re.IGNORECASE
    )
    is_backwards = str(array.attrs.get("positive")).lower() in ("west", "south")
    if is_backwards and not re.search(f"{direction}|_{direction[0]}", units, re.IGNORECASE):
        yield f"'{array.name}' may count {array.attrs['positive']}ward"
    if is_other or array.attrs.get("standard_name", role) != role:
        yield f"'{array.name}' may not be its cells' {role}"
    low, high = variables.valid_range(array)
    degrees = array.values
    # An axis has no missing values, so its range hides none.
    if (abs(degrees) > 720).any() or (array.dims != (array.name,) and ((degrees < low) | (degrees > high)).any()):
        yield f"'{array.name}' has values outside its valid range"


def _of_numbers(array: xr.DataArray) -> Iterator[str]:
    for key, value in array.attrs.items():
        letters = _letters(key)
        if key in _OWN_NAMES or letters.startswith("grib"):
            continue
        is_number = re.match(r"[\[( ]*[-+.]?\d", str(value))
        is_packed = array.encoding.keys() & {"scale_factor", "add_offset"}
        if (
            (_OTHER_NAMES.fullmatch(letters) and str(value).lower() != str(array.encoding.get("calendar")).lower())
            or (is_number and _MARKS.fullmatch(letters))
            or (is_number and _PACKINGS.fullmatch(letters) and re.search("[1-9]", str(value)))
            or (is_packed and _OF_HDF4.fullmatch(letters))
        ):
            yield f"'{array.name}' has the attribute {key}, which xarray does not apply"


def _of_time(positions: Positions) -> Iterator[str]:
    time = positions.data[positions.time]
    for key, value in {**positions.data.attrs, **time.attrs}.items():
        if _ZONES.fullmatch(_letters(key)) and str(value).upper() not in ("UTC", "GMT", "Z", "0"):
            yield f"it has the attribute {key}, which xarray does not apply"
    if not re.search(r"^$|since \d+-\d+-\d", time.encoding.get("units", "")):
        yield "the units of its times have no plain date"
    if "units" in time.encoding and (limits := variables.valid_range(time)) != (-np.inf, np.inf):
        stored = encode_cf_variable(time.variable).values
        if ((stored < limits[0]) | (stored > limits[1])).any():
            yield "it has times outside their valid range"
    is_reference = re.search("reference", str(time.attrs.get("long_name")), re.IGNORECASE)
    if time.size == 1 and is_reference and not positions.schema.HasField("rectilinear"):
        yield "its time may be only a reference for its cells' times"
    if not time.ndim and time.name not in positions.data.coords and "time" not in f"{time.name} {time.attrs}".lower():
        yield f"nothing says that '{time.name}' is its time"
    for owner in (positions.data, *positions.data.data_vars.values()):
        if {"validtime", "validdate"} & {*map(_letters, owner.attrs)}:
            yield "an attribute may give the time at which it is valid"
    if (
        "calendar" in map(_letters, positions.data.attrs)
        and "units" in time.encoding
        and "calendar" not in time.encoding
    ):
        yield "it names its calendar apart from its times"
    is_swath = positions.schema.HasField("swath")
    for name, each in (
        positions.data.variables.items() if time.size == 1 and not positions.schema.HasField("rectilinear") else ()
    ):
        if (
            each.size > 1
            and name not in positions.names
            and (each.dtype.kind in "Mm" or _DATE_FIELD.fullmatch(str(name)))
        ):
            yield f"'{name}' may give its cells times of their own"
    if is_swath and time.encoding.get("dtype") == np.float32 and re.match("day|hour", time.encoding.get("units", "")):
        yield "its times may be too coarse"
    is_tai93 = is_swath and re.match(r"seconds since 1993-0?1-0?1", time.encoding.get("units", ""))
    if is_tai93 or re.search(r"(?<![a-z])(tai|gps)(?![a-z])", f"{time.name} {time.attrs}", re.IGNORECASE):
        yield "its times may count leap seconds"
    if not is_swath and np.dtype(time.encoding.get("dtype", int)).kind == "f" and (positions.steps % 60_000).any():
        yield "its times may be too coarse for their step"


def _of_method(positions: Positions, array: xr.DataArray) -> Iterator[str]:
    """Of steps that are stamped at their end, where the method decides which period they count in."""
    methods = variables.methods_in_time(positions, array)
    if methods and _USUAL_METHODS.issuperset(methods):
        return
    keys = map(_letters, (*array.attrs, *positions.data.attrs))
    if any(map(_METHODS.fullmatch, keys)) or _STATISTIC.search(f"{array.name} {array.attrs}"):
        yield f"'{array.name}' is stamped at its end, and does not give its method in time as CF does"


def _letters(key: object) -> str:
    return re.sub("[^a-z]", "", str(key).lower())
