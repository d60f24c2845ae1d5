"""The jobs, and their right answers by docs/reference/jobs.md and docs/guide/analyses.md, in numpy.

A job is named by a dict: `kind` (a key of KINDS), `days` (start and end), and perhaps `exchange`.
A state is {dataset: {unit: tag}}.
"""

import json
from functools import cache

import numpy as np

import data
from data import DATASETS, DAY, HOUR

WITHIN = 12 * HOUR
COUNT, SUM, MIN, MAX = "count", "sum", "min", "max"


def _census(name):
    return dict(driver=name, time=None if name == "m" else "hour", of=[(f, name) for f in (COUNT, SUM, MIN, MAX)])


# The partner's alias is always `x`. `stored` says that its halo covers the join from the start.
# With `stage`, the partner is a stage on that dataset's grid: each cell's maximum over "all" steps, or each "step".
KINDS = {f"census-{name}": _census(name) for name in DATASETS} | {
    "clear-sky": dict(
        driver="a",
        join=dict(dataset="b", match="cell", within="12h"),
        stored=True,
        even=True,
        degrees=30,
        time="day",
        of=[("mean", "a"), (COUNT, "a"), (SUM, "x")],
    ),
    "mask": dict(
        driver="s",
        join=dict(dataset="m", match="cell"),
        stored=True,
        degrees=30,
        of=[(SUM, "s"), (SUM, "x"), (MAX, "x")],
    ),
    "radius": dict(
        driver="a",
        join=dict(dataset="b", match="radius", km=1000, within="12h", reduce=SUM),
        stored=True,
        degrees=30,
        time="day",
        of=[(SUM, "x"), (COUNT, "x")],
    ),
    "nearest": dict(
        driver="a",
        join=dict(dataset="s", match="nearest", km=800, within="12h"),
        stored=True,
        degrees=30,
        of=[(SUM, "x"), (COUNT, "x"), (MIN, "x")],
    ),
    "window": dict(
        driver="a",
        join=dict(dataset="a", match="window", rows=1, columns=1, reduce=SUM),
        degrees=30,
        of=[(SUM, "x"), (MAX, "x")],
    ),
    "quantile": dict(
        driver="s",
        join=dict(dataset="a", match="radius", km=915, within="12h", reduce=SUM),
        time="day",
        of=[("quantile", "x"), (COUNT, "x")],
    ),
    "stage-of-peaks": dict(
        driver="a",
        join=dict(dataset="a", match="cell"),
        stage="all",
        degrees=30,
        time="day",
        of=[(SUM, "a"), (SUM, "x"), (COUNT, "x")],
    ),
    "stage-of-steps": dict(
        driver="a",
        join=dict(dataset="b", match="radius", km=1000, within="12h", reduce=SUM),
        stage="step",
        degrees=30,
        time="day",
        of=[(SUM, "x"), (COUNT, "x")],
    ),
    "maps": dict(driver="a", degrees=6, time="day", of=[("mean", "a")]),
}
KINDS["window-p"] = KINDS["window"] | dict(driver="p", join=KINDS["window"]["join"] | dict(dataset="p"))
ONLY_IN_SCENARIOS = ("census-p", "window-p")


def job(kind, days=(0, data.DAYS), exchange=None):
    needs = "join" in KINDS[kind] and not KINDS[kind].keys() & {"stored", "stage"}
    return dict(kind=kind, days=list(days), exchange=needs if exchange is None else exchange)


def times(job: dict) -> list[str]:
    return [data.iso(day * DAY) for day in job["days"]]


def text(job):
    kind = KINDS[job["kind"]]
    group = {key: kind[key] for key in ("degrees", "time") if kind.get(key)}
    parts = {
        "from": kind["driver"],
        "join": "join" in kind and {"x": kind["join"]},
        "time": times(job),
        "halo": job["exchange"] and "exchange",
        "where": kind.get("even") and "bits(x.v, 0, 1) == 0",
        "group": group,
        "compute": {f"{f}_{alias}": f"{f}({alias}.v{', 0.5' * (f == 'quantile')})" for f, alias in kind["of"]},
    }
    if "stage" in kind:
        source = kind["join"]["dataset"]
        cells = {"grid": source} | ({"time": "step"} if kind["stage"] == "step" else {})
        stage = {"from": source, "time": parts["time"], "group": cells, "compute": {"v": f"max({source}.v)"}}
        parts |= {"with": {"staged": stage}, "join": {"x": kind["join"] | {"dataset": "staged"}}}
    return json.dumps({key: value for key, value in parts.items() if value})


@cache
def _pairs(shape, other_shape, km):
    """Which cells of two units are within `km` of each other, and how many millimetres apart."""
    (lat, lon), (lat2, lon2) = (
        (np.radians(c.lat / 1e6), np.radians(c.lon / 1e6)) for c in (data.cells(*shape), data.cells(*other_shape))
    )
    one, other = (
        np.stack([np.cos(y) * np.cos(x), np.cos(y) * np.sin(x), np.sin(y)], 1) for y, x in ((lat, lon), (lat2, lon2))
    )
    i, j = np.nonzero(np.einsum("ik,jk->ij", one, other) > np.cos(1.01 * km / 6371))
    h = np.sin((lat[i] - lat2[j]) / 2) ** 2 + np.cos(lat[i]) * np.cos(lat2[j]) * np.sin((lon[i] - lon2[j]) / 2) ** 2
    mm = np.rint(2 * 6371.0088e6 * np.arcsin(np.sqrt(h)))
    near = mm <= km * 1e6
    return i[near], j[near], mm[near]


def _candidates(join, driver, partner):
    """Pairs of cells that match in space, and their distance where that matters."""
    every = np.arange(len(driver.lat))
    if "km" in join:
        return _pairs(driver.shape, partner.shape, join["km"])
    step = DATASETS[join["dataset"]].degrees * 10**6
    rows, columns = 180 * 10**6 // step, 360 * 10**6 // step
    row, column = np.minimum((driver.lat + 90 * 10**6) // step, rows - 1), (driver.lon + 180 * 10**6) // step
    reach = (-1, 0, 1) if join["match"] == "window" else (0,)
    i, row, column = map(
        np.concatenate, zip(*[(every, row + r, column + c) for r in reach for c in reach], strict=False)
    )
    inside = (row >= 0) & (row < rows)
    return i[inside], (row * columns + column % columns)[inside], np.zeros(inside.sum())


def _match(join, driver, partners):
    """For each driving cell, the partner's value, and whether it has a partner."""
    size = len(driver.lat)
    within = np.inf if DATASETS[join["dataset"]].geometry == "timeless" else WITHIN * ("within" in join)
    found = [[np.zeros(0, int)] * 5]
    for partner in partners:
        if partner.time.min() - within <= driver.time.max() and driver.time.min() <= partner.time.max() + within:
            i, j, mm = _candidates(join, driver, partner)
            apart = np.abs(driver.time[i] - partner.time[j])
            found.append([column[apart <= within] for column in (i, mm, apart, partner.time[j], partner.value[j])])
    i, mm, apart, time, value = map(np.concatenate, zip(*found, strict=False))
    result = np.full(size, np.nan)
    if "reduce" in join:
        present = ~np.isnan(value)
        some = np.bincount(i[present], minlength=size) > 0
        result[some] = np.bincount(i[present], value[present], size)[some]
    else:
        order = np.lexsort((time, apart, mm, i))
        best = order[np.unique(i[order], return_index=True)[1]]
        result[i[best]] = value[best]
    return result, np.bincount(i, minlength=size) > 0


def _aggregate(function, group, value, groups):
    group, value = group[~np.isnan(value)], value[~np.isnan(value)]
    count = np.bincount(group, minlength=groups)
    if function == COUNT:
        return count.astype(float)
    result, some = np.full(groups, np.nan), count > 0
    if function in (SUM, "mean"):
        result[some] = np.bincount(group, value, groups)[some] / (count[some] if function == "mean" else 1)
    else:
        rank = {MIN: np.ones(groups, int), MAX: count, "quantile": (count + 1) // 2}[function]
        result[some] = value[np.lexsort((value, group))][(np.cumsum(count) - count + rank - 1)[some]]
    return result


def _staged(stage: str, steps: list[data.Cells], driver: data.Cells) -> list[data.Cells]:
    """A timeless stage is given the driver's time, so that it matches."""
    if stage == "step":
        return steps
    return [steps[0]._replace(time=driver.time, value=np.fmax.reduce([step.value for step in steps]))]


def answer(job, state):
    """The entries' values in row-major order, `cells_scanned`, and `unmatched`."""
    kind = KINDS[job["kind"]]
    name, join = kind["driver"], kind.get("join")
    start, end = (day * DAY for day in job["days"])

    def units(dataset):
        return [data.cells(dataset, unit, tag) for unit, tag in state[dataset].items()]

    def partners(driver):
        stored = units(join["dataset"])
        if "stage" in kind:
            return _staged(kind["stage"], [step for step in stored if start <= step.time[0] < end], driver)
        return stored

    visited = [[np.zeros(0, int)] * 5 + [np.zeros(0, bool)]]
    for driver in units(name):
        inside = (driver.time >= start) & (driver.time < end) | (DATASETS[name].geometry == "timeless")
        if inside.any():
            joined = _match(join, driver, partners(driver)) if join else (driver.value, inside)
            visited.append([column[inside] for column in (driver.lat, driver.lon, driver.time, driver.value, *joined)])
    lat, lon, time, own, partner, matched = map(np.concatenate, zip(*visited, strict=False))

    group, groups = np.zeros(len(lat), int), 1
    if kind.get("time"):
        period = {"hour": HOUR, "day": DAY}[kind["time"]]
        group, groups = (time - start) // period, (end - start) // period
    if kind.get("degrees"):
        step, rows = kind["degrees"] * 10**6, 180 // kind["degrees"]
        box = np.minimum((lat + 90 * 10**6) // step, rows - 1) * 2 * rows + (lon + 180 * 10**6) // step
        group, groups = group * 2 * rows * rows + box, groups * 2 * rows * rows
    kept = partner % 2 == 0 if kind.get("even") else np.ones(len(lat), bool)
    values = {
        f"{f}_{alias}": _aggregate(f, group[kept], (partner if alias == "x" else own)[kept].astype(float), groups)
        for f, alias in kind["of"]
    }
    return values, len(lat), {"x": int((~matched).sum())} if join else {}


def tags_seen(name, values):
    """{unit: tag}, as a census of the dataset's whole time shows it."""
    least = values[f"min_{name}"]
    return {data.unit_at(name, hour * HOUR): int(v) // data.TAG for hour, v in enumerate(least) if v is not None}
