"""The checker on writes that commit twice or late, long streams, cancelled widenings and jobs that are blamed."""

import shutil

import pytest

from harness.doctor import Doctor
from harness.honest import HonestCommands
from trixel_chaos.checker import streaming
from trixel_chaos.history import History, of_type
from trixel_chaos.streaming import Streamer
from trixel_chaos.workload import Federation, Workload, jobs

UNHEARD = {"kill_after": 1, "commits": True}


def honest_workload(folder):
    history, federation = History(folder), Federation("token", ["a1"], {"a": ["a1"]})
    workload = Workload(federation, history, seed=1)
    workload.shared.commands = HonestCommands(federation, history)
    return workload


@pytest.fixture(scope="module")
def small_writes(tmp_path_factory):
    workload = honest_workload(tmp_path_factory.mktemp("small"))
    assert workload.load()
    client, rain = workload.client("tester", workload.federation.one_node), workload.shared.datasets[0]
    archive = workload.shared.commands.archive
    client.ingest(rain, [1], label="ingest")
    client.delete(rain, 1, label="delete after it", **UNHEARD)
    client.delete(rain, 1, label="delete of nothing", **UNHEARD)
    client.delete(rain, 5, label="delete")
    again = client.ingest(rain, [5], label="ingest after it", **UNHEARD)
    archive.ingest(rain.name, *(workload.history.folder / file for file in again["files"]))
    client.delete(rain, 1, label="excuse for the repeat", kill_after=1, commits=False)
    client.run(jobs.census(rain), label="job")
    workload.audit(every_node_is_up=True)
    return workload.history.folder


@pytest.fixture
def doctor(small_writes, tmp_path):
    return Doctor(shutil.copytree(small_writes, tmp_path / "copy"))


def end_before(late, newer):
    late.update(began=newer["began"] - 2e-6, ended=newer["began"] - 1e-6)


def test_versions_that_change_nothing_pass_if_there_are_writes_for_them(doctor):
    assert doctor.broken() == set()


def test_a_repeated_commit_that_changes_nothing(doctor):
    doctor.events.remove(doctor["excuse for the repeat"])
    assert doctor.broken() == {"atomic"}


@pytest.mark.parametrize(("late", "newer"), [("delete after it", "ingest"), ("ingest after it", "delete")])
def test_late_writes_of_the_other_kind(doctor, late, newer):
    end_before(doctor[late], doctor[newer])
    if late == "delete after it":
        # Or else it could have been this one.
        end_before(doctor["delete of nothing"], doctor[newer])
    assert doctor.broken() == {"late-write"}


def test_a_job_that_is_blamed_for_a_death(doctor):
    doctor["job"]["timeout"] = 3
    doctor.fail("job", message="Nodes a1 and b1 ran out of memory while they ran this job.")
    assert doctor.broken() == {"innocent"}


@pytest.mark.parametrize(("asked", "broken"), [(True, set()), (False, {"clear-error", "goes-on"})])
def test_a_widening_may_fail_only_if_it_was_cancelled(doctor, asked, broken):
    reply = {"error": {"code": "WIDENING_CANCELLED", "message": "It was cancelled."}}
    alter = {"kind": "dataset alter", "status": 1, "reply": reply, "may_be_cancelled": asked}
    doctor.events.append(doctor["ingest"] | alter)
    assert doctor.broken() == broken


@pytest.fixture(scope="module")
def long_streams(tmp_path_factory):
    workload = honest_workload(tmp_path_factory.mktemp("long"))
    streamer = Streamer(workload)
    streamer.dataset.degrees = 15
    streamer.patient.create(streamer.dataset, bulk=True)
    for label, details in {"first": {}, "second": {}, "unheard": UNHEARD, "last": {}}.items():
        streamer.stream(streamer.patient, label=label, **details)
        streamer.read(label=f"after {label}")
    return workload.history.folder


@pytest.mark.parametrize(
    ("tamper", "broken"),
    [
        (lambda _: None, set()),
        (lambda doctor: doctor.flip_a_bit("after last"), {"exact"}),
        (lambda doctor: doctor.answer_like("after second", "after first"), {"exact"}),
        (lambda doctor: doctor.answer_like("after last", "after unheard"), {"exact"}),
        (lambda doctor: doctor["second"]["reply"].update(replaced=0), {"receipt"}),
        (lambda doctor: end_before(doctor["unheard"], doctor["second"]), {"late-write"}),
    ],
)
def test_long_streams(long_streams, tmp_path, tamper, broken):
    doctor = Doctor(shutil.copytree(long_streams, tmp_path / "copy"))
    tamper(doctor)
    assert {each.check for each in streaming.wrong_answers(doctor.folder, of_type(doctor.events, "command"))} == broken
