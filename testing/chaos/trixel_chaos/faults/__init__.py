"""Harms a local federation by a seeded schedule, and records what it did."""

from .injector import Injector
from .schedule import (
    AIMED_KINDS,
    HEALING_KINDS,
    KINDS,
    MAP_KINDS,
    OVERLAPPING_KINDS,
    RESTORING_KINDS,
    STREAM_KINDS,
    draw_schedule,
)

__all__ = [
    "AIMED_KINDS",
    "HEALING_KINDS",
    "KINDS",
    "MAP_KINDS",
    "OVERLAPPING_KINDS",
    "RESTORING_KINDS",
    "STREAM_KINDS",
    "Injector",
    "draw_schedule",
]
