"""A join's options, and the checks on them."""

from dataclasses import dataclass

from ..calendars import parse_duration
from ..errors import require
from ..geometry.sphere import millimetres
from .fields import mapping, number, whole

_OWN_KEYS = {
    "cell": (),
    "nearest": ("km",),
    "radius": ("km", "reduce"),
    "trixel": ("level", "reduce"),
    "window": ("rows", "columns", "reduce"),
    "offset": ("rows", "columns"),
}
_COMMON_KEYS = ("dataset", "within", "direction", "halo")


@dataclass
class Join:
    dataset: object
    match: str
    reduce: str | None
    by_bounds: bool = False
    backward: bool = False
    within: int = 0
    noleap: bool = False  # whether lengths of time pass over 29 February
    millimetres: int = 0
    level: int = 0
    shifts: tuple = ()  # (rows north, columns east), for window and offset


def parse_join(alias, document, driver, find_dataset, exchange):
    what = f"join {alias!r}"
    match = str(mapping(document, what, required=["match"])["match"])
    require(match in _OWN_KEYS, f"there is no match {match!r}")
    mapping(document, what, required=["match", *_OWN_KEYS[match]], optional=_COMMON_KEYS)
    join = Join(find_dataset(document.get("dataset", alias)), match, document.get("reduce"))
    require(join.reduce in (None, "count", "sum", "mean", "min", "max"), f"there is no reduce {join.reduce!r}")
    _parse_time(join, document, driver.schema)
    _parse_space(join, document, driver.schema)
    if not (exchange or wants_exchange(document)):
        _require_within_halo(join, what)
    return join


def wants_exchange(document):
    require(document.get("halo", "exchange") == "exchange", "halo can only be 'exchange'")
    return "halo" in document


def _parse_time(join, document, driver):
    partner = join.dataset.schema
    require(partner.timeless or partner.calendar is driver.calendar, "the calendars differ, or the driver has none")
    require(document.get("direction", "backward") == "backward", "direction can only be 'backward'")
    join.backward = "direction" in document
    join.by_bounds = document.get("within") == "bounds"
    if join.by_bounds:
        require(join.dataset.has_bounds and not join.backward, "'within: bounds' needs time bounds and no direction")
    else:
        join.within = parse_duration(document.get("within", "0s"))
        join.noleap = driver.noleap and partner.noleap


def _parse_space(join, document, driver):
    grid = join.dataset.schema.grid
    if join.match == "cell":
        partner = join.dataset.schema
        are_alike = partner.geometry == driver.geometry == "curvilinear" and partner.positions == driver.positions
        require(grid or are_alike, "'cell' needs a rectilinear partner, or the driver's very positions")
    elif join.match == "trixel":
        join.level = whole(document["level"], "level", 0, 20)
    elif join.match in ("nearest", "radius"):
        join.millimetres = millimetres(number(document["km"], "km"))
    else:
        require(grid and grid == driver.grid, f"{join.match!r} works in the driving rectilinear grid")
        for key, name in (("rows", "lat"), ("columns", "lon")):
            require(not document[key] or grid.touches_next(name).all(), f"the grid has gaps between its {key}")
        if join.match == "window":
            join.shifts = grid.window(whole(document["rows"], "rows", 0), whole(document["columns"], "columns", 0))
        else:
            require(join.within == 0 and not join.by_bounds, "'offset' stays at the same step")
            join.shifts = [(whole(document["rows"], "rows"), whole(document["columns"], "columns"))]


def _require_within_halo(join, what):
    dataset = join.dataset
    reach = dataset.schema.grid.reach(join.shifts) if join.shifts else join.millimetres
    require(reach <= dataset.halo_millimetres, f"{what} reaches {reach / 1e6} km, past the halo")
    require(dataset.schema.timeless or join.within <= dataset.halo_milliseconds, f"{what} reaches past the time halo")
