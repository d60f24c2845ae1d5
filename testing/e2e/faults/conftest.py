import contextlib

import numpy as np
import pytest

from harness.cluster import Cluster
from harness.mirror import Mirror
from harness.weather import Weather


@pytest.fixture
def federation(tmp_path):
    """A full-size federation for each test, since each ruins its own. Short buckets give it many tiles."""
    with Cluster(tmp_path / "cluster", bucket="6h") as cluster:
        yield Mirror(cluster, tmp_path)


@pytest.fixture
def weather(federation, seed):
    """Two days of cloud and one of rain, entered at different sites."""
    weather = Weather(np.random.default_rng(seed), federation.folder)
    sites = federation.cluster.sites()
    federation.load("cloud", weather.cloud(day=0), weather.cloud(day=1), site=sites[1 % len(sites)])
    federation.load("rain", weather.rain(day=0), site=sites[0])
    return weather


@pytest.fixture
def start_federation(tmp_path):
    """A function that starts this test's own small federation."""
    with contextlib.ExitStack() as stack:

        def start(sites, nodes_per_site, **options):
            cluster = Cluster(tmp_path / "cluster", sites=sites, nodes_per_site=nodes_per_site, processors=2, **options)
            return Mirror(stack.enter_context(cluster), tmp_path)

        yield start
