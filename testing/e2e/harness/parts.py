"""Divides the suite into three parts. Every test is in exactly one, and a new test needs no entry here.

`./trixel test` runs the part `main`. `./trixel test faults` runs `timed`, with few tests at once, and then `faults`.
"""

import pytest

PARTS = ("main", "timed", "faults")
E2E = "testing/e2e/"

# The fault tests of `main`, under the promises of docs/design/guarantees.md. An entry is a file or a test.
DIRECTED = (
    # Saved.
    "faults/test_lost_site.py",
    "faults/test_acknowledgements.py",
    "faults/test_repair.py::test_a_node_is_repaired_by_its_own_site_and_a_site_by_one_copy_of_each_piece",
    # One snapshot.
    "faults/test_partitions.py::test_a_site_that_is_cut_off_never_passes_an_old_version_for_the_newest",
    "faults/test_streamed_ingests.py::test_the_node_that_cuts_is_lost_in_mid_stream",
    # Exact, or a clear error; and no replica, no answer.
    "faults/test_lost_nodes.py",
    "faults/test_repair.py::test_a_node_that_comes_back_with_an_old_disk_gives_no_old_answer",
    # Raw cells cross sites only by replication or declared halos.
    "faults/test_bytes_between_sites.py::test_work_moves_to_a_whole_site_rather_than_single_cells",
)
# These hold the product to bounds on time that a crowded machine could break.
TIMED = (
    "bench/test_demo_and_bench.py",
    "faults/test_chaos.py",
    "faults/test_one_users_load.py",
    "faults/test_stalled_writes.py",
    "faults/test_timeouts.py",
)
FAULT_FOLDERS = ("bench", "faults", "growth", "hostile", "known", "upgrades")


def names(entry: str, nodeid: str) -> bool:
    """Whether the entry is that test, its function, its file or its folder."""
    return f"{nodeid}/".startswith(tuple(E2E + entry + end for end in ("/", "::", "[")))


def part_of(test: pytest.Item) -> str:
    for part, entries in (("main", DIRECTED), ("timed", TIMED), ("faults", FAULT_FOLDERS)):
        if any(names(entry, test.nodeid) for entry in entries):
            return part
    return next((part for part in ("timed", "faults") if test.get_closest_marker(part)), "main")
