"""Runs the benchmarks on many machines. Each command acts on the machine that runs it: see ../many-machines.md."""

import argparse
import socket
import sys
from pathlib import Path

from machines import federation, nodes, report, steps


def parser() -> argparse.ArgumentParser:
    main = argparse.ArgumentParser(description=__doc__)
    main.add_argument("--federation", type=Path, default="federation", help="from `trixel configure`")
    main.add_argument("--logs", type=Path, default="bench-output", help="for logs and figures")
    main.add_argument("--host", default=socket.gethostname(), help="this machine, as the list of hosts names it")
    main.add_argument("--driver", default="1/1", help="which of its site's drivers this machine is, as in 2/4")
    commands = main.add_subparsers(dest="command", required=True)
    commands.add_parser("start", help="starts this machine's node, and logs what it uses")
    commands.add_parser("stop", help="stops it")
    commands.add_parser("kill", help="kills it")
    commands.add_parser("chill", help="drops its files from the page cache")
    watch = commands.add_parser("watch", help="records its timeline, for the report of the step that runs meanwhile")
    watch.add_argument("name", help="of that step")
    watch.add_argument("seconds", type=float)
    commands.add_parser("report", help="joins the logs of all machines, once they have been copied under --logs")

    def step(name: str, summary: str) -> argparse.ArgumentParser:
        command = commands.add_parser(name, help=summary)
        command.add_argument("site", help="where this driver is")
        command.add_argument("name", help="of the step, in the report")
        return command

    step("settle", "waits until all nodes are up, and all data has its copies").add_argument("seconds", type=float)
    step("idle", "waits, to show what idle nodes use").add_argument("seconds", type=float)
    step("run", "runs a command of `trixel`, in which PART is this site's, as in 2/3").add_argument(
        "arguments", nargs=argparse.REMAINDER
    )
    return main


def main() -> int:
    options = parser().parse_args()
    folder, logs = options.federation.resolve(), options.logs.resolve()
    logs.mkdir(parents=True, exist_ok=True)

    def driver() -> federation.Driver:
        number, count = map(int, options.driver.split("/"))
        return federation.Driver(folder, options.site, number, count)

    match options.command:
        case "start":
            nodes.start(federation.node_at(folder, options.host), logs)
        case "stop" | "kill":
            nodes.stop(federation.node_at(folder, options.host), logs, at_once=options.command == "kill")
        case "chill":
            nodes.chill(federation.node_at(folder, options.host), logs)
        case "watch":
            nodes.watch(federation.node_at(folder, options.host), logs, options.name, options.seconds)
        case "settle":
            return steps.settle(driver(), logs, options.name, options.seconds)
        case "idle":
            return steps.idle(driver(), logs, options.name, options.seconds)
        case "run":
            arguments = [driver().part() if word == "PART" else word for word in options.arguments]
            return steps.run(driver(), logs, options.name, arguments)
        case "report":
            print(*report.lines(logs), sep="\n")
    return 0


if __name__ == "__main__":
    sys.exit(main())
