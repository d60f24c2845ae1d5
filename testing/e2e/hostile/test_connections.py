"""Connections cannot use up a node's files, or lock others out. Other users of the machine cannot read its folders."""

import contextlib
import resource
import socket
import ssl
import stat
from pathlib import Path

import pytest

from harness.bare import BareClient, client
from harness.cluster import PATIENCE_SECONDS, eventually
from harness.frames import RawConnection, address_of, tls_socket

FLOOD = 4000
# Twice the most that a node keeps of one class, since it closes the evicted ones in the background.
MAX_ANONYMOUS = 2 * 1024
MAX_CLIENTS = 2048


@pytest.fixture(scope="module", autouse=True)
def silent_socket(cluster):
    """Opened first, so that its deadline runs while the other tests do. They leave the second node alone."""
    with tls_socket(address_of(cluster, cluster.names()[1])) as silent:
        yield silent


@pytest.fixture(scope="module")
def open_files(cluster):
    """A function that counts the files that the first node has opened since before the first flood."""
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    folder = Path(f"/proc/{cluster.nodes()[0]['pid']}/fd")
    if not folder.is_dir() or hard < 2 * FLOOD:
        pytest.skip(f"needs /proc, and {2 * FLOOD} open files")
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
    before = len(list(folder.iterdir()))
    return lambda: len(list(folder.iterdir())) - before


@pytest.mark.parametrize("port_offset", [0, 1], ids=["clients' port", "Raft's port"])
def test_silent_connections_are_evicted(cluster, open_files, assert_healthy, port_offset):
    host, port = address_of(cluster)
    address = (host, port + port_offset)
    with contextlib.ExitStack() as stack:
        for _ in range(FLOOD):
            stack.enter_context(socket.create_connection(address, PATIENCE_SECONDS))
        # Sockets are accepted in order, so a handshake shows that all were, and that newcomers still get in.
        tls_socket(address).close()
        assert open_files() <= MAX_ANONYMOUS
        assert_healthy()


def test_token_holders_connections_are_evicted_too(cluster, open_files, assert_healthy):
    with contextlib.ExitStack() as stack:
        for _ in range(MAX_CLIENTS + 500):
            stack.enter_context(RawConnection(cluster)).ping()
        eventually(lambda: open_files() <= MAX_CLIENTS + 100, "the oldest connections are closed", seconds=20)
        with BareClient(cluster) as newcomer:
            assert newcomer.clients.Ping(client.Empty()).ready
        assert_healthy()


def test_a_connection_that_shows_no_token_is_closed(silent_socket):
    silent_socket.settimeout(45)
    with contextlib.suppress(ConnectionError, ssl.SSLEOFError):
        while silent_socket.recv(1 << 16):
            pass


def test_data_logs_and_secrets_are_the_owners_alone(cluster):
    folders = [Path(node["dir"]) for node in cluster.nodes()]
    folders += [cluster.folder / name for name in ("logs", "secrets", "config")]
    assert {stat.filemode(folder.stat().st_mode) for folder in folders} == {"drwx------"}
