"""Checks a result file of the system against a `Result`, bit for bit."""

import csv
from pathlib import Path

import numpy as np

from .calendars import decode_times, parse_instant
from .files.formats import open_file
from .files.series import joined_text
from .units import scale_of


class Mismatch(AssertionError):
    pass


def compare(result_file, expected, *, sample=False):
    """Raises `Mismatch` unless a NetCDF, Zarr or CSV file holds just what was expected.

    With `sample`, the file may have further groups. That checks a large job by running the reference on a smaller
    time and region, whose edges must be edges of groups.
    """
    path = Path(result_file)
    if path.suffix == ".csv":
        _compare_table(path, expected, sample)
        return
    with open_file(path) as (numeric, texts, _):
        variables = {variable.name: variable for variable in numeric + texts}
        found = {name: _entry(variables, name, expected) for name in expected.values}
        shape = next(iter(found.values())).shape
        coordinates = [_coordinate(variables, *each, expected) for each in zip(expected.dimensions, shape, strict=True)]
        for name, degrees in (expected.positions or {}).items():
            _same_bits(name, variables[name].load(), degrees)
    wanted = dict(expected.values)
    for axis, (name, theirs) in enumerate(zip(expected.dimensions, coordinates, strict=True)):
        ours = _keys(name, expected.dimensions[name])
        if name == "trixel":
            # Either side may list trixels without values that the other leaves out.
            _check(np.all(np.diff(theirs) > 0), "the trixel ids do not ascend")
            common = ours if sample else np.union1d(ours, theirs)
            wanted = _on_trixels(wanted, ours, common, expected.empty)
            found = _on_trixels(found, theirs, common, expected.empty)
        elif sample:
            _check(np.isin(ours, theirs).all(), f"some of {name} {ours} is not among {theirs}")
            places = {key: place for place, key in enumerate(theirs)}
            found = {entry: values.take([places[key] for key in ours], axis) for entry, values in found.items()}
        else:
            _check(np.array_equal(ours, theirs), f"{name} is {theirs}, but should be {ours}")
    for name in wanted:
        _same_bits(f"{name}{list(expected.dimensions)}", found[name], wanted[name])


def _entry(variables, name, expected):
    _check(name in variables, f"{name} is absent")
    variable = variables[name]
    _check(list(variable.dimensions) == list(expected.dimensions), f"{name} has dimensions {variable.dimensions}")
    _check(variable.dtype.kind != "f" or variable.dtype.itemsize == 8, f"{name} is {variable.dtype}")
    return variable.load().astype(np.float64)


def _coordinate(variables, name, length, expected):
    if name == "region":
        return np.arange(length)
    _check(name in variables, f"the coordinate {name} is absent")
    variable = variables[name]
    meaning = expected.meanings.get(name)
    if isinstance(meaning, list):
        return _numbers_of([joined_text(row) for row in variable.load()], name, expected)
    _check(not meaning or scale_of(variable.text("units")) == scale_of(meaning), f"{name} is not in {meaning}")
    if name != "time":
        return _keys(name, variable.load())
    times, calendar = decode_times(variable.load(), variable.text("units"), variable.text("calendar", "standard"))
    _check(calendar is expected.calendar, f"the calendar is {calendar.name}")
    return times


def _numbers_of(texts, name, expected):
    """The numbers that stand for a dimension's labels. NaN for one that it lacks."""
    if texts == expected.meanings[name]:
        return expected.dimensions[name]
    numbers = dict(zip(expected.meanings[name], expected.dimensions[name], strict=True))
    return np.array([numbers.get(text, np.nan) for text in texts])


def _keys(name, coordinate):
    """Coordinates as they are compared; centres in whole half microdegrees."""
    coordinate = np.asarray(coordinate, np.float64)
    return np.rint(coordinate * 2e6) if name in ("lat", "lon") else coordinate


def _on_trixels(entries, ids, common, empty):
    _, places, kept = np.intersect1d(common, ids, return_indices=True)
    spread = {name: np.full((*values.shape[:-1], len(common)), empty[name]) for name, values in entries.items()}
    for name, values in entries.items():
        spread[name][..., places] = values[..., kept]
    return spread


def _compare_table(path, expected, sample):
    """A table has a row for each group, though it may leave out empty ones."""
    with path.open(newline="") as file:
        rows = list(csv.DictReader(file))
    places = {name: {key: i for i, key in enumerate(_keys(name, c))} for name, c in expected.dimensions.items()}
    found = {name: np.full(values.shape, expected.empty[name]) for name, values in expected.values.items()}
    for name in (name for name, meaning in expected.meanings.items() if isinstance(meaning, list)):
        for row in rows:
            (row[name],) = _numbers_of([row[name]], name, expected)
    seen = set()
    for row in rows:
        keys = tuple(
            parse_instant(row[name], expected.calendar) if name == "time" else float(_keys(name, float(row[name])))
            for name in places
        )
        _check(keys not in seen, f"the group of {row} is there twice")
        seen.add(keys)
        index = tuple(places[name].get(key) for name, key in zip(places, keys, strict=True))
        for name, values in found.items():
            if None not in index:
                values[index] = float(row[name] or "nan")
            elif not sample:
                _check("trixel" in places, f"{row} is not a group of this job")
                _same_bits(f"{name} of {row}", float(row[name] or "nan"), expected.empty[name])
    for name, values in found.items():
        _same_bits(f"{name}{list(places)}", values, expected.values[name])


def _same_bits(what, found, wanted):
    found, wanted = np.atleast_1d(found), np.atleast_1d(wanted)
    differs = (found.view(np.int64) != wanted.view(np.int64)) & ~(np.isnan(found) & np.isnan(wanted))
    examples = [f"at {i.tolist()} {found[*i]!s} should be {wanted[*i]!s}" for i in np.argwhere(differs)[:5]]
    _check(not examples, f"{what} differs in {differs.sum()} of {differs.size} groups: {'; '.join(examples)}")


def _check(condition, message):
    if not condition:
        raise Mismatch(message)
