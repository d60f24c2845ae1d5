"""The benchmarks' scripts start Java classes by name, which no compiler checks."""

import re

from harness.cluster import REPOSITORY

BENCH = REPOSITORY / "testing" / "bench"


def test_every_java_class_that_a_script_starts_exists():
    scripts = "".join(script.read_text() for script in BENCH.rglob("*.py"))
    of_peers = [f"org.trixel.bench.peers.{name}" for name in re.findall(r'\bjava\("(\w+)"', scripts)]
    in_full = re.findall(r"org\.trixel\.[a-z.]+[A-Z]\w+", scripts)
    assert of_peers and in_full
    for name in of_peers + in_full:
        assert (BENCH / "src/main/java" / f"{name.replace('.', '/')}.java").is_file(), name
