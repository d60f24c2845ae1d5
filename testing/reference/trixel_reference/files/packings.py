"""What may be a packing other than the one used, and valid ranges that do not fit, by "Values" in docs/datasets.md."""

import re

import numpy as np

from ..errors import require

_CORE = r"scal(e|ing)|offset|slope|intercept|multipl|divis|\bgains?\b"
_PACKING = _CORE + r"|factor|coef|calib|conver[st]|divide|bias|bzero"
_PACKING += r"|\b(scl|sf|fac|mult|div|off|offs|ofs|cal|lsb|(un)?pack(ed|ing)?)\b"
_RULE = _CORE + r"|equation|formula|conver[st]|\b(un)?pack"
_OTHER_SUBJECT = r"^(grib|orig )|missing|fill|nodata|undetect|^node offset$|downscal|\b(valid|actual) (range|min|max)"
_OTHER_SUBJECT += r"|\b(bad|err|error|uncertainty|nt|time|utc|display|plot|colou?r|colorbar|map|projection)\b"
_HARMLESS = (
    r"valid|range|dimension|chunk|version|flag|level|height|depth|altitude|elevation|pressure|wave|freq|spatial"
    r"|sampling|digit|threshold|accuracy|percent|angle|radius|\b([av]?(min|max)(imum)?|mean|average|median|std|stddev"
    r"|deviation|count|number|num|id|code|table|index|size|length|lat|latitude|lon|longitude|lev|grid|band|channel"
    r"|member|date|year|month|day|hours?|period|interval|units?|name|title|comment|description|no data"
    r"|res|transform|cutoff|tolerance)\b"
)
_STEP = r"\b(quantum|increment|exponent|decimals|step size|per (count|dn|bit)|zero (level|point)|unit value)\b"
_PROSE = (
    r"\b((multipl|divid|scal)\w* (\w+ ){0,3}(by|with)|scal\w*[ _]factor( of| is)?|(stored|raw|dn|count|value)s? ?[*/])"
    r"[ :=]*(a factor of )?(?!1(\.0*)?(?![\d.e]))\.?\d|\d ?\* ?(stored|raw|dn|count|value)"
)
_PLAIN = {"scale", "scaling", "factor", "scalefactor", "add", "offset", "addoffset", "slope", "intercept", "gain"}
_PLAIN |= {"multiplier", "divisor", "divide", "multiply", "packing", "data", "value"}
_LOW, _HIGH = "min(imum)?|low(er|est)?|bottom", ("max", "maximum", "high", "highest", "upper", "top")
_OF_OTHER_THINGS = "^valid|^grib|display|plot|colou?r|palette|legend|suggest|lat|lon|geospatial|time|height|depth|level"
_OF_OTHER_THINGS += "|wave|freq|angle|threshold|pressure|elev|alti|dist|radius|zenith|year|date|day|size|bin"
_OF_OTHER_THINGS += "|spectr|band|vertical|temporal|scan|energy|snr|^[xy]range"


def numbers(value):
    """Numbers keep their type, so that large integers stay exact. Text counts if it is a number."""
    array = np.ravel(value)
    try:
        return array if array.dtype.kind in "iuf" else array.astype(np.float64)
    except (ValueError, TypeError):
        return np.array([])


def visible_attributes(variable, groups):
    """Its own, and those of the groups around it that may be its packing."""
    parts, found = variable.path.split("/")[:-1], {}
    inherits = _is_field(variable) and not {"scale_factor", "add_offset"} <= set(variable.attributes)
    for depth in range(len(parts) + 1) if inherits else ():
        for place in ("/".join([*parts[:depth], "what"]), "/".join(parts[:depth])):
            found |= {name: value for name, value in groups.get(place, {}).items() if _speaks_of(variable, name)}
    return found | variable.attributes


def require_no_rival(variable, visible, used, chosen, others):
    """`used` has its attributes in CF's terms."""
    if "grid_mapping_name" in variable.attributes:
        return
    is_whole = "scale_factor" in used and "add_offset" in used
    for name, value in visible.items():
        if name not in chosen and not (name in ("scale_factor", "add_offset") and name in variable.attributes):
            require(not _is_rival(variable, name, value, used, is_whole), f"{name} may be a packing")
    for other in others if _is_field(variable) and not is_whole else ():
        is_beside = other.path.removesuffix(other.name) == variable.path.removesuffix(variable.name)
        if is_beside and len(other.dimensions) < len(variable.dimensions) and other.dimensions != (other.name,):
            require(not _speaks_of(variable, other.name), f"{other.name} may be a packing")


def _is_rival(variable, name, value, used, is_whole):
    def says(pattern):
        return re.search(pattern, " ".join(_words(name)))

    def repeats(attribute):
        return np.isin(np.float32(given), np.float32(numbers(used.get(attribute, []))))

    if says(_OTHER_SUBJECT) or (variable.dtype.kind == "f" and says("convert to")):
        return False
    if isinstance(value, dict) or np.ravel(value).dtype.kind == "V":
        return says(_CORE)
    given, is_counts = numbers(value), _may_be_counts(variable) and _is_field(variable)
    if not given.size:
        text = (value.decode() if isinstance(value, bytes) else str(value)).strip().lower()
        is_rule = says(_RULE) and _may_be_counts(variable) and re.search(r"\d|\blog", text)
        is_prose = re.search(_PROSE, text) or (says("factor$") and re.match(r"[-+.\[( ]*\d", text))
        if is_prose and is_counts and "scale_factor" not in used and not says("history"):
            return True
        if is_whole:
            return is_rule and text.startswith("log")
        return is_rule or (says(_CORE) and re.match(r"[-+.\[( ]*\d", text))
    is_open = is_counts and not is_whole and name[0] != "_"
    if says(_PACKING) or (is_open and says(_STEP)):
        if says("decimal|binary|exponent|power"):
            return given.any()
        if says(r"offset|intercept|bias|zero|\b(off|offs|ofs)\b"):
            return not ((given == 0) | repeats("add_offset")).all()
        return not ((given == 1) | repeats("scale_factor")).all()
    if not is_open or says(_HARMLESS) or ("scale_factor" in used and says("resolution|precision")):
        return False
    odd = np.isfinite(given) if given.dtype.kind == "f" else np.isin(given, 10 ** np.arange(1, 19))
    return (odd & (given != 0) & (given != 1) & ~repeats("scale_factor") & ~repeats("add_offset")).any()


def is_known_name(name):
    """Whether it says that a number is a packing, or what else it is."""
    return re.search(f"{_PACKING}|{_OTHER_SUBJECT}|{_HARMLESS}", " ".join(_words(name)))


def require_stated_extremes(variable, values):
    """For a variable in CF's terms, and a function that gives its values. All are looked at, not a few rows."""
    attributes = variable.attributes
    if {"scale_factor", "add_offset"} & set(attributes) or not (_may_be_counts(variable) and _is_field(variable)):
        return
    given = {re.sub("[^a-z0-9]", "", name.lower()): numbers(value) for name, value in attributes.items()}
    given = {key: each for key, each in given.items() if not re.search(_OF_OTHER_THINGS, key)}
    ranges = [each for key, each in given.items() if re.search("range|limits|extrem|span|minmax", key)]
    for key in (key for key in given if re.search(_LOW, key)):
        highs = [given.get(re.sub(_LOW, high, key, count=1), []) for high in _HIGH]
        ranges += [[*given[key], *high] for high in highs if len(high) == len(given[key])]
    limits = np.iinfo(integer_type(attributes, variable.dtype))
    for low, high in (each for each in ranges if len(each) == 2 and each[0].dtype.kind == "f"):
        if -1e30 < low < high < 1e30:
            seen = np.unique(values())
            seen = seen[np.isfinite(seen)]
            outside = ((seen < low - 1) | (seen > high + 1)).sum()
            are_flags = outside <= 1 or outside <= min(8, len(seen) / 2)
            require(are_flags and limits.min - 1 <= low and high <= limits.max + 1, "its integers may be counts")


def _speaks_of(variable, name):
    own, words = _words(variable.name), _words(name)
    names_it = own and set(own) <= set(words)
    rest = [word for word in words if not (names_it and word in own)]
    return (
        (names_it or _may_be_counts(variable)) and set(rest) <= _PLAIN and re.search(_CORE + "|factor", " ".join(rest))
    )


def _may_be_counts(variable):
    is_flag = {"flag_values", "flag_masks"} & set(variable.attributes)
    return variable.dtype.kind != "f" and not is_flag and " since " not in variable.text("units").lower()


def _is_field(variable):
    return variable.dimensions not in ((), (variable.name,))


def _words(name):
    return [word.lower() for word in re.findall("[A-Z]+(?![a-z])|[A-Z]?[a-z]+", name)]


def valid_ends(attributes, dtype):
    """The bounds of the stored numbers, and those of the unpacked values. Each may be None."""
    if numbers(attributes.get("valid_range", [])).size == 2:
        ends = list(numbers(attributes["valid_range"]))
    else:
        ends = [next(iter(numbers(attributes.get(name, []))), None) for name in ("valid_min", "valid_max")]
    if dtype.kind == "f":
        return ends, [None, None]
    is_packed = {"scale_factor", "add_offset"} & set(attributes)
    unpacked = [end if end is not None and is_packed and end.dtype.kind == "f" else None for end in ends]
    ends = [
        int(end) if end is not None and other is None and np.isfinite(end) else None
        for end, other in zip(ends, unpacked, strict=True)
    ]
    if dtype.kind == "u" and (ends[1] or 0) < 0:
        count = 256**dtype.itemsize
        ends = [end + count if -count // 2 <= (end or 0) < 0 else end for end in ends]
    return ends, unpacked


def integer_type(attributes, dtype):
    """With the sign that `_Unsigned` gives it."""
    sign = attributes.get("_Unsigned", "")
    kind = {"true": "u", "false": "i"}.get((sign.decode() if isinstance(sign, bytes) else str(sign)).lower())
    return np.dtype(f"{kind or dtype.kind}{dtype.itemsize}")


def shows_unsigned_bytes(attributes, dtype):
    (low, high), _ = valid_ends(attributes, dtype)
    return dtype == np.int8 and None not in (low, high) and low >= 0 and 128 <= high <= 255


def require_clear_range(attributes, stored):
    dtype = integer_type(attributes, stored)
    (low, high), _ = valid_ends(attributes, dtype)
    least, most = np.iinfo(dtype).min, np.iinfo(dtype).max
    if dtype.kind == "i" and "_Unsigned" not in attributes and dtype.itemsize < 8:
        require(not any(most < (end or 0) <= 2 * most + 1 for end in (low, high)), "its numbers may be unsigned")
    if dtype.kind == "u" and stored.kind == "i" and high is None:
        require(not np.iinfo(stored).min <= (low or 0) < 0, "its valid_min may be unsigned")
    low, high = least if low is None else low, most if high is None else high
    scale, offset = (
        next(iter(numbers(attributes.get(name, x))), x) for name, x in (("scale_factor", 1), ("add_offset", 0))
    )
    reads_alike = offset == 0 and (scale == 1 or (low == 0 and high > most and scale > 0))
    fits, hides_some = least <= min(low, high) and max(low, high) <= most, least < low <= most or least <= high < most
    require(fits or not hides_some or reads_alike, "its valid range may be meant for the unpacked values")
