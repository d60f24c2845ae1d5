"""GeoJSON features and their labels."""

import json
import os
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from trixel.errors import bad_job


@dataclass(frozen=True, repr=False)
class Regions:
    """A key that groups by GeoJSON features. `text` is the GeoJSON."""

    text: str

    def __repr__(self) -> str:
        return f"<trixel regions: {len(self.labels())} features>"

    def labels(self) -> list[Any]:
        """Each feature's `name`, or else its `id`, or else its place in the file."""
        features = _features(parse(self.text, "The regions"))
        return [_first_given(_property(feature, "name"), feature.get("id"), i) for i, feature in enumerate(features)]


def regions(source: Any, *, name: str = "name") -> Regions:
    """Groups by the features of a path, GeoJSON or GeoDataFrame in WGS 84, labelled by their property `name`."""
    document = _document(source)
    features = _features(document)
    labels = [_property(feature, name) for feature in features]
    if name not in ("name", "id") and all(label is None for label in labels):
        known = sorted({key for feature in features for key in feature.get("properties") or {}})
        raise bad_job(f"No feature has the property '{name}'. They have: {', '.join(known) or 'none'}.")
    labelled = [
        {
            "type": "Feature",
            "properties": {"name": _first_given(label, feature.get("id"), i)},
            "geometry": feature.get("geometry"),
        }
        for i, (feature, label) in enumerate(zip(features, labels, strict=True))
    ]
    # The nodes judge the coordinate system.
    crs = {"crs": document["crs"]} if document.get("crs") else {}
    try:
        return Regions(json.dumps({"type": "FeatureCollection", **crs, "features": labelled}, allow_nan=False))
    except (TypeError, ValueError) as error:
        raise bad_job(f"The regions are not GeoJSON: {error}.") from None


def read_text(path: Path) -> str:
    try:
        return path.expanduser().read_bytes().decode()
    except OSError as error:
        raise bad_job(f"Cannot read {path}: {error.strerror}.") from None
    except UnicodeDecodeError:
        raise bad_job(f"{path} is not text in UTF-8. Read a shapefile with geopandas, and pass the result.") from None


def parse(text: str, what: str) -> Any:
    try:
        return json.loads(text.removeprefix("\ufeff"))
    except ValueError as error:
        raise bad_job(f"{what}: this is not GeoJSON ({error}).") from None


def _document(source: Any) -> Any:
    if isinstance(source, Regions):
        source = source.text
    if isinstance(source, str) and source.lstrip().startswith("{"):
        return parse(source, "The regions")
    if isinstance(source, str | os.PathLike):
        return parse(read_text(Path(source)), str(source))
    document = getattr(source, "__geo_interface__", source)
    if crs := getattr(source, "crs", None):
        return {**document, "crs": {"type": "name", "properties": {"name": crs.to_string()}}}
    return document


def _features(document: Any) -> list[Mapping[str, Any]]:
    match document:
        case {"type": "FeatureCollection", "features": [*features]} if all(isinstance(f, Mapping) for f in features):
            return features
        case {"type": "Feature"}:
            return [document]
        case {"type": str(kind)} if kind != "FeatureCollection":
            return [{"geometry": document}]
    raise bad_job("Regions must be a path, a GeoDataFrame, or GeoJSON: a FeatureCollection, a Feature or a geometry.")


def _property(feature: Mapping[str, Any], name: str) -> Any:
    properties = feature.get("properties")
    return properties.get(name) if isinstance(properties, Mapping) else None


def _first_given(*choices: Any) -> Any:
    return next(choice for choice in choices if choice is not None)
