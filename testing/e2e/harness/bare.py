"""A bare gRPC client, for sending what the real client never would. It has only the tokens and a public certificate.

`client`, `model` and the like are the modules generated from the .proto files of those names.
"""

import importlib
import subprocess
import uuid

from . import protocol
from .cluster import PATIENCE_SECONDS

grpc = importlib.import_module("grpc")
client, ingest, model, tile_map, compaction, peer, _client_stubs, _peer_stubs = protocol.modules(
    "client_pb2", "ingest_pb2", "model_pb2", "map_pb2", "compaction_pb2", "peer_pb2", "client_pb2_grpc", "peer_pb2_grpc"
)


def new_id():
    return str(uuid.uuid4())


def _authoritys_credentials(cluster):
    """A key and its certificate, such as `trixel recover` makes for itself."""
    words = "req -x509 -config /dev/null -newkey rsa:2048 -noenc -keyout - -CA authority.key -subj /CN=(authority)"
    return subprocess.run(
        ["openssl", *words.split()], cwd=cluster.folder / "secrets", check=True, capture_output=True
    ).stdout


class BareClient:
    """One connection to one node, by default the first. Use it in `with`.

    The tokens default to the cluster's; "" sends none. `options` are gRPC's channel arguments.
    Calls are made on `clients` and `peers`, the generated stubs, or with raw bytes on `channel`.
    """

    def __init__(self, cluster, node=None, token=None, options=(), operator_token=None, as_authority=False):
        self.address = cluster.node(node or cluster.names()[0])["url"].removeprefix("https://")
        token = cluster.env()["TRIXEL_TOKEN"] if token is None else token
        own = _authoritys_credentials(cluster) if as_authority else None
        credentials = grpc.ssl_channel_credentials((cluster.folder / "secrets/authority.pem").read_bytes(), own, own)
        if token:
            credentials = grpc.composite_channel_credentials(credentials, grpc.access_token_call_credentials(token))
        operator_token = cluster.env()["TRIXEL_OPERATOR_TOKEN"] if operator_token is None else operator_token
        if operator_token:
            headers = [("trixel-operator-token", operator_token)]
            header = grpc.metadata_call_credentials(lambda _, send: send(headers, None))
            credentials = grpc.composite_channel_credentials(credentials, header)
        defaults = {
            "grpc.max_send_message_length": -1,
            "grpc.max_receive_message_length": -1,
            "grpc.max_metadata_size": 1 << 16,
            "grpc.enable_http_proxy": 0,
            # Otherwise all channels to one address share a connection.
            "grpc.use_local_subchannel_pool": 1,
        }
        self.channel = grpc.secure_channel(self.address, credentials, list((defaults | dict(options)).items()))
        self.clients = _client_stubs.ClientsStub(self.channel)
        self.peers = _peer_stubs.PeersStub(self.channel)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.channel.close()


def error_code(call):
    """The name of a failed call's ErrorCode. For a failure that gRPC itself raised, the name of its status."""
    return dict(call.trailing_metadata() or ()).get("trixel-error") or call.code().name


def refusal(method, request):
    """Makes a call that must fail, and returns its error code and its message."""
    try:
        reply = method(request, timeout=PATIENCE_SECONDS)
        replies = list(reply) if isinstance(reply, grpc.Call) else [reply]
    except grpc.RpcError as error:
        return error_code(error), error.details()
    raise AssertionError(f"{str(request)[:500]} should be refused, but the node answered {str(replies)[:500]}")
