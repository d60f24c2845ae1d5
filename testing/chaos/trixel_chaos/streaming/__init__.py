"""Clients whose commands are struck half done: long streams, writes that lose their connection, cancelled widenings."""

from .straggler import Straggler
from .streamer import Streamer
from .widener import Widener

__all__ = ["Straggler", "Streamer", "Widener"]
