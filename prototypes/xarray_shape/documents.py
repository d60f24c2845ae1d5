"""python documents.py SHAPE: which spellings of docs/python.md still do what they do today?"""

import sys
import warnings

import numpy as np
import trial
import xarray as xr

import trixel as tx

SPELLINGS = {
    "to_job": lambda x, y: x.mean("time").to_job(),
    "compute(max_bytes)": lambda x, y: x.mean("time").compute(max_bytes=2**30).shape,
    "result's attributes": lambda x, y: "job_id" in x.mean("time").compute().attrs,
    "open": lambda x, y: dict(x.mean("time").open().sizes),
    "isinstance": lambda x, y: isinstance(x, tx.Array) or type(x).__name__ in ("Array", "Look"),
    "mean(weights)": lambda x, y: x.mean(weights=np.cos(np.radians(x.lat))).to_job(),
    "groupby(degrees)": lambda x, y: x.groupby(tx.degrees(2), time="YS").mean().to_job(),
    "resample(step)": lambda x, y: x.resample(time="step").max().to_job(),
    "agg": lambda x, y: x.agg("time", low="min", high="max").to_job(),
    "match_cell": lambda x, y: (x - y.match_cell(x)).mean("time").to_job(),
    "slope on time": lambda x, y: x.slope(x.time.dt.year, "time").to_job(),
    "mask by lat": lambda x, y: x.where(x.lat > 43).mean("time").to_job(),
    "mask by a date": lambda x, y: x.where(x.time > np.datetime64("2020-01-01")).mean("time").to_job(),
    "time in days": lambda x, y: (x.time * 1440).max().to_job(),
    "latitudes in either order": lambda x, y: x.sel(lat=slice(45, 42)).mean("time").compute().shape,
    "longitudes modulo 360": lambda x, y: x.sel(lon=slice(350, 5)).mean("time").compute().shape,
    "values raise": lambda x, y: raises(lambda: x.values),
}


def raises(read):
    try:
        read()
    except TypeError:
        return True
    return False


warnings.simplefilter("ignore")
store = tx.connect()
today = [store[name].tas for name in ("idiom_obs", "idiom_model")]
for shape in sys.argv[1:]:
    arrays, lost = [trial.opener(shape)(store[name]).tas for name in ("idiom_obs", "idiom_model")], []
    for name, spelling in SPELLINGS.items():
        wanted = spelling(*today)
        try:
            if (found := spelling(*arrays)) != wanted:
                lost.append(f"{name} (gives {str(found)[:30]})")
        except Exception as error:
            lost.append(f"{name} ({type(error).__name__})")
    print(shape, isinstance(arrays[0], xr.DataArray), f"{len(SPELLINGS) - len(lost)} of {len(SPELLINGS)}", lost, flush=True)
