"""A refusal means that nothing was changed."""

import pytest

import trixel
from harness.known import load, write_globe
from harness.users import User
from trixel.jobs import Submission


def test_a_save_that_took_effect_is_not_refused(mirror, monkeypatch):
    load(mirror.cluster, "rain", write_globe(mirror.folder / "rain.nc", 90))
    ada, save = User.add(mirror.cluster, "ada", role="write"), Submission.save

    def save_and_be_revoked(submission, name):
        save(submission, name)
        mirror.cluster.call("user", "revoke", "ada").succeeded()

    monkeypatch.setattr(Submission, "save", save_and_be_revoked)
    with pytest.raises(trixel.Unavailable, match="was saved"):
        ada.store()["rain"].mean("time").save("means")
