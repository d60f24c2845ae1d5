"""The planted bugs are run only by hand, so a change to the code around one would otherwise go unnoticed."""

import subprocess

import pytest

from harness.cluster import REPOSITORY

PATCHES = sorted(REPOSITORY.glob("testing/*/planted/*.patch"))


@pytest.mark.parametrize("patch", PATCHES, ids=lambda patch: patch.stem)
def test_a_planted_bug_still_applies(patch):
    done = subprocess.run(["git", "apply", "--check", patch], cwd=REPOSITORY, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
