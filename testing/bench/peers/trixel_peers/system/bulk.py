"""A bulk load through far, capped links into nodes of one core each: its rate, and what it costs the nodes."""

import itertools
import os
from contextlib import suppress

from ..data import DENSE, RAIN, say
from ..timing import processor_time
from .latency import ROUND_TRIPS_MS

NODES_PER_SITE = 3
LINK_MBIT = 1000
SMALL_NODES = (
    *("--sites", 3, "--nodes-per-site", NODES_PER_SITE, "--processors", 1, "--no-compaction", "--splitting", "off"),
    *("--round-trip-ms", ",".join(map(str, ROUND_TRIPS_MS)), "--wan-mbit", LINK_MBIT, "--wan-queue-ms", 200),
)


def load(federation, data):
    """One client at the first site ingests each field twice. The first round finds the nodes cold."""
    say("Timing a bulk load")
    _give_nodes_own_cores(federation)
    cases = itertools.product(("cold", "warm"), (DENSE, RAIN))
    return {
        f"{field.name}, streamed, {state}": _ingest(federation, data.files(field), f"{field.name}_{state}")
        for state, field in cases
    }


def _give_nodes_own_cores(federation):
    """Cores that the client and the links do not use, as far as there are any."""
    cpus = sorted(os.sched_getaffinity(0) - set(federation.method.cpus)) or federation.method.cpus
    for index, process in enumerate(federation.processes()):
        for thread in process.threads():
            with suppress(ProcessLookupError):
                os.sched_setaffinity(thread.id, {cpus[index % len(cpus)]})


def _ingest(federation, files, name):
    federation.command("dataset", "create", name, "--like", files[0])
    nodes = federation.processes()
    before = [processor_time([node]) for node in nodes]
    seconds, client_seconds = federation.command("ingest", name, *files)
    spent = [processor_time([node]) - earlier for node, earlier in zip(nodes, before, strict=True)]
    with federation.client() as client:
        megabytes = client.ask(describe=name)["bytes"] / 1e6
    return {
        "seconds": seconds,
        "client_seconds": client_seconds,
        "mbit_per_second": 8 * megabytes / seconds,
        "node_ms_per_mb": [1000 * each / megabytes for each in spent],
    }
