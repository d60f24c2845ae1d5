"""Many Python clients, or many requests, at three sites of 333 scripted nodes. All list the nodes in one order."""

import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest

import trixel as tx
from trixel.rpc.failover import Federation, IdleTimeout
from trixel.rpc.fetch import Download
from trixel.rpc.node import Node
from trixel.v1.job_pb2 import Confirmation, SubmitRequest
from trixel.v1.status_pb2 import Pong

SITE = 333
TOKEN = f"{'0' * 64}.{'0' * 64}"


class Nodes:
    def __init__(self):
        self.pinged = Counter()
        self.dead, self.frozen, self.lacks_catalog = range(0), range(0), False
        self.thawed = threading.Event()

    def ping(self, node):
        place = place_of(node)
        self.pinged[place] += 1
        if place in self.frozen:
            self.thawed.wait()
        if place in self.dead:
            raise tx.Unavailable("NODE_UNREACHABLE", "Connection refused")
        node.pong = Pong(
            ready=True,
            lacks_catalog=self.lacks_catalog,
            site=str(place // SITE),
            site_size=SITE,
            place_in_site=place % SITE,
            client_connections=2 * self.pinged[place],
        )
        return node


class Refusal(grpc.RpcError):
    """As gRPC gives a busy node's."""

    class Entry(tuple):
        key, value = property(lambda entry: entry[0]), property(lambda entry: entry[1])

    def code(self):
        return grpc.StatusCode.UNAVAILABLE

    def details(self):
        return "Too busy"

    def trailing_metadata(self):
        return [self.Entry(("trixel-error", "OVERLOADED")), self.Entry(("trixel-retry-after-millis", "1000"))]


@pytest.fixture
def nodes(monkeypatch):
    nodes = Nodes()
    monkeypatch.setattr(Node, "ping", lambda node: nodes.ping(node))
    yield nodes
    nodes.thawed.set()


def place_of(node):
    return int(node.address.partition(":")[2]) - 1


def client():
    return Federation([f"node:{place + 1}" for place in range(3 * SITE)], TOKEN, 4, "ann")


def serving(federation):
    return federation.attempt(place_of, IdleTimeout(4))


def test_clients_spread_over_their_own_site(nodes):
    served = Counter(serving(client()) for _ in range(200))
    assert len(served) > 100 and max(served) < SITE and max(served.values()) < 10


def test_a_client_whose_site_is_dead_asks_few_of_its_nodes(nodes):
    nodes.dead = range(SITE)
    assert serving(client()) >= SITE
    assert len(nodes.pinged) < 18


def test_the_last_living_node_is_found(nodes):
    nodes.dead = set(range(3 * SITE)) - {500}
    assert serving(client()) == 500


def test_during_an_election_a_client_asks_only_a_sample(nodes):
    nodes.lacks_catalog = True
    serving(client())
    assert len(nodes.pinged) == 18


def test_a_frozen_site_is_left_before_any_ping_has_failed(nodes):
    federation = client()
    assert serving(federation) == 0
    nodes.frozen = range(SITE)
    assert federation.nodes[0].is_replaced()
    assert serving(federation) >= SITE


@pytest.mark.parametrize("requests", [1, 2000])
def test_refused_requests_are_retried_at_their_site_and_within_a_budget(nodes, requests):
    federation, tries = client(), []

    def refuse(node):
        tries.append(place_of(node))
        raise node._error(Refusal())

    def ask(_):
        with pytest.raises(tx.Unavailable) as refusal:
            federation.attempt(refuse, IdleTimeout(4))
        return refusal.value.retry_after

    with ThreadPoolExecutor(100) as threads:
        assert set(threads.map(ask, range(requests))) == {1}
    assert requests < len(tries) <= requests + min(4 * requests, 300)
    assert max(tries) < SITE and len(set(tries)) < 8


@pytest.mark.parametrize("method", ["Submit", "Fetch"])
def test_a_refused_job_says_how_long_it_has_been_trying(nodes, monkeypatch, method):
    ages = []

    def refuse(node, _method, request, *_):
        ages.append(getattr(request, "submission", request).age_millis)
        if len(ages) > 1:
            raise tx.Refused("BAD_ARGUMENT", "Seen twice.")
        time.sleep(0.2)
        raise node._error(Refusal())

    monkeypatch.setattr(Node, "stream", refuse)
    with pytest.raises(tx.Refused, match="Seen twice"):
        if method == "Submit":
            client().call("Submit", lambda _: SubmitRequest(id="job"), Confirmation)
        else:
            Download(client(), SubmitRequest(id="job")).run()
    assert ages[1] - ages[0] >= 200
