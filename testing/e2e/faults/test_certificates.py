"""No clock stops a federation, and a certificate that is out of date is named, and can be renewed."""

import glob
import shutil

import pytest

from harness.certificates import renew_certificate
from harness.cluster import eventually
from harness.known import running


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1}


@pytest.mark.parametrize("offset", ["+3651d", "-366d", "+100y", "-50y"])
def test_a_client_is_served_whatever_its_clock_says(mirror, offset):
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    if not libraries:
        pytest.skip("this needs libfaketime, which is not installed")
    clock = {
        "LD_PRELOAD": libraries[0],
        "FAKETIME": offset,
        "NO_FAKE_STAT": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }
    mirror.cluster.call("dataset", "list", env=clock).succeeded()


@pytest.mark.skipif(not shutil.which("openssl"), reason="this needs OpenSSL, which is not installed")
def test_a_certificate_that_is_out_of_date_is_named_and_can_be_renewed(mirror):
    cluster = mirror.cluster
    (name,) = cluster.names()
    (certificate,) = cluster.folder.rglob(f"{name}.pem")

    def restart_with_a_certificate_for(days):
        renew_certificate(certificate, days)
        cluster.kill(name)
        return running(cluster, "cluster", "start-node", name, "--dir", cluster.folder)

    def is_named():
        return "is out of date" in cluster.call("dataset", "list", timeout="1s").failed(3)

    with restart_with_a_certificate_for(-1):
        eventually(is_named, "the error names the certificate")
    with restart_with_a_certificate_for(36500):
        cluster.call("dataset", "list").succeeded()


def test_one_command_renews_a_certificate_even_if_it_was_overwritten(mirror):
    cluster = mirror.cluster
    (name,) = cluster.names()
    (certificate,) = cluster.folder.rglob(f"{name}.pem")
    key = certificate.with_suffix(".key").read_bytes()
    shutil.copy(certificate.with_name("authority.pem"), certificate)

    assert "no node or site" in cluster.call("certificate", "renew", name, "nobody", folder=cluster.folder).failed()
    assert "configure" in cluster.call("certificate", "renew", folder=cluster.node(name)["dir"]).failed()
    assert list(cluster.json("certificate", "renew")["renewed"]) == [name]
    assert certificate.with_suffix(".key").read_bytes() == key
    cluster.kill(name)
    cluster.start(name)
    cluster.call("dataset", "list").succeeded()
