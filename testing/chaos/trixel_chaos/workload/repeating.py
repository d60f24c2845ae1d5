"""A client who asks nearly the same of one site again and again, so that summaries serve it."""

from functools import partial

from . import jobs
from .clients import Workload


def keep_repeating(workload: Workload, site: str) -> None:
    client = workload.client(f"repeater at {site}", partial(workload.federation.one_site, site))
    rain, cloud, orbit, *_ = workload.shared.datasets
    pick = client.random.choice
    while not workload.stopping.is_set():
        masked = {
            "from": rain.name,
            "join": {"other": {"dataset": cloud.name, "match": "cell", "within": "1h"}},
            "time": jobs.TIME,
            "where": f"{rain.name}.v < {pick([1e3, 1e6, 1e30])}",
            "group": pick([{"degrees": 30}, {"degrees": 10, "time": "day"}]),
            "compute": {"total": f"sum({rain.name}.v * other.v)"},
        }
        client.run(
            pick([masked, masked, jobs.census(orbit) | {"reuse": True}]), pick([None, *workload.shared.versions[-2:]])
        )
