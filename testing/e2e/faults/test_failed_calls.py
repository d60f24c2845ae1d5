"""One call of a lone node to its disk fails, during a start, an ingest, a backup or a stop. It has no peer to mend it.

TRIXEL_FAILED_CALLS=2/8 tries every eighth call from the second on, in place of the sample.
"""

import csv
import os
import random
import shutil
import subprocess
from pathlib import Path

import pytest
import yaml

from harness.cluster import PATIENCE_SECONDS, REPOSITORY, Cluster, eventually
from harness.known import load, total_of, write_globe

ANY = "* {dir}/*"
# The probes of each second are left out, since their number varies.
ON_LISTED_DISKS = "* {cluster}/disks/*segments-+([!/])?(/*.segment)"
# Calls whose failure Ratis or Java reports as the end of the log, or as a missing file.
MISLEADING = [
    ("read {dir}/*/log_*", 1),
    ("opendir {dir}/catalog/raft/+([!/])?(/shield)", 2),
    ("@(*stat*|access) {dir}/catalog/identity", 3),
]


class LoneNode:
    def __init__(self, cluster, folder):
        self.cluster, self.folder = cluster, folder
        (self.name,) = cluster.names()
        self.shim, self.notes = folder / "failing_call.so", folder / "notes"
        source = Path(__file__).parents[1] / "harness" / "failing_call.c"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", self.shim, source], check=True)
        self.file = write_globe(folder / "rain.nc", 10)
        load(cluster, "rain", self.file)
        self.expected = self.total("rain")
        self.rounds = 0

    def total(self, dataset):
        job, result = self.folder / "job.yaml", self.folder / "total.csv"
        job.write_text(yaml.safe_dump(total_of(dataset)))
        self.cluster.call("run", job, "-o", result).succeeded()
        return list(csv.reader(result.read_text().splitlines()))[-1]

    def survive(self, calls, number):
        """Works while one call fails, and checks all after a start on the sound disk. Returns the calls that match."""
        self.rounds += 1
        dataset = f"rain{self.rounds}"
        self.cluster.kill(self.name)
        self.notes.write_text("")
        fault = {
            "LD_PRELOAD": str(self.shim),
            "FAIL_CALLS": calls.format(dir=self.cluster.node(self.name)["dir"], cluster=self.cluster.folder),
            "FAIL_AT": str(number),
            "FAIL_NOTES": str(self.notes),
        }
        command = [REPOSITORY / "trixel", "node", "--config", self.cluster.folder / "config" / f"{self.name}.yaml"]
        with subprocess.Popen(command, env=os.environ | fault) as node:
            try:
                is_acknowledged = self.work(node, dataset)
                node.terminate()
                node.wait(PATIENCE_SECONDS)
            finally:
                node.kill()
                made = self.notes.read_text().splitlines()
                print(number, [call for call in made if call.startswith("FAILED")], flush=True)

        self.cluster.start(self.name)
        assert self.total("rain") == self.expected
        if is_acknowledged:
            assert self.total(dataset) == self.expected
        return made

    def work(self, node, dataset):
        """Returns whether an ingest was acknowledged. The node may stop, and any command may fail."""

        def succeeds(*arguments, timeout="20s"):
            return node.poll() is None and self.cluster.call(*arguments, timeout=timeout).status == 0

        eventually(lambda: node.poll() is not None or succeeds("dataset", "list", timeout="2s"), "it serves or stops")
        is_acknowledged = succeeds("dataset", "create", dataset, "--like", self.file) and succeeds(
            "ingest", dataset, self.file
        )
        succeeds("backup", "-o", self.folder / "backup")
        return is_acknowledged


@pytest.fixture
def node(tmp_path, request):
    if not shutil.which("cc"):
        pytest.skip("this needs a C compiler")
    disks = getattr(request, "param", None)
    with Cluster(tmp_path / "Lovelace, Ada", sites=1, nodes_per_site=1, disks=disks) as cluster:
        yield LoneNode(cluster, tmp_path)


def test_an_error_is_not_taken_for_absence(node):
    for calls, number in MISLEADING:
        assert len(node.survive(calls, number)) >= number, "no call failed"


def test_any_one_call_may_fail(node):
    sweep(node, ANY, 3)


@pytest.mark.parametrize("node", [2], indirect=True)
def test_any_one_call_to_one_of_several_disks_may_fail(node):
    sweep(node, ON_LISTED_DISKS, 1)


def sweep(node, calls, sample):
    numbers = range(1, len(node.survive(calls, 0)) + 1)
    if share := os.environ.get("TRIXEL_FAILED_CALLS"):
        first, step = map(int, share.split("/"))
        numbers = numbers[first - 1 :: step]
    else:
        numbers = random.Random(381).sample(numbers, sample)
    for number in numbers:
        node.survive(calls, number)
