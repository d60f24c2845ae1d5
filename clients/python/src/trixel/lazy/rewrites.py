"""Other graphs with the same values, for what one job cannot do as it stands."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from trixel.lazy import drivers, graph
from trixel.lazy.cellwise import astype, cellwise, is_ever_nan, where
from trixel.lazy.graph import Cellwise, Key, Local, Node, Reduced, Scanned, along, varying
from trixel.lazy.moves import moved
from trixel.lazy.places import Source, used

# A formula is written out as a tree. A part of over so many steps becomes a stage.
_MAX_TREE = 1200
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
    for start in range(0, shape[axis], rows):
        places = np.arange(start, min(start + rows, shape[axis]))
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
        is_inside = np.isin(everywhere := np.arange(shape[axis]), places)
        part = graph.take_along(stage, np.where(is_inside, everywhere - start, graph.UNUSED), axis)
        result = where(along(is_inside, axis, ndim), astype(graph.broadcast(part, table.shape), table.dtype), result)
    return result


def substituted(node: Reduced, old: Node, new: Node) -> Reduced:
    done = {old: new}

    def changed(each: Node) -> Node:
        if each not in done and isinstance(each, Cellwise | Scanned):
            done[each] = replace(each, arguments=tuple(map(changed, each.arguments)))
        return done.get(each, each)

    keys = tuple(Key(changed(key.codes), key.groups) for key in node.keys)
    return replace(node, arguments=tuple(map(changed, node.arguments)), keys=keys)
