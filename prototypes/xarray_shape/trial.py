"""python trial.py SHAPE [NAME_PART ...], with idioms.py on PYTHONPATH, and TRIXEL_URL and TRIXEL_TOKEN set.

SHAPE is load (once), today, engine, look_alike, subclass or duck. `nodes` means that no unreduced cells were fetched,
unless they were the answer.
"""

import importlib
import sys
import time
import warnings
from collections import Counter
from types import SimpleNamespace

import cells
import idioms
import numpy as np

import trixel as tx


def only(result):
    return next(iter(result.data_vars.values())) if isinstance(result, idioms.xr.Dataset) else result


def spi(d):
    import xclim

    return only(xclim.atmos.standardized_precipitation_index(
        d.climate.pr, freq="MS", window=3, dist="gamma", method="APP", fitkwargs={"floc": 0}
    ))


def heat_waves(d):
    import xclim

    return only(xclim.atmos.heat_wave_frequency(d.climate.tasmin, d.climate.tasmax, thresh_tasmin="288 K", thresh_tasmax="297 K"))


def tx90p(d):
    import xclim
    from xclim.core.calendar import percentile_doy

    return only(xclim.atmos.tx90p(d.climate.tasmax, percentile_doy(d.climate.tasmax, per=90).sel(percentiles=90)))


def opener(shape):
    if shape in ("today", "engine"):
        return cells.opened if shape == "engine" else lambda dataset: dataset
    return importlib.import_module(shape).open_dataset


def main(shape, *parts):
    warnings.simplefilter("ignore")
    idioms.xr.set_options(use_numbagg=False, use_bottleneck=True, use_flox=False)
    data, store = idioms.make_data(), tx.connect()
    obs = data["obs"].isel(lat=slice(1, 3), lon=slice(1, 4))
    data["climate"] = obs[[]].assign(
        tasmax=(obs.tas + 4).assign_attrs(units="K"),
        tasmin=(obs.tas - 4).assign_attrs(units="K"),
        pr=obs.pr.assign_attrs(units="mm/d"),
    )
    if shape == "load":
        return idioms.load(store, data)
    trials = {"xclim_heat_waves": heat_waves, "xclim_tx90p": tx90p, "xclim_spi": spi} if parts == ("xclim",) else idioms.IDIOMS
    lazy = SimpleNamespace(**{name: opener(shape)(store[f"idiom_{name}"]) for name in data if name != "track" or parts != ("xclim",)})
    counts = Counter()
    for name, idiom in trials.items():
        if parts and not any(part in name for part in parts):
            continue
        wanted = idioms.tidy(idiom(SimpleNamespace(**data)))
        cells.RAN.clear(), cells.LACKING.clear()
        start, built, lacks = time.process_time(), np.nan, ""
        try:
            result = idiom(lazy)
            built = time.process_time() - start
            lacks = next(iter(cells.LACKING), "")
            why = idioms.difference(wanted, idioms.tidy(result))
            answer = getattr(result.data, "name", 0) if isinstance(result, idioms.xr.DataArray) else 0
            moved = any(raw and job != answer for job, raw in cells.RAN) and (shape != "look_alike" or lacks)
            verdict = "WRONG" if why else "cells" if moved or name == "track_rows" else "nodes"
        except Exception as error:
            verdict, why = "refused", f"{type(error).__name__}: {error}"
        counts[verdict] += 1
        print(f"{verdict:8}{name:26}{len(cells.RAN):4} jobs {built:5.2f} s {lacks:12} {' '.join((why or '').split())[:110]}".rstrip(), flush=True)
    print(shape, dict(counts), sorted(getattr(sys.modules.get("duck"), "TRACE", ())))


if __name__ == "__main__":
    main(*sys.argv[1:])
