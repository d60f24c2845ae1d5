"""A save that has been committed is not refused, and is not made again."""

import pytest

import trixel
from harness.known import load, total_of, write_globe
from harness.users import User
from trixel.jobs import Submission
from trixel.rpc.save import Save


def test_a_save_that_took_effect_is_not_refused(mirror, monkeypatch):
    load(mirror.cluster, "rain", write_globe(mirror.folder / "rain.nc", 90))
    ada, save = User.add(mirror.cluster, "ada", role="write"), Submission.save

    def save_and_be_revoked(*arguments):
        save(*arguments)
        mirror.cluster.call("user", "revoke", "ada").succeeded()

    monkeypatch.setattr(Submission, "save", save_and_be_revoked)
    with pytest.raises(trixel.Unavailable, match="was saved"):
        ada.store()["rain"].mean("time").save("means")


@pytest.mark.parametrize("meanwhile", ["cancel", "drop"])
def test_a_save_whose_reply_was_lost_takes_effect_once(mirror, monkeypatch, meanwhile):
    cluster, name = mirror.cluster, f"before_{meanwhile}"
    load(cluster, meanwhile, write_globe(mirror.folder / f"{meanwhile}.nc", 90))
    store, run = User.add(cluster, f"{meanwhile}er", role="write").store(), Save.run

    def run_twice(save):
        run(save)
        command = ("dataset", "drop", name, "--yes") if meanwhile == "drop" else ("cancel", save.report()["job"])
        cluster.call(*command).succeeded()
        version = cluster.status()["version"]
        run(save)
        assert cluster.status()["version"] == version
        raise InterruptedError

    monkeypatch.setattr(Save, "run", run_twice)
    with pytest.raises(InterruptedError):
        store[meanwhile].mean("time").save(name)
    assert cluster.call("dataset", "show", name).status == (2 if meanwhile == "drop" else 0)


def test_no_attempt_undoes_a_drop_that_came_after_the_save_began(mirror, monkeypatch):
    cluster = mirror.cluster
    load(cluster, "snow", write_globe(mirror.folder / "snow.nc", 90))
    loaded, run = cluster.status()["version"], Save.run
    means = User.add(cluster, "bea", role="write").store()["snow"].mean("time")
    means.save("snow_means")

    def drop_and_run(save):
        cluster.json("dataset", "drop", "snow_means", yes=True)
        return run(save)

    monkeypatch.setattr(Save, "run", drop_and_run)
    with pytest.raises(trixel.Error, match="dropped while"):
        means.save("snow_means")
    cluster.call("dataset", "show", "snow_means").failed()

    # A save that begins after the drop may take the name, whichever version it reads.
    cluster.json("run", mirror.write(total_of("snow")), save="snow_means", snapshot=loaded)
