"""A short run of `./trixel chaos`, with one fault of each main sort, while tiles are split and nodes replaced."""

from harness.cluster import trixel

KINDS = ["freeze:nodes", "partition:site-mute", "roll-back:nodes", "wipe:site+2"]


def test_the_promises_hold_under_faults(tmp_path, seed):
    trixel("chaos", "--kinds", *KINDS, seed=seed, dir=tmp_path).succeeded()
