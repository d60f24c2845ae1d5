"""Lost data can hide which write a version holds. Right answers are then not blamed, and wrong ones still are."""

import shutil

import pytest

from harness.doctor import Doctor
from harness.honest import HonestCommands
from trixel_chaos.history import History
from trixel_chaos.workload import Federation, Workload, jobs

UNHEARD = {"kill_after": 1, "commits": True}


@pytest.fixture(scope="module")
def honest(tmp_path_factory):
    history = History(tmp_path_factory.mktemp("honest"))
    federation = Federation("token", ["a1"], {"a": ["a1"]})
    workload = Workload(federation, history, seed=1)
    workload.shared.commands = HonestCommands(federation, history)
    assert workload.load()
    client = workload.client("tester", federation.one_node)
    rain, cloud, _, monthly, _ = workload.shared.datasets
    census = jobs.census(monthly)
    client.run(census, label="before")
    client.ingest(monthly, [3], label="never committed", kill_after=1, commits=False)
    client.ingest(monthly, [0, 1], label="first unheard", **UNHEARD)
    client.run(census, label="sees the first")
    client.run(census, label="sees the first again")
    client.ingest(monthly, [2], label="second unheard", **UNHEARD)
    client.run(census, label="sees both")
    client.run(jobs.census(cloud), label="of another dataset")
    client.ingest(rain, [0], label="unheard elsewhere", **UNHEARD)
    client.ingest(monthly, monthly.units, label="replaces all")
    client.run(census, label="after")
    workload.audit(every_node_is_up=True)
    return history.folder


@pytest.fixture
def doctor(honest, tmp_path):
    return Doctor(shutil.copytree(honest, tmp_path / "copy"))


def hide(doctor, *labels):
    """As if the audit could not read `monthly` at the snapshots of these jobs."""
    hidden = {("monthly", doctor[label]["reply"]["snapshot"]) for label in labels}
    doctor.events = [each for each in doctor.events if (each.get("census"), each.get("snapshot")) not in hidden]


def test_with_nothing_hidden_it_passes(doctor):
    assert doctor.broken() == set()


@pytest.mark.parametrize("hidden", [["sees the first"], ["sees both"], ["sees the first", "sees both"]])
def test_right_answers_are_not_blamed(doctor, hidden):
    hide(doctor, *hidden)
    assert doctor.broken() == {"saved", "cannot-tell"}


@pytest.mark.parametrize("label", ["before", "sees the first", "sees both", "of another dataset", "after"])
def test_one_wrong_bit_is_still_caught(doctor, label):
    hide(doctor, "sees the first")
    doctor.flip_a_bit(label)
    assert_caught(doctor)


def test_cells_left_out_are_still_caught(doctor):
    hide(doctor, "sees the first")
    doctor["sees the first"]["reply"]["cells_scanned"] -= 1
    assert_caught(doctor)


def test_a_hidden_write_may_not_be_in_for_one_job_and_out_for_another(doctor):
    hide(doctor, "sees the first")
    doctor.answer_like("sees the first again", "before")
    assert_caught(doctor)


def test_a_hidden_write_may_not_be_partly_in(doctor):
    hide(doctor, "sees the first")
    doctor["first unheard"]["files"] += doctor["never committed"]["files"]
    assert_caught(doctor)


def test_a_hidden_version_may_not_hold_a_write_that_began_after_it(doctor):
    hide(doctor, "sees the first")
    doctor["first unheard"].update(began=doctor["second unheard"]["began"], ended=doctor["second unheard"]["ended"])
    assert_caught(doctor)


def test_a_hidden_version_may_not_hold_a_refused_write(doctor):
    hide(doctor, "sees the first")
    doctor["first unheard"].update(status=2, bad=True, reply={"error": {"code": "BAD", "message": "No."}})
    assert_caught(doctor)


def assert_caught(doctor):
    broken = doctor.broken()
    assert "exact" in broken and "cannot-tell" not in broken
