"""Plain requests to a node's HTTP port."""

import requests
from prometheus_client.parser import text_string_to_metric_families

from .cluster import PATIENCE_SECONDS, eventually


def request(url, token=None, method="GET", headers=None, **options):
    bearer = {"Authorization": f"Bearer {token}"} if token else {}
    return requests.request(method, url, headers=bearer | (headers or {}), timeout=PATIENCE_SECONDS, **options)


def status(url, token=None, **options):
    return request(url, token, **options).status_code


class Metrics:
    """One scrape of a local node."""

    def __init__(self, cluster, name):
        response = request(cluster.node(name)["http"] + "/metrics", cluster.env()["TRIXEL_TOKEN"])
        response.raise_for_status()
        self.families = list(text_string_to_metric_families(response.text))
        self.samples = [sample for family in self.families for sample in family.samples]

    def total(self, name, **labels):
        return sum(each.value for each in self.samples if each.name == name and labels.items() <= each.labels.items())


def await_fit_site(cluster, name):
    """Until that node spares no neighbour. On a crowded machine one may be found slow, and then meets no job."""
    nodes = len(cluster.names(cluster.node(name)["site"]))
    eventually(lambda: Metrics(cluster, name).total("trixel_site_nodes", fitness="serving") == nodes, "all are fit")
