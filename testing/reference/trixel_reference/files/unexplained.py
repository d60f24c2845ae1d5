"""Numbers and dates that a file holds without saying what they are: "Unexplained scalars" in docs/datasets.md."""

import re

import numpy as np

from .packings import is_known_name
from .series import NO_LEVEL, speaks_of_one_file
from .signs import ABOUT_TIME, is_of_making, numbers_of, possible_dates, possible_dates_in_file_name, says
from .values import decode

_EXPLANATIONS = {"standard_name", "long_name", "description", "comment", "cell_methods", "flag_meanings"}
_EXPLANATIONS |= {"grid_mapping_name"}
_TALLIES = (
    r"n|n[^aeiouy]\w*|no|nobs|niter\w*|num\w*|count\w*|cnt|total|sum|avg|rmse?|sd|score|weight|fraction|frac|pct"
    r"|coverage|obs\w*|samples?|stations?|pixels?|points?|cells?|records?|iter\w*|idx|seq\w*|serial|batch|job|seed"
    r"|checksum|crc|hash|qc|qa|quality|status|good|ok|complete\w*|precision|resolution|constant"
    r"|edition|stdev|variance|peak|frame|segment|part|istep"
)


def unexplained_numbers(variable, others):
    """By their places. `others` are the file's numeric arrays."""
    packing = [numbers_of(variable.attributes.get(name, [])) for name in ("scale_factor", "add_offset")]
    given = {name: numbers_of(value) for name, value in variable.attributes.items() if not _is_known(name)}
    given = {("attribute", name): numbers for name, numbers in given.items() if numbers not in packing}
    for other in others:
        is_bare = not _EXPLANATIONS & set(other.attributes) and not _is_known(other.name) and not other.refusal
        is_beside = not set(other.dimensions) & set(variable.dimensions)
        if is_bare and is_beside and re.fullmatch("(?i)|1|-|none|n/a|unknown", other.text("units")):
            given["array", other.path] = decode(other).ravel().tolist()
    with np.errstate(over="ignore"):
        single = {place: np.float32(numbers[0]) for place, numbers in given.items() if len(numbers) == 1}
    return {
        place: value for place, value in single.items() if np.isfinite(value) and np.float32(f"{value:.4g}") == value
    }


def unexplained_group(variable):
    return {"group": variable.path.strip("/").rpartition("/")[0]}


def unexplained_dates(file_name, owners):
    """By their places. `owners` has the attributes of the groups, the variables and their coordinates."""
    found = {(owner, name): possible_dates(name, value) for owner, own in owners.items() for name, value in own.items()}
    found["name", re.sub(r"\d", "#", file_name)] = possible_dates_in_file_name(file_name)
    return {place: dates for place, dates in found.items() if dates}


def _is_known(name):
    is_of_one_file = says(name, f"{_TALLIES}|{NO_LEVEL}|{ABOUT_TIME}") or is_of_making(name) or speaks_of_one_file(name)
    is_described = sum(len(word) > 2 for word in re.findall("[A-Z]+(?![a-z])|[A-Z]?[a-z]+", name)) > 1
    return name.startswith("_") or is_described or is_of_one_file or is_known_name(name)
