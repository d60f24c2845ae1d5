"""Runs the Java tests as units of the suite's schedule. `./trixel test` compiles them.

Each unit gets a Maven of its own, since one Maven makes a module wait for the tests of those that it depends on. Long
modules are divided by class, and the simulation by scenario.
"""

import os
import re
import shutil
import subprocess
import uuid

import pytest

from harness.cluster import REPOSITORY
from harness.failures import tail_of
from harness.room import SHARES_A_CORE, room

pytestmark = pytest.mark.java

MODULES = sorted(str(folder.parents[2].relative_to(REPOSITORY)) for folder in REPOSITORY.glob("*/*/src/test/java"))
# Into how many units a module's classes are dealt.
SLICES = {"core/compute": 2, "core/piece": 3, "server/catalog": 2, "server/node": 3}

CATALOG = "server/catalog"
# Its classes that start real Raft servers, and harm them. They wait for elections within bounds on time.
RAFT_SLICES = 4

SIMULATION = "testing/simulation"
MAIN_SCENARIO = "everyScheduleKeepsThePromises"
SCENARIOS_CLASS = "org/trixel/simulation/SimulationTest.java"
# The tests that play several schedules. One that this misses runs with the rest of its module.
SCENARIOS = re.findall(
    r"void (\w+)\(\) \{\s+List<Outcome> outcomes",
    (REPOSITORY / SIMULATION / "src/test/java" / SCENARIOS_CLASS).read_text(),
)
# Each further JVM compiles everything again, which costs as much as ten schedules.
SCENARIO_JVMS = {
    MAIN_SCENARIO: 4,
    "bulkIngestsAreWholeOrAbsentAndLeaveNothingBehind": 2,
    "noNodeMakesMoreCallsOrFarConnectionsAmongAThousandThanAmongAFew": 2,
}


def classes_of(module):
    sources = REPOSITORY / module / "src/test/java"
    return sorted(str(path.relative_to(sources)) for path in sources.rglob("*Test.java"))


def dealt(name, module, classes, slices, marks=()):
    for number in range(slices):
        label = f"{name}-{number + 1}" if slices > 1 else name
        yield pytest.param(module, classes[number::slices], id=label, marks=marks)


def units():
    for module in MODULES:
        classes = classes_of(module)
        if module == SIMULATION:
            classes.append(f"!{SCENARIOS_CLASS}#{'+'.join(SCENARIOS)}")
            yield from dealt(module, module, classes, 1, pytest.mark.faults)
            continue
        if module == CATALOG:
            sources = REPOSITORY / module / "src/test/java"
            with_raft = [name for name in classes if "TestFederation" in (sources / name).read_text()]
            yield from dealt(f"{module}-raft", module, with_raft, RAFT_SLICES, pytest.mark.timed)
            classes = [name for name in classes if name not in with_raft]
        yield from dealt(module, module, classes, SLICES.get(module, 1))


@pytest.mark.parametrize(
    "scenario", [pytest.param(name, marks=() if name == MAIN_SCENARIO else pytest.mark.faults) for name in SCENARIOS]
)
def test_simulation(scenario, tmp_path, record_property):
    """Its JVMs divide the seeds. They stay one test, which checks that all seeds together have tried everything."""
    jvms = SCENARIO_JVMS.get(scenario, 1)
    options = [f"-Djvms={jvms}", *(["-Dsetsid=true"] if shutil.which("setsid") else [])]
    record_property("java_tests", run_tests(SIMULATION, [f"{SCENARIOS_CLASS}#{scenario}"], options, jvms))


@pytest.mark.parametrize(("module", "classes"), list(units()))
def test_module(module, classes, tmp_path, record_property):
    """It asks for `tmp_path`, as the other does, because that makes each case a unit."""
    record_property("java_tests", run_tests(module, classes, [], 2 if module in (CATALOG, SIMULATION) else 1))


def run_tests(module, tests, options, cores):
    """Returns how many ran."""
    mark = uuid.uuid4().hex[:8]
    command = [os.environ["TRIXEL_MAVEN"], "--batch-mode", "-Dstyle.color=never", "--projects", module, "--also-make"]
    command += [f"-Dtest={','.join(tests)}", "-Dsurefire.failIfNoSpecifiedTests=false", *options]
    # Several Mavens may be at work in one module.
    command += [f"-DtempDir=surefire-{mark}", f"-Dsurefire.reportNameSuffix={mark}"]
    command += ["-Dmaven.test.redirectTestOutputToFile"]
    # The phase `compile` builds nothing here, but it lets Maven find the other modules' classes.
    command += ["-Dmaven.main.skip", "-Dmaven.resources.skip", "-Dprotobuf.skip", "compile", "surefire:test"]
    lean = {"MAVEN_OPTS": f"-XX:TieredStopAtLevel=1 -Xms64m {os.environ.get('MAVEN_OPTS', '')}"}

    with room(SHARES_A_CORE * cores):
        done = subprocess.run(command, cwd=REPOSITORY, env=os.environ | lean, capture_output=True, text=True)

    if done.returncode:
        errors = "\n".join(re.findall(r"^\[ERROR\].*(?:\n(?!\[|\tat ).*)*", done.stdout, re.MULTILINE))
        reports = REPOSITORY / module / "target/surefire-reports"
        pytest.fail(f"{errors or done.stderr}\n{output_of_failures(reports, mark)}See {reports}.", pytrace=False)
    count = sum(map(int, re.findall(r"Tests run: (\d+),.*Skipped: \d+$", done.stdout, re.MULTILINE)))
    assert count > 0, done.stdout
    return count


def output_of_failures(reports, mark):
    failed = [report for report in reports.glob(f"*-{mark}.txt") if "<<<" in report.read_text(errors="replace")]
    outputs = [report.with_name(f"{report.stem}-output.txt") for report in failed]
    return "".join(f"--- The end of {output.name}\n{tail_of(output, 60)}\n" for output in outputs if output.exists())
