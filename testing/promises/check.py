"""Runs clients against real nodes while these fail, and checks the record against the promises. See README.md."""

import argparse
import json
import random
import shutil
import signal
import sys
import time
import traceback
from pathlib import Path

import bad_disks  # noqa: F401 (these add their scenarios)
import bad_requests  # noqa: F401
import large_reads  # noqa: F401
import large_results  # noqa: F401
import large_writes  # noqa: F401
import long_ingests  # noqa: F401
import restores  # noqa: F401
import rights  # noqa: F401
import second_events  # noqa: F401
import upkeep  # noqa: F401
from data import DATASETS, LAYOUTS
from doctor import doctor
from faults import RECOVERY, Faults
from judge import Judge
from lab import Lab, SetupFailed, python_client
from recorder import Clients, Recorder, in_parallel
from scenarios import SCENARIOS, USUAL_SHAPE


def hardware(seed: int, shape: tuple) -> tuple:
    """Four seeds in a row give each node three disks, and each site up to three racks. The next four do not."""
    return ("--disks", 3, "--racks", min(3, shape[1])) if seed // len(LAYOUTS) % 2 and "--disks" not in shape else ()


def play(lab, folder, options, waiting):
    """Takes scenarios from `waiting`, for as long as they can share this federation, and then audits it."""
    shape = SCENARIOS[waiting[0][0]].shape
    python_client()  # before any thread needs it
    lab.up(*(shape or USUAL_SHAPE), *hardware(options.seed, shape or USUAL_SHAPE), "--processors", 2)
    recorder = Recorder(lab, folder / "history.jsonl", LAYOUTS[options.seed % len(LAYOUTS)], options.seed)
    made = in_parallel(recorder.create, DATASETS)
    made += in_parallel(lambda name: recorder.ingest(name, list(range(DATASETS[name].units))), DATASETS)
    if any(command["exit"] != 0 for command in made):
        raise SetupFailed([command["reply"] for command in made if command["exit"] != 0])
    clients, faults = Clients(recorder, options.seed, options.clients), Faults(lab, recorder, random.Random())
    faults.whole_within(RECOVERY)
    clients.working.set()
    while True:
        name, seed = waiting.pop(0)
        print(f"{recorder.now():7.1f} s  {name}", flush=True)
        recorder.scenario = name
        faults.draw.seed(seed)
        try:
            SCENARIOS[name](faults, recorder, clients)
        except Exception:
            print(recorder.note(type="mishap", what=traceback.format_exc())["what"], flush=True)
        if not faults.recover():
            with clients.paused():
                if not faults.whole_within(60):
                    print("The federation is not whole even when idle, so further scenarios get a new one.")
                    break
        if shape or not waiting or SCENARIOS[waiting[0][0]].shape or time.monotonic() > options.deadline:
            break
    clients.pause()
    print(f"{recorder.now():7.1f} s  audit", flush=True)
    recorder.audit()


def read_history(folder):
    return [json.loads(line) for line in (folder / "history.jsonl").read_text().splitlines()]


def verdict(folder):
    """Writes the report on one federation, and gives its exit status."""
    judge = Judge(read_history(folder))
    (folder / "report.txt").write_text(judge.report(examples=1000) + "\n")
    print(f"{folder}: {judge.report()}", flush=True)
    return 1 if judge.violations else 2 if judge.records["mishap"] else 0


def play_all(options):
    """Yields each federation's exit status."""
    names = options.scenarios or sorted(SCENARIOS, key=lambda name: SCENARIOS[name].shape is not None)
    waiting = [(name, f"{options.seed}/{name}/{names[:number].count(name)}") for number, name in enumerate(names)]
    while waiting and time.monotonic() < options.deadline:
        folder = options.out / f"{len(names) - len(waiting) + 1:02}-{waiting[0][0]}"
        folder.mkdir(parents=True)
        lab = Lab()
        try:
            play(lab, folder, options, waiting)
        except Exception:
            traceback.print_exc()
            yield 2
            break
        finally:
            if (lab.cluster / "logs").exists():
                shutil.copytree(lab.cluster / "logs", folder / "logs")
            lab.close()
        yield verdict(folder)
    if waiting:
        print("Not run:", *(name for name, _ in waiting))
        yield 2


def main():
    listing = "\n".join(f"  {name:28}{' '.join(run.__doc__.split())}" for name, run in SCENARIOS.items())
    parser = argparse.ArgumentParser(
        description=__doc__, epilog=f"scenarios:\n{listing}", formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scenarios", nargs="*", metavar="SCENARIO", help="default: all")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--clients", type=int, default=6)
    parser.add_argument("--minutes", type=float, default=float("inf"), help="begin no scenario after so many")
    parser.add_argument("--out", type=Path, required=True, help="a new folder for histories, reports and logs")
    parser.add_argument("--judge", action="store_true", help="only judge the histories in that folder again")
    parser.add_argument("--doctor", action="store_true", help="only show that lies in its first history are caught")
    options = parser.parse_args()
    if set(options.scenarios) - set(SCENARIOS):
        parser.error(f"unknown scenarios: {set(options.scenarios) - set(SCENARIOS)}")
    options.deadline = time.monotonic() + 60 * options.minutes

    folders = [history.parent for history in sorted(options.out.glob("*/history.jsonl"))]
    if bool(folders) != (options.judge or options.doctor):
        parser.error(f"{options.out} has {'histories already' if folders else 'no history'}")
    if options.doctor:
        return 0 if doctor(read_history(folders[0])) else 1
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    statuses = set(map(verdict, folders) if options.judge else play_all(options))
    return 1 if 1 in statuses else max(statuses)


if __name__ == "__main__":
    sys.exit(main())
