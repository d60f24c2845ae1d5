"""Harms a local federation by a seeded schedule, and records what it did."""

from .injector import Injector
from .schedule import KINDS, draw_schedule

__all__ = ["KINDS", "Injector", "draw_schedule"]
