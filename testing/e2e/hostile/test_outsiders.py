"""What a caller can reach without the token, or without a node's certificate."""

import pytest

from harness.bare import BareClient, client, peer, refusal


@pytest.mark.parametrize("token", ["", "guess"])
def test_calls_need_the_token(cluster, token):
    with BareClient(cluster, token=token) as outsider:
        assert refusal(outsider.clients.Status, client.Empty())[0] == "BAD_TOKEN"


def test_the_token_opens_only_the_clients_calls(bare):
    assert bare.clients.Ping(client.Empty()).ready
    assert refusal(bare.peers.Store, peer.Parcel())[0] == "BAD_TOKEN"
    assert refusal(bare.channel.unary_unary("/trixel.catalog.v1.CatalogPeer/Describe"), b"")[0] == "BAD_TOKEN"
