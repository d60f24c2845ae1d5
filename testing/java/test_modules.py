"""Runs each Java module's tests as one unit of the suite's schedule. `./trixel test` compiles them.

Each gets a Maven of its own, since one Maven makes a module wait for the tests of those that it depends on. The
simulation would outlast the suite, so each of its long tests is a unit too.
"""

import fcntl
import os
import re
import subprocess
import uuid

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
    "server/node": (1, 2, FORKS),
    "clients/java": (1, 1, []),
    "core/compute": (2, 4, FORKS),
    "core/piece": (2, 4, FORKS),
}
IS_LARGE_MACHINE = int(os.environ.get("TRIXEL_TEST_SHARES", "0")) >= 24 * SHARES_A_CORE

SIMULATION = "testing/simulation"
SCENARIOS_CLASS = "org/trixel/simulation/SimulationTest.java"
# The tests that play several schedules. One that this misses runs with the rest of its module.
SCENARIOS = re.findall(
    r"void (\w+)\(\) \{\s+List<Outcome> outcomes",
    (REPOSITORY / SIMULATION / "src/test/java" / SCENARIOS_CLASS).read_text(),
)
# Each further JVM compiles everything again, which costs as much as ten schedules.
SCENARIO_JVMS = {
    "everyScheduleKeepsThePromises": 4,
    "noNodeMakesMoreCallsOrFarConnectionsAmongAThousandThanAmongAFew": 2,
}


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_simulation(scenario, tmp_path, record_property):
    jvms = SCENARIO_JVMS.get(scenario, 1)
    tests = [f"{SCENARIOS_CLASS}#{scenario}"]
    record_property("java_tests", run_tests(SIMULATION, tests, [f"-Djvms={jvms}"], jvms, tmp_path))


@pytest.mark.parametrize("module", MODULES)
def test_module(module, tmp_path, record_property):
    few_cores, many_cores, spreading = DEMANDS.get(module, (2, 2, []))
    sources = REPOSITORY / module / "src/test/java"
    tests = [str(path.relative_to(sources)) for path in sources.rglob("*Test.java")]
    if module == SIMULATION:
        tests.append(f"!{SCENARIOS_CLASS}#{'+'.join(SCENARIOS)}")
    options, cores = (spreading, many_cores) if IS_LARGE_MACHINE else ([], few_cores)
    record_property("java_tests", run_tests(module, tests, options, cores, tmp_path))


def run_tests(module, tests, options, cores, folder):
    """Returns how many ran."""
    (REPOSITORY / ".build").mkdir(exist_ok=True)
    command = [os.environ["TRIXEL_MAVEN"], "--batch-mode", "-Dstyle.color=never", "--projects", module, "--also-make"]
    command += [f"-Dtest={','.join(tests)}", "-Dsurefire.failIfNoSpecifiedTests=false", *options]
    # Several Mavens may be at work in one module.
    command += [f"-DtempDir=surefire-{uuid.uuid4()}", f"-Dsurefire.reportNameSuffix={folder.name}"]
    command += ["-Dmaven.test.redirectTestOutputToFile"]
    # The phase `compile` builds nothing here, but it lets Maven find the other modules' classes.
    command += ["-Dmaven.main.skip", "-Dmaven.resources.skip", "-Dprotobuf.skip", "compile", "surefire:test"]
    lean = {"MAVEN_OPTS": f"-XX:TieredStopAtLevel=1 -Xms64m {os.environ.get('MAVEN_OPTS', '')}"}

    with open(REPOSITORY / ".build/tests.lock", "a") as compiling:
        fcntl.flock(compiling, fcntl.LOCK_SH)
    with room(SHARES_A_CORE * cores):
        done = subprocess.run(command, cwd=REPOSITORY, env=os.environ | lean, capture_output=True, text=True)

    if done.returncode:
        errors = "\n".join(re.findall(r"^\[ERROR\].*(?:\n(?!\[|\tat ).*)*", done.stdout, re.MULTILINE))
        pytest.fail(f"{errors or done.stderr}\nSee {module}/target/surefire-reports.", pytrace=False)
    count = sum(map(int, re.findall(r"Tests run: (\d+),.*Skipped: \d+$", done.stdout, re.MULTILINE)))
    assert count > 0, done.stdout
    return count
