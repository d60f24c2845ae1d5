"""Values that a step had to read at once, such as a lazy key's classes, and on which its lazy result then rests.

At a newer version they are read again. If they differ, the result would be right at neither version.
"""

from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial
from hashlib import blake2b
from typing import Any

import xarray as xr
from xarray.core.groupby import GroupBy

from trixel.catalog import Catalog, one_version
from trixel.labelled.groups import LazyGroups
from trixel.lazy import evaluation, plans
from trixel.lazy.duck import Deferred
from trixel.lazy.graph import Node, Reduced, Step, Values, View
from trixel.lazy.places import Source
from trixel.versions import outdated


class _Premise:
    def __init__(self, roots: Sequence[Node], lacking: str | None, catalog: Catalog, values: list[Values]) -> None:
        self._roots, self._lacking, self._version, self._digest = roots, lacking, catalog.version, _digest(values)

    def check(self, catalog: Catalog) -> None:
        if catalog.version == self._version:
            return
        tokens = evaluation.run.set(None), evaluation.on_read.set(None)
        try:
            values = evaluation.computed(self._roots, self._lacking)
        finally:
            evaluation.run.reset(tokens[0])
            evaluation.on_read.reset(tokens[1])
        if _digest(values) != self._digest:
            raise outdated("Values that this expression has read", plans.sources_of(*self._roots)[0].name)
        self._version = catalog.version


def _digest(values: list[Values]) -> list[bytes]:
    return [
        blake2b(repr(each.tolist()).encode() if each.dtype == object else each.tobytes()).digest() for each in values
    ]


def noted(step: Callable[[], Any]) -> Any:
    """Takes a step at one version. Its result can be computed only where what it read still holds."""
    found: list[_Premise] = []
    token = evaluation.on_read.set(lambda *read: found.append(_Premise(*read)))
    try:
        with one_version():
            result = step()
    finally:
        evaluation.on_read.reset(token)
    return _resting(result, found, {}) if found else result


def _resting(x: Any, premises: list[_Premise], done: dict[Node, Node]) -> Any:
    def of(each: Any) -> Any:
        return _resting(each, premises, done)

    match x:
        case LazyGroups():
            return LazyGroups([each._replace(codes=of(each.codes)) for each in x.groupings])
        case GroupBy():
            x._original_obj, x._obj = of(x._original_obj), of(x._obj)
        case xr.Dataset():
            return x.copy(data={name: of(each)._data for name, each in x.data_vars.variables.items()})
        case xr.DataArray():
            return x.copy(deep=False, data=of(x.variable)._data)
        case xr.Variable() if isinstance(x._data, Deferred):
            return x.copy(deep=False, data=Deferred(_marked(x._data.node, premises, done)))
    return x


def _marked(root: Node, premises: list[_Premise], done: dict[Node, Node]) -> Node:
    waiting = [root]
    while waiting:
        node = waiting.pop()
        if lacking := [each for each in node.inputs if each not in done]:
            waiting += [node, *lacking]
        elif node not in done:
            done[node] = _on_inputs(node, premises, done)
    return done[root]


def _check_all(checks: list[Callable[[Catalog], object]], catalog: Catalog) -> None:
    for check in checks:
        check(catalog)


def _on_inputs(node: Node, premises: list[_Premise], done: dict[Node, Node]) -> Node:
    match node:
        case Source():
            return replace(node, check=partial(_check_all, [node.check, *(each.check for each in premises)]))
        case View():
            return replace(node, source=done[node.source])
        case Reduced():
            keys = tuple(key._replace(codes=done[key.codes]) for key in node.keys)
            return replace(node, arguments=tuple(done[each] for each in node.arguments), keys=keys)
        case Step():
            return replace(node, arguments=tuple(done[each] for each in node.arguments))
    return node
