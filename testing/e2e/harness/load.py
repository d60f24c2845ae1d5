"""Users who go on working while an operator restarts nodes."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

from .cluster import eventually
from .mirror import each_of
from .weather import MAIN_JOB

SPREAD = {"median": "quantile(rain.rate, 0.5)", "spread": "std(rain.rate)"}
JOBS = [MAIN_JOB, MAIN_JOB | {"group": {"trixel": 2}, "compute": SPREAD}]


@contextlib.contextmanager
def under_load(mirror, weather):
    """Ingests and runs jobs at every site meanwhile. None may fail, and every answer must be the reference's."""
    done, reports, versions = threading.Event(), [], []

    def ingest():
        while not done.is_set():
            site = mirror.cluster.sites()[len(versions) % 3]
            versions.append(mirror.ingest("rain", weather.rain(day=len(versions) % 2), site=site))

    def ask(site):
        while not done.is_set():
            acknowledged = mirror.reference.version
            reports.append(report := mirror.run(JOBS[len(reports) % len(JOBS)], site=site))
            assert report["snapshot"] >= acknowledged

    def await_more():
        jobs, ingests = len(reports) + 3, len(versions) + 1
        eventually(
            lambda: any(user.done() for user in users) or (len(reports) >= jobs and len(versions) >= ingests),
            "more work is done",
        )

    with ThreadPoolExecutor(4) as pool:
        users = [pool.submit(ingest), *(pool.submit(ask, site) for site in mirror.cluster.sites())]
        try:
            yield await_more
        finally:
            done.set()
    for user in users:
        user.result()
    each_of(reports, mirror.verify)
    names = {report["snapshot_id"] for report in reports if report.get("snapshot_id")}
    assert len(names) == len({name.split("@")[0] for name in names}) > 0
    print(f"{len(reports)} jobs, {len(versions)} ingests; slowest job {max(r['seconds'] for r in reports)} s")
