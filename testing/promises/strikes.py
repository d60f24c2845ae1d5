"""Strikes one kind of request with each kind of covered fault in turn."""

import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from faults import Faults
from lab import SetupFailed
from scenarios import meanwhile

Request = Callable[[list[str]], object]  # takes the nodes that its client knows


@contextmanager
def repeating(*tasks: Callable[[], object], pause: float = 0.5) -> Iterator[None]:
    """Meanwhile each task runs over and over."""
    over = threading.Event()

    def repeat(task: Callable[[], object]) -> None:
        while not over.wait(pause):
            task()

    running = [meanwhile(repeat, task) for task in tasks]
    try:
        yield
    finally:
        over.set()
        for each in running:
            each.result()


def each_harm(faults: Faults, home: str) -> Iterator[Callable[[], None]]:
    """Faults that a client of that site meets. Old disks are as they were when their fault was yielded."""
    site, two = faults.site_and_two(faults.of(home)[0])

    def wipe() -> None:
        faults.wipe(*site, *two)
        faults.start(*site, *two)

    def roll_back() -> None:
        faults.roll_back(*site, *two)

    harms = [
        lambda: faults.kill(*faults.draw.sample(site, 3)),
        lambda: faults.freeze(site[0], faults.draw.choice(site[1:]), *two),
        lambda: faults.cut_off(home),
        wipe,
        roll_back,
    ]
    for harm in faults.draw.sample(harms, len(harms)):
        if harm is roll_back:
            faults.back_up(*site, *two)
        yield harm


def strike_each_way(faults: Faults, act: Request, read: Request, earliest: float = 0.3) -> None:
    """Times `act`, and then inflicts each fault part of the way through it. Another client calls `read` throughout.
    It is also called during each fault, and at the harmed site alone as soon as that is back."""
    recorder, (home, *others) = faults.recorder, faults.sites()
    via = faults.of(home) + faults.of(*others)
    caught = 0
    with repeating(lambda: read(via)):
        began = recorder.now()
        act(via)
        usual = recorder.now() - began
        faults.whole_within(120)
        for harm in each_harm(faults, home):
            acting = meanwhile(act, via)
            time.sleep(usual * faults.draw.uniform(earliest, 0.9))
            if acting.done():
                usual *= 0.7
            else:
                caught += 1
            harm()
            acting.result()
            read(via)
            faults.mend_all()
            read(faults.of(home))
            if not faults.recover():
                return
    print(f"    {caught} faults began before their request had ended")
    if not caught:
        raise SetupFailed("every request ended before its fault")
