"""What may be a date, by values and units as well as names: "Files without a time variable" in docs/datasets.md."""

import re

import numpy as np

from ..calendars import unit_milliseconds
from .values import decode

WITHIN = (
    r"(?!maritime|\w*timet(er|re|ry|ric))\w*time\w*|(?!(up|vali|candi|man|consoli|inun)date)\w*date\w*"
    r"|\w*(yymm|yyddd|ymd)\w*|yyyy|utc|m?jd"
)
OBSERVING = r"obs|obs(erv|date|time)\w*|valid(ity|date|time)?|verif\w*|acq\w*|sensing|measure\w*|coverage"
ABOUT_TIME = WITHIN + "|(year|yr|month|week|day|hour)s?|doy|jday|julian|dayofyear|season|pentad|dekad|epoch"
_PERIOD = "start|begin|stop|period|temporal|day|month|acquisition|sensing"
_MAKING = (
    "creat|modif|process|produced|production|generat|issued|histor(?!ic)|version|update|revis|build|compil|publi"
    "|releas|writ|download|access|conver[ts]"
)
_CITES = (
    "citation|licen[cs]e|copyright|acknowledg|doi$|url$|link$|contact|convention|vocabulary|^table"
    "|tracking|uuid|checksum|md5|commit|software|^(nco|cd[oi]|gdal)$|^ncproperties|^branch|^parent|^associatedfiles"
    "|^(dimension|reference)list$|^netcdf4"
)
_MEASURES = (
    "fill|missing|nodata|range$|^valid(min|max)|scale|offset|^flag|chunk|size|count|col(umn)?s$|rows$|lines$|samples$"
    "|width|height|length|resolution|spacing|^n[xyij]$|^(min|max)|(min|max)(imum)?$|^statistics|^geospatial|east|west"
    "|north|south|elev|alti|depth|level|epsg|crs|wkt|proj|spatialref|transform|^grib(n|param)"
)
_YEAR, _MONTH = r"(?:1[89]|20)\d\d", "(?:0[1-9]|1[0-2])"
_PACKED = rf"{_YEAR}(?:{_MONTH}(?:0[1-9]|[12]\d|3[01])(?:\d\d){{0,3}}|[0-2]\d\d|3[0-6]\d)"
_NAMED = (
    "(?<![a-z])(?:jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?|sep(?:t|tember)?"
    "|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?)(?![a-z])"
)
_FOREIGN = r"(?:jan|ene|gen|f[eé][bv]|m[aä][agiry]|a[bpv]r|ju[iln]|giu|lug|a[gou][goû]|se[pt]|o[cktu]t|nov|d[eéi][cz])"
_TWO_DIGIT_DAY = r"(?:0[1-9]|[12]\d|3[01])"
_YEAR_IN_TITLE = (
    rf"(?i)\b(?:(?:for|in|(?<!datum )of|during|year|djf|mam|jja|son|winter|spring|summer|autumn) |{_YEAR} ?(?:-|to) ?)"
    rf"{_YEAR}\b(?! ?(?:k?m|met\w+|dbar)\b)"
)
_DAY = r"\d\d?(?:st|nd|rd|th)?"
_SHAPES = [
    _PACKED,
    rf"{_YEAR}(?:_{_MONTH}|年\d\d?)",
    rf"\d\d?\.? (?:de )?{_FOREIGN}[^\W\d_]{{0,7}} (?:de )?{_YEAR}",
    rf"{_YEAR}[-/._ ]\d\d?[-/._ ]\d\d?",
    rf"{_YEAR}[-/](?:{_MONTH}|[0-3]\d\d|W\d\d|Q[1-4])",
    rf"\d\d?[-/._ ]\d\d?[-/._ ]{_YEAR}",
    rf"\d\d?/(?:\d\d?/\d\d|{_YEAR})",
    rf"{_DAY}[-/. ]{{0,2}}{_NAMED}[-/., ]{{0,2}}(?:{_YEAR}|\d\d)",
    rf"{_NAMED}[-/., ]{{0,2}}(?:{_DAY}[-/, ]{{1,2}}(?:[\d:]{{5,8}} (?:[a-z]{{3,4}} )?)?)?{_YEAR}",
    rf"{_YEAR}[-/. ]?{_NAMED}",
]
_AFTER_MAKING = (
    "(?i)(creat|modifi|generat|updat|releas|revis|access|download|publish|produc|process|writt)(ed|en|ion)"
    r"( (by|with|using) .*\b(on|at))?\W*((on|at|in|date)\W*)?((mon|tue|wed|thu|fri|sat|sun)[a-z]*\W*)?$"
)
_WEAK_SHAPES = [
    rf"{_TWO_DIGIT_DAY}[-.]{_MONTH}[-.]\d\d|\d\d[-./]{_MONTH}[-./]{_TWO_DIGIT_DAY}|{_YEAR}{_MONTH}?",
    rf"\d\d{_MONTH}{_TWO_DIGIT_DAY}|{_TWO_DIGIT_DAY}{_MONTH}\d\d|{_MONTH}{_TWO_DIGIT_DAY}\d\d",
]
_POSSIBLE = rf"(?i)(?<!\d)(?<!\d\.)(?:{'|'.join(_SHAPES + _WEAK_SHAPES)})(?!\d| ?(?:k?m|met(?:er|re)s?|dbar)\b)"
_AFTER_SELECTING = (
    r"(?i)(\bsel(date|year|ect,date)|(\bsel\(|-d ?)\w*time\w*|\b(observed|valid)( on| at| for| in)?"
    r"""|\b(step|slice|day|field|data|analysis|snapshot|observations?) (of|for))[ ,=:'"]*$"""
)
_SUFFIX = r"(?i).\.(nc4?|cdf|gri?b2?|h5|he5|hdf5?|tiff?|zarr)\b"
_FILE_STAMP = r"(?i)(?<![a-z])[cv]\d+"


def plain(name):
    return re.sub("[^a-z0-9]", "", name.lower())


def says(names, pattern):
    """Whether one of the words of a name, or of all that a variable calls itself, matches."""
    if not isinstance(names, str):
        names = f"{names.name} {names.text('standard_name')} {names.text('long_name')}"
    return any(re.fullmatch(pattern, word.lower()) for word in re.findall(r"[A-Z]+(?![a-z])|[A-Z]?[a-z]+", names))


def is_of_making(name):
    return re.search(_MAKING, plain(name)) and not says(name, OBSERVING + "|day|for|run|period")


def text_of(value):
    parts = np.ravel(value).tolist()
    return " ".join(part.decode(errors="replace") if isinstance(part, bytes) else str(part) for part in parts).strip()


def numbers_of(value):
    try:
        return np.ravel(value).astype(np.float64).tolist()
    except (ValueError, TypeError):
        return []


def strings_of(variable):
    values = np.atleast_1d(variable.load())
    if values.dtype == "S1":
        return [b"".join(row).decode(errors="replace").strip() for row in values.reshape(-1, values.shape[-1])]
    return [text_of(each) for each in values.ravel()]


def attribute_may_be_date(name, value):
    key, text = plain(name), text_of(value)
    if _is_of_making_or_cites(name, text):
        dates = _dates(_POSSIBLE, text) if re.search("histor(?!ic)", key) else ()
        return any(re.search(_AFTER_SELECTING, text[max(0, date.start() - 80) : date.start()]) for date in dates)
    if re.search("title$|^longname$", key) and _has(_YEAR_IN_TITLE, text):
        return True
    if says(name, ABOUT_TIME) and re.search(rf"(?i)\d|^{_NAMED}$", text):
        return True
    if re.search(_PERIOD, key) and re.search(rf"(?<![\d.])({_YEAR}|1\d{{9}})", text):
        return True
    if numbers := numbers_of(value):
        return not re.search(_MEASURES, key) and (_is_date(numbers[0]) or has_date(text))
    return not re.search("wkt|spatialref", key) and has_date(text)


def _is_of_making_or_cites(name, text):
    key = plain(name)
    is_literature = re.search("references?$", key) and not says(name, WITHIN) and re.search("[A-Za-z]{4}", text)
    return is_of_making(name) or ((is_literature or re.search(_CITES, key)) and not says(name, OBSERVING))


def is_named_date(name, value):
    return says(name, f"{WITHIN}|{OBSERVING}") and attribute_may_be_date(name, value) and has_date(text_of(value))


def possible_dates(name, value):
    """In an attribute that does not refuse its file."""
    key, text = plain(name), text_of(value)
    if re.search("histor(?!ic)", key):
        names = [word for word in re.split(r"""[\s/=,'"(]""", text) if re.search(_SUFFIX, word)]
        return [date for each in names for date in possible_dates_in_file_name(each)]
    is_harmless = re.search(_MEASURES + "|^(units|edition)$", key) or _is_of_making_or_cites(name, text)
    return [] if is_harmless else [date[0] for date in _dates(_POSSIBLE, text)]


def possible_dates_in_file_name(name):
    return [date[0] for date in _dates(_POSSIBLE, re.sub(_FILE_STAMP, "", name))]


def variable_may_be_time(variable, cell_dimensions, has_axes):
    if is_of_making(variable.name):
        return False
    if cell_dimensions and cell_dimensions <= set(variable.dimensions):
        return not has_axes and (
            says(variable.name, WITHIN)
            or is_elapsed(variable)
            or (len(variable.dimensions) == 1 and _holds_dates(variable))
        )
    is_part = re.fullmatch("(month|week|day|hour|season|pentad|dekad)s?(of(year|day))?", plain(variable.name))
    if is_part and variable.load().size != 1:
        return _holds_dates(variable)
    units = variable.text("units")
    is_marked = says(variable, ABOUT_TIME) or says(units, ABOUT_TIME) or "calendar" in variable.attributes
    is_marked = is_marked or has_date(units) or variable.dimensions == (variable.name,) == ("t",)
    return is_marked or unit_milliseconds(units) or is_elapsed(variable) or _holds_dates(variable)


def is_elapsed(variable):
    return re.match(r"(?i)\w+ (since|after|of (the )?day)\b", variable.text("units"))


def is_map_of_dates(variable, cell_dimensions):
    if not cell_dimensions <= set(variable.dimensions) or is_of_making(variable.name):
        return False
    return is_elapsed(variable) or (says(variable, WITHIN) and (says(variable, OBSERVING) or _holds_dates(variable)))


def _holds_dates(variable):
    if variable.dtype.kind not in "iuf":
        return any(has_date(text) or re.fullmatch(_YEAR, text) for text in strings_of(variable))
    if (
        not re.fullmatch("(?i)|1|-|none|n/a", variable.text("units"))
        or "grid_mapping_name" in variable.attributes
        or variable.refusal
    ):
        return False
    values = decode(variable).ravel()
    given = values[np.isfinite(values)].tolist() if values.size <= 1 << 16 else []
    are_fields = 3 <= len(given) <= 7 and has_date(f"{given[0]:g}-{given[1]:g}-1")
    return are_fields or (given and all(map(_is_date, given)))


def _is_date(number):
    return re.fullmatch(rf"({_PACKED}|{_YEAR}{_MONTH}?|24[0-7]\d{{4}}|1\d{{9}}(\d{{3}})?)\.\d+", f"{number:f}")


def has_date(text):
    is_short = re.fullmatch(rf"{_TWO_DIGIT_DAY}[-.]{_MONTH}[-.]\d\d|\d\d[-./]{_MONTH}[-./]{_TWO_DIGIT_DAY}", text)
    return is_short or _has(rf"(?i)(?<!\d)(?<!\d\.)(?:{'|'.join(_SHAPES)})(?!\d)", text)


def file_name_has_date(name):
    starts_with_one = re.match(rf"\d\d{_MONTH}{_TWO_DIGIT_DAY}(\d\d)?[-_.]", name)
    return starts_with_one or has_date(re.sub(_FILE_STAMP, "", name))


def _has(pattern, text):
    return bool(_dates(pattern, text))


def _dates(pattern, text):
    dates = re.finditer(pattern, text)
    return [date for date in dates if not re.search(_AFTER_MAKING, text[max(0, date.start() - 80) : date.start()])]
