"""Scenarios in which nodes fail while a result of 100 MB is computed and sent."""

import json
import shutil
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import netCDF4
import numpy as np
import zarr

import data
from lab import SetupFailed, python_client, wait_for
from scenarios import meanwhile, scenario

DAYS = 48
TIMES = [data.iso(0), data.iso(DAYS * data.DAY)]


def load_grid(faults, recorder, name: str) -> np.ndarray:
    """Whole numbers on a grid of half a degree. The judge does not follow this dataset."""
    path = recorder.lab.dir / f"{name}.nc"
    values = np.random.default_rng(faults.draw.getrandbits(32)).integers(2**12, size=(DAYS, 360, 720), dtype="i4")
    data.write_daily_grid(path, values)
    recorder.command("dataset", "create", name, "--like", path)
    if recorder.write_aside("ingest", name, path)["exit"] != 0 or not faults.whole_within(120):
        raise SetupFailed("the large grid was not stored")
    return values


def every_cell(name: str) -> dict:
    return {"from": name, "time": TIMES, "group": {"degrees": 0.5, "time": "day"}, "compute": {"r": f"sum({name}.v)"}}


def harms_at_a_site(faults) -> tuple[list[str], list[Callable]]:
    """The nodes as a client of one site lists them, and faults that its job meets, none beyond a covered loss."""
    home, *others = faults.sites()
    site, rest = faults.of(home), faults.of(*others)

    def cut_off() -> None:
        faults.freeze(*site)  # or the job would end while the links are being cut
        faults.cut_off(home)
        faults.kill(*site[2:])
        faults.thaw(*site[:2])

    return site + rest, [
        cut_off,
        lambda: faults.kill(*faults.draw.sample(site[1:], 2)),
        lambda: faults.freeze(site[0], faults.draw.choice(site[1:])),
        lambda: faults.freeze(*faults.of(others[0]), *faults.draw.sample(site[1:], 2)),
        lambda: faults.kill(*site, *faults.draw.sample(rest, 2)),
    ]


def take_values(output: Path) -> np.ndarray:
    """Reads a result and removes it, so that it cannot pass for the next one."""
    if output.is_dir():
        values = zarr.open_group(output, mode="r")["r"][...]
        shutil.rmtree(output)
    else:
        with data.NETCDF, netCDF4.Dataset(output) as file:
            file.set_auto_mask(False)
            values = file["r"][:]
        output.unlink()
    return values


def fetch_under_faults(faults, recorder, job: dict, right: np.ndarray, promise: str) -> None:
    """For each fault, times the job undisturbed, and inflicts the fault part of the way through the next run."""
    text, folder = recorder.lab.dir / "large.json", recorder.lab.dir / "large-results"
    folder.mkdir(exist_ok=True)
    text.write_text(json.dumps(job))
    hosts = recorder.lab.client_hosts()

    def fetch(ending: str) -> dict:
        output = folder / f"result.{ending}"
        run = recorder.command("run", text, "-o", output, via=via, expect="goes on P7", hosts=hosts)
        if run["exit"] == 0:
            wrong = int((take_values(output) != right).sum())
            took = f"{run['ended'] - run['began']:.0f} s and {run['reply']['retried_tasks']} retries"
            recorder.measure(promise, f"wrong values after {took}", wrong, 0)
            recorder.measure("P33", "error of `cells_scanned`", abs(run["reply"]["cells_scanned"] - right.size), 0)
            recorder.measure("P43", "raw bytes between sites", run["reply"]["bytes"]["cross_site"]["raw"], 0)
        return run

    via, harms = harms_at_a_site(faults)
    fetch("nc")
    caught = 0
    for harm in harms:
        ending = faults.draw.choice(["nc", "nc", "zarr"])
        usual = fetch(ending)
        running = meanwhile(fetch, ending)
        if not wait_for(lambda: any(folder.glob("*/*")), 60, 0.02):
            raise SetupFailed("the client never began its file")
        time.sleep((usual["ended"] - usual["began"]) * faults.draw.uniform(0.05, 0.35))
        harmed_at = recorder.now()
        harm()
        caught += running.result()["ended"] > harmed_at
        if not faults.recover():
            return
    print(f"    {caught} of {len(harms)} runs were caught on their way")
    if not caught:
        raise SetupFailed("every run ended before its fault")


@scenario
def large_result(faults, recorder, clients):
    """Every cell of a grid is fetched, as its workers, another site or its own node are killed, frozen or cut off."""
    values = load_grid(faults, recorder, "big")
    fetch_under_faults(faults, recorder, every_cell("big"), values, "P26")


@scenario
def large_stages(faults, recorder, clients):
    """As `large-result`, for an anomaly: an unreduced stage drives both the job and the stage that it joins."""
    values = load_grid(faults, recorder, "obs")
    steps = {"grid": "obs", "time": "step"}
    job = {
        "with": {
            "copy": {"from": "obs", "time": TIMES, "group": steps, "compute": {"v": "sum(obs.v)"}},
            "total": {"from": "copy", "group": {"grid": "obs"}, "compute": {"v": "sum(copy.v)"}},
        },
        "from": "copy",
        "join": {"total": {"match": "cell"}},
        "group": steps,
        "compute": {"r": "sum(copy.v - total.v)"},
    }
    fetch_under_faults(faults, recorder, job, values - values.sum(axis=0), "P80")


@scenario
def lazy_result(faults, recorder, clients):
    """The Python client opens a large result, whose data is then replaced. It reads random days as nodes fail."""
    values, (via, harms) = load_grid(faults, recorder, "lazy"), harms_at_a_site(faults)
    urls = ",".join(faults.lab.nodes()[name]["url"] for name in via)
    trixel = python_client()

    def read(result, days: list[int]) -> None:
        try:
            wrong = sum(int((result["r"][day].values != values[day]).sum()) for day in days)
            recorder.measure("P81", f"wrong values in {len(days)} days", wrong, 0)
        except trixel.Error as error:
            recorder.measure("P81", f"failed reads ({error!r})", 1, 0)

    with ExitStack() as stack:  # a client for each fault, so that each begins at the site that is harmed
        stores = [stack.enter_context(trixel.connect(urls, recorder.tokens["TRIXEL_TOKEN"])) for _ in harms]
        results = [store.query(every_cell("lazy")).open() for store in stores]
        data.write_daily_grid(recorder.lab.dir / "later.nc", values[:12] + 1)
        recorder.write_aside("ingest", "lazy", "later.nc")
        for result, harm in zip(results, harms, strict=True):
            days = faults.draw.sample(range(DAYS), DAYS)
            read(result, days[:1])
            reading = meanwhile(read, result, days)
            time.sleep(0.2)
            harm()
            reading.result()
            if not faults.recover():
                return
