"""The jobs, each in Trixel's words and again in numpy's, from which its exact answer is worked out."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from . import neighbours
from .data import CLOUD, DENSE, HOURS, PACKED, RAIN, SHOWERS, SKY, START, SURFACE, TEMPERATURE, Field

# A partner that needs a halo is loaded again under this ending, so that no other job pays for it.
WITH_HALO = "_with_halo"


@dataclass(frozen=True)
class Job:
    """The defaults are the main job's. The functions take an `exact.Hour`."""

    name: str
    driver: Field = RAIN
    partners: tuple[Field, ...] = (CLOUD,)
    where: str = "cloud.mask == 0"
    keep: Callable = lambda hour: hour[CLOUD] == 0
    aggregate: str = "mean(rain.rate)"
    term: Callable = lambda hour: hour.driver
    weight: Callable = lambda hour: 1.0
    degrees: float = 1
    period: str | None = "day"
    polygons: int = 0
    """If there are any, they are the groups in space."""
    peer: str | None = None
    """The module in `others` with which the peer to beat runs it, if that does."""
    match: str = "match: cell, within: 30m"
    near: Callable | None = None
    """For a match that needs a halo: takes a step of the only partner, and gives the join's values, called `near`."""
    quantile: float | None = None
    """If there is one, it is the aggregate."""

    def hours_in_period(self, days):
        return {"hour": 1, "day": HOURS, None: HOURS * days}[self.period]

    def text(self, days, reuse=False):
        joins = ", ".join(f"{partner.name}: {{{self.match}}}" for partner in self.partners)
        if self.near:
            joins = f"near: {{dataset: {self.partners[0].name}{WITH_HALO}, {self.match}}}"
        space = "regions: regions.geojson" if self.polygons else f"degrees: {self.degrees}"
        return (
            f"from: {self.driver.name}\n"
            f"join: {{{joins}}}\n"
            f"time: [{START}, {np.datetime64(START) + days}]\n"
            f"where: {self.where}\n"
            f"group: {{{space}{f', time: {self.period}' if self.period else ''}}}\n"
            f"reuse: {str(reuse).lower()}\n"
            "compute:\n"
            f"  value: {self.aggregate}\n"
            f"  samples: count({self.driver.name}.{self.driver.variable})\n"
        )


MAIN = Job("main", peer="dask_direct")
HEADLINES = (MAIN, Job("dense", driver=DENSE, aggregate="mean(dense.air)", peer="dask_direct"))
# Of the peers, only the one to beat runs these.
CONTESTS = (
    Job(
        "real",
        driver=SHOWERS,
        partners=(SKY,),
        where="sky.mask == 0",
        keep=lambda hour: hour[SKY] == 0,
        aggregate="mean(showers.rate)",
        peer="dask_direct",
    ),
    Job("packed", driver=PACKED, aggregate="mean(packed.air)", peer="direct_packed"),
    Job(
        "difference",
        driver=DENSE,
        partners=(SURFACE,),
        where="1",
        keep=lambda hour: True,
        aggregate="mean(dense.air - surface.air)",
        term=lambda hour: hour.driver - hour[SURFACE],
        peer="direct_difference",
    ),
    Job(
        "finer",
        driver=TEMPERATURE,
        partners=(RAIN,),
        where="rain.rate > 0",
        keep=lambda hour: hour[RAIN] > 0,
        aggregate="mean(rain.rate)",
        term=lambda hour: hour[RAIN],
        peer="direct_finer",
    ),
    Job("hourly", period="hour", peer="dask_direct"),
    Job("each-cell", degrees=0.1, period=None, peer="direct_cells"),
    Job("196-polygons", polygons=196, peer="direct_cells"),
    Job("10000-polygons", polygons=10_000, peer="direct_cells"),
    *(
        Job(
            name,
            driver=field,
            partners=(field,),
            match="match: window, rows: 1, columns: 1, reduce: mean",
            near=neighbours.window_means,
            where=f"not missing({field.name}.{field.variable})",
            keep=lambda hour: True,
            aggregate=f"mean(near.{field.variable})",
            term=lambda hour: hour.near,
            peer="direct_shifted",
        )
        for name, field in {"window": RAIN, "dense-window": DENSE}.items()
    ),
    Job(
        "offset",
        partners=(RAIN,),
        match="match: offset, rows: 1, columns: 1",
        near=neighbours.north_east,
        where="1",
        keep=lambda hour: True,
        aggregate="mean(abs(near.rate - rain.rate))",
        term=lambda hour: np.nan_to_num(np.abs(hour.near - hour.driver)),
        weight=lambda hour: 1.0 - np.isnan(hour.near),
        peer="direct_shifted",
    ),
    Job(
        "nearest",
        match=f"match: nearest, km: {neighbours.KM}",
        near=neighbours.nearest,
        where="near.mask == 0",
        keep=lambda hour: hour.near == 0,
        peer="direct_near",
    ),
    Job(
        "radius",
        match=f"match: radius, km: {neighbours.KM}, reduce: mean",
        near=neighbours.radius_means,
        where="near.mask < 1",
        keep=lambda hour: hour.near < 1,
        peer="direct_near",
    ),
    Job("quantile", aggregate="quantile(rain.rate, 0.95)", quantile=0.95, peer="direct_quantile"),
    Job("dense-median", driver=DENSE, aggregate="quantile(dense.air, 0.5)", quantile=0.5, peer="direct_quantile"),
    Job(
        "each-cell-quantile",
        aggregate="quantile(rain.rate, 0.95)",
        quantile=0.95,
        degrees=0.1,
        period=None,
        peer="direct_quantile",
    ),
)
VARIANTS = (
    Job(
        "threshold",
        where="cloud.mask <= 1 and rain.rate > 0.5",
        keep=lambda hour: (hour[CLOUD] <= 1) & (hour.driver > 0.5),
    ),
    Job(
        "expression",
        aggregate="mean(rain.rate / 3600 * 997 + 0.25)",
        term=lambda hour: hour.driver / 3600 * 997 + 0.25,
    ),
    Job("weighted", aggregate="mean(rain.rate, cos(radians(lat)))", weight=lambda hour: hour.cosine_of_latitude),
    Job(
        "second-join",
        partners=(CLOUD, TEMPERATURE),
        where="cloud.mask == 0 and temperature.air > 273.15",
        keep=lambda hour: (hour[CLOUD] == 0) & (hour[TEMPERATURE] > 273.15),
    ),
    Job(
        "mixed",
        partners=(CLOUD, TEMPERATURE),
        aggregate="mean(rain.rate * temperature.air)",
        term=lambda hour: hour.driver * hour[TEMPERATURE],
    ),
    Job("half-degree", degrees=0.5),
    Job("5-degree-hourly", degrees=5, period="hour"),
    Job("2.5-degree-total", degrees=2.5, period=None),
    Job("dense-std", driver=DENSE, aggregate="std(dense.air)"),
)
JOBS = {job.name: job for job in HEADLINES + CONTESTS + VARIANTS}
