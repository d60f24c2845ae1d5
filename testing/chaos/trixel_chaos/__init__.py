"""Checks Trixel's promises under faults. Written from the promises alone, without sight of the implementation."""
