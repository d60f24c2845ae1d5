"""What the nodes' processes take of the processors."""

import os
import time

from .cluster import eventually


def await_idle_nodes(cluster):
    def cores_in_use():
        def ticks():
            stats = [open(f"/proc/{node['pid']}/stat").read().split() for node in cluster.nodes()]
            return sum(int(fields[13]) for fields in stats) / os.sysconf("SC_CLK_TCK")

        before = ticks()
        time.sleep(2)
        return (ticks() - before) / 2

    eventually(lambda: cores_in_use() < 0.3, "the nodes are idle", seconds=60)
