"""The time of a file that has no time variable."""

import datetime as dt
import re

import h5py
import netCDF4
import zarr

from ..errors import Refused, require
from .signs import plain

TIME_WORDS = set("time times dtime date dates datetime timestamp year doy utc jd mjd".split())
# Each start with its ends. A start may stand alone if it has None among them.
_CONVENTIONS = {
    "time_coverage_start": ["time_coverage_end", "time_coverage_stop", None],
    "RangeBeginningDate": ["RangeEndingDate", None],
    "StartGranuleDateTime": ["StopGranuleDateTime", None],
    "StartUTC": ["EndUTC"],
    "start_date": ["end_date", "stop_date"],
    "BeginDate": ["EndDate"],
    "start_time": ["end_time", "stop_time"],
    "IMAGE_ACQUISITION_TIME": [None],
}
_DAY = dt.timedelta(days=1)


def group_attributes(path):
    """By each group's path, which is empty for the root."""
    if path.is_dir():
        return {"": dict(zarr.open_group(path, mode="r").attrs)}
    if not h5py.is_hdf5(path):
        with netCDF4.Dataset(path) as file:
            return {"": file.__dict__}
    with h5py.File(path, "r") as root:
        nodes = {"": root}
        root.visititems(nodes.__setitem__)
        return {name: dict(node.attrs) for name, node in nodes.items() if isinstance(node, h5py.Group)}


def find_period(groups, variable):
    """Start and end in milliseconds, which are equal for an instant; or None."""
    parts = variable.path.split("/")[:-1]
    places = ["/".join(parts[:depth] + what) for depth in range(len(parts), -1, -1) for what in ([], ["what"])]
    for place in [*places, "HDFEOS/ADDITIONAL/FILE_ATTRIBUTES"]:
        nominal = {"date": [None]} if place.split("/")[-1] == "what" else {}
        if period := _period(groups.get(place, {}), _CONVENTIONS | nominal):
            return period
    return _period(variable.attributes, _CONVENTIONS)


def _period(attributes, conventions):
    texts = {}
    for name, value in attributes.items():
        key, text = plain(re.sub(r".*(_GLOBAL|FILE_ATTRIBUTES)[._#]", "", name)), _text(value)
        if key == "fileheader":
            texts |= {plain(inner): given for inner, given in re.findall(r"(\w+)=(.*);", text)}
        elif key.startswith("coremetadata"):
            texts |= {plain(inner): given for inner, given in re.findall(r'\bOBJECT *= *(\w+)[^"]*?"(.*)"', text)}
        else:
            texts[key] = text
    texts = {key: text for key, text in texts.items() if text}
    for start, ends in conventions.items():
        ends = [end for end in ends if end is None or plain(end) in texts]
        if plain(start) in texts and ends:
            first, _ = _moment(texts, start)
            last = _end(first, *_moment(texts, ends[0])) if ends[0] else first
            require(first <= last, "the period runs backwards")
            return tuple(
                round((each - dt.datetime.fromtimestamp(0, dt.UTC)) / _DAY * 86_400_000) for each in (first, last)
            )
    return None


def _end(first, last, is_date_alone):
    if not is_date_alone:
        return last
    require(last != first + _DAY and not (first.day == last.day == 1 and first < last), "is the last day included?")
    return last + _DAY


def _moment(texts, name):
    """Also says whether only a date was given."""
    text = texts[plain(name)].removeprefix("UTC=")
    if date := re.fullmatch(r"(\d{4}-\d\d-\d\d|\d{8}) ?(Z|UTC)?", text):
        clock = plain(name).endswith("date") and texts.get(plain(name).removesuffix("date") + "time")
        text = date[1] if not clock else clock if clock.startswith(date[1]) else f"{date[1]}T{clock}"
    text = re.sub(r"^(\d{8})(\d{4})", r"\1T\2", re.sub(" ?UTC$", "", text))
    try:
        moment = dt.datetime.fromisoformat(text)
    except ValueError as error:
        raise Refused(f"{name} is not a date: {text!r}") from error
    return moment if moment.tzinfo else moment.replace(tzinfo=dt.UTC), bool(date) and text == date[1]


def _text(value):
    return (value.decode(errors="replace") if isinstance(value, bytes) else str(value)).strip()
