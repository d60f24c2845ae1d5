"""The suite's own schedule: which tests stay together, and how many federations run at once."""

import os
import re
import subprocess
import sys

from harness import parts
from harness.cluster import REPOSITORY
from harness.schedule import unit_of

TESTS = """
import pathlib, time
import pytest
from harness import room

room.SECONDS_TO_FILL = 0

def note(line):
    with pathlib.Path(__file__).with_name("notes").open("a") as notes:
        notes.write(f"{line}\\n")

@pytest.fixture(scope="module")
def shared():
    note("shared")

@pytest.mark.parametrize("number", range(3))
def test_together(shared, tmp_path, number):
    note(f"together-{number}")

@pytest.mark.parametrize("shares", [2, 7, 2, 10, 3, 3, 5, 5])
def test_alone(tmp_path, shares):
    with room.room(shares):
        note(shares)
        time.sleep(0.1)
        note(-shares)

def test_more_than_there_is_and_then_more(tmp_path):
    with room.room(50), room.room(50):
        note("nested")
"""


def test_no_fixture_that_all_tests_have_makes_a_whole_file_one_unit(request, tmp_path):
    assert unit_of(request.node) == request.node.nodeid


def test_tests_that_share_a_fixture_stay_together_and_the_others_share_the_machine(tmp_path):
    (tmp_path / "test_sample.py").write_text(TESTS)
    command = [sys.executable, "-m", "pytest", "-c", REPOSITORY / "pyproject.toml", "--rootdir", tmp_path, "-n", "4"]
    command += ["--basetemp", tmp_path / "temporary", "--no-summary", tmp_path / "test_sample.py"]
    subprocess.run(command, env=os.environ | {"TRIXEL_TEST_SHARES": "10"}, check=True, timeout=300)

    notes = (tmp_path / "notes").read_text().split()
    assert [note for note in notes if note[0] in "st"] == ["shared", "together-0", "together-1", "together-2"]
    assert "nested" in notes
    changes = [int(note) for note in notes if not note[0].isalpha()]
    assert len(changes) == 16
    assert max(sum(changes[:end]) for end in range(16)) == 10


def test_every_entry_of_the_parts_names_a_test():
    for entry in (*parts.DIRECTED, *parts.TIMED):
        file, _, name = entry.partition("::")
        assert f"def {name or 'test_'}" in (REPOSITORY / parts.E2E / file).read_text(), entry


def test_each_test_runs_in_one_part_and_a_failure_shows_the_logs(tmp_path):
    failing = """
def test_it(tmp_path):
    (logs := tmp_path / "cluster/logs").mkdir(parents=True)
    (logs / "oslo-1.log").write_text("its last " + "words")
    assert False
"""
    expected = {
        "answers/test_new.py": "main",
        "faults/test_lost_site.py": "main",
        "faults/test_lost_site_too.py": "faults",
        "faults/test_chaos.py": "timed",
        "new_folder/test_new.py": "main",
        "upgrades/test_new.py": "faults",
    }
    for name in expected:
        (path := tmp_path / parts.E2E / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_text(failing)
    command = [sys.executable, "-m", "pytest", "-c", REPOSITORY / "pyproject.toml", "--rootdir", tmp_path]
    command += ["--basetemp", tmp_path / "temporary", "--kept-logs", tmp_path / "kept", "testing"]
    ran = []
    for part in parts.PARTS:
        printed = subprocess.run([*command, "--part", part], cwd=tmp_path, capture_output=True, text=True).stdout
        ran += [(name, part) for name in re.findall(rf"^FAILED {parts.E2E}(\S+)::", printed, re.MULTILINE)]
        assert "its last words" in printed
    assert sorted(ran) == sorted(expected.items())
    assert {log.read_text() for log in tmp_path.glob("kept/*/*.log")} == {"its last words"}
