"""The jobs, each in Trixel's words and again in numpy's, from which its exact answer is worked out."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from .data import CLOUD, DENSE, HOURS, RAIN, START, TEMPERATURE, Field


@dataclass(frozen=True)
class Job:
    """The defaults are the main job's. The functions take an `exact.Hour`."""

    name: str
    driver: Field = RAIN
    partners: tuple[Field, ...] = (CLOUD,)
    where: str = "cloud.mask == 0"
    keep: Callable = lambda hour: hour.cloud == 0
    aggregate: str = "mean(rain.rate)"
    term: Callable = lambda hour: hour.driver
    weight: Callable = lambda hour: 1.0
    degrees: float = 1
    period: str | None = "day"

    def hours_in_period(self, days):
        return {"hour": 1, "day": HOURS, None: HOURS * days}[self.period]

    def text(self, days):
        joins = ", ".join(f"{partner.name}: {{match: cell, within: 30m}}" for partner in self.partners)
        return (
            f"from: {self.driver.name}\n"
            f"join: {{{joins}}}\n"
            f"time: [{START}, {np.datetime64(START) + days}]\n"
            f"where: {self.where}\n"
            f"group: {{degrees: {self.degrees}{f', time: {self.period}' if self.period else ''}}}\n"
            "compute:\n"
            f"  value: {self.aggregate}\n"
            f"  samples: count({self.driver.name}.{self.driver.variable})\n"
        )


MAIN = Job("main")
HEADLINES = (MAIN, Job("dense", driver=DENSE, aggregate="mean(dense.air)"))
VARIANTS = (
    Job(
        "threshold",
        where="cloud.mask <= 1 and rain.rate > 0.5",
        keep=lambda hour: (hour.cloud <= 1) & (hour.driver > 0.5),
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
        keep=lambda hour: (hour.cloud == 0) & (hour.temperature > 273.15),
    ),
    Job(
        "mixed",
        partners=(CLOUD, TEMPERATURE),
        aggregate="mean(rain.rate * temperature.air)",
        term=lambda hour: hour.driver * hour.temperature,
    ),
    Job("half-degree", degrees=0.5),
    Job("5-degree-hourly", degrees=5, period="hour"),
    Job("2.5-degree-total", degrees=2.5, period=None),
    Job("dense-std", driver=DENSE, aggregate="std(dense.air)"),
)
JOBS = {job.name: job for job in HEADLINES + VARIANTS}
