"""The checker accepts an honest history, and rejects each doctored copy of it for the right reason."""

import shutil

import pytest

from harness.doctor import Doctor
from harness.honest import HonestCommands
from trixel_chaos.checker import check
from trixel_chaos.faults import KINDS, draw_schedule
from trixel_chaos.history import History
from trixel_chaos.workload import Federation, Workload, data, jobs

# The version once every dataset has been filled.
LOADED = len(data.datasets(""))


@pytest.fixture(scope="module")
def honest(tmp_path_factory):
    """Commands are found again by their `label`."""
    history = History(tmp_path_factory.mktemp("honest"))
    federation = Federation("token", ["a1", "b1"], {"a": ["a1"], "b": ["b1"]})
    workload = Workload(federation, history, seed=1)
    workload.shared.commands = HonestCommands(federation, history)
    assert workload.load() and workload.await_full_replication()
    client = workload.client("tester", federation.one_node)
    rain = workload.shared.datasets[0]
    census = jobs.census(rain)
    client.run(census, label="early")
    client.ingest(rain, [1, 2], label="acknowledged")
    client.run(census, label="late")
    client.ingest(rain, [3, 14], label="committed unheard", kill_after=1, commits=True)
    client.run(census, label="after the unheard")
    client.ingest(rain, [4], label="lost", kill_after=1, commits=False)
    client.ingest(rain, [2], label="replacement")
    client.ingest(rain, [5], label="elsewhere")
    client.ingest(rain, [2], label="unheard replacement", kill_after=1, commits=True)
    client.delete()
    client.run(census, snapshot=LOADED + 1, label="pinned")
    client.status()
    workload.audit(every_node_is_up=True)
    return history.folder


@pytest.fixture
def doctor(honest, tmp_path):
    return Doctor(shutil.copytree(honest, tmp_path / "copy"))


def test_an_honest_history_passes(doctor):
    assert doctor.broken() == set()


def test_one_wrong_bit(doctor):
    doctor.flip_a_bit("late")
    assert doctor.broken() == {"exact"}


def test_several_processes_find_the_same_violations(doctor):
    assert doctor.broken(processes=3) == set()
    for label in ("early", "late", "after the unheard", "pinned"):
        doctor.flip_a_bit(label)
    assert doctor.broken() == {"exact"}
    _, found = check(doctor.folder)
    assert len(found) == 4
    assert check(doctor.folder, processes=3)[1] == found


def test_cells_counted_twice(doctor):
    doctor["late"]["reply"]["cells_scanned"] *= 2
    assert doctor.broken() == {"exact"}


def test_a_lost_ingest(doctor):
    doctor.answer_like("late", "early")
    assert doctor.broken() == {"exact"}


def test_a_stale_snapshot_with_its_right_answer(doctor):
    doctor["late"]["reply"] = doctor["early"]["reply"]
    doctor.answer_like("late", "early")
    assert doctor.broken() == {"fresh-snapshot"}


def test_a_snapshot_with_an_ingest_that_came_after(doctor):
    doctor["early"]["reply"] = doctor["late"]["reply"]
    doctor.answer_like("early", "late")
    assert doctor.broken() == {"rising-versions"}


def test_another_snapshot_than_was_asked_for(doctor):
    doctor["pinned"]["snapshot"] = LOADED
    assert doctor.broken() == {"fixed-snapshot"}


def test_a_version_given_twice(doctor):
    doctor["replacement"]["reply"]["version"] = doctor["acknowledged"]["reply"]["version"]
    assert "unique-versions" in doctor.broken()


def test_a_wrong_receipt(doctor):
    doctor["acknowledged"]["reply"]["cells"] += 1
    assert doctor.broken() == {"receipt"}


def test_a_wrong_count_of_replaced_steps(doctor):
    assert doctor["replacement"]["reply"]["replaced"] == 1
    doctor["replacement"]["reply"]["replaced"] = 0
    assert doctor.broken() == {"receipt"}


@pytest.mark.parametrize(("newer", "broken"), [("replacement", {"late-write"}), ("elsewhere", set())])
def test_an_ingest_that_commits_after_its_client_died(doctor, newer, broken):
    began = doctor[newer]["began"]
    doctor["unheard replacement"].update(began=began - 2e-6, ended=began - 1e-6)
    assert doctor.broken() == broken


def test_an_ingest_partly_in(doctor):
    doctor["committed unheard"]["files"] += doctor["lost"]["files"]
    assert "atomic" in doctor.broken()


def test_an_ingest_in_for_one_job_and_out_for_another(doctor):
    doctor.answer_like("after the unheard", "late")
    assert doctor.broken() == {"exact"}


def test_a_refused_ingest_that_is_visible(doctor):
    doctor["committed unheard"].update(status=2, bad=True, reply={"error": {"code": "BAD", "message": "No."}})
    assert "atomic" in doctor.broken()


def test_an_ingest_that_is_visible_before_it_began(doctor):
    doctor["committed unheard"].update(began=doctor["lost"]["began"], ended=doctor["lost"]["ended"])
    assert "atomic" in doctor.broken()


def test_a_replaced_ingest_that_was_never_read_back(doctor):
    loads = range(1, LOADED + 1)
    doctor.events = [each for each in doctor.events if not ("census" in each and each["snapshot"] in loads)]
    assert doctor.broken() == {"saved"}


def test_a_run_without_its_audit(doctor):
    doctor.events = [each for each in doctor.events if each["event"] != "audit"]
    assert doctor.broken() == {"saved"}


def test_raw_bytes_across_sites(doctor):
    doctor["late"]["reply"]["bytes"]["cross_site"]["raw"] = 1
    assert doctor.broken() == {"no-raw-across-sites"}


@pytest.mark.parametrize(
    ("status", "fault", "broken"),
    [
        (3, {}, {"goes-on"}),
        (3, {"covered": False}, set()),
        (3, {"sites": ["a", "b"]}, set()),
        (3, {"sites": ["c"]}, {"goes-on"}),
        (3, {"covered": False, "began": 0, "injected": 0, "healing": 1, "ended": 1}, {"goes-on"}),
        (1, {"covered": False}, {"clear-error"}),
        (2, {"covered": False}, {"clear-error"}),
        ("hung", {"covered": False}, {"clear-error"}),
    ],
)
def test_a_failure_needs_an_excuse_and_the_right_status(doctor, status, fault, broken):
    doctor.fail("late", status)
    doctor.fault(**fault)
    assert doctor.broken() == broken


def test_a_failure_that_leaves_a_file(doctor):
    doctor.fail("late")
    doctor.fault(covered=False)
    (doctor.folder / doctor["late"]["output"]).write_text("half")
    assert doctor.broken() == {"no-partial-output"}


@pytest.mark.parametrize(
    ("message", "timeout", "broken"),
    [
        ("trixel 130 on 2016-01-04", 0, set()),
        ("Some data", 0, {"no-replica"}),
        ("trixel 130 on 2016-01-04", 5, {"no-replica"}),
    ],
)
def test_lost_data_is_waited_for_and_named(doctor, message, timeout, broken):
    doctor.fail("late", message=message)
    doctor["late"].update(without_replicas=True, timeout=timeout)
    assert doctor.broken() == broken


def test_a_standstill(doctor):
    doctor.fault(began=0, injected=0, healing=70, ended=70)
    assert doctor.broken() == {"goes-on"}


def test_a_frozen_node_counted_as_up(doctor):
    doctor.fault(kind="freeze", nodes=["a1"])
    assert doctor.broken() == {"status"}


@pytest.mark.parametrize(
    "event",
    [
        {"event": "recovery", "recovered": False, "status": 1},
        {"event": "start", "node": "a1", "status": 1, "stderr": ""},
        {"event": "death", "node": "a1"},
    ],
)
def test_no_recovery(doctor, event):
    doctor.events.append({"id": 0, "began": 0, "ended": 1, **event})
    assert doctor.broken() == {"recovers"}


def test_a_seed_fixes_the_schedule_and_covered_faults_keep_to_the_promise():
    sites = {site: [f"{site}{number}" for number in range(5)] for site in "abc"}
    schedule = draw_schedule(5, sites, 10 * len(KINDS))
    assert schedule == draw_schedule(5, sites, 10 * len(KINDS)) != draw_schedule(6, sites, 10 * len(KINDS))
    assert {fault.kind for fault in schedule} == set(KINDS)
    for fault in schedule:
        assert not fault.covered or any(len(set(fault.nodes) - set(nodes)) <= 2 for nodes in sites.values())
