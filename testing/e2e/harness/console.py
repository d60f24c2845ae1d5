"""Reads a map in the console as a user does: by its legend, and by pointing at it."""

from typing import NamedTuple

import numpy as np

LABELS_OUTSIDE = """svg => [...svg.querySelectorAll('text')].filter(label => {
  const [inner, outer] = [label.getBoundingClientRect(), svg.getBoundingClientRect()];
  return inner.left < outer.left || inner.right > outer.right;
}).map(label => label.textContent)"""

# Leaves out the places beside an edge or a line, where colours are blended.
_PLACES = """map => d3.cross(d3.range(13, map.width, 31), d3.range(7, map.height, 29)).flatMap(([x, y]) => {
  const pixels = map.getContext('2d').getImageData(x - 3, y - 3, 7, 7).data;
  if (pixels.some((value, i) => value != pixels[i % 4])) return [];
  const { left, top } = map.getBoundingClientRect();
  const size = map.clientWidth / map.width;
  map.dispatchEvent(new PointerEvent('pointermove', { clientX: left + 1 + x * size, clientY: top + 1 + y * size }));
  return [[x / map.width, y / map.height, [...pixels.slice(0, 4)], document.querySelector('.reading').textContent]];
})"""
_SWATCHES = "all => all.map(each => [each.x.baseVal.value, ...each.getAttribute('fill').match(/\\d+/g).map(Number)])"
_TICKS = "all => all.map(each => [each.transform.baseVal[0].matrix.e, each.textContent])"


class Place(NamedTuple):
    """`x` and `y` are shares of the map. `drawn` is what the legend says of its colour, to within `margin`."""

    x: float
    y: float
    read: float
    drawn: float | None
    margin: float


def _number(text):
    return np.nan if text in ("", "missing") else float(text.replace("\N{MINUS SIGN}", "-").replace(",", ""))


def survey(page):
    swatches = np.array(page.locator(".legend rect").evaluate_all(_SWATCHES))
    ticks = page.locator(".legend .tick").evaluate_all(_TICKS)
    values = np.polyval(np.polyfit([x for x, _ in ticks], [_number(text) for _, text in ticks], 1), swatches[:, 0])

    def value_of(colour):
        return values[np.abs(swatches[:, 1:] - colour[:3]).sum(axis=1).argmin()] if colour[3] else None

    return [
        Place(x, y, _number(reading.split(": ")[-1]), value_of(colour), np.ptp(values) / 40)
        for x, y, colour, reading in page.get_by_label("Map").evaluate(_PLACES)
    ]


def assert_drawn(places):
    assert places
    assert [place for place in places if place.drawn is None or not abs(place.drawn - place.read) < place.margin] == []
