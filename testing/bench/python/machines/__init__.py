"""The parts of `fleet.py`. They need only Python's own library, so that a node's machine needs nothing installed."""
