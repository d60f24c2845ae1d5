"""Replaces one node after another, so that each site has five or six."""

import time

from ..history import PATIENT_SECONDS, now


class Members:
    """Drains and removals go on through faults. Only starting and forgetting a machine wait for `machines`."""

    def __init__(self, client, workload, cluster, machines):
        self.client, self.random, self.workload = client, client.random, workload
        self.cluster, self.machines = cluster, machines

    def keep_replacing(self):
        """Finishes the replacement that is under way, and so makes at least one."""
        leaver = None
        while True:
            with self.machines:
                if leaver:
                    self._forget(leaver)
                    if self.workload.stopping.is_set():
                        return
                site = self.random.choice(self.cluster.sites())
                if not self._join(site):
                    return
            leaver = self.random.choice(self.cluster.names(site)[:-1])
            if not (self._drain(leaver) and self._remove(leaver)):
                return
            # Lets a fault that was aimed at the removal take `machines` first.
            time.sleep(0.5)

    def _join(self, site):
        options = ["--dir", self.cluster.folder, "--site", site, "--weight", self.random.choice([1, 1, 2])]
        done = self.client.call("cluster add-node", *options, at=site, local=True)
        self._tell_clients()
        return done["status"] == 0

    def _drain(self, name):
        """Often while the newcomer is still being filled, and sometimes after a change of mind."""
        self.workload.stopping.wait(self.random.uniform(0, 8))
        steps = [("member drain", "--no-wait")]
        if self.random.random() < 0.25:
            steps = [*steps, ("member resume",), *steps]
        if not all(self._insist(kind, name, *flags) for kind, *flags in steps):
            return False
        if not self._insist("member drain", name, waits=True):
            return False
        self.client.call("status", drained=name)
        return True

    def _remove(self, name):
        self._tell_clients(but=name)
        return self._insist("member remove", name, waits=True)

    def _forget(self, name):
        deadline = now() + PATIENT_SECONDS
        while self.cluster.is_running(name) and now() < deadline:
            time.sleep(0.2)
        self.workload.history.note({"event": "departure", "node": name, "stopped": not self.cluster.is_running(name)})
        self.client.call("cluster remove-node", "--dir", self.cluster.folder, name, node=name, local=True)

    def _insist(self, kind, name, *flags, **details):
        """Repeats what was unreachable, until the faults are over."""
        while True:
            is_last_try = self.workload.stopping.is_set()
            status = self.client.call(kind, name, *flags, node=name, **details)["status"]
            if status in (0, 2) or is_last_try:
                return status == 0

    def _tell_clients(self, but=None):
        self.workload.federation.meet([node for node in self.cluster.nodes() if node["name"] != but])
