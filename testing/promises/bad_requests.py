"""Scenarios about what a client sends, and where it puts the answer."""

import json
import shutil
import time

import netCDF4
import numpy as np

import data
import jobs
from lab import SetupFailed, empty
from recorder import in_parallel
from scenarios import scenario, scenario_on

PAGE = 4096
LIMIT = 5_000_000  # bytes between sites, for one job


@scenario
def ordinary_token(faults, recorder, clients):
    """An operator's commands are sent with no operator's token, and with other tokens in its place."""

    def settings():
        nodes = [(node["name"], node["weight"], node["state"]) for node in faults.status()["nodes"]]
        compaction = recorder.command("compaction")["reply"]
        return [
            nodes,
            recorder.command("retention")["reply"].get("keep_versions"),
            compaction.get("many"),
            recorder.command("dataset", "show", "spare")["exit"],
        ]

    sample = data.write_files(recorder.lab.dir / f"like-{next(recorder.numbers)}", "m", [0], 0)[0]
    recorder.command("dataset", "create", "spare", "--like", sample, "--timeless", expect="may fail")
    node = faults.draw.choice(faults.of(*faults.sites()))
    changes = [
        ["retention", "--keep-versions", "6d"],
        ["retention", "--keep-jobs", "23h"],
        ["compaction", "--many", 63],
        ["splitting", "off"],
        ["split", "--at=10,10", "--time", data.iso(0)],
        ["dataset", "drop", "spare", "--yes"],
        ["member", "weight", node, 1.1],
        ["member", "resume", node],
        ["member", "drain", "--no-wait", node],
        ["member", "remove", node],
        ["recover"],
    ]
    before = settings()
    for tokens in [{}, {"TRIXEL_OPERATOR_TOKEN": recorder.tokens["TRIXEL_TOKEN"]}]:
        in_parallel(
            lambda change, tokens=tokens: recorder.command(*change, tokens=tokens, expect="refused P71"), changes, 3
        )
    recorder.measure("P71", "times that refused commands changed a setting", int(settings() != before), 0)
    secrets = [token.rpartition(".")[2] for name, token in recorder.tokens.items() if name.endswith("TOKEN")]
    logs = [path.read_text(errors="replace") for path in recorder.lab.cluster.glob("logs/*")]
    recorder.measure("P66", "tokens in the nodes' logs", sum(secret in log for secret in secrets for log in logs), 0)


@scenario
def job_texts(faults, recorder, clients):
    """Jobs with tags, empty values, repeated keys and a second document, none of which may be dropped in silence."""

    def send(text):
        path = recorder.lab.dir / f"text-{next(recorder.numbers)}.yaml"
        path.write_text(text)
        record = recorder.command("run", path, "-o", path.with_suffix(".nc"), expect="refused P32")
        if record["exit"] == 0:
            print(f"    accepted: {text!r}", flush=True)

    start, compute = "from: a\ntime: [2020-06-13, 2020-06-15]\n", "compute:\n  n: count(a.v)\n"
    lines = [
        "where: ! a.v > 1",
        "where: !a.v",
        "where: ! (a.v > 1)",
        "where: !missing(a.v) 1",
        "where: !not a.v > 1",
        "where: ! 'a.v > 1'",
        "! where: a.v > 1",
        "group: ! {degrees: 30}",
        "region: !outside {south: 0, north: 9, west: 0, east: 9}",
        "where:",
        "where: ''",
        "where: ~",
        "where: # a.v > 1",
        "region:",
        "group: {degrees: }",
        "group: {time: null}",
        "join: {b: {match: cell, within: }}",
        "where: a.v > 1\nwhere: a.v < 9",
        "group: {degrees: 30, degrees: 60}",
        "where: *filter",
    ]
    texts = [f"{start}{line}\n{compute}" for line in lines]
    texts += [
        start + compute + more for more in ("  m:\n", "  n: sum(a.v)\n", "  m: ! count(a.v)\n", "---\nwhere: a.v > 1\n")
    ]
    as_json = jobs.text(jobs.job("census-a"))
    texts += [as_json[:-1] + ', "where": null}', as_json[:-1] + ', "from": "a"}', as_json + ' {"where": "a.v > 1"}']
    in_parallel(send, texts, 3)


@scenario
def results_onto_a_full_disk(faults, recorder, clients):
    """In each format, a result replaces an earlier one on a disk with a little too little room. Needs root."""
    disk = recorder.lab.dir / "small-disk"
    disk.mkdir(exist_ok=True)
    recorder.lab.mount(disk, "-t", "tmpfs", "-o", "size=8m", "tmpfs")
    for ending in ("nc", "zarr", "csv"):
        path, filler = disk / f"out.{ending}", disk / "filler"
        if recorder.run_over(jobs.job("maps"), path)["exit"] != 0:
            raise SetupFailed("there is no earlier result")
        pages = shutil.disk_usage(disk).used // PAGE
        for room in [0, faults.draw.randrange(pages), pages // 2, *(max(0, pages - short) for short in (5, 3, 1))]:
            filler.write_bytes(bytes(max(0, shutil.disk_usage(disk).free - room * PAGE)))
            recorder.run_over(jobs.job("maps"), path, expect="may fail")
            filler.unlink()
        empty(disk)
    recorder.lab.unmount(disk)


def write_large_grid(path, days=192):
    axes = [
        ("time", np.arange(days), "days since 2020-01-01"),
        ("lat", np.arange(-89.5, 90), "degrees_north"),
        ("lon", np.arange(-179.5, 180), "degrees_east"),
    ]
    with data.NETCDF, netCDF4.Dataset(path, "w") as file:
        for name, values, units in axes:
            file.createDimension(name, len(values))
            file.createVariable(name, "f8", (name,))[:] = values
            file[name].units = units
        file.createVariable("v", "f8", ("time", "lat", "lon"))[:] = np.random.default_rng(0).random((days, 180, 360))


@scenario_on(2, 3, "--round-trip-ms", 10, "--max-cross-site-bytes", LIMIT, "--no-compaction")
def submitted_job_fails_over(faults, recorder, clients):
    """A submitted job with a large exchanged halo loses most of its site, under a low limit on bytes between sites."""
    grid, job = recorder.lab.dir / "g.nc", recorder.lab.dir / "g.json"
    around = dict(dataset="g", match="window", rows=1, columns=1, within="12d", reduce="mean")
    job.write_text(
        json.dumps(
            {
                "from": "g",
                "time": ["2020-01-01", "2021-01-01"],
                "halo": "exchange",
                "join": {"x": around},
                "compute": {"anomaly": "mean(g.v - x.v)"},
            }
        )
    )
    home, *victims = faults.of("tallgrass")
    with clients.paused(), faults.beyond_the_promise():
        write_large_grid(grid)
        recorder.command("dataset", "create", "g", "--like", grid)
        recorder.write_aside("ingest", "g", grid)
        faults.whole_within(120)
        time.sleep(2)
        before = faults.link_bytes()
        submitted = recorder.command("submit", job, via=[home])
        faults.kill(*victims)
        time.sleep(40)
        recorder.measure("P75", "bytes between sites in the 40 s after", faults.link_bytes() - before, 2 * LIMIT)
        faults.recover()
        recorder.command("result", submitted["reply"]["job"], "-o", "g-result.nc", via=[home], expect="goes on P75")
