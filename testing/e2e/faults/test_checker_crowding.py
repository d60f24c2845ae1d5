"""The checks of a crowded run accept a sound history, and reject each spoilt copy for the right reason."""

import pytest

from harness.doctor import Doctor
from harness.honest import HonestCommands
from trixel_chaos.checker import crowding
from trixel_chaos.crowding import bulk
from trixel_chaos.history import History, of_type
from trixel_chaos.workload import Federation, Workload, data, jobs


def honest_client(folder):
    federation, history = Federation("token", ["a"], {}), History(folder)
    workload = Workload(federation, history, 1)
    workload.shared.commands = HonestCommands(federation, history)
    return workload.client("client", federation.any_node)


@pytest.fixture
def doctor(tmp_path, monkeypatch):
    """The answers are the reference's, on a substitute for the bulk grid that is small enough for it."""
    monkeypatch.setattr(bulk, "DEGREES", 5)
    monkeypatch.setattr(crowding, "_FINEST_DEGREES", 10)
    client, dataset = honest_client(tmp_path), bulk.Bulk(bulk.NAME, halo_km=1)
    job, details = bulk._job(0, 48, 30)
    client.create(dataset, bulk=True)
    client.ingest(dataset, range(48), bulk=True)
    client.run(job, label="before", **details)
    client.ingest(dataset, [30], label="replacement", bulk=True)
    client.run(job, label="after", **details)
    return Doctor(tmp_path)


def is_exact(doctor):
    return not list(crowding.wrong_answers(doctor.folder, of_type(doctor.events, "command")))


def test_plain_sums_agree_with_the_reference(doctor):
    assert is_exact(doctor)
    doctor["replacement"].update(status=3, reply=None)
    assert is_exact(doctor), "a write of unknown outcome may have committed"


@pytest.mark.parametrize("factor", [0, 2])
def test_a_band_that_is_left_out_or_counted_twice(doctor, factor):
    with doctor.output("after") as file:
        file["n"][1, 2] = factor * file["n"][1, 2]
    assert not is_exact(doctor)


@pytest.mark.parametrize("labels", [("after", "before"), ("before", "after")])
def test_work_at_another_version_than_the_snapshot(doctor, labels):
    doctor.answer_like(*labels)
    assert not is_exact(doctor)


def test_cells_that_are_reported_twice(doctor):
    doctor["after"]["reply"]["cells_scanned"] += 1
    assert not is_exact(doctor)


def test_a_run_without_crowding_tested_nothing(doctor):
    found = list(crowding.violations(doctor.folder, [*doctor.events, {"event": "crowding"}]))
    assert [each.check for each in found] == ["exercised"] * len(crowding.counts(doctor.events))


def test_a_name_that_is_created_again_on_another_grid(tmp_path):
    client = honest_client(tmp_path)
    old, new = (data.Grid("disputed", halo_km=0, degrees=degrees) for degrees in (15, 12))
    archive = client.shared.commands.archive
    client.create(old, transient=True)
    client.ingest(old, [0], transient=True)
    client.run(jobs.census(old), label="old")
    del archive.datasets[old.name]
    archive.version += 1
    client.drop(old.name)
    client.create(new, transient=True)
    client.ingest(new, [0], transient=True)
    client.run(jobs.census(new), label="new")
    doctor = Doctor(tmp_path)
    next(each for each in doctor.events if each["kind"] == "dataset drop")["reply"] = {"version": 2}
    assert doctor.broken() == {"saved"}, "only the audit is missing"
    doctor.answer_like("new", "old")
    assert "exact" in doctor.broken()
