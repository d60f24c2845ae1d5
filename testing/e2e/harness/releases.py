"""The earlier releases that may run beside this one, built from the repository's history."""

import os
import subprocess
from functools import cache
from pathlib import Path

import pytest

from .cluster import PATIENCE_SECONDS, REPOSITORY

RELEASE_0_3, RELEASE_0_4 = "a0abe263", "291af792d"


@cache
def built(commit):
    """A function that runs a command of that release."""
    folder = subprocess.check_output([REPOSITORY / "scripts/last-release.sh", commit], text=True).strip()
    checkout = Path(folder or pytest.skip(f"the repository's history lacks {commit}"))

    def call(*arguments, env=None):
        command = [checkout / "trixel", *map(str, arguments)]
        return subprocess.run(
            command, env=os.environ | (env or {}), capture_output=True, text=True, timeout=PATIENCE_SECONDS
        )

    return call


def start_earlier(earlier, cluster, name):
    started = earlier("cluster", "start-node", name, "--dir", cluster.folder)
    assert started.returncode == 0, started.stderr
