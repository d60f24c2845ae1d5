"""Notices that a call waits because its node is cut off. That node would take most of the timeout to say so."""

from trixel.errors import Error, Unavailable
from trixel.rpc.failover import Federation, IdleTimeout
from trixel.rpc.node import Node

_SECONDS_BETWEEN_CHECKS = 3


class CutOffWatch:
    def __init__(self, federation: Federation, timeout: IdleTimeout) -> None:
        self._federation = federation
        self._timeout = timeout
        self._until_check = IdleTimeout(_SECONDS_BETWEEN_CHECKS)

    def check(self, node: Node) -> None:
        if self._until_check.left() > 0:
            return
        try:
            is_cut_off = self._federation.is_cut_off(node)
        except Error:
            # Whether a node that misses a ping is lost is for its call to decide.
            is_cut_off = False
        self._until_check.progressed()
        if is_cut_off:
            # The wait so far was this node's fault, and another is known to do better.
            self._timeout.progressed()
            raise Unavailable("CATALOG_UNAVAILABLE", f"Node {node.address} is cut off from the others. Try again.")
