"""A relay between one client and one node, which breaks at a chosen turn of their exchange."""

import select
import socket
import threading
from contextlib import ExitStack, suppress
from urllib.parse import urlsplit

_CONNECT_SECONDS, _PAUSE_SECONDS = 10, 0.3


class Tripwire:
    """Use it in `with`. It cannot read TLS, so it counts `turns`: the times that the client speaks after the node.

    At turn `breaks_at` the client loses its connection for good, while the node's stays open. What the client has just
    said is passed on at once, or only by `deliver` if the relay `holds`.
    """

    def __init__(self, url, breaks_at=None, holds=False):
        self._node, self._breaks_at, self._holds = urlsplit(url), breaks_at, holds
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.url = url.replace(f":{self._node.port}", f":{self._listener.getsockname()[1]}")
        self.turns, self._last_words = 0, None
        self._node_ends, self._closing = ExitStack(), threading.Event()
        self._thread = threading.Thread(target=self._serve)

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._closing.set()
        self._thread.join()
        self._node_ends.close()

    def deliver(self):
        if self._last_words:
            (node, data), self._last_words = self._last_words, None
            with suppress(OSError):
                node.sendall(data)

    def _serve(self):
        """A client may make several connections."""
        peers, clients, has_the_word = {}, set(), set()
        with suppress(OSError), self._listener, ExitStack() as client_ends:
            while speaker := self._await_data(self._listener, *peers):
                if speaker is self._listener:
                    client = client_ends.enter_context(self._listener.accept()[0])
                    node = socket.create_connection((self._node.hostname, self._node.port), _CONNECT_SECONDS)
                    peers |= {client: self._node_ends.enter_context(node), node: client}
                    clients.add(client)
                    continue
                hearer, data = peers[speaker], _receive(speaker)
                if not data:
                    del peers[speaker], peers[hearer]
                    speaker.close()
                    hearer.close()
                    continue
                self.turns += speaker in clients and speaker not in has_the_word
                has_the_word = has_the_word - {hearer} | {speaker}
                if self.turns == self._breaks_at:
                    # A turn often begins with a mere acknowledgement, and the request follows.
                    while select.select([speaker], [], [], _PAUSE_SECONDS)[0] and (more := _receive(speaker)):
                        data += more
                    self._last_words = hearer, data
                    if not self._holds:
                        self.deliver()
                    return
                with suppress(OSError):
                    hearer.sendall(data)

    def _await_data(self, *sockets):
        while not self._closing.is_set():
            if ready := select.select(sockets, [], [], 0.1)[0]:
                return ready[0]
        return None


def _receive(end):
    try:
        return end.recv(1 << 20)
    except ConnectionError:
        return b""
