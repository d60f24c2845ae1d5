"""Names, attributes and arrays of text as plain Python values."""

import re

import numpy as np


def plain(name):
    return re.sub("[^a-z0-9]", "", name.lower())


def says(names, pattern):
    """Whether one of the words of a name, or of all that a variable calls itself, matches."""
    if not isinstance(names, str):
        names = f"{names.name} {names.text('standard_name')} {names.text('long_name')}"
    return any(re.fullmatch(pattern, word.lower()) for word in re.findall(r"[A-Z]+(?![a-z])|[A-Z]?[a-z]+", names))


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
