"""Ports for nodes that a test configures itself."""

import random
import socket
from contextlib import ExitStack, suppress

PORTS_OF_A_NODE = 3


def free_node_port() -> int:
    """It lies below the ports of outgoing connections, one of which could take it while its node restarts."""
    while True:
        port = random.SystemRandom().randrange(2000, 7000)
        with suppress(OSError), ExitStack() as held:
            for offset in range(PORTS_OF_A_NODE):
                held.enter_context(socket.create_server(("127.0.0.1", port + offset)))
            return port
