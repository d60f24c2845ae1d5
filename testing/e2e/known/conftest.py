import contextlib

import pytest

from harness.cluster import Cluster
from harness.mirror import Mirror


@pytest.fixture
def federation(tmp_path):
    """A function that starts this test's own federation. Options are those of `cluster up`."""
    with contextlib.ExitStack() as stack:

        def start(sites, nodes_per_site, **options):
            options = {"sites": sites, "nodes_per_site": nodes_per_site, "processors": 2} | options
            return Mirror(stack.enter_context(Cluster(tmp_path / "cluster", **options)), tmp_path)

        yield start
