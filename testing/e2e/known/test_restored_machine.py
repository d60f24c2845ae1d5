"""A machine that is restored never serves a catalog that the federation has outgrown."""

from harness.backup import Backup
from harness.cluster import eventually
from harness.known import known_bug, promise, within


@known_bug("B2")
def test_a_machine_restored_from_before_the_others_joined_does_not_lead_while_they_are_down(federation):
    cluster = federation(1, 1).cluster
    (first,) = cluster.names()
    backup = Backup(cluster, first)
    others = cluster.add("lima") + cluster.add("perth")
    eventually(lambda: all(node["voter"] for node in cluster.status()["nodes"]), "all three vote")
    cluster.kill(*others)
    backup.restore(reboot=True)

    cluster.start(first)

    leads = within(90, lambda: cluster.status(node=first)["catalog_available"])
    promise(not leads, "the restored node leads alone")
