"""The script for many machines, with each machine at a loopback address of its own."""

import re
import subprocess
import sys

import pytest

from harness.cluster import PATIENCE_SECONDS, REPOSITORY, concurrently, trixel
from harness.ports import free_node_port
from harness.room import room, shares_for

HOSTS = {"oslo": "127.0.78.1", "lima": "127.0.78.2"}
DATA = ["--days", "3", "--temperature-days", "1", "--swath-days", "1", "--resolution", "1", "--swath-km", "100"]


@pytest.fixture
def fleet(tmp_path, monkeypatch):
    def call(*arguments):
        script = REPOSITORY / "testing/bench/python/fleet.py"
        done = subprocess.run(
            [sys.executable, script, *arguments], cwd=tmp_path, capture_output=True, text=True, timeout=PATIENCE_SECONDS
        )
        assert done.returncode == 0, [done, *(log.read_text() for log in tmp_path.glob("bench-output/*.err"))]
        return done.stdout

    monkeypatch.setenv("TRIXEL_HEAP", "512m")
    (tmp_path / "hosts").write_text("".join(f"{site} {host}\n" for site, host in HOSTS.items()))
    port = free_node_port()
    federation = tmp_path / "federation"
    trixel("configure", tmp_path / "hosts", "-o", federation, data="data", port=port, allow_small=True).succeeded()
    with room(shares_for(nodes=len(HOSTS))):
        try:
            for site, host in HOSTS.items():
                config = federation / f"{site}-1/node.yaml"
                config.write_text(re.sub("listen: .*", f"listen: {host}", config.read_text()))
                call("--host", host, "start")
            yield call
        finally:
            concurrently(lambda host: call("--host", host, "kill"), HOSTS.values())


@pytest.mark.skipif(sys.platform != "linux", reason="reads /proc, and needs several loopback addresses")
def test_each_site_loads_its_days_at_once_and_the_report_joins_the_machines(fleet):
    fleet("settle", "oslo", "founding", "120")
    concurrently(lambda site: fleet("run", site, "load", "bench", "load", "--atomic", "--part", "PART", *DATA), HOSTS)
    fleet("run", "lima", "jobs", "bench", "main", "point", "--cold", "--repeats", "2", *DATA)
    watched = [["--host", host, "watch", "rest", "3"] for host in HOSTS.values()]
    concurrently(lambda arguments: fleet(*arguments), [*watched, ["idle", "oslo", "rest", "3"]])

    report = fleet("report")

    assert f"bench1_rain: {3 * 24 * 180 * 360:.3g} cells" in report
    assert f"bench1_temperature: {24 * 73 * 144:.3g} cells" in report
    assert re.search(r"A point's 72 hours: [\d.]+, [\d.]+ s", report) and "Wrong: none" in report
    assert "| of 2 nodes |" in report.partition("## load")[2] and "FAILED" not in report
    assert "| seconds until each of 2 nodes |" in report.partition("## rest")[2]
