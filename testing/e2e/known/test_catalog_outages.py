"""Ordinary faults after which the catalog takes no more writes."""

import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest

from harness.cluster import Cluster, concurrently, trixel
from harness.known import known_bug, load, promise, running, write_globe

SLOW_SYNCS = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>
static int slowly(const char *call, int fd) {
    if (access(getenv("SLOW"), F_OK) == 0) usleep(1600000);
    return ((int (*)(int)) dlsym(RTLD_NEXT, call))(fd);
}
int fsync(int fd) { return slowly("fsync", fd); }
int fdatasync(int fd) { return slowly("fdatasync", fd); }
"""
FIREWALL = "table ip wall { chain input { type filter hook input priority 0; ct state invalid drop; }; }"
FORGOTTEN_AFTER_SECONDS = 60


@known_bug("B1221", strict=False)
@pytest.mark.skipif(not shutil.which("cc"), reason="this needs a C compiler")
def test_voters_whose_syncs_are_slow_elect_a_leader(federation, tmp_path, monkeypatch):
    library = tmp_path / "slow.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library], input=SLOW_SYNCS, text=True, check=True)
    cluster, env = federation(1, 3, heap="384m").cluster, {"LD_PRELOAD": str(library), "SLOW": str(tmp_path / "slow")}
    cluster.kill(*cluster.names())
    concurrently(lambda name: trixel("cluster", "start-node", name, dir=cluster.folder, env=env), cluster.names(), 3)
    load(cluster, "obs", file := write_globe(tmp_path / "obs.nc", 30))
    cluster.await_full_replication()
    leader = max(cluster.status()["nodes"], key=lambda node: node["leader"])["name"]
    (tmp_path / "slow").touch()
    cluster.kill(leader)
    for name, value in env.items():
        monkeypatch.setenv(name, value)
    with running(cluster, "cluster", "start-node", leader, "--dir", cluster.folder):
        monkeypatch.undo()
        outcome = cluster.call("ingest", "obs", file, timeout="90s")
    (tmp_path / "slow").unlink()
    promise(outcome.status == 0, outcome)


def ingest_after_a_quiet_time(folder):
    """In a network namespace of its own. Returns the exit status."""
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["nft", FIREWALL], check=True)
    Path("/proc/sys/net/netfilter/nf_conntrack_tcp_loose").write_text("0")
    Path("/proc/sys/net/netfilter/nf_conntrack_tcp_timeout_established").write_text(str(FORGOTTEN_AFTER_SECONDS))
    with Cluster(folder / "cluster", nodes_per_site=1, heap="384m", keep_jobs="5s", keep_versions="5s") as cluster:
        load(cluster, "obs", file := write_globe(folder / "obs.nc", 30))
        seen, changed, end = None, 0, time.monotonic() + 200
        while not seen or time.monotonic() < min(changed + FORGOTTEN_AFTER_SECONDS + 10, end):
            logs = [log.read_bytes() for log in sorted(cluster.folder.glob("nodes/*/catalog/raft/*/*/current/log_*"))]
            seen, changed = logs, changed if logs == seen else time.monotonic()
            time.sleep(1)
        return cluster.call("ingest", "obs", file, timeout="45s").status


@known_bug("B1222", strict=False)
def test_writes_go_on_behind_a_firewall_that_forgets_idle_connections(tmp_path):
    if subprocess.run(
        ["sh", "-c", 'unshare --net sh -c \'ip link && nft "$0"\' "$0"', FIREWALL], capture_output=True
    ).returncode:
        pytest.skip("this needs root, ip and nft")
    script = f"import sys; sys.path = {sys.path!r}\nfrom known.test_catalog_outages import *\n"
    script += f"print(ingest_after_a_quiet_time(Path({str(tmp_path)!r})))"
    status = subprocess.check_output(["unshare", "--net", sys.executable, "-c", script], text=True).strip()
    promise(status == "0", f"The ingest exited with {status}.")
