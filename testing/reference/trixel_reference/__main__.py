"""Runs one job on some files, and prints the answer or checks a result of the system against it."""

import argparse
import json
import sys
from pathlib import Path

from . import Archive, Mismatch, Refused, compare


def main(arguments=None):
    options = _parser().parse_args(arguments)
    try:
        result = _load(options.dataset).run(options.job)
        if options.compare:
            compare(options.compare, result, sample=options.sample)
    except (Mismatch, Refused) as error:
        print(error, file=sys.stderr)
        return 2 if isinstance(error, Refused) else 1
    report = {"cells_scanned": result.cells_scanned, "unmatched": result.unmatched}
    if not options.compare:
        report["dimensions"] = {name: values.tolist() for name, values in result.dimensions.items()}
        report["values"] = {name: values.tolist() for name, values in result.values.items()}
    print(json.dumps(report))
    return 0


def _parser():
    parser = argparse.ArgumentParser(prog="python -m trixel_reference", description=__doc__)
    parser.add_argument("job", type=Path)
    parser.add_argument("--dataset", nargs="+", action="append", required=True, metavar=("NAME", "FILE"))
    parser.add_argument("--compare", type=Path, metavar="RESULT", help="exit with 1 if any bit of it differs")
    parser.add_argument("--sample", action="store_true", help="the result may have more groups than this job")
    return parser


def _load(datasets):
    """Halos are unlimited, since they never change an answer. Later files replace earlier ones."""
    archive = Archive()
    for name, *files in datasets:
        archive.create(name, files[0], halo_km=30_000, halo_time="1000000d")
        for file in files:
            archive.ingest(name, file)
    return archive


if __name__ == "__main__":
    sys.exit(main())
