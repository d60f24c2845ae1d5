"""Other times that a file may mean, by the section "Two times" of docs/datasets.md."""

import re

import numpy as np

from ..calendars import STANDARD, unit_milliseconds
from ..errors import require
from .attribute_dates import is_outside
from .signs import OBSERVING, WITHIN, is_elapsed, is_of_making, plain, says, strings_of, text_of, variable_may_be_time
from .values import decode

_START = "ref(erence|time|date)?|init[a-z]*|base(time|date)?|start(time)?|analysis|run(time)?|issu[a-z]*|cycle|epoch"
_EDGE = "start|begin(ning)?|end|stop|first|last|bounds?|bnds"
_VALID = "valid[a-z]*|verif[a-z]*|target"
_LEAD = "lead(time)?|forecast[a-z]*|fcst|fc|fhr|fhour|frtime|horizon|tau|prediction"
_OFFSET = "offsets?|delay|delta|elapsed|since|after|dtime|dt"


class Rivals:
    def __init__(self, finder, times, data):
        self.finder, self.times, self.data = finder, times, data
        self.first = times.sources[0]
        self.sizes = {d: n for v in data for d, n in zip(v.dimensions, v.load().shape, strict=True)}
        self.chosen = self._varying(times.dimensions)
        self.is_swath = bool(finder.cell_dimensions & set(times.dimensions))
        self.is_elapsed = len(times.sources) == 1 and times.offsets is None
        self.is_start = self.is_elapsed and says(self.first, _START) and not says(self.first, _VALID)
        self.is_valid = (
            _is_declared(self.first)
            or says(self.first, _VALID)
            or any(v is not self.first and _has_epoch(v) and says(v, _START) for v in finder.variables)
        )

    def require_none(self, global_attributes):
        for other in filter(self._may_serve, self.finder.others()):
            is_number = other.dtype.kind in "iuf"
            if is_number and _has_epoch(other):
                is_rival = self._may_replace(other) and self.finder.differs(self.times, other, self._is_earlier(other))
            elif is_number and unit_milliseconds(other.text("units")):
                is_rival = self.is_elapsed and self._may_be_added(other) and self.finder.differs(self.times, other)
            else:
                is_rival = self.is_elapsed and (
                    self._may_be_time_in_other_terms(other) or self._gives_other_dates(other)
                )
            require(not is_rival, f"{other.name} may give the cells' time")
        is_in_doubt = self.is_start or (self.is_elapsed and not self.is_valid)
        for attributes in [global_attributes, *(v.attributes for v in self.data)] if is_in_doubt else ():
            for name, value in attributes.items():
                is_lead = says(name, _LEAD) and not says(name, _START) and re.match(r"\+?0*[1-9]", text_of(value))
                is_lead = is_lead and (self.is_start or says(name, "lead(time)?|f?hours?|fhr"))
                is_valid = says(name, _VALID) and says(name, WITHIN) and (self.is_start or self._is_far(text_of(value)))
                require(not is_lead and not is_valid, f"{name} may give the time")
        others = [global_attributes, *(v.attributes for v in self.data)]
        elsewhere = [pair for attributes in others for pair in attributes.items() if plain(pair[0]) != "zone"]
        for name, value in [*self.first.attributes.items(), *elsewhere]:
            if re.fullmatch("(time)?zone|tz|(utc|gmt)offset", plain(name)):
                is_utc = re.fullmatch("(?i)(etc/|utc?|gmt|z|coordinated universal time|[-+0:.() ])*", text_of(value))
                require(is_utc, "the time may be local")

    def _gives_other_dates(self, other):
        if not says(other.name, OBSERVING) or self._is_per_cell(other) or says(other, _EDGE):
            return False
        if other.dtype.kind not in "iuf":
            return any(map(self._is_far, strings_of(other)))
        is_named = len(other.dimensions) < 2 and says(other.name, WITHIN)
        return is_named and any(self._is_far(f"{each:.0f}") for each in decode(other).ravel())

    def _is_far(self, text):
        span = np.nanmin(self.times.milliseconds), np.nanmax(self.times.milliseconds)
        return len(self.times.dimensions) < 2 and self.times.calendar == STANDARD and is_outside(text, *span)

    def _may_serve(self, other):
        own, group = _own_dimensions(other), other.path.removesuffix(other.name)
        is_related = self._is_listed(other) or set(own) & set(self.sizes) or self.data[0].path.startswith(group)
        return (
            is_related
            and other not in [*self.times.sources, self.times.offsets]
            and (not is_of_making(other.name) or _is_declared(other) or self._is_listed(other))
            and all(name in self.sizes or other.load().shape[axis] == 1 for axis, name in enumerate(own))
        )

    def _may_replace(self, other):
        own, is_listed = self._varying(other.dimensions), self._is_listed(other)
        if own < self.chosen:
            return is_listed and says(other, _VALID) and not self.is_valid
        if other.text("standard_name") == "forecast_reference_time":
            return False
        if self._is_per_cell(other) and not is_listed and not _is_declared(other):
            return not self.finder.has_axes and not self.chosen
        is_of_others = (
            not is_listed
            and other.dimensions != (other.name,)
            and any(other.name in v.text("coordinates").split() for v in self.finder.variables)
            and _is_declared(self.first)
        )
        is_edge = says(other, _EDGE) and not _is_declared(other) and not says(other, _VALID)
        return not ((is_of_others or is_edge) and own <= self.chosen and not self.is_start)

    def _is_earlier(self, other):
        """By its names."""
        is_start = says(other, _START) and not says(other, _VALID)
        return is_start and not self.is_start and self._varying(other.dimensions) <= self.chosen

    def _may_be_added(self, other):
        if other.text("standard_name") not in ("", "time", "forecast_period"):
            return False
        is_listed, is_offset = self._is_listed(other), says(other, f"{_OFFSET}|{_LEAD}")
        if self._is_per_cell(other):
            is_track = len(self.finder.cell_dimensions) == 1
            may_be_granule = self.is_swath or is_track or self.is_start or says(other, WITHIN)
            is_finer = not self.finder.has_axes and not self._is_per_cell(self.first)
            return is_listed or (
                is_finer and (is_offset or _is_declared(other) or (not self.chosen and may_be_granule))
            )
        if not self._varying(other.dimensions) <= self.chosen or self.is_start or (is_listed and says(other, _OFFSET)):
            return True
        is_length = says(other, "length|duration|width|weights?|month")
        return not self.is_valid and ((is_listed and not is_length) or is_offset or other.dimensions == (other.name,))

    def _may_be_time_in_other_terms(self, other):
        def may_be_time():
            return variable_may_be_time(other, self.finder.cell_dimensions, self.finder.has_axes)

        is_per_cell = self._is_per_cell(other)
        if is_per_cell and self.finder.has_axes:
            return False
        if not self._varying(_own_dimensions(other)) <= self.chosen:
            is_meant = self._is_listed(other) or (not self.chosen and (not is_per_cell or is_elapsed(other)))
            return (other.dimensions == (other.name,) and says(other.name, _LEAD)) or (is_meant and may_be_time())
        if self.is_start:
            return not says(other, _START) and not is_per_cell and (says(other, _LEAD) or may_be_time())
        is_lead = other.dtype.kind in "iuf" and (
            (self._is_listed(other) and says(other.name, _LEAD)) or (not is_per_cell and _is_surely_lead(other))
        )
        return not self.is_valid and (is_lead or (says(other, OBSERVING) and may_be_time()))

    def _is_listed(self, other):
        return any(other.name == name.rsplit("/")[-1] for v in self.data for name in v.text("coordinates").split())

    def _is_per_cell(self, other):
        return self.finder.cell_dimensions and self.finder.cell_dimensions <= set(other.dimensions)

    def _varying(self, dimensions):
        return {name for name in dimensions if self.sizes.get(name, 1) > 1}


def _is_surely_lead(variable):
    names = re.sub(
        "[^A-Za-z]+|(?<=[a-z])(?=[A-Z])",
        " ",
        f"{variable.name} {variable.text('standard_name')} {variable.text('long_name')}",
    )
    pattern = r"(?i)\b(lead ?times?|fhr|fhour|frtime|(forecast|fcst) ?(hour|time|period|step|horizon|lead)s?)\b"
    return (plain(variable.name) == "lead" or re.search(pattern, names)) and (np.abs(decode(variable)) > 0).any()


def _own_dimensions(variable):
    return variable.dimensions[:-1] if variable.dtype == "S1" else variable.dimensions


def _is_declared(variable):
    return variable.text("standard_name") == "time"


def _has_epoch(variable):
    return " since " in variable.text("units").lower()
