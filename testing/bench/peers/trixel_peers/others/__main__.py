"""Times one peer on one job, in a process of its own, so that none inherits another's threads or memory."""

import importlib
import pickle
import sys
import time

import psutil

from .. import exact
from ..data import HOURS, Data
from ..jobs import JOBS


def measure(module_name, job_name, data, method):
    module, job = importlib.import_module(f"{__package__}.{module_name}"), JOBS[job_name]
    used = Data(data.seed, min(data.days, getattr(module, "MAX_DAYS", data.days)))
    compute = module.start(used, job if module_name == job.peer else job.driver, len(method.cpus))

    def run():
        start = time.perf_counter()
        answer = compute()
        return time.perf_counter() - start, lambda: answer

    expected = (
        exact.answer(data, job)[:, : used.days * HOURS // job.hours_in_period(data.days)]
        if getattr(module, "HAS_ANSWER", True)
        else None
    )
    this = psutil.Process()
    return method.measure(run, [this, *this.children(recursive=True)], used.cells(job.driver), expected)


if __name__ == "__main__":
    figures = measure(*pickle.load(sys.stdin.buffer))
    with open(sys.argv[1], "wb") as output:
        pickle.dump(figures, output)
