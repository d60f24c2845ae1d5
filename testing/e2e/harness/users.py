"""Named users of a federation, who act through the command, the bare client or the Python client."""

import importlib
from dataclasses import dataclass

from .bare import BareClient
from .cluster import Cluster


@dataclass(frozen=True)
class User:
    cluster: Cluster
    name: str
    token: str

    @classmethod
    def add(cls, cluster, name, **options):
        """Options are those of `user add`."""
        return cls(cluster, name, cluster.json("user", "add", name, **options)["token"])

    def call(self, *arguments, **options):
        return self.cluster.call(*arguments, env={"TRIXEL_TOKEN": self.token, "TRIXEL_OPERATOR_TOKEN": ""}, **options)

    def json(self, *arguments, **options):
        return self.call(*arguments, json=True, **options).json()

    def bare(self, node=None):
        return BareClient(self.cluster, node, token=self.token, operator_token="")

    def store(self):
        return importlib.import_module("trixel").connect(self.cluster.env()["TRIXEL_URL"], self.token)
