"""Runs each Java module's tests as one unit of the suite's schedule. `./trixel test` has compiled them before.

Each gets a Maven of its own, since one Maven makes a module wait for the tests of those that it depends on.
"""

import os
import re
import subprocess

import pytest

from harness.cluster import REPOSITORY
from harness.room import SHARES_A_CORE, room

pytestmark = pytest.mark.java

MODULES = sorted(str(folder.parents[2].relative_to(REPOSITORY)) for folder in REPOSITORY.glob("*/*/src/test/java"))
FORKS = ["-Dtest.forks=3"]
AT_ONCE = [f"-Djunit.jupiter.execution.parallel.config.fixed.{name}=12" for name in ("parallelism", "max-pool-size")]
# The cores that a module's tests keep busy; then the same on a large machine, with the options that spread them there.
DEMANDS = {
    "server/catalog": (3, 6, AT_ONCE),
    "testing/simulation": (4, 4, []),
    "server/node": (1, 2, FORKS),
    "clients/java": (1, 1, []),
    "core/compute": (2, 4, FORKS),
    "core/piece": (2, 4, FORKS),
}
IS_LARGE_MACHINE = int(os.environ.get("TRIXEL_TEST_SHARES", "0")) >= 24 * SHARES_A_CORE


@pytest.mark.parametrize("module", MODULES)
def test_module(module, tmp_path, record_property):
    few_cores, many_cores, spreading = DEMANDS.get(module, (2, 2, []))
    sources = REPOSITORY / module / "src/test/java"
    classes = tmp_path / "classes.txt"
    classes.write_text("".join(f"{path.relative_to(sources)}\n" for path in sources.rglob("*Test.java")))
    command = [os.environ["TRIXEL_MAVEN"], "--batch-mode", "-Dstyle.color=never", "--projects", module, "--also-make"]
    command += [f"-Dsurefire.includesFile={classes}", "-Dmaven.test.redirectTestOutputToFile"]
    command += spreading if IS_LARGE_MACHINE else []
    # The phase `compile` builds nothing here, but it lets Maven find the other modules' classes.
    command += ["-Dmaven.main.skip", "-Dmaven.resources.skip", "-Dprotobuf.skip", "compile", "surefire:test"]
    lean = {"MAVEN_OPTS": f"-XX:TieredStopAtLevel=1 -Xms64m {os.environ.get('MAVEN_OPTS', '')}"}

    with room(SHARES_A_CORE * (many_cores if IS_LARGE_MACHINE else few_cores)):
        done = subprocess.run(command, cwd=REPOSITORY, env=os.environ | lean, capture_output=True, text=True)

    if done.returncode:
        errors = "\n".join(re.findall(r"^\[ERROR\].*(?:\n(?!\[|\tat ).*)*", done.stdout, re.MULTILINE))
        pytest.fail(f"{errors or done.stderr}\nSee {module}/target/surefire-reports.", pytrace=False)
    count = sum(map(int, re.findall(r"Tests run: (\d+),.*Skipped: \d+$", done.stdout, re.MULTILINE)))
    assert count > 0, done.stdout
    record_property("java_tests", count)
