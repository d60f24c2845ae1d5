"""Clients who overload a local federation and race each other across its sites, and record what they send and get."""

from .crowd import Crowd
from .rival import Rival

__all__ = ["Crowd", "Rival"]
