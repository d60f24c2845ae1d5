"""Other graphs with the same values, for what one job cannot do as it stands."""

import math
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import replace

import numpy as np

from trixel.lazy import drivers, graph, reductions
from trixel.lazy.cellwise import astype, cellwise, is_ever_nan, where
from trixel.lazy.graph import Cellwise, Local, Node, Reduced, Scanned, View, along, varying
from trixel.lazy.moves import moved
from trixel.lazy.places import Placed, Source, used

# A formula is written out as a tree. A part of over so many steps becomes a stage.
_MAX_TREE = 1200
# Each layer that a formula reads is a join, of which a job has 64. A stage's value costs as much as 64 reads.
_MAX_LAYERS, _MAX_READS_A_VALUE = 24, 64
# A stage of fewer values costs nothing to speak of.
_FEW_VALUES = 2**16
_ENTRIES_A_STAGE, _MAX_ENTRIES = 600, 5400


def over_earlier_places(scan: Scanned) -> Node:
    """The same values as a reduction, for each place, of all those up to it."""
    (x,), shape = scan.arguments, (*scan.shape, scan.shape[scan.axis])
    *index, place = graph.identity(shape)
    terms = graph.take(x, tuple(index), shape)
    own, other = (Local(shape, np.dtype(int), each) for each in (place, index[scan.axis]))
    terms = where(Cellwise(shape, np.dtype(bool), (other, own), np.less_equal), terms, np.nan)
    if scan.function == "ffill":
        found: Node = graph.reduced("at_max", [terms, other], [scan.axis], scan.dtype)
    else:
        found = graph.reduced(scan.function.removeprefix("cum"), [terms], [scan.axis], scan.dtype)
    if scan.function == "cumsum" and is_ever_nan(x):
        counted = graph.reduced("count", [terms], [scan.axis], int)
        found = where(cellwise(np.greater, counted, np.arange(shape[-1])), found, np.nan)
    return moved(found, np.moveaxis, -1, scan.axis)


def too_large(roots: Sequence[Node]) -> dict[Node, Node]:
    """The parts of a formula that are to be stages, so that the rest is small enough."""
    sizes: dict[Node, int] = {}
    found: dict[Node, Node] = {}
    steps = graph.walk(*roots, into=lambda each: isinstance(each, Cellwise | Scanned))
    uses = Counter(each for step in steps if isinstance(step, Cellwise | Scanned) for each in step.inputs)

    def size(node: Node) -> int:
        if node not in sizes:
            own = [size(each) for each in node.inputs] if isinstance(node, Cellwise | Scanned) else [1]
            # A running value is written again wherever another reads it.
            times_written = 2 if isinstance(node, Scanned) else 1
            while times_written * sum(own) > _MAX_TREE:
                largest = node.inputs[own.index(max(own))]
                found[largest], sizes[largest] = largest, 1
                own = [sizes[each] for each in node.inputs]
            sizes[node] = 1 + times_written * sum(own)
            if uses[node] > 2 and sizes[node] * (uses[node] - 1) > _MAX_TREE:
                # Such as the mean in each term of a variance.
                found[node], sizes[node] = node, 1
        return sizes[node]

    for root in roots:
        size(root)
    return found


def in_stages(table: Local, driver: drivers.Driver, origin: Source) -> Node | None:
    """A local array, as parts that each are a stage. Each visits as few of the driver's cells as have its labels."""
    shape, ndim = table.values.shape, len(table.shape)
    axis = int(np.argmax(shape))
    if table.values.size > _MAX_ENTRIES or (rows := _ENTRIES_A_STAGE // (table.values.size // shape[axis])) < 1:
        return None
    result: Node = graph.broadcast(graph.local(np.zeros((), table.dtype)), table.shape)
    everywhere = np.arange(shape[axis])
    unvisited = [np.isnan(each).ravel() for each in driver.labels.values() if varying(each) == [axis]]
    visited = everywhere[~np.any([everywhere < 0, *unvisited], axis=0)]
    for start in range(0, len(visited), rows):
        places = visited[start : start + rows]
        values, labels = table.values.take(places, axis), {}
        for name, own in (driver.placed.labels | driver.labels).items():
            if name in driver.labels and (axes := varying(own)) and {*axes} <= {*varying(table.values)}:
                labels[name] = own.take(places, axis) if axis in axes else own
            else:
                labels[name] = used(own)[:1].reshape((1,) * ndim)
        if any(np.isnan(each).any() for each in labels.values()):
            return None
        cells = Source(values.shape, np.dtype(float), origin.catalog, driver.placed._replace(labels=labels, gaps=None))
        nothing = cellwise(np.multiply, cellwise(np.isnan, graph.whole(cells)), 0.0)
        stage = graph.whole(graph.each_alone(cellwise(np.add, nothing, Local(values.shape, table.dtype, values))))
        is_inside = np.isin(everywhere, places)
        part = graph.take_along(stage, np.where(is_inside, places.searchsorted(everywhere), graph.UNUSED), axis)
        result = where(along(is_inside, axis, ndim), astype(graph.broadcast(part, table.shape), table.dtype), result)
    return result


def with_levels_unrolled(node: Reduced) -> Reduced:
    """Any reduction of a few levels that it reads is written out, where a stage would hold a value for every cell."""
    found: dict[Node, Node] = {}
    unrolled: dict[Node, Node] = {}
    read: set[tuple[Node, bytes]] = set()
    for view in graph.walk(*node.inputs, into=lambda each: isinstance(each, Cellwise | Scanned)):
        if not (isinstance(view, View) and isinstance(inner := view.source, Reduced) and _pools_few_levels(inner)):
            continue
        (x,), lengths = inner.arguments, [inner.arguments[0].shape[axis] for axis in inner.axes]
        if math.prod(lengths) * view.size > _MAX_READS_A_VALUE * inner.size or inner.size < _FEW_VALUES:
            continue
        if inner not in unrolled:
            terms = reductions.terms_along(x, inner.axes)
            read |= {each for term in terms for each in _layers_read(term)}
            if len(read) > _MAX_LAYERS:
                return node
            unrolled[inner] = astype(reductions.of_terms(inner.function, terms, **inner.options), inner.dtype)
        found[view] = graph.take(unrolled[inner], view.index, view.shape)
    return substituted(node, found) if found else node


def _pools_few_levels(node: Reduced) -> bool:
    if (
        node.keys
        or len(node.arguments) > 1
        or node.function not in reductions.OF_TERMS
        or node.options.keys() - {"ddof"}
    ):
        return False
    for each in graph.walk(node.arguments[0], into=lambda each: isinstance(each, Cellwise)):
        match each:
            case View(source=Source(placed=Placed() as placed)):
                labels = placed.seen_by(each).labels
                if any(axis in node.axes for name in placed.domain for axis in varying(labels[name])):
                    return False
            case Cellwise() | Local():
                pass
            case _:
                return False
    return 1 < math.prod(node.arguments[0].shape[axis] for axis in node.axes) <= _MAX_LAYERS


def _layers_read(term: Node) -> Iterator[tuple[Node, bytes]]:
    for each in graph.walk(term, into=lambda each: isinstance(each, Cellwise)):
        if isinstance(each, View):
            yield each.source, b"".join(own.tobytes() for own in each.index)


def substituted(node: Reduced, changes: dict[Node, Node]) -> Reduced:
    done = dict(changes)

    def changed(each: Node) -> Node:
        if each not in done and isinstance(each, Cellwise | Scanned):
            done[each] = replace(each, arguments=tuple(map(changed, each.arguments)))
        return done.get(each, each)

    keys = tuple(key._replace(codes=changed(key.codes)) for key in node.keys)
    return replace(node, arguments=tuple(map(changed, node.arguments)), keys=keys)
