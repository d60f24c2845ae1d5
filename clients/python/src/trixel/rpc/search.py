"""Finding a node by hedged pings, without walking through a long list. The Java client's NodeSearch does the same."""

from collections.abc import Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait

from trixel.rpc.node import Node

# So many nodes, spread over a list, include some of every site.
SAMPLE = 18
HEDGE_SECONDS = 0.5

_NEIGHBOURS = 3
_MAX_AT_ONCE = 64
_GOLDEN_RATIO = 0.6180339887498949


def in_order(nodes: Sequence[Node], first: int) -> list[Node]:
    """A long list goes site by site, and sites fail as a whole. So after the first few it is asked in even strides."""
    size = len(nodes)
    strides = [int(step * _GOLDEN_RATIO % 1 * size) for step in range(1, size)] if size > SAMPLE else []
    offsets = dict.fromkeys([*range(min(size, _NEIGHBOURS)), *strides, *range(size)])
    return [nodes[(first + offset) % size] for offset in offsets]


def hedged_pings(nodes: list[Node], hedge_seconds: float = HEDGE_SECONDS) -> Iterator[Future[Node] | None]:
    """Asks the nodes in order, and ever more at once while they are silent. Gives each ping as it ends.

    It goes beyond the sample only while no node at all answers. Once all are asked, it gives None at each silence.
    """
    pool = ThreadPoolExecutor(len(nodes), "trixel-ping")
    waiting: set[Future[Node]] = set()
    asked, more = 0, 1
    try:
        while asked < len(nodes) or waiting:
            batch = nodes[asked : asked + more]
            waiting |= {pool.submit(node.ping) for node in batch}
            asked += len(batch)
            ended, waiting = wait(waiting, hedge_seconds, FIRST_COMPLETED)
            more = len(ended) or min(2 * len(waiting), _MAX_AT_ONCE)
            if any(not ping.exception() for ping in ended):
                nodes = nodes[:SAMPLE]
            yield from ended or ([] if batch else [None])
    finally:
        pool.shutdown(wait=False)


def prompt_answers(nodes: Sequence[Node]) -> list[Node]:
    """Those that answer a ping without keeping the caller waiting."""
    pool = ThreadPoolExecutor(max(1, len(nodes)), "trixel-ping")
    ended, _ = wait([pool.submit(node.ping) for node in nodes], HEDGE_SECONDS)
    pool.shutdown(wait=False)
    return [ping.result() for ping in ended if not ping.exception()]
