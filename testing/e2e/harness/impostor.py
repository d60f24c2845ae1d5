"""Someone who has a removed node's key, and its address."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import yaml

from .bare import grpc, new_id
from .cluster import PATIENCE_SECONDS

_CATALOG = "trixel.catalog.v1.CatalogPeer"


def _varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + _varint(number >> 7)


def _encode(fields):
    """Protobuf's wire format, from values by their field numbers."""
    return b"".join(
        _varint(number << 3) + _varint(value)
        if isinstance(value, int)
        else _varint(number << 3 | 2) + _varint(len(value)) + value
        for number, value in fields.items()
    )


def _first_texts(message, count):
    """Of a message that begins with that many strings or messages, of under 16 KiB each."""
    for _ in range(count):
        start, size = (2, message[1]) if message[1] < 128 else (3, message[1] & 127 | message[2] << 7)
        yield message[start : start + size]
        message = message[start + size :]


class Impostor:
    """Make it while the node is still a member, when it may read the bootstrap, as its disk has that too."""

    def __init__(self, cluster, name):
        config = yaml.safe_load((cluster.folder / f"config/{name}.yaml").read_text())
        files = [(cluster.folder / config[part]).read_bytes() for part in ("authority", "key", "certificate")]
        self._key_and_certificate = tuple(files[1:])
        self.url = cluster.node(name)["url"]
        self._address = self.url.removeprefix("https://")
        self.name = name
        self.times_asked = 0
        keys = grpc.ssl_channel_credentials(*files)
        with grpc.secure_channel(self._address, keys, [("grpc.enable_http_proxy", 0)]) as channel:
            answer = channel.unary_unary(f"/{_CATALOG}/Describe")(_encode({2: True}), timeout=PATIENCE_SECONDS)
        _, self._origin, self._bootstrap = _first_texts(answer, 3)

    def says_the_asker_has_left(self):
        return self._answering({2: self._origin, 10: True, 40: self._origin})

    def tells_of_a_recovery_that_kept_nothing(self):
        identity = new_id().encode()
        recovered = self._bootstrap + _encode({1: identity, 40: _encode({1: self._origin, 2: 1})})
        return self._answering({2: identity, 3: recovered, 40: self._origin, 41: recovered})

    @contextlib.contextmanager
    def overhears(self):
        """Yields a list that gets the value of each header of each call that comes."""
        heard = []

        class Listener(grpc.GenericRpcHandler):
            def service(self, call):
                heard.extend(str(value) for _, value in call.invocation_metadata)

        with self._serving(Listener()):
            yield heard

    def _answering(self, description):
        def describe(*_):
            self.times_asked += 1
            return _encode(description)

        methods = {"Describe": grpc.unary_unary_rpc_method_handler(describe)}
        return self._serving(grpc.method_handlers_generic_handler(_CATALOG, methods))

    @contextlib.contextmanager
    def _serving(self, handler):
        server = grpc.server(ThreadPoolExecutor(4), [handler])
        server.add_secure_port(self._address, grpc.ssl_server_credentials([self._key_and_certificate]))
        server.start()
        try:
            yield
        finally:
            server.stop(None).wait()
