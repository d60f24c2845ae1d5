"""What the versions held and what the answers said, also where lost data hides which write a version holds.

Blame is lifted only if one guess at the hidden writes makes every answer of the run right. It is still a guess, so the
verdict is `cannot-tell`; and the run has broken `saved` in any case, since a version could not be read back. Versions
that have expired are the exception: nobody can read them, so a guess that fits is all that can be asked for.
"""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from itertools import islice

from . import answers
from .saved import expired_censuses
from .timeline import Timeline
from .violation import Violation

# Each costs a replay of all writes. Past this many the blame stands.
_MAX_GUESSES = 200
_NEED_THE_TIMELINE = ("exact", "atomic", "late-write")


def violations(folder, commands, processes=1):
    timeline, judged = _judge_answers(folder, commands, processes)
    of_answers = list(zip(commands, judged, strict=True))
    found = timeline.violations + [violation for _, violations in of_answers for violation in violations]
    if not (timeline.hidden and (blame := list(_blame(found)))):
        return found
    likeliest_to_fail_first = [each for each, _ in sorted(of_answers, key=lambda pair: not pair[1])]
    for guesses in islice(_guesses(timeline.hidden), _MAX_GUESSES):
        if _fits(folder, likeliest_to_fail_first, Timeline(folder, commands, guesses)):
            expired = {version for _, version in expired_censuses(commands)}
            doubts = [] if guesses.keys() <= expired else [_cannot_tell(each, guesses) for each in blame]
            return [each for each in found if each not in blame] + doubts
    return found


def _judge_answers(folder, commands, processes):
    """The timeline, and each command's violations.

    Every process replays the writes for itself, since the reference's calendars do not survive pickling.
    """
    judged = [None] * len(commands)
    with ProcessPoolExecutor(processes, multiprocessing.get_context("spawn")) as pool:
        others = {first: pool.submit(_judge_share, folder, commands, first, processes) for first in range(1, processes)}
        timeline = Timeline(folder, commands)
        judged[::processes] = _judge(commands[::processes], timeline)
        for first, share in others.items():
            judged[first::processes] = share.result()
    return timeline, judged


def _judge_share(folder, commands, first, step):
    return _judge(commands[first::step], Timeline(folder, commands))


def _judge(commands, timeline):
    return [list(answers.violations(timeline.folder, [each], timeline)) for each in commands]


def _blame(violations):
    return (each for each in violations if each.check in _NEED_THE_TIMELINE)


def _fits(folder, commands, timeline):
    return not (any(_blame(timeline.violations)) or any(_blame(answers.violations(folder, commands, timeline))))


def _guesses(hidden):
    """Every choice of a write or none for each version, but not none for all. Few and recent writes come first."""
    for total in range(1, sum(map(len, hidden.values())) + 1):
        yield from _with_ranks_adding_up_to(total, list(hidden.items()))


def _with_ranks_adding_up_to(total, hidden):
    if total == 0:
        yield {}
    elif hidden:
        (version, writes), *later = hidden
        for rank, write in enumerate(writes[:total], start=1):
            yield from ({version: write} | rest for rest in _with_ranks_adding_up_to(total - rank, later))
        yield from _with_ranks_adding_up_to(total, later)


def _cannot_tell(violation, guesses):
    held = " and ".join(f"version {version} holds #{write['id']}" for version, write in guesses.items())
    return Violation("cannot-tell", f"all is right if {held}, which could not be read back; if not, {violation}")
