"""What a run did, how long jobs took, and the verdict."""

import math
from collections import Counter, defaultdict

from ..history import has_expired, must_succeed, of_type, of_unknown_outcome, overlap, succeeded, unclaimed_versions
from . import crowding, reshaping, restoring, retention, reuse, streaming

_AFTERMATH_SECONDS = 30
_SHOWN_OF_EACH_CHECK = 5


def report(events, violations):
    commands, faults = of_type(events, "command"), of_type(events, "fault")
    counts = [*_counts(commands), *_changes(events, commands)]
    return "\n".join([*counts, "", *_latencies(commands, faults), "", *_verdict(violations)])


def _changes(events, commands):
    modes = {
        "reshaping": (reshaping, commands),
        "restoring": (restoring, commands),
        "retention": (retention, commands),
        "reuse": (reuse, commands),
        "crowding": (crowding, events),
        "streaming": (streaming, events),
    }
    for event, (checker, record) in modes.items():
        if of_type(events, event):
            yield "  " + "; ".join(f"{what}: {count}" for what, count in checker.counts(record).items())


def _counts(commands):
    outcomes = defaultdict(Counter)
    for command in commands:
        outcomes[command["kind"]][str(command["status"])] += 1
    yield "commands, by exit status"
    for kind, counts in sorted(outcomes.items()):
        yield f"  {kind:20}" + ", ".join(f"{status}: {count}" for status, count in sorted(counts.items()))
    unknown, unclaimed = len(of_unknown_outcome(commands)), len(unclaimed_versions(commands))
    yield f"  {unknown} writes of unknown outcome; {unclaimed} versions that no acknowledgement named"


def _latencies(commands, faults):
    """Of the runs that were owed success, from a fault until the next or for 30 s. It includes the client's start."""
    runs = [each for each in commands if each["kind"] == "run" and must_succeed(each, faults)]
    runs = [each for each in runs if not has_expired(each)]
    groups = defaultdict(list, {"no fault": [run for run in runs if not any(overlap(run, each) for each in faults)]})
    mending = defaultdict(list)
    for fault in faults:
        later = [each["injected"] for each in faults if each["injected"] > fault["injected"]]
        window = {"began": fault["injected"], "ended": min([fault["injected"] + _AFTERMATH_SECONDS, *later])}
        groups[fault["kind"]] += [run for run in runs if overlap(run, window)]
        mending[fault["kind"]].append(fault["ended"] - fault["healing"])
    yield f"{'seconds for a job, after':34}  faults  jobs failed    p50    p99    max  to mend"
    for kind, group in groups.items():
        seconds = sorted(run["ended"] - run["began"] for run in group) or [math.nan]
        ranks = "".join(f"{seconds[math.ceil(q * len(seconds)) - 1]:7.1f}" for q in (0.5, 0.99, 1))
        failed = len(group) - len(succeeded(group, "run"))
        yield f"  {kind:32}{len(mending[kind]):8}{len(group):6}{failed:7}{ranks}{max(mending[kind], default=0):9.1f}"


def _verdict(violations):
    shown = Counter()
    for violation in violations:
        shown[violation.check] += 1
        if shown[violation.check] <= _SHOWN_OF_EACH_CHECK:
            yield f"VIOLATION {violation}"
    yield f"BROKEN: {dict(shown)}" if violations else "Every promise held."
