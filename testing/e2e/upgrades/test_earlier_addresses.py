"""Signed addresses of the form that a federation gives until it has format 8."""

import re

from harness import web
from harness.cluster import Cluster
from harness.users import User
from upgrades.test_earlier_releases import own_marks, unpack  # noqa: F401


def test_an_address_of_the_earlier_form_lasts_just_as_long_as_its_token(tmp_path):
    old = unpack("7c17572e", tmp_path / "old")
    with Cluster(old / "cluster", sites=1, nodes_per_site=4, heap="384m") as cluster:
        # Only the node that takes a change is sure to have heard of it.
        node = cluster.names()[0]
        address = User.add(cluster, "signer").json("submit", old / "rain.json", node=node)["zarr_url"] + "/.zmetadata"
        assert re.search(r"/signed/signer\.[0-9a-f]{64}/", address), "the earlier release reads no other form"

        cluster.json("user", "renew", "signer", expires="30d", node=node)
        assert web.status(address) == 200
        cluster.json("user", "renew", "signer", new_token=True, node=node)
        assert web.status(address) == 403
