"""`./trixel chaos`."""

import argparse
import os
import signal
import sys
import tempfile
from pathlib import Path

from . import runs
from .checker import check
from .checker.report import report
from .faults import AIMED_KINDS, HEALING_KINDS, KINDS, MAP_KINDS, OVERLAPPING_KINDS, STREAM_KINDS
from .progress import say, waiting_for
from .reshaping import MODES
from .workload import Federation


def main(arguments):
    parser = _parser()
    if not arguments or arguments[0].startswith("-") and arguments[0] not in ("-h", "--help"):
        arguments = ["local", *arguments]
    options = parser.parse_args(arguments)
    # Unwinding would wait for every client. A `Cluster` is taken down however its owner ends.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    match options.command:
        case "local":
            if unfit := set(options.kinds or ()) - set(runs.kinds_of(options.mode)):
                parser.error(f"--mode {options.mode} has nothing to aim {min(unfit)} at")
            folder = _new_folder(options.dir, parser)
            links = {"wan_mbit": options.wan_mbit, "wan_queue_ms": options.wan_queue_ms}
            choices = options.seed, options.mode, options.rounds, options.kinds, options.flood
            runs.on_a_local_cluster(folder, *choices, reuse=options.reuse, **links)
            return _judge(folder)
        case "workload":
            federation = _federation(options.site, parser)
            runs.on_a_given_federation(_new_folder(options.dir, parser), options.seed, options.seconds, federation)
            return 0
        case "check":
            if not (options.dir / "history.jsonl").exists():
                parser.error(f"{options.dir} has no history.jsonl")
            return _judge(options.dir, options.faults)


def _parser():
    parser = argparse.ArgumentParser(
        "trixel chaos", description="Checks the promises under faults; see testing/chaos/README.md."
    )
    commands = parser.add_subparsers(dest="command", required=True)
    local = commands.add_parser("local", help="(the default) starts a cluster, loads it, harms it, and checks")
    local.add_argument("--rounds", type=int, help="how many faults (default: one of each kind)")
    kinds = tuple(dict.fromkeys(KINDS + AIMED_KINDS + MAP_KINDS + STREAM_KINDS + OVERLAPPING_KINDS + HEALING_KINDS))
    local.add_argument("--kinds", nargs="+", choices=kinds, metavar="KIND", help=f"in order, of: {' '.join(kinds)}")
    local.add_argument("--mode", choices=MODES, default="reshaping", help="what operators do (default: reshaping)")
    local.add_argument("--flood", type=int, default=16, metavar="N", help="large jobs at once if crowded (default: 16)")
    local.add_argument("--reuse", action="store_true", help="adds clients who repeat jobs, for summaries to serve")
    local.add_argument("--wan-mbit", type=int, metavar="N", help="as for `cluster up`")
    local.add_argument("--wan-queue-ms", type=int, metavar="MS", help="as for `cluster up`")
    workload = commands.add_parser("workload", help="only loads and records the federation of TRIXEL_URL")
    workload.add_argument("--seconds", type=float, default=300, help="or until the file D/stop exists (default: 300)")
    workload.add_argument("--site", action="append", default=[], metavar="NAME=URL,URL", help="adds a client there")
    for command in (local, workload):
        command.add_argument("--seed", type=int, default=1)
        command.add_argument("--dir", type=Path, metavar="D", help="a new folder for the history, files and logs")
    checker = commands.add_parser("check", help="only checks a recorded run")
    checker.add_argument("dir", type=Path, metavar="D")
    checker.add_argument("--faults", type=Path, metavar="FILE", help="the faults injected from outside, as JSON lines")
    return parser


def _new_folder(folder, parser):
    folder = (folder or Path(tempfile.mkdtemp(prefix="trixel-chaos-"))).resolve()
    folder.mkdir(parents=True, exist_ok=True)
    if any(folder.iterdir()):
        parser.error(f"{folder} is not empty")
    say(f"recording in {folder}")
    return folder


def _federation(sites, parser):
    if not (os.environ.get("TRIXEL_URL") and os.environ.get("TRIXEL_TOKEN")):
        parser.error("set TRIXEL_URL and TRIXEL_TOKEN")
    if not all("=" in site for site in sites):
        parser.error("write --site NAME=URL,URL")
    urls = {name: urls.split(",") for name, urls in (site.split("=", 1) for site in sites)}
    return Federation(
        os.environ["TRIXEL_TOKEN"],
        os.environ["TRIXEL_URL"].split(","),
        urls,
        os.environ.get("TRIXEL_OPERATOR_TOKEN", ""),
    )


def _judge(folder, faults_file=None):
    with waiting_for("the checker"):
        events, violations = check(folder, faults_file, processes=min(8, os.cpu_count()))
    (folder / "violations.txt").write_text("".join(f"{violation}\n" for violation in violations))
    print(report(events, violations))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
