"""The jobs that clients draw from. Most need halos in space or in time."""

TIME = ["2016-01-01", "2016-01-10"]
_GROUPS = [{}, {"degrees": 30}, {"degrees": 10, "time": "day"}, {"time": "hour"}, {"trixel": 0, "time": "hour_of_day"}]
_MANY_GROUPS = {"degrees": 1.5, "time": "day"}


def census(dataset):
    """Reads every cell, so any unit that is lost, stale, partial or doubled changes it."""
    compute = {"n": f"count({dataset.name}.v)", "total": f"sum({dataset.name}.v)"}
    group = {"degrees": 90} if dataset.timeless else {"degrees": 90, "time": "hour"}
    return {"from": dataset.name, "time": TIME, "group": group, "compute": compute, "reuse": False}


def draw(datasets, random):
    if random.random() < 0.15:
        return census(random.choice(datasets))
    job = _staged(*datasets[:2], random) if random.random() < 0.15 else _joined(datasets, random)
    return job | {"reuse": random.random() < 0.5}


def _staged(rain, cloud, random):
    """Anomalies from a stage's daily means, or the days' extremes of a stage that keeps a running value."""
    value = f"{rain.name}.v"
    days = {"from": rain.name, "time": list(TIME), "group": {"grid": rain.name, "time": "day"}}
    anomalies = {
        "with": {"days": days | {"compute": {"v": f"mean({value})"}}},
        "from": cloud.name,
        "join": {"days": {"match": "cell", "within": "bounds"}},
        "compute": {"n": "count(days.v)", "total": f"sum({cloud.name}.v - days.v)"},
    }
    running = {"wet": {"start": 0, "next": f"if(missing({value}) or {value} < 0, 0, wet + 1)"}}
    spells = {
        "with": {"days": days | {"running": running, "compute": {"v": "max(wet)"}}},
        "from": "days",
        "compute": {"n": "count(days.v)", "total": "sum(days.v)"},
    }
    return random.choice([anomalies, spells]) | {"time": TIME, "group": {"degrees": 30, "time": "day"}}


def _joined(datasets, random):
    driver, join = random.choice(_joins(*datasets))
    job = {"from": driver.name, "join": {"other": join}, "time": TIME}
    job["compute"] = {"n": "count(other.v)", "total": f"sum(other.v + {driver.name}.v)"}
    if join.get("km", 0) > next(each.halo_km for each in datasets if each.name == join["dataset"]):
        job["halo"] = "exchange"
    if random.random() < 0.2:
        job["compute"]["spread"] = random.choice(["std(other.v)", "quantile(other.v, 0.5)"])
    group = _MANY_GROUPS if random.random() < 0.05 else random.choice(_GROUPS)
    return job | ({"group": group} if group else {})


def _joins(rain, cloud, orbit, monthly, relief, *storms):
    def to_the_edge_of(dataset, **join):
        return {"dataset": dataset.name, "km": dataset.halo_km, "within": f"{dataset.halo_minutes}m", **join}

    return [
        (rain, {"dataset": cloud.name, "match": "cell", "within": "1h"}),
        (orbit, {"dataset": rain.name, "match": "cell", "within": "45m", "direction": "backward"}),
        (rain, to_the_edge_of(orbit, match="nearest")),
        (orbit, to_the_edge_of(orbit, match="radius", reduce="sum")),
        (cloud, to_the_edge_of(rain, match="radius", reduce="max")),
        (orbit, to_the_edge_of(cloud, match="nearest", km=cloud.halo_km + 900)),
        (rain, {"dataset": monthly.name, "match": "cell", "within": "bounds"}),
        (cloud, to_the_edge_of(monthly, match="radius", reduce="sum", within="bounds")),
        (orbit, to_the_edge_of(monthly, match="nearest", km=monthly.halo_km + 900, within="bounds")),
        (monthly, {"dataset": relief.name, "match": "cell"}),
        (rain, {"dataset": relief.name, "match": "radius", "km": relief.halo_km, "reduce": "sum"}),
        *((storm, {"dataset": rain.name, "match": "cell", "within": "1h"}) for storm in storms),
        *((rain, to_the_edge_of(storm, match="radius", reduce="sum")) for storm in storms),
    ]
