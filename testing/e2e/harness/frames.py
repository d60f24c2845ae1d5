"""gRPC calls made frame by frame, for what no gRPC library will do: stop in mid-message, or never read a reply."""

import socket
import ssl
import struct

import h2.connection
import h2.events
import h2.settings

from .cluster import PATIENCE_SECONDS


def address_of(cluster, node=None):
    host, port = cluster.node(node or cluster.names()[0])["url"].removeprefix("https://").split(":")
    return host, int(port)


def tls_socket(address):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols(["h2"])
    plain = socket.create_connection(address, PATIENCE_SECONDS)
    plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return context.wrap_socket(plain)


def prefix(size):
    """What comes before each message."""
    return struct.pack(">BI", 0, size)


class RawConnection:
    """To the cluster's first node. Use it in `with`. It reads nothing until it is told to wait for something."""

    def __init__(self, cluster, reply_window=65_535):
        self.socket = tls_socket(address_of(cluster))
        self._tokens = [
            ("authorization", f"Bearer {cluster.env()['TRIXEL_TOKEN']}"),
            ("trixel-operator-token", cluster.env()["TRIXEL_OPERATOR_TOKEN"]),
        ]
        self._outcomes = {}
        self.http2 = h2.connection.H2Connection()
        self.http2.initiate_connection()
        self.http2.update_settings({h2.settings.SettingCodes.INITIAL_WINDOW_SIZE: reply_window})
        self._flush()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.socket.close()

    def start(self, method):
        """Returns the call's stream."""
        stream = self.http2.get_next_available_stream_id()
        target = [(":method", "POST"), (":scheme", "https"), (":authority", "node")]
        headers = [(":path", f"/trixel.v1.Clients/{method}"), ("content-type", "application/grpc"), ("te", "trailers")]
        self.http2.send_headers(stream, target + headers + self._tokens)
        self._flush()
        return stream

    def send(self, stream, data, end=False):
        """One frame, once flow control allows it."""
        while self.http2.local_flow_control_window(stream) < len(data):
            self._read()
        self.http2.send_data(stream, data, end_stream=end)
        self._flush()

    def ping(self):
        """A whole call, so the node has seen all that was sent before."""
        stream = self.start("Ping")
        self.send(stream, prefix(0), end=True)
        assert self.outcome(stream) == "0"

    def outcome(self, stream):
        """Waits for the call's end, and returns its ErrorCode, or else its gRPC status."""
        while stream not in self._outcomes:
            self._read()
        return self._outcomes[stream]

    def _read(self):
        data = self.socket.recv(1 << 16)
        if not data:
            raise ConnectionResetError("the node closed the connection")
        for event in self.http2.receive_data(data):
            if isinstance(event, h2.events.ResponseReceived | h2.events.TrailersReceived):
                headers = dict(event.headers)
                if b"grpc-status" in headers:
                    self._outcomes[event.stream_id] = headers.get(b"trixel-error", headers[b"grpc-status"]).decode()
        self._flush()

    def _flush(self):
        self.socket.sendall(self.http2.data_to_send())
