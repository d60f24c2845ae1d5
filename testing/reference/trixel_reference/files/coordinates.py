"""Finds a file's latitude and longitude."""

import re

from ..errors import require

_SILENT = "|1|-|none|n/?a|unknown|no[_ ]?units?|unitless|dimensionless"
_DEGREES = "deg(ree)?s?|[°º]|dec(imal)?|dd|arc|angular|of|in|positive|true|geodetic|geographic|wgs[ -]?84"
_TO, _EITHER = r" *(-|to|\.\.|[,:]) ?\+?", r"(\+/?-|±) ?"
_DIRECTIONS = {
    "north": ("n|north(ward)?|lat(itude)?", f"(-90|0){_TO}90|{_EITHER}90"),
    "east": ("e|east(ward)?|lon(g|gitude)?", f"(-180|0){_TO}180|0{_TO}360|{_EITHER}180"),
}
_PLAINLY_WRONG = (
    r"(?i)rad.*|(arc|angular)[_ -]?(min|sec).*|(m|milli|micro|centi|deci)[_ -]?deg.*"
    r"|.*(ten|hundred|thousand|million)th.*deg.*|(?=.*deg)(?=.*\d).*([*^]|[/x] *10).*"
    r"|(?!1(\.0*)? *deg|0-90 *deg)[\d.]+([-+]\d\d?|e[-+]?\d+)? *deg.*"
    r"|deg(rees?)?[_ ]?(w|west|south|[_ ]s|(?-i:(?<=[a-z])S))"
    r"|(?!.*(east|north|neg|minus|<|e\(s\)|(?<![a-z])(-(?!\s*\d)|[en](?![a-z]))))"
    r".*(west|south|(?<![a-z])[ws](?![a-z])).*"
)


def named(variables, name):
    found = [v for v in variables if v.path == name.strip("/")] or [v for v in variables if v.name == name]
    require(len(found) == 1, f"the file has {len(found)} variables named {name!r}")
    return found[0]


def find_position(variables, hint, standard_name, direction, wanted=None):
    if hint:
        return named(variables, hint)
    units = re.compile(f"degrees?_?({direction}|{direction[0]})", re.IGNORECASE)
    found = [
        v
        for v in without_bounds(variables)
        if units.fullmatch(v.text("units")) or v.text("standard_name") == standard_name
    ]
    found = [v for v in found if v.dimensions] or found
    if len(found) > 1:
        data = [named(variables, name) for name in wanted or ()] or variables
        votes = {position: sum(_names(variable, position) for variable in data) for position in found}
        found = [position for position in found if votes[position] == max(votes.values())]
    require(len(found) == 1, f"the file has {len(found)} candidates for {standard_name}")
    return found[0]


def require_plain_degrees(position, direction, packing):
    """By "What is not a position" in docs/datasets.md."""
    units, title = position.text("units").strip(), position.text("long_name").lower()
    require(not re.fullmatch(_PLAINLY_WRONG, units), f"{position.name} is in {units}")
    units = units.lower()
    if not re.search("(east|north|_[en])$", units):
        says_so = re.search(r"((360 ?|(?<!\d)(?<!\d ))deg(rees?)?[_ ]|positive )(west|south)", title)
        is_reversed = says_so and not re.search("negative|minus|east|north|-", title)
        require(not is_reversed and position.text("positive").lower() not in ("west", "south"), "its sign is reversed")
    if re.fullmatch(_SILENT, units):
        is_plain = not re.search("(?<![a-z])radians?(?![a-z])", title)
    else:
        words, ranges = _DIRECTIONS[direction]
        rest = re.sub(r"^1(\.0*)? *(?=deg)|(?<=[a-z])-(?=[a-z])|\+(?=[a-z])|(?<=\d)\.0+(?!\d)", " ", units)
        is_plain = re.fullmatch(rf"({_DEGREES}|{words}|({ranges})(?!\d)|[\s_.,()\[\]])+", rest)
    require(is_plain or packing == "usual", f"{position.name} is not known to be in degrees {direction}")


def _names(variable, position):
    """Whether the variable has it as an axis, or lists it among its coordinates."""
    group = variable.path.removesuffix(variable.name)
    listed = [name.lstrip("/") for name in variable.text("coordinates").split()]
    is_listed = any(position.path in (name, group + name) for name in listed)
    return variable is not position and (is_listed or position.name in variable.dimensions)


def without_bounds(variables):
    bounds = {v.text("bounds") for v in variables}
    return [v for v in variables if v.name not in bounds]
