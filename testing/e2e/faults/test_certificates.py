"""No clock stops a federation, and a certificate that is out of date is named, and can be renewed."""

import glob
import shutil
import subprocess

import pytest

from harness.certificates import renew_certificate
from harness.cluster import eventually, trixel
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


@pytest.mark.skipif(not shutil.which("openssl"), reason="this needs OpenSSL, which is not installed")
def test_certificates_pass_the_strict_checks_of_python_3_13_and_renewal_keeps_the_pinned_one(tmp_path):
    (tmp_path / "hosts").write_text("oslo 127.0.0.1\n")
    folder = tmp_path / "federation"
    trixel("configure", tmp_path / "hosts", "-o", folder, data="data", allow_small=True).succeeded()

    def openssl(arguments):
        return subprocess.check_output(["openssl", *arguments.split()], cwd=folder, text=True)

    verify = "verify -x509_strict -CAfile oslo-1/authority.pem -untrusted oslo-1/oslo-1.pem oslo-1/oslo-1.pem"
    assert "OK" in openssl(verify)

    (folder / "early.cnf").write_text("subjectKeyIdentifier = none\nauthorityKeyIdentifier = none\n")
    early = openssl("x509 -in authority.key -key authority.key -extfile early.cnf")
    (folder / "authority.key").write_text(openssl("pkey -in authority.key") + early)
    (folder / "oslo-1/authority.pem").write_text(early)
    assert "Key Identifier" not in openssl("x509 -in authority.key -text")
    trixel("certificate", "renew", folder=folder).succeeded()
    assert "OK" in openssl(verify)
    assert (folder / "oslo-1/oslo-1.pem").read_text().endswith(early)
