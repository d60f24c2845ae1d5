"""Certificate pinning: a token begins with the SHA-256 of the authority that signed its federation's nodes."""

import hashlib
import re
import socket
import ssl

import grpc

from trixel.errors import Refused, Unavailable


class Trust:
    def __init__(self, token: str) -> None:
        self.token = token.strip()
        if not re.fullmatch(r"[0-9a-f]{64}\.[0-9a-f]{64}", self.token):
            raise Refused(
                "BAD_TOKEN",
                "This is not a Trixel token. Pass the one that your operator gave you, or set TRIXEL_TOKEN.",
            )
        self._authority: bytes | None = None

    def credentials(self, host: str, port: int, seconds: float) -> grpc.ChannelCredentials:
        """With these, gRPC checks the node's certificate and name against that authority alone, before any header."""
        self._authority = self._authority or self._fetch_authority(host, port, seconds)
        return grpc.ssl_channel_credentials(self._authority)

    def _fetch_authority(self, host: str, port: int, seconds: float) -> bytes:
        """Nodes show it as the last of their chain. Nothing is sent over this unchecked connection."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.set_alpn_protocols(["h2"])
        try:
            with socket.create_connection((host, port), seconds) as plain, context.wrap_socket(plain) as secure:
                # Python 3.13 gives this method a public name.
                chain = secure._sslobj.get_unverified_chain()  # type: ignore[attr-defined]
        except OSError as error:
            raise Unavailable("NODE_UNREACHABLE", f"Node {host}:{port} does not answer ({error}).") from None
        pem: str = chain[-1].public_bytes()
        if hashlib.sha256(ssl.PEM_cert_to_DER_cert(pem)).hexdigest() != self.token.partition(".")[0]:
            raise Refused("BAD_TOKEN", f"The node at {host}:{port} belongs to another federation than the token.")
        return pem.encode()
