"""Ingests the input files by the command line, and times the jobs."""

import os
from functools import partial

from .. import exact, neighbours, regions
from ..data import say
from ..jobs import WITH_HALO
from ..others.stores import zstd_bytes
from ..timing import processor_time


def measure(federation, data, jobs, fields, reuse):
    ingests = {field.name: _ingest(federation, data, field) for field in fields}
    for field in dict.fromkeys(job.partners[0] for job in jobs if job.near):
        _ingest(federation, data, field, WITH_HALO, ("--halo-km", neighbours.KM))
    # The disk's own writing would otherwise go on beside the first jobs.
    os.sync()
    with federation.client() as client:
        for field in fields:
            sizes = {"bytes": client.ask(describe=field.name)["bytes"], "zarr_zstd_bytes": zstd_bytes(data, field)}
            ingests[field.name] |= sizes
        scanning = {job.name: _time(federation, client, data, job, False) for job in jobs}
        reusing = {job.name: _time(federation, client, data, job, True) for job in jobs if reuse}
        return {"ingest": ingests, "jobs": scanning, "jobs_reusing": reusing}


def _ingest(federation, data, field, ending="", options=()):
    name = field.name + ending
    say(f"Ingesting {name}")
    files = data.files(field)
    federation.command("dataset", "create", name, "--like", files[0], *options)
    nodes_before = processor_time(federation.processes())
    seconds, cpu_seconds = federation.command("ingest", name, *files)
    cells = data.cells(field)
    return {
        "cells": cells,
        "seconds": seconds,
        "client_cpu_seconds": cpu_seconds,
        "node_cpu_seconds": processor_time(federation.processes()) - nodes_before,
        "cells_per_second_per_client_core": cells / cpu_seconds,
    }


def _time(federation, client, data, job, reuse):
    say(f"Timing Trixel: {job.name}")
    text = job.text(data.days, reuse)
    (federation.folder / f"{job.name}.yaml").write_text(text)
    processes = [client.process, *federation.processes()]
    run = partial(client.run, text, regions.geojson(job.polygons) if job.polygons else "")
    return federation.method.measure(run, processes, data.cells(job.driver), exact.answer(data, job))
