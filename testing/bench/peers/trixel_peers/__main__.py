"""Times Trixel and its peers on the same data and cores, and checks every answer. See testing/bench/peers/README.md."""

import argparse
import json
import multiprocessing
import pickle
import shlex
import signal
import subprocess
import sys
import tempfile
from importlib.metadata import version
from pathlib import Path

from . import check, exact, others, report
from .data import Data, say
from .jobs import JOBS
from .system import bulk, latency, load_cost, scans
from .system.federation import federation
from .timing import Method, idlest_cpus

PARTS = ("trixel", *others.PARTS, "ack", "bulk", "cost", "series")
PACKAGES = ("xarray", "dask", "flox", "zarr", "numcodecs", "numba", "numpy", "duckdb", "pyspark")


def parse():
    parser = argparse.ArgumentParser("./trixel bench peers", description=__doc__)
    add = parser.add_argument
    add("--only", type=_some_of(PARTS), default=PARTS, metavar="PARTS", help=f"any of {', '.join(PARTS)}")
    add(
        "--jobs", type=_some_of(JOBS), default=list(JOBS), help=f"any of {', '.join(JOBS)}; all peers run the first two"
    )
    add("--fields", type=_some_of(load_cost.FIELDS), default=list(load_cost.FIELDS), help="those that `cost` loads")
    add("--seed", type=int, default=1, help="of the data (default: 1)")
    add("--days", type=_positive, default=4, help="of data (default: 4)")
    add("--cores", type=_positive, default=8, help="for everything that is timed; the idlest are taken (default: 8)")
    add("--repeats", type=_positive, default=5, help="timed runs of each job, at least (default: 5)")
    add("--warm-up", type=float, default=10, metavar="S", help="seconds of untimed runs of a job (default: 10)")
    add("--sites", type=_positive, default=1, help="Trixel's (default: 1)")
    add("--nodes-per-site", type=_positive, default=1, metavar="N", help="Trixel's (default: 1)")
    add("--cluster", type=shlex.split, default=[], metavar="TEXT", help="more for `cluster up`: --cluster='--heap 4g'")
    add("--reuse", action="store_true", help="time Trixel's jobs from summaries too, in rows of their own")
    add("--keep", action="store_true", help="leave the federation up, to profile it")
    add("--output", type=Path, default=Path("bench-output"), help="for the federation (default: bench-output)")
    add("--json", action="store_true", help="print every figure as JSON, and the tables to standard error")
    return parser.parse_args()


def _some_of(names):
    def parse_list(text):
        if unknown := set(text.split(",")) - set(names):
            raise argparse.ArgumentTypeError(f"{', '.join(unknown)} is not among {', '.join(names)}")
        return text.split(",")

    return parse_list


def _positive(text):
    if not text.isdigit() or int(text) < 1:
        raise argparse.ArgumentTypeError(f"{text} is not a whole number above 0")
    return int(text)


def measure(options):
    data, jobs = Data(options.seed, options.days), [JOBS[name] for name in options.jobs]
    if "trixel" not in options.only:
        jobs = [job for job in jobs if any(others.modules(part, job) for part in options.only)]
    fields = list(dict.fromkeys(field for job in jobs for field in (job.driver, *job.partners)))
    _prepare(data, jobs, fields)
    method = Method(idlest_cpus(options.cores), options.repeats, options.warm_up)
    figures = {name: getattr(options, name) for name in ("seed", "days", "sites", "nodes_per_site")}
    figures |= {"cores": len(method.cpus), "cpus": method.cpus, "versions": {name: version(name) for name in PACKAGES}}
    shape = ("--sites", options.sites, "--nodes-per-site", options.nodes_per_site, *options.cluster)
    if "trixel" in options.only:
        with federation(method, options.output, shape, options.keep) as started:
            figures |= scans.measure(started, data, jobs, fields, options.reuse)
    figures["peers"] = {}
    for job in jobs:
        peers = {module: title for part in options.only for module, title in others.modules(part, job).items()}
        for module, title in peers.items():
            figures["peers"].setdefault(title, {})[job.name] = _time_peer(module, title, job, data, method)
    if "ack" in options.only:
        with federation(method, options.output, latency.FAR_SITES) as started:
            figures["acknowledgements"] = latency.acknowledgements(started, options.seed)
    if "bulk" in options.only:
        with federation(method, options.output, bulk.SMALL_NODES) as started:
            figures["bulk"] = bulk.load(started, data)
    if "cost" in options.only:
        figures["cost"] = load_cost.measure(method, options.output, data, options.fields)
    if "series" in options.only:
        with federation(method, options.output, shape) as started:
            figures["series"] = latency.series(started, options.seed)
    return figures


def _prepare(data, jobs, fields):
    # Processes, since the NetCDF library is not safe in threads.
    with multiprocessing.get_context("spawn").Pool(4) as pool:
        pool.starmap(data.file, [(field, day) for field in fields for day in range(data.days)])
    for job in jobs:
        exact.answer(data, job)


def _time_peer(module, title, job, data, method):
    say(f"Timing {title}: {job.name}")
    with tempfile.NamedTemporaryFile() as figures:
        command = method.pinned([sys.executable, "-m", others.__name__, figures.name])
        request = pickle.dumps((module, job.name, data, method))
        if subprocess.run(command, input=request, stdout=sys.stderr).returncode != 0:
            raise SystemExit(f"{title} failed; its message is above. Leave it out with --only.")
        return pickle.load(figures)


def main():
    options = parse()
    if sys.platform != "linux":
        raise SystemExit("This benchmark pins processes to cores, which needs Linux.")
    # The federation must be stopped then too.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    figures = measure(options)
    print(report.describe(figures), file=sys.stderr if options.json else sys.stdout)
    if options.json:
        print(json.dumps(figures))
    if wrong := check.wrong_answers(figures):
        raise SystemExit(f"WRONG answers from {'; '.join(wrong)}")


if __name__ == "__main__":
    main()
