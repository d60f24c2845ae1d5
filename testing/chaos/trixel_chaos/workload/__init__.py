"""Clients that use a federation through `./trixel`, and record what they send and get. They know of no faults."""

from .clients import Workload
from .commands import Federation

__all__ = ["Federation", "Workload"]
