"""Importing this generates the protocol's modules afresh, and makes the checkout's package `trixel` importable."""

import fcntl
import importlib
import os
import subprocess
import sys

from .cluster import REPOSITORY

PYTHON_CLIENT = REPOSITORY / "clients/python"

# gRPC reads these as it loads. Its fork handlers would otherwise run, and log, for every command that a test starts.
os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")
os.environ.setdefault("GRPC_VERBOSITY", "NONE")

# One worker at a time, or each would take another's temporary files for stale ones.
# `./trixel test` does it once for all.
if not os.environ.get("TRIXEL_TEST_PROTOCOL_IS_CURRENT"):
    with open(PYTHON_CLIENT / "hatch_build.py") as generator:
        fcntl.flock(generator, fcntl.LOCK_EX)
        subprocess.run([sys.executable, generator.name], check=True)
sys.path.insert(0, str(PYTHON_CLIENT / "src"))


def modules(*names):
    return [importlib.import_module(f"trixel.v1.{name}") for name in names]
