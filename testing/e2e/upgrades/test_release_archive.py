"""Follows docs/operations/operations.md from the release archive alone, with a JDK and a shell, and runs a job."""

import configparser
import json
import os
import shlex
import shutil
import subprocess
import sys

import numpy as np

from harness.cluster import PATIENCE_SECONDS, eventually, trixel
from harness.ports import free_node_port
from harness.room import room, shares_for
from harness.weather import MAIN_JOB, Weather
from harness.web import status
from trixel_reference import Archive, compare

TOOLS = "bash sh cat chmod cp date dirname flock mkdir mv perl readlink sha256sum shasum".split()


def bare_environment(folder):
    """Its PATH has no Maven, no Python and no compiler."""
    (folder / "bin").mkdir()
    for tool in filter(shutil.which, TOOLS):
        (folder / "bin" / tool).symlink_to(shutil.which(tool))
    kept = {name: os.environ[name] for name in ("JAVA_HOME", "TMPDIR") if name in os.environ}
    return kept | {"PATH": str(folder / "bin"), "HOME": str(folder), "TRIXEL_HEAP": "512m"}


def test_a_release_runs_the_main_job_outside_any_checkout(tmp_path):
    archive = trixel("package", "-o", tmp_path).succeeded().stdout.strip()
    (opt := tmp_path / "the opt").mkdir()
    subprocess.run(["tar", "-xzf", archive, "-C", opt], check=True)
    os.remove(archive)
    (release,) = opt.iterdir()
    (opt / "trixel").symlink_to(release.name)
    env = bare_environment(tmp_path)
    (tmp_path / "bin/trixel").symlink_to(opt / "trixel/trixel")

    def run(*arguments):
        return subprocess.run(
            ["trixel", *map(str, arguments)],
            env=env,
            cwd=tmp_path,
            capture_output=True,
            timeout=PATIENCE_SECONDS,
            umask=0o027,
        )

    def answer(*arguments):
        done = run(*arguments, "--json")
        assert done.returncode == 0, done
        return json.loads(done.stdout)

    weather = Weather(np.random.default_rng(1), tmp_path)
    files = {"rain": weather.rain(0), "cloud": weather.cloud(0)}
    (tmp_path / "job.json").write_text(json.dumps(MAIN_JOB))
    (tmp_path / "hosts").write_text("oslo 127.0.0.1\n")
    unit = configparser.ConfigParser()
    unit.read(release / "deploy/trixel.service")
    start = [
        word.replace("/opt", str(opt)).replace("/etc/trixel", str(tmp_path / "federation/oslo-1"))
        for word in unit["Service"]["ExecStart"].split()
    ]

    with room(shares_for(4, "512m")):
        assert release.name == "trixel-" + answer("--version")["version"]
        assert len(list(release.glob("jars/*.aot"))) == 2
        assert all(file.stat().st_mode & 0o004 for file in release.glob("jars/*"))
        assert b"needs a checkout" in run("demo").stderr
        port = free_node_port()
        answer("configure", "hosts", "-o", "federation", "--data", tmp_path / "data", "--port", port, "--allow-small")
        exports = (tmp_path / "federation/oslo.env").read_text()
        env |= (word.split("=", 1) for word in shlex.split(exports) if "=" in word)

        with subprocess.Popen(start, env=env, cwd="/") as node:
            try:
                eventually(lambda: node.poll() is not None or run("status", "--check").returncode == 0, "it serves")
                for name, path in files.items():
                    answer("dataset", "create", name, "--like", path)
                    answer("ingest", name, path)
                answer("run", "job.json", "-o", "result.nc")
                authority = tmp_path / "federation/oslo-1/authority.pem"
                assert status(f"https://127.0.0.1:{port + 2}/readyz", verify=authority) == 200
                node.terminate()
                assert node.wait(PATIENCE_SECONDS) in (0, int(unit["Service"]["SuccessExitStatus"]))
            finally:
                node.kill()
    pip = [sys.executable, "-m", "pip", "install", "--no-deps", "--no-build-isolation", "--target", tmp_path / "site"]
    subprocess.run([*pip, release / "clients/python"], check=True)
    assert (tmp_path / "site/trixel/v1/fetch_pb2.py").exists()
    shutil.rmtree(release)

    reference = Archive()
    for name, path in files.items():
        reference.create(name, path)
        reference.ingest(name, path)
    compare(tmp_path / "result.nc", reference.run(tmp_path / "job.json"))
