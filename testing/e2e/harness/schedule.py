"""Longest-first scheduling of the test files among pytest-xdist's workers, and a report of how well it went."""

from collections import Counter

from .cluster import REPOSITORY

ORDER = REPOSITORY / "testing" / "e2e" / "order.txt"
MEASURED_ORDER = REPOSITORY / ".build" / "order.txt"


def file_of(test):
    return test.nodeid.partition("::")[0]


def sort_files(tests):
    """Keeps the order within each file. One that is not listed may be long, so it goes first."""
    listed = [line.split()[0] for line in ORDER.read_text().splitlines() if line.strip() and not line.startswith("#")]
    ranks = {name: rank for rank, name in enumerate(listed)}
    tests.sort(key=lambda test: ranks.get(file_of(test), -1))


def describe(reports):
    """Returns lines that say when and where each file ran, and how long workers stood idle."""
    began = min(report.start for report in reports)
    seconds, starts, workers, ends = Counter(), {}, {}, {}
    for report in sorted(reports, key=lambda report: report.start):
        name = file_of(report)
        seconds[name] += report.duration
        starts.setdefault(name, report.start - began)
        workers[name] = report.worker_id
        ends[report.worker_id] = report.stop - began
    MEASURED_ORDER.parent.mkdir(exist_ok=True)
    MEASURED_ORDER.write_text("".join(f"{name}  # {taken:.0f} s\n" for name, taken in seconds.most_common()))
    return [
        *(
            f"{taken:5.0f} s, from {starts[name]:4.0f} s on {workers[name]}  {name}"
            for name, taken in seconds.most_common()
        ),
        f"The workers ended after {', '.join(f'{end:.0f}' for end in sorted(ends.values()))} s.",
        f"Spread evenly, the tests would take {seconds.total() / len(ends):.0f} s.",
        f"To start the longest first, copy {MEASURED_ORDER} to {ORDER} after a run of all.",
    ]
