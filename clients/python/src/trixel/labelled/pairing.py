"""Pairs labels that mean the same, where xarray would find them unequal and drop their cells.

They may differ by rounding, by 360 degrees, or by their units.
"""

from collections.abc import Hashable, Sequence
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr

from trixel.errors import Refused, bad_job
from trixel.labels import DIGEST, MAY_BE_POSITIONS, STORED_UNITS, Meaning
from trixel.lazy.graph import Values

_NORTH = {"lat", "latitude", "degrees_north"}
_EAST = {"lon", "longitude", "degrees_east"}
_MICRODEGREE = 1e-6
_MILLISECOND = 1e6
# Labels that are nearer than both of these, in degrees and in cells, are one grid's with too few digits.
_FEW_DIGITS, _PART_OF_A_CELL = 0.0051, 0.01


def paired(operands: Sequence[Any]) -> list[Any]:
    """xarray objects, each with the labels of the first that has the dimension, wherever its own mean the same."""
    axes: dict[Hashable, xr.Variable] = {}
    found = []
    for x in operands:
        for name, own in _axes(x).items():
            if (first := axes.setdefault(name, own)) is not own and (labels := as_on(name, first, own)) is not None:
                x = x.assign_coords({name: xr.Variable([name], labels, first.attrs, first.encoding)})
                order = x.indexes[name].get_indexer(first.values) if x.indexes[name].is_unique else np.array([-1])
                x = x.isel({name: order}) if len(order) == len(labels) and (order >= 0).all() else x
        found.append(x)
    return found


class Checked:
    """xarray's functions call each operand while they align. It is too late then to give it other labels."""

    __slots__ = ()

    def _reindex_callback(self, aligner: Any, *arguments: Any, **options: Any) -> Any:
        _check(aligner.objects, aligner.exclude_dims)
        return super()._reindex_callback(aligner, *arguments, **options)  # type: ignore[misc]


class CheckedDataset(Checked, xr.Dataset):
    __slots__ = ()


def _check(operands: Sequence[Any], excluded: frozenset[Hashable]) -> None:
    axes: dict[Hashable, xr.Variable] = {}
    for x in operands:
        for name, own in _axes(x).items():
            first = axes.setdefault(name, own)
            if name not in excluded and first is not own and as_on(name, first, own) is not None:
                raise bad_job(
                    f"The operands' labels of '{name}' differ by rounding, by 360 degrees or by their units, so this"
                    " function would mispair their cells. Give one the other's labels first, with b.reindex_like(a)."
                )


def _axes(x: Any) -> dict[Hashable, xr.Variable]:
    variables = (x if isinstance(x, xr.Coordinates) else x.coords).variables
    return {name: variables[name] for name in x.xindexes if name in x.dims and variables[name].size}


def as_on(name: Hashable, first: xr.Variable, own: xr.Variable) -> Values | None:
    """The labels of `own`, as `first` would have them. None if they pair rightly as they are."""
    if first.encoding.get(DIGEST) != own.encoding.get(DIGEST):
        raise _unpaired(name, "Release 0.3 kept too little of one operand's labels to find them among the other's")
    if not {first.dtype.kind, own.dtype.kind} <= {*"iufm"} and not first.dtype.kind == own.dtype.kind == "M":
        return None
    converted = _in_units_of(name, first, own)
    if converted is None and first.to_index().equals(own.to_index()):
        return None
    if first.size == own.size and all(MAY_BE_POSITIONS in each.encoding for each in (first, own)):
        if {*first.values} != {*own.values}:
            raise bad_job(
                f"It is not known whether the file had a coordinate '{name}', or these labels only count its positions."
                f" To pair by position, write drop_vars('{name}') first, and to pair by label, reindex_like."
            )
    labels = own.values if converted is None else converted
    if (labels.dtype.kind == "m") != (first.dtype.kind == "m"):
        return None
    labels = _snapped(name, first, labels, is_converted=converted is not None)
    return None if np.array_equal(labels, own.values) else labels


def _unpaired(name: Hashable, reason: str) -> Refused:
    return bad_job(f"{reason}, along '{name}'. If they are the same, give one the other's with assign_coords.")


def _units(axis: xr.Variable) -> str:
    return "ns" if axis.dtype.kind == "m" else str(axis.attrs.get("units", axis.encoding.get(STORED_UNITS, "")))


def _in_units_of(name: Hashable, first: xr.Variable, own: xr.Variable) -> Values | None:
    """None if its numbers need no conversion."""
    (quantity, size), (its_quantity, its_size) = (Meaning(_units(each)).scale for each in (first, own))
    if first.dtype.kind == "M" or not (quantity and its_quantity) or _kind(name, first):
        return None
    # Units in attributes outlast arithmetic on the labels, so only a dataset's own are sure.
    are_sure = all(each.dtype.kind == "m" or each.encoding.get(STORED_UNITS) == _units(each) for each in (first, own))
    if quantity != its_quantity and are_sure:
        raise _unpaired(name, f"One operand is labelled in '{_units(first)}', and another in '{_units(own)}'")
    if quantity != its_quantity or size == its_size:
        return None
    amounts = _numbers(own.values) * float(its_size) / float(size)
    labels = np.rint(amounts).astype("timedelta64[ns]") if first.dtype.kind == "m" else amounts
    is_stale = (
        np.isin(_numbers(own.values), _numbers(first.values)).sum() > np.isin(amounts, _numbers(first.values)).sum()
    )
    return None if is_stale and not are_sure else labels


def _kind(name: Hashable, axis: xr.Variable) -> str:
    words = {str(name).lower(), *(str(axis.attrs.get(key)) for key in ("units", "standard_name"))}
    return "lon" if words & _EAST else "lat" if words & _NORTH else ""


def _numbers(labels: Values) -> Values:
    """Times are nanoseconds."""
    if labels.dtype.kind not in "mM":
        return labels.astype(float)
    return np.asarray((labels - np.zeros((), labels.dtype)) / np.timedelta64(1, "ms") * _MILLISECOND)


def _snapped(name: Hashable, first: xr.Variable, labels: Values, *, is_converted: bool) -> Values:
    """Each label that `first` lacks becomes the nearest of its labels, if that is free and differs only so."""
    kind, theirs = _kind(name, first), np.unique(first.values)
    known, asked = _numbers(theirs), _numbers(labels)
    nearest, distances = _nearest(known % 360, asked % 360, 360) if kind == "lon" else _nearest(known, asked, None)
    if first.dtype.kind == "M":
        allowed = np.full(len(asked), _MILLISECOND / 2)
    else:
        largest = np.maximum(abs(asked), abs(known[nearest]))
        is_narrow = is_converted or any((each.astype(np.float32) == each).all() for each in (known, asked))
        # Whole numbers, such as stations', are never rounded ones.
        is_exact = not (is_converted or (known % 1).any() or (asked % 1).any())
        allowed = (bool(kind) * _MICRODEGREE + largest * (2**-23 if is_narrow else 1e-12)) * (not is_exact)
    is_free = ~np.isin(labels, theirs) & ~np.isin(theirs, labels)[nearest]
    is_same = is_free & (distances <= allowed)
    if kind and len(known) > 1:
        is_near = distances <= min(_FEW_DIGITS, _PART_OF_A_CELL * np.diff(known).min())
        if (is_free & is_near & ~is_same).any():
            raise _unpaired(name, "The operands' labels differ only in their last digits")
    # Of two that are one place, such as 0 and 360 degrees, the first takes it. A repeated label stays repeated.
    takers = pd.Series(asked[is_same]).groupby(nearest[is_same]).transform("first").to_numpy()
    is_same[is_same] = takers == asked[is_same]
    found = np.where(is_same, theirs[nearest], labels)
    return found.astype(first.dtype) if np.isin(found, theirs).all() else found


def _nearest(known: Values, asked: Values, turn: float | None) -> tuple[Values, Values]:
    order = np.argsort(known)
    after = known[order].searchsorted(asked)
    sides = order[np.stack([after - 1, after]) % len(known)]
    apart = abs(known[sides] - asked)
    apart = apart if turn is None else np.minimum(apart, turn - apart)
    return np.where(apart[0] < apart[1], *sides), apart.min(0)
